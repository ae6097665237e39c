/** Validates a transaction's steps on one shard, and turns them into an intent. */
package io.cedarleaf.tx.transaction.participant;
