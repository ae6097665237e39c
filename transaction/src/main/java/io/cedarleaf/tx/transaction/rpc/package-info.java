/** Calls to shard leaders, and their replies. */
package io.cedarleaf.tx.transaction.rpc;
