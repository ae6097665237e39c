package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.transaction.proto.Call;

/** A state machine that also answers calls and keeps timers. */
interface GroupReplica extends GroupStateMachine {
  void handleCall(Call call, Responder responder);

  long getTerm();

  void tick();

  void finishTurn();
}
