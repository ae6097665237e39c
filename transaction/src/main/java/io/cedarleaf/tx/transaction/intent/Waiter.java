package io.cedarleaf.tx.transaction.intent;

/** A queue of reads, or a validation, that waits for a {@link Claim}. */
public interface Waiter {
  /** Returns false once the work was cancelled or its deadline has passed. */
  boolean isActive();

  /** Called once when the claim was released or pushed. */
  void resume();
}
