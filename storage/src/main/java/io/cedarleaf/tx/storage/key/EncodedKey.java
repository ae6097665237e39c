package io.cedarleaf.tx.storage.key;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.wire.ByteRange;
import io.cedarleaf.tx.api.wire.KeyView;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a key in the form that rows, commands and calls share: the partition's hash in
 * 4 big-endian bytes, the partition and the item.
 *
 * <p>Each string is its UTF-8 bytes plus one, then a zero. UTF-8 has no 0xFF byte, so this keeps
 * the order and allows NUL. Equality is by content, so only a {@link #copy} may be a map's key.
 */
public final class EncodedKey implements Comparable<EncodedKey> {
  /** The encoded length minus the UTF-8 lengths of the partition and the item. */
  public static final int OVERHEAD_BYTES = Integer.BYTES + 2;

  private static final DirectBuffer EMPTY_BUFFER = new UnsafeBuffer(new byte[0]);
  private static final VarHandle BIG_ENDIAN_INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** From this length on, an intrinsic compares faster than a loop. */
  private static final int MIN_VECTORIZED_BYTES = 64;

  private DirectBuffer buffer = EMPTY_BUFFER;
  private int offset;
  private int length;

  /** Returns a key that owns its memory. */
  public static EncodedKey encodeKey(Key key) {
    byte[] partition = key.getPartition().getBytes(UTF_8);
    byte[] item = key.getItem().getBytes(UTF_8);
    byte[] output = new byte[OVERHEAD_BYTES + partition.length + item.length];
    int itemOffset = encodePartition(partition, 0, partition.length, output, 0);
    encodeString(item, 0, item.length, output, itemOffset);
    return new EncodedKey().wrap(new UnsafeBuffer(output), 0, output.length);
  }

  /** Writes {@link #computeLength} bytes at outputOffset, and returns the offset of their end. */
  public static int encodeKey(KeyView key, byte[] output, int outputOffset) {
    ByteRange partition = key.getPartition();
    ByteRange item = key.getItem();
    int itemOffset =
        encodePartition(
            partition.getArray(),
            partition.getOffset(),
            partition.getLength(),
            output,
            outputOffset);
    return encodeString(item.getArray(), item.getOffset(), item.getLength(), output, itemOffset);
  }

  public static int computeLength(KeyView key) {
    return OVERHEAD_BYTES + key.getPartition().getLength() + key.getItem().getLength();
  }

  public EncodedKey wrap(DirectBuffer buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    return this;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  /** Returns {@link Sharding#hashPartition} of the partition. */
  public int getPartitionHash() {
    return buffer.getInt(offset, BIG_ENDIAN);
  }

  public int getShard(ShardMap shardMap) {
    return shardMap.getShardOfHash(getPartitionHash());
  }

  /** Returns whether the bytes are a hash and two terminated strings. */
  public boolean isWellFormed() {
    int end = offset + length;
    return length >= OVERHEAD_BYTES
        && end <= buffer.capacity()
        && buffer.getByte(end - 1) == 0
        && findPartitionEnd() < end - 1;
  }

  /** Returns a hash for in-memory tables. Different keys may have the same one. */
  public long computeHash() {
    long hash = length;
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      hash = mixBits(hash ^ buffer.getLong(offset + index, LITTLE_ENDIAN));
    }
    long lastWord = 0;
    for (; index < length; index++) {
      lastWord = (lastWord << Byte.SIZE) | Byte.toUnsignedLong(buffer.getByte(offset + index));
    }
    return mixBits(hash ^ lastWord);
  }

  public static EncodedKey parseBytes(ByteString bytes) {
    return new EncodedKey().wrap(new UnsafeBuffer(bytes.toByteArray()), 0, bytes.size());
  }

  public ByteString toByteString() {
    byte[] bytes = new byte[getLength()];
    getBuffer().getBytes(getOffset(), bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns an equal key that owns its memory. */
  public EncodedKey copy() {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return new EncodedKey().wrap(new UnsafeBuffer(bytes), 0, length);
  }

  /** Returns a bound above exactly the keys that this key is a prefix of. It is not a valid key. */
  public EncodedKey createPrefixEnd() {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    bytes[length - 1] = (byte) 0xFF;
    return new EncodedKey().wrap(new UnsafeBuffer(bytes), 0, length);
  }

  public Key decodeKey() {
    return Steps.key(decodeString(offset + Integer.BYTES, findPartitionEnd()), decodeItem());
  }

  /** Returns the length of the partition in UTF-8. */
  public int getPartitionLength() {
    return findPartitionEnd() - offset - Integer.BYTES;
  }

  /** Writes the UTF-8 bytes of the partition and of the item at their offsets in output. */
  public void decodeUtf8(MutableDirectBuffer output, int partitionOffset, int itemOffset) {
    int partitionEnd = findPartitionEnd();
    decodeBytes(offset + Integer.BYTES, partitionEnd, output, partitionOffset);
    decodeBytes(partitionEnd + 1, offset + length - 1, output, itemOffset);
  }

  String decodeItem() {
    return decodeString(findPartitionEnd() + 1, offset + length - 1);
  }

  /** Returns the number of leading bytes that are equal in both keys. */
  public int measureCommonPrefix(EncodedKey key) {
    int commonLength = Math.min(length, key.length);
    int index = 0;
    while (index < commonLength
        && buffer.getByte(offset + index) == key.buffer.getByte(key.offset + index)) {
      index++;
    }
    return index;
  }

  /** Orders keys by their unsigned bytes, as the store does. */
  @Override
  public int compareTo(EncodedKey key) {
    int commonLength = Math.min(length, key.length);
    byte[] array = buffer.byteArray();
    byte[] otherArray = key.buffer.byteArray();
    if (commonLength >= MIN_VECTORIZED_BYTES && array != null && otherArray != null) {
      int start = buffer.wrapAdjustment() + offset;
      int otherStart = key.buffer.wrapAdjustment() + key.offset;
      return Arrays.compareUnsigned(
          array, start, start + length, otherArray, otherStart, otherStart + key.length);
    }
    int index = 0;
    while (index + Long.BYTES <= commonLength
        && buffer.getLong(offset + index) == key.buffer.getLong(key.offset + index)) {
      index += Long.BYTES;
    }
    for (; index < commonLength; index++) {
      int order =
          Byte.compareUnsigned(
              buffer.getByte(offset + index), key.buffer.getByte(key.offset + index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(length, key.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedKey key && key.length == length && matchesBytes(key, length);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(computeHash());
  }

  @Override
  public String toString() {
    if (length == 0) {
      return "()";
    }
    Key key = decodeKey();
    return "(%s, %s)".formatted(key.getPartition(), key.getItem());
  }

  /** Writes the hash and the string, and returns the offset of their end. */
  private static int encodePartition(
      byte[] text, int offset, int length, byte[] output, int outputOffset) {
    BIG_ENDIAN_INTS.set(output, outputOffset, Sharding.hashPartition(text, offset, length));
    return encodeString(text, offset, length, output, outputOffset + Integer.BYTES);
  }

  /** Returns the offset of the end. */
  private static int encodeString(
      byte[] text, int offset, int length, byte[] output, int outputOffset) {
    for (int index = 0; index < length; index++) {
      output[outputOffset + index] = (byte) (text[offset + index] + 1);
    }
    output[outputOffset + length] = 0;
    return outputOffset + length + 1;
  }

  private static long mixBits(long bits) {
    return (bits * HASH_MULTIPLIER) ^ Math.unsignedMultiplyHigh(bits, HASH_MULTIPLIER);
  }

  private boolean matchesBytes(EncodedKey key, int byteCount) {
    int index = 0;
    for (; index + Long.BYTES <= byteCount; index += Long.BYTES) {
      if (buffer.getLong(offset + index) != key.buffer.getLong(key.offset + index)) {
        return false;
      }
    }
    for (; index < byteCount; index++) {
      if (buffer.getByte(offset + index) != key.buffer.getByte(key.offset + index)) {
        return false;
      }
    }
    return true;
  }

  private int findPartitionEnd() {
    int end = offset + Integer.BYTES;
    while (buffer.getByte(end) != 0) {
      end++;
    }
    return end;
  }

  private String decodeString(int start, int end) {
    byte[] text = new byte[end - start];
    decodeBytes(start, end, new UnsafeBuffer(text), 0);
    return new String(text, UTF_8);
  }

  private void decodeBytes(int start, int end, MutableDirectBuffer output, int outputOffset) {
    for (int index = start; index < end; index++) {
      output.putByte(outputOffset + index - start, (byte) (buffer.getByte(index) - 1));
    }
  }
}
