/** Reusable memory with a bound in bytes, for every module that runs on an event loop. */
package io.cedarleaf.tx.raft.memory;
