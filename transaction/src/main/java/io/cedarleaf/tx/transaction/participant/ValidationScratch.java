package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.KeyStatePool;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import java.util.ArrayList;
import java.util.List;

/** What the validations of one loop share. None keeps the content during a wait. */
public final class ValidationScratch {
  final KeyStatePool keyStates = new KeyStatePool();
  final StepReader stepReader = new StepReader();
  final EffectWriter effects = new EffectWriter();
  final List<Claim> blockers = new ArrayList<>();
  final List<Conflict> conflicts = new ArrayList<>();

  public void releaseMemory() {
    stepReader.clear();
    effects.trimCapacity();
  }
}
