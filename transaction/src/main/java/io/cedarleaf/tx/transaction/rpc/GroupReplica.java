package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;

/** A state machine that also answers calls and keeps timers. */
public interface GroupReplica extends GroupStateMachine {
  void handleCall(Call call, Responder responder);

  long getTerm();

  void tick();

  void finishTurn();
}
