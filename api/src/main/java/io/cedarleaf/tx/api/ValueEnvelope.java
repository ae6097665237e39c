package io.cedarleaf.tx.api;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;

/**
 * The stored form of a put's value is the plain value or an envelope: MAGIC, the plain size in four
 * big-endian bytes, and a payload. A payload of that size is the plain value, and a shorter one is
 * zstd. A plain value that looks like an envelope is always wrapped in one. Thread-safe.
 */
public final class ValueEnvelope {
  /** Is not valid UTF-8. */
  public static final long MAGIC = 0xC0DA_F17E_9B53_E6A1L;

  public static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  static final int MIN_COMPRESSED_BYTES = 256;
  static final int MAX_COMPRESSED_BYTES = ZstdCodec.MAX_PLAIN_BYTES;

  /** Bounds the memory and the time that a node spends on each received or stored byte. */
  static final int MAX_RATIO = 16;

  /** The first four bytes of a zstd frame, read as big-endian. */
  public static final int ZSTD_MAGIC = 0x28B5_2FFD;

  private static final int SAMPLE_COUNT = 64;

  /** Random samples have 57 distinct values on average, Base64 has 41, and English about 22. */
  private static final int MAX_DISTINCT_SAMPLE_COUNT = 48;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final Supplier<Boolean> HAS_CODEC = Suppliers.memoize(ZstdCodec::tryLoadLibrary);

  private ValueEnvelope() {}

  /** Returns whether this process can compress and decompress values. The first call is slow. */
  public static boolean hasCodec() {
    return HAS_CODEC.get();
  }

  public static boolean isEnvelope(byte[] array, int offset, int length) {
    return length >= HEADER_BYTES && (long) LONG_VIEW.get(array, offset) == MAGIC;
  }

  public static boolean isEnvelope(ByteString value) {
    return value.size() >= HEADER_BYTES && readBigEndian(value, 0, Long.BYTES) == MAGIC;
  }

  /** The result is unverified, and negative if the header is malformed. */
  public static int getPlainSize(byte[] stored, int offset, int length) {
    return isEnvelope(stored, offset, length)
        ? (int) INT_VIEW.get(stored, offset + Long.BYTES)
        : length;
  }

  public static int getPlainSize(ByteString stored) {
    return isEnvelope(stored)
        ? (int) readBigEndian(stored, Long.BYTES, HEADER_BYTES)
        : stored.size();
  }

  /** Returns the unsigned plainSize, but at least 1, so that a sum is 0 only without envelopes. */
  public static long measurePlainSize(int plainSize) {
    return Math.max(1, Integer.toUnsignedLong(plainSize));
  }

  public static long measureEnvelope(ByteString envelope) {
    return measurePlainSize(getPlainSize(envelope));
  }

  /** Returns a lower bound of the plain size, whether value is in plain or in stored form. */
  public static int getPayloadSize(byte[] value, int offset, int length) {
    return isEnvelope(value, offset, length) ? length - HEADER_BYTES : length;
  }

  public static int getPayloadSize(ByteString value) {
    return isEnvelope(value) ? value.size() - HEADER_BYTES : value.size();
  }

  /** Returns a stored form without compression: plain itself, unless it looks like an envelope. */
  public static ByteString escapeValue(ByteString plain) {
    // mutation envelope-escape: replace `isEnvelope(plain)` with `false`
    return isEnvelope(plain)
        ? UnsafeByteOperations.unsafeWrap(allocateEnvelope(plain.size(), 0)).concat(plain)
        : plain;
  }

  /**
   * Returns the stored form of a value that has passed a checksum. Nodes verify each envelope that
   * they receive, so a malformed one is a plain value of release 0.7.0 or earlier.
   */
  public static ByteString escapeIfMalformed(byte[] value) {
    ByteString stored = UnsafeByteOperations.unsafeWrap(value);
    if (!isEnvelope(value, 0, value.length)) {
      return stored;
    }
    try {
      int plainSize = validateHeader(value, 0, value.length);
      int payloadSize = value.length - HEADER_BYTES;
      if (payloadSize != plainSize) {
        try (ZstdCodec codec = ZstdCodec.acquireCodec()) {
          codec.decompressValue(value, HEADER_BYTES, payloadSize, plainSize);
        }
      }
      return stored;
    } catch (InvalidRequestException exception) {
      // mutation envelope-malformed-row: replace statement with `return stored;`
      return escapeValue(stored);
    }
  }

