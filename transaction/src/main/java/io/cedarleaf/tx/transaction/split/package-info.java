/** The copy and the handover with which a shard passes half of its slots to a new shard. */
package io.cedarleaf.tx.transaction.split;
