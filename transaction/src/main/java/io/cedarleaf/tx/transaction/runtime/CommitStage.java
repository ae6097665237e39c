package io.cedarleaf.tx.transaction.runtime;

/** The consecutive parts of a commit's latency on the nodes, and the log sync that two contain. */
public enum CommitStage {
  /** From a request's arrival on a network thread until it is handed to its event loop. */
  PORT,

  /** From then until the loop takes it. */
  QUEUE,

  /** From then until it is admitted, and sent to its home shard. */
  ADMISSION,

  /** From the start of the commit until every participant has replicated its intent. */
  VALIDATION,

  /** From then until the timestamp has arrived and the home shard's steps have passed. */
  HOME,

  /** From the proposal of the commit record until it is applied. */
  REPLICATION,

  /** From the response's serialization until a network thread writes it. */
  REPLY,

  /** From the end of a turn until its log writes are durable. */
  SYNC
}
