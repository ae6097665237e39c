package io.cedarleaf.tx.transaction.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadResult;
import java.util.Arrays;
import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class WireValidatorTest {
  private static final byte[] RESULT =
      ReadResult.newBuilder()
          .setSnapshot(Long.MAX_VALUE)
          .addRecords(
              KeyRecord.newBuilder()
                  .setKey(Steps.key("größe", "item"))
                  .setVersion(Versions.ofTimestamp(7))
                  .setValue(ByteString.fromHex("ff00c3")))
          .addRecords(
              KeyRecord.newBuilder()
                  .setCounter(Long.MIN_VALUE)
                  .addEntries(
                      LogEntry.newBuilder().setTransactionId(TransactionIds.createId(1, -1))))
          .build()
          .toByteArray();

  private final WireValidator validator = new WireValidator(ReadResult.getDescriptor());

  @Test
  void acceptsOnlyThePrefixesThatEndAtAField() {
    // The empty message, and one for each of the three fields.
    int acceptedCount = 0;
    for (int length = 0; length <= RESULT.length; length++) {
      acceptedCount += checkAgainstParser(Arrays.copyOf(RESULT, length)) ? 1 : 0;
    }
    assertThat(acceptedCount).isEqualTo(4);
  }

  @Test
  void acceptsNoAlteredByteThatTheParserRejects() {
    int acceptedCount = 0;
    for (int index = 0; index < RESULT.length; index++) {
      for (int value = 0; value < 256; value++) {
        byte[] altered = RESULT.clone();
        altered[index] = (byte) value;
        acceptedCount += checkAgainstParser(altered) ? 1 : 0;
      }
    }
    assertThat(acceptedCount).isStrictlyBetween(RESULT.length, 256 * RESULT.length);
  }

  /** Returns whether the validator accepts bytes, in which case the parser must too. */
  private boolean checkAgainstParser(byte[] bytes) {
    try {
      validator.checkMessage(new UnsafeBuffer(bytes), 0, bytes.length);
    } catch (IllegalArgumentException | IndexOutOfBoundsException rejection) {
      return false;
    }
    assertThatCode(() -> ReadResult.parseFrom(bytes))
        .as(HexFormat.of().formatHex(bytes))
        .doesNotThrowAnyException();
    return true;
  }
}
