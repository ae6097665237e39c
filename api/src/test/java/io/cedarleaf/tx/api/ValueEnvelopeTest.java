package io.cedarleaf.tx.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.Texts;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueEnvelopeTest {
  private static final ByteString TEXT = createText(2_000);

  @ParameterizedTest
  @ValueSource(
      ints = {ValueEnvelope.MIN_COMPRESSED_BYTES, 2_000, ValueEnvelope.MAX_COMPRESSED_BYTES})
  void compressesText(int sizeBytes) {
    ByteString plain = createText(sizeBytes);
    ByteString stored = ValueEnvelope.compressValue(plain);

    assertThat(stored.size()).isLessThanOrEqualTo(sizeBytes - sizeBytes / 8);
    assertThat(ValueEnvelope.getPlainSize(stored)).isEqualTo(sizeBytes);
    assertThat(ValueEnvelope.decodeValue(stored)).isEqualTo(plain);
  }

  @Test
  void leavesOtherValuesPlain() {
    byte[] random = new byte[2_000];
    new Random(1).nextBytes(random);
    // Its sample looks compressible.
    byte[] strided = new byte[64 << 10];
    new Random(2).nextBytes(strided);
    for (int index = 0; index < strided.length; index += 1 << 10) {
      strided[index] = 0;
    }
    for (ByteString plain :
        new ByteString[] {
          ByteString.EMPTY,
          createText(ValueEnvelope.MIN_COMPRESSED_BYTES - 1),
          createText(ValueEnvelope.MAX_COMPRESSED_BYTES + 1),
          ByteString.copyFrom(random),
          ByteString.copyFrom(strided),
          ByteString.copyFrom(new byte[2_000]),
          ValueEnvelope.compressValue(TEXT).substring(0, ValueEnvelope.HEADER_BYTES - 1)
        }) {
      assertThat(ValueEnvelope.compressValue(plain)).isSameAs(plain);
      assertThat(ValueEnvelope.decodeValue(plain)).isSameAs(plain);
    }
  }

  @Test
  @DetectsMutation(
      name = "envelope-escape",
      rule = "A plain value that looks like an envelope is wrapped in one.")
  void keepsAPlainValueThatLooksLikeAnEnvelope() {
    ByteString envelope = ValueEnvelope.compressValue(TEXT);
    for (ByteString plain :
        new ByteString[] {
          envelope, ValueEnvelope.escapeValue(envelope), envelope.concat(TEXT).concat(TEXT)
        }) {
      assertThat(ValueEnvelope.decodeValue(ValueEnvelope.escapeValue(plain))).isEqualTo(plain);
      assertThat(ValueEnvelope.decodeValue(ValueEnvelope.compressValue(plain))).isEqualTo(plain);
    }
  }

  @Test
  @DetectsMutation(name = "envelope-ratio", rule = "An envelope expands by a bounded factor.")
  void refusesAnExcessiveRatio() {
    ByteString envelope = createEnvelope(1 << 16, Zstd.compress(new byte[1 << 16]));

    assertThatThrownBy(() -> ValueEnvelope.decodeValue(envelope))
        .hasMessageContaining("a ratio of at most");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1_999, 2_001, Integer.MAX_VALUE})
  void refusesAWrongPlainSize(int plainSize) {
    ByteString envelope = createEnvelope(plainSize, Zstd.compress(TEXT.toByteArray()));

    assertThatThrownBy(() -> ValueEnvelope.decodeValue(envelope))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void refusesACompressedValueAboveTheLimit() {
    ByteString plain = createText(ValueEnvelope.MAX_COMPRESSED_BYTES + 1);
    ByteString envelope = createEnvelope(plain.size(), Zstd.compress(plain.toByteArray()));

    assertThatThrownBy(() -> ValueEnvelope.decodeValue(envelope))
        .hasMessageContaining("the limit is " + ValueEnvelope.MAX_COMPRESSED_BYTES);
  }

  @Test
  void replacesAResultWithATruncatedEnvelope() {
    ByteString envelope = ValueEnvelope.compressValue(TEXT);
    var record = KeyRecord.newBuilder().setValue(envelope.substring(0, envelope.size() - 1));

    Response response =
        MessageValues.decodeResponse(
            Response.newBuilder()
                .setRequestId(7)
                .setReadResult(ReadResult.newBuilder().addRecords(record))
                .build());

    assertThat(response.getRequestId()).isEqualTo(7);
    assertThat(response.getRefusal().getCode()).isEqualTo(RefusalCode.UNAVAILABLE);
    assertThat(ValueEnvelope.decodeValue(envelope)).isEqualTo(TEXT);
  }

  private static ByteString createText(int sizeBytes) {
    return ByteString.copyFromUtf8(Texts.createText(/* seed= */ 1, sizeBytes));
  }

  private static ByteString createEnvelope(int plainSize, byte[] payload) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(ValueEnvelope.HEADER_BYTES + payload.length)
            .putLong(ValueEnvelope.MAGIC)
            .putInt(plainSize)
            .put(payload)
            .flip());
  }
}
