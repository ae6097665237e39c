package io.cedarleaf.tx.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TransactionIdsTest {
  @Test
  void generatesVersion7IdOnThePartitionSlot() {
    var random = new Random(1);
    for (int user = 0; user < 1000; user++) {
      TransactionId id = TransactionIds.generateId("note/" + user, 1_700_000_000_000L, random);
      assertThat(Sharding.getSlot(id)).isEqualTo(Sharding.getSlot("note/" + user));
      UUID uuid = UUID.fromString(TransactionIds.formatId(id));
      assertThat(uuid.version()).isEqualTo(7);
      assertThat(uuid.variant()).isEqualTo(2);
      assertThat(id.getHigh() >>> 16).isEqualTo(1_700_000_000_000L);
    }
  }

  @Test
  void parsesUuidInEitherLetterCase() {
    String text = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";
    assertThat(TransactionIds.formatId(TransactionIds.parseId(text.toUpperCase(Locale.ROOT))))
        .isEqualTo(text);
  }

  /** The expected value is the SHA-256 of "abc" with the version digit replaced by 8. */
  @Test
  void hashesOtherTextToStableId() {
    assertThat(TransactionIds.formatId(TransactionIds.parseId("abc")))
        .isEqualTo("ba7816bf-8f01-8fea-4141-40de5dae2223");
  }

  @Test
  void refusesEmptyAndOversizedIds() {
    assertThatThrownBy(() -> TransactionIds.parseId("")).hasMessageContaining("must not be empty");
    assertThatThrownBy(() -> TransactionIds.parseId("é".repeat(65)))
        .hasMessage("transaction ID size in bytes is 130; the limit is 128");
  }

  @Test
  void refusesUnpairedSurrogate() {
    assertThatThrownBy(() -> TransactionIds.parseId("save-\ud83d"))
        .hasMessageContaining("transaction ID is not valid Unicode");
  }

  @Test
  void ordersIdsAsUnsignedNumbers() {
    assertThat(
            TransactionIds.ORDER.compare(
                TransactionIds.createId(-1, 0), TransactionIds.createId(1, 0)))
        .isPositive();
    assertThat(
            TransactionIds.ORDER.compare(
                TransactionIds.createId(1, 1), TransactionIds.createId(1, -1)))
        .isNegative();
  }
}
