package io.cedarleaf.tx.server.loop.replica;

/** Decides which voters a transfer of leadership may choose. See docs/leader-placement.md. */
public enum TransferUrgency {
  /** The leader can wait, so the successor must accept leadership within its slow start's limit. */
  PLANNED,

  /** The successor must accept leadership. It may exceed its slow start's limit. */
  URGENT,

  /** The leader cannot continue, so a voter that does not accept is the last choice. */
  FORCED
}
