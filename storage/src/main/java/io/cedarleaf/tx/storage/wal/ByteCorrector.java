package io.cedarleaf.tx.storage.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Corrects one wrong byte in a header or in a small record body, by trying each change. */
final class ByteCorrector {
  /** At this size, other damage passes as one wrong byte with a probability of 4 in a million. */
  private static final int MAX_CORRECTED_BYTES = 64;

  /** Returns null if bytes fail their checksum. */
  interface Decoder<T> {
    @Nullable T decodeBytes(ByteBuffer bytes) throws IOException;
  }

  private ByteCorrector() {}

  /** Changes one byte so that decoder accepts bytes, or returns null and leaves them unchanged. */
  static <T> @Nullable T correctByte(ByteBuffer bytes, Decoder<T> decoder) throws IOException {
    int end = Math.min(bytes.limit(), bytes.position() + MAX_CORRECTED_BYTES);
    for (int index = bytes.position(); index < end; index++) {
      byte original = bytes.get(index);
      for (int mask = 1; mask <= 0xFF; mask++) {
        T result = decoder.decodeBytes(bytes.put(index, (byte) (original ^ mask)).duplicate());
        if (result != null) {
          return result;
        }
      }
      bytes.put(index, original);
    }
    return null;
  }
}
