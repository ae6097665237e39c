/** The replicated state of a shard, and what its leader shares during one term. */
package io.cedarleaf.tx.transaction.state;
