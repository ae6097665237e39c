package io.cedarleaf.tx.transaction.runtime;

/** When a message for another node is due. */
public enum Urgency {
  /** At the end of this turn. */
  IMMEDIATE,
  /**
   * Once a quarter of the link's interval has passed. For a reply that is a batch already, because
   * the calls of one frame finish together.
   */
  BATCHED_REPLY,
  /** Once the link's interval has passed. */
  NORMAL,
  /** After a timeout, so that it usually shares a frame. */
  LAZY
}
