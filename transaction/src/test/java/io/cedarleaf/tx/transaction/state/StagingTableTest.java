package io.cedarleaf.tx.transaction.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import org.junit.jupiter.api.Test;

class StagingTableTest {
  @Test
  void isFullFromItsByteLimitUntilATransactionEnds() {
    var table = new StagingTable(2);
    var step = StagedStep.newBuilder().setKey(Steps.key("note", "k".repeat(4_000)));
    long sizeBytes = 0;
    for (int index = 0; sizeBytes < StagingTable.MAX_SERIALIZED_BYTES; index++) {
      assertThat(table.isFull()).isFalse();
      sizeBytes += step.setStepIndex(index / 2).build().getSerializedSize();
      table.addSteps(
          OpenRecord.newBuilder()
              .setId(TransactionIds.createId(1, index % 2))
              .addSteps(step)
              .build());
    }
    assertThat(table.isFull()).isTrue();

    table.remove(1, 0);
    assertThat(table.isFull()).isFalse();
  }

  @Test
  void encodesARecordAsTheGeneratedCodeDoes() {
    var record =
        OpenRecord.newBuilder()
            .setId(TransactionIds.createId(1, 2))
            .setDeadline(3)
            .setSizeBytes(4)
            .setConditionSnapshot(5);
    for (int index : new int[] {7, 6}) {
      record.addSteps(
          StagedStep.newBuilder().setStepIndex(index).setKey(Steps.key("note", "k".repeat(200))));
    }

    assertThat(new StagedTransaction(record.build()).encodeRecord())
        .isEqualTo(record.build().toByteString());
  }
}
