/** Snapshot reads and scans on a shard leader. */
package io.cedarleaf.tx.transaction.read;
