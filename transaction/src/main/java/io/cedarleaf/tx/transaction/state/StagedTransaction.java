package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An {@link OpenRecord} in memory. Adding or finding a step takes logarithmic time. */
public final class StagedTransaction {
  private static final Comparator<StagedStep> STEP_ORDER =
      Comparator.comparingInt(StagedStep::getStepIndex)
          .thenComparing(StagedStep::getDigest, ByteString.unsignedLexicographicalComparator())
          .thenComparing(StagedStep::getIndexInferred);

  private final TransactionId id;
  private final long deadline;

  /** The order in which they are stored, and in which replicas compare them. */
  private final List<StagedStep> stepsInLogOrder = new ArrayList<>(1);

  private final NavigableSet<StagedStep> sortedSteps = new TreeSet<>(STEP_ORDER);
  private long sizeBytes;
  private long conditionSnapshot = Steps.NO_SNAPSHOT;
  private long serializedBytes;

  StagedTransaction(OpenRecord record) {
    id = record.getId();
    deadline = record.getDeadline();
    addSteps(record);
  }

  public TransactionId getId() {
    return id;
  }

  public long getDeadline() {
    return deadline;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getConditionSnapshot() {
    return conditionSnapshot;
  }

  /** Returns the steps in index order, without their content. The caller must not modify them. */
  public Collection<StagedStep> getSteps() {
    return sortedSteps;
  }

  /** Only an OPEN record has at most one step at each index. */
  public @Nullable StagedStep findStep(int stepIndex) {
    StagedStep step = sortedSteps.ceiling(StagedStep.newBuilder().setStepIndex(stepIndex).build());
    return step != null && step.getStepIndex() == stepIndex ? step : null;
  }

  /** Returns the size of the steps without their content. */
  long getSerializedBytes() {
    return serializedBytes;
  }

  void addSteps(OpenRecord addition) {
    for (StagedStep step : addition.getStepsList()) {
      stepsInLogOrder.add(step);
      sortedSteps.add(step);
      serializedBytes += step.getSerializedSize();
    }
    sizeBytes += addition.getSizeBytes();
    conditionSnapshot = Math.min(conditionSnapshot, addition.getConditionSnapshot());
  }

  ByteString encodeRecord() {
    return OpenRecord.newBuilder()
        .setId(id)
        .setDeadline(deadline)
        .addAllSteps(stepsInLogOrder)
        .setSizeBytes(sizeBytes)
        .setConditionSnapshot(conditionSnapshot)
        .build()
        .toByteString();
  }
}
