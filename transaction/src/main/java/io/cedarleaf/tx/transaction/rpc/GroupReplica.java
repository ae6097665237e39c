package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;

/** A state machine that also answers calls and keeps timers. */
public interface GroupReplica extends GroupStateMachine {
  /** message is valid during this call only. */
  void handleCall(TransactionMessage message, Responder responder);

  long getTerm();

  void tick();

  /** Called when the loop has a newer map. */
  default void followMap() {}

  /** Called when the replica is removed from its loop. */
  default void releaseCharges() {}
}
