package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A view of a serialized {@link Step}. */
public final class StepView extends MessageView {
  private final KeyView key = new KeyView();
  private final ByteRange value = new ByteRange();
  private final VersionView expectedVersion = new VersionView();
  private final ByteRange digest = new ByteRange();
  private int operationValue;
  private long delta;
  private long snapshot;
  private final PositionView through = new PositionView();

  /** The scalar fields that a save lacks, or null if the step has none. */
  private Step.@Nullable Builder scalarParameters;

  StepView() {}

  /** Returns a view of a serialized copy of step. */
  public static StepView copyOf(Step step) {
    var view = new StepView();
    try {
      view.decodeFields(ByteRange.serializeMessage(step));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return view;
  }

  public KeyView getKey() {
    return key;
  }

  public ByteRange getValue() {
    return value;
  }

  public VersionView getExpectedVersion() {
    return expectedVersion;
  }

  public ByteRange getDigest() {
    return digest;
  }

  public int getOperationValue() {
    return operationValue;
  }

  public long getDelta() {
    return delta;
  }

  public long getSnapshot() {
    return snapshot;
  }

  public PositionView getThrough() {
    return through;
  }

  /** Returns a step with only the fields after digest. Allocates nothing if it has none. */
  public Step decodeParameters() {
    Step scalars = scalarParameters == null ? Step.getDefaultInstance() : scalarParameters.build();
    return through.isPresent()
        ? scalars.toBuilder().setThrough(through.decodePosition()).build()
        : scalars;
  }

  public Operation getOperation() {
    return Objects.requireNonNullElse(Operation.forNumber(operationValue), Operation.UNRECOGNIZED);
  }

  /** Returns the snapshot or version that the step's condition names, or 0. */
  public long getConditionTimestamp() {
    return switch (expectedVersion.getKindCase()) {
      case TIMESTAMP, ABSENT_SINCE -> expectedVersion.getValue();
      case ABSENT, ANY, KIND_NOT_SET -> snapshot;
    };
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case Step.KEY_FIELD_NUMBER << 3 | DELIMITED -> key.mergeMessage(input, source);
      case Step.VALUE_FIELD_NUMBER << 3 | DELIMITED -> value.readBytes(input, source);
      case Step.EXPECTED_VERSION_FIELD_NUMBER << 3 | DELIMITED ->
          expectedVersion.mergeMessage(input, source);
      case Step.DIGEST_FIELD_NUMBER << 3 | DELIMITED -> digest.readBytes(input, source);
      case Step.OPERATION_FIELD_NUMBER << 3 | VARINT -> operationValue = input.readEnum();
      case Step.DELTA_FIELD_NUMBER << 3 | VARINT -> delta = input.readSInt64();
      case Step.SNAPSHOT_FIELD_NUMBER << 3 | VARINT -> snapshot = input.readInt64();
      case Step.THROUGH_FIELD_NUMBER << 3 | DELIMITED -> through.mergeMessage(input, source);
      case Step.KEEP_NEWEST_FIELD_NUMBER << 3 | VARINT ->
          getScalarParameters().setKeepNewest(input.readUInt32());
      case Step.START_FIELD_NUMBER << 3 | DELIMITED ->
          getScalarParameters().setStart(input.readStringRequireUtf8());
      case Step.END_FIELD_NUMBER << 3 | DELIMITED ->
          getScalarParameters().setEnd(input.readStringRequireUtf8());
      case Step.TTL_SECONDS_FIELD_NUMBER << 3 | VARINT ->
          getScalarParameters().setTtlSeconds(input.readUInt32());
      case Step.MINIMUM_FIELD_NUMBER << 3 | VARINT ->
          getScalarParameters().setMinimum(input.readSInt64());
      case Step.MAXIMUM_FIELD_NUMBER << 3 | VARINT ->
          getScalarParameters().setMaximum(input.readSInt64());
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    key.clear();
    value.clear();
    expectedVersion.clear();
    digest.clear();
    operationValue = 0;
    delta = 0;
    snapshot = 0;
    through.clear();
    scalarParameters = null;
  }

  private Step.Builder getScalarParameters() {
    if (scalarParameters == null) {
      scalarParameters = Step.newBuilder();
    }
    return scalarParameters;
  }
}
