package io.cedarleaf.tx.transaction.runtime;

/** When a message for another node is due. */
public enum Urgency {
  /** At the end of this turn. */
  IMMEDIATE,
  /** Once the link's interval has passed. */
  NORMAL,
  /** After a timeout, so that it usually shares a frame. */
  LAZY
}
