/** Admits client requests, forwards them to shard leaders, and merges distributed reads. */
package io.cedarleaf.tx.transaction.gateway;