  /**
   * Returns whether an envelope's payload has its plain size or begins like zstd. Otherwise it may
   * be a plain value of release 0.7.0 or earlier. This reads at most 16 bytes.
   */
  public static boolean isPlausible(ByteString envelope) {
    int payloadSize = envelope.size() - HEADER_BYTES;
    return payloadSize == getPlainSize(envelope)
        || (payloadSize >= Integer.BYTES
            && readBigEndian(envelope, HEADER_BYTES, HEADER_BYTES + Integer.BYTES) == ZSTD_MAGIC);
  }

  /** Returns a stored form, which is compressed if that saves an eighth. */
  public static ByteString compressValue(ByteString plain) {
    int size = plain.size();
    if (size < MIN_COMPRESSED_BYTES
        || size > MAX_COMPRESSED_BYTES
        || looksRandom(plain)
        || !hasCodec()) {
      return escapeValue(plain);
    }
    try (ZstdCodec codec = ZstdCodec.acquireCodec()) {
      ByteBuffer payload = codec.compressValue(plain);
      int length = HEADER_BYTES + payload.remaining();
      if (length > size - size / 8 || size > MAX_RATIO * length) {
        return escapeValue(plain);
      }
      byte[] envelope = allocateEnvelope(size, payload.remaining());
      payload.get(envelope, HEADER_BYTES, payload.remaining());
      return UnsafeByteOperations.unsafeWrap(envelope);
    }
  }

  /** Throws {@link InvalidRequestException} if stored is a malformed envelope. */
  public static ByteString decodeValue(ByteString stored) {
    if (!isEnvelope(stored)) {
      return stored;
    }
    byte[] envelope = stored.toByteArray();
    byte[] plain = new byte[validateHeader(envelope, 0, envelope.length)];
    decodeEnvelope(envelope, 0, envelope.length, plain);
    return UnsafeByteOperations.unsafeWrap(plain);
  }

  /** Returns the plain size of an envelope, or throws {@link InvalidRequestException}. */
  public static int validateHeader(byte[] envelope, int offset, int length) {
    int plainSize = getPlainSize(envelope, offset, length);
    Limits.checkLimit(
        "value size in bytes",
        Integer.toUnsignedLong(plainSize),
        plainSize == length - HEADER_BYTES ? Limits.MAX_VALUE_BYTES : MAX_COMPRESSED_BYTES);
    // mutation envelope-ratio: replace `(long) MAX_RATIO` with `(long) Integer.MAX_VALUE`
    if (plainSize < length - HEADER_BYTES || plainSize > (long) MAX_RATIO * length) {
      throw createInvalid(
          "an envelope of %d bytes names a plain size of %d; expected at least its payload's size, and a ratio of at most %d"
              .formatted(length, plainSize, MAX_RATIO));
    }
    return plainSize;
  }

  /**
   * Writes the plain value to the start of output. The header must be valid. Throws {@link
   * InvalidRequestException} if the payload is malformed.
   */
  public static void decodeEnvelope(byte[] envelope, int offset, int length, byte[] output) {
    int plainSize = getPlainSize(envelope, offset, length);
    int payloadSize = length - HEADER_BYTES;
    if (payloadSize == plainSize) {
      System.arraycopy(envelope, offset + HEADER_BYTES, output, 0, plainSize);
      return;
    }
    try (ZstdCodec codec = ZstdCodec.acquireCodec()) {
      codec
          .decompressValue(envelope, offset + HEADER_BYTES, payloadSize, plainSize)
          .get(output, 0, plainSize);
    }
  }

  private static byte[] allocateEnvelope(int plainSize, int payloadSize) {
    byte[] envelope = new byte[HEADER_BYTES + payloadSize];
    ByteBuffer.wrap(envelope).putLong(MAGIC).putInt(plainSize);
    return envelope;
  }

  /** Reads only a sample, since zstd needs 5 µs to give up on 2 KiB of random bytes. */
  private static boolean looksRandom(ByteString value) {
    long[] seenBits = new long[4];
    int stride = value.size() / SAMPLE_COUNT;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      int sample = Byte.toUnsignedInt(value.byteAt(index * stride));
      seenBits[sample / Long.SIZE] |= 1L << sample;
    }
    int distinctCount = 0;
    for (long bits : seenBits) {
      distinctCount += Long.bitCount(bits);
    }
    return distinctCount > MAX_DISTINCT_SAMPLE_COUNT;
  }

  private static long readBigEndian(ByteString value, int start, int end) {
    long result = 0;
    for (int index = start; index < end; index++) {
      result = (result << Byte.SIZE) | Byte.toUnsignedLong(value.byteAt(index));
    }
    return result;
  }
}
