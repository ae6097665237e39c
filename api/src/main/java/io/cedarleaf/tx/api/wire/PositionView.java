package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.io.IOException;

/** A view of a serialized {@link EntryPosition}. */
public final class PositionView extends MessageView {
  private final IdView transactionId = new IdView();
  private long commitTimestamp;
  private int stepIndex;

  PositionView() {}

  public IdView getTransactionId() {
    return transactionId;
  }

  /** Omits unknown fields. */
  public EntryPosition decodePosition() {
    var position =
        EntryPosition.newBuilder().setCommitTimestamp(commitTimestamp).setStepIndex(stepIndex);
    if (transactionId.isPresent()) {
      position.setTransactionId(
          TransactionId.newBuilder()
              .setHigh(transactionId.getHigh())
              .setLow(transactionId.getLow()));
    }
    return position.build();
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case EntryPosition.COMMIT_TIMESTAMP_FIELD_NUMBER << 3 | VARINT ->
          commitTimestamp = input.readInt64();
      case EntryPosition.TRANSACTION_ID_FIELD_NUMBER << 3 | DELIMITED ->
          transactionId.mergeMessage(input, source);
      case EntryPosition.STEP_INDEX_FIELD_NUMBER << 3 | VARINT -> stepIndex = input.readUInt32();
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    transactionId.clear();
    commitTimestamp = 0;
    stepIndex = 0;
  }
}
