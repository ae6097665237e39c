package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.proto.CommitRequest;
import java.io.IOException;

/** A view of a serialized {@link CommitRequest}. */
public final class CommitView extends MessageView {
  private final IdView id = new IdView();
  private final ViewList<StepView> steps;
  private final BoundaryIndexSet boundaryIndexes = new BoundaryIndexSet();
  private long priority;
  private boolean trace;
  private long fingerprint;

  CommitView(int maxStepCount) {
    steps = new ViewList<>(StepView::new, maxStepCount);
  }

  public IdView getId() {
    return id;
  }

  public ViewList<StepView> getSteps() {
    return steps;
  }

  public long getPriority() {
    return priority;
  }

  public boolean getTrace() {
    return trace;
  }

  /** Returns 0 unless another thread has computed it, and setFingerprint has passed it on. */
  public long getFingerprint() {
    return fingerprint;
  }

  public void setFingerprint(long fingerprint) {
    this.fingerprint = fingerprint;
  }

  public BoundaryIndexSet getBoundaryIndexes() {
    return boundaryIndexes;
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case CommitRequest.ID_FIELD_NUMBER << 3 | DELIMITED -> id.mergeMessage(input, source);
      case CommitRequest.STEPS_FIELD_NUMBER << 3 | DELIMITED -> steps.readElement(input, source);
      case CommitRequest.PRIORITY_FIELD_NUMBER << 3 | VARINT -> priority = input.readInt64();
      case CommitRequest.TRACE_FIELD_NUMBER << 3 | VARINT -> trace = input.readBool();
      case CommitRequest.BOUNDARY_INDEXES_FIELD_NUMBER << 3 | DELIMITED ->
          boundaryIndexes.readPackedElements(input);
      case CommitRequest.BOUNDARY_INDEXES_FIELD_NUMBER << 3 | VARINT ->
          boundaryIndexes.readElement(input);
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    id.clear();
    steps.clear();
    boundaryIndexes.clear();
    priority = 0;
    trace = false;
    fingerprint = 0;
  }
}
