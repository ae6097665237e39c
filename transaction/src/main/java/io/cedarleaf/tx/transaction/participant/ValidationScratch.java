package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.KeyStatePool;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import java.util.ArrayList;
import java.util.List;

/** What the validations of one loop share. None keeps the content during a wait. */
public final class ValidationScratch {
  private static final int MAX_RETAINED_STEP_BYTES = 64 << 10;

  /** For a step list that is assembled for one call of {@link Validator#validate}. */
  public final ScratchBuffer steps = new ScratchBuffer(MAX_RETAINED_STEP_BYTES);

  final KeyStatePool keyStates = new KeyStatePool();
  final StepReader stepReader = new StepReader();
  final EffectWriter effects = new EffectWriter();
  final List<Claim> blockers = new ArrayList<>();
  final List<Conflict> conflicts = new ArrayList<>();

  public void releaseMemory() {
    stepReader.clear();
    steps.trimCapacity();
    effects.trimCapacity();
  }
}
