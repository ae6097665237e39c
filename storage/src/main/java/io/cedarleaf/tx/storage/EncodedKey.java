package io.cedarleaf.tx.storage;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.wire.ByteRange;
import io.cedarleaf.tx.api.wire.KeyView;
import java.util.zip.CRC32C;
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
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private DirectBuffer buffer = EMPTY_BUFFER;
  private int offset;
  private int length;

  /** Returns a key that owns its memory. */
  public static EncodedKey encodeKey(Key key) {
    var output = new UnsafeBuffer(new byte[OVERHEAD_BYTES + Steps.getSizeBytes(key)]);
    return new EncodedKey().wrap(output, 0, encodeKey(key, output, 0));
  }

  /** Writes key at outputOffset and returns the encoded length. */
  public static int encodeKey(Key key, MutableDirectBuffer output, int outputOffset) {
    byte[] partition = key.getPartition().getBytes(UTF_8);
    byte[] item = key.getItem().getBytes(UTF_8);
    output.putBytes(outputOffset + Integer.BYTES, partition);
    output.putBytes(outputOffset + Integer.BYTES + partition.length + 1, item);
    return encodeInPlace(output, outputOffset, partition.length, item.length);
  }

  /** Writes key at outputOffset and returns the encoded length. */
  public static int encodeKey(KeyView key, MutableDirectBuffer output, int outputOffset) {
    ByteRange partition = key.getPartition();
    ByteRange item = key.getItem();
    int start = outputOffset + Integer.BYTES;
    output.putBytes(start, partition.getArray(), partition.getOffset(), partition.getLength());
    output.putBytes(
        start + partition.getLength() + 1, item.getArray(), item.getOffset(), item.getLength());
    return encodeInPlace(output, outputOffset, partition.getLength(), item.getLength());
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

  public int getShard(int shardCount) {
    return (getPartitionHash() & (Sharding.SLOT_COUNT - 1)) % shardCount;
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

  /** Returns whether key has this key's partition, and an item that starts with this key's item. */
  public boolean isPrefixOf(EncodedKey key) {
    return key.length >= length && matchesBytes(key, length - 1);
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

  /** Orders keys by their unsigned bytes, as the store does. */
  @Override
  public int compareTo(EncodedKey key) {
    int commonLength = Math.min(length, key.length);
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

  /** The UTF-8 bytes of both strings are at their final offsets. */
  private static int encodeInPlace(
      MutableDirectBuffer output, int outputOffset, int partitionLength, int itemLength) {
    int start = outputOffset + Integer.BYTES;
    var checksum = new CRC32C();
    for (int index = start; index < start + partitionLength; index++) {
      checksum.update(output.getByte(index));
    }
    output.putInt(outputOffset, (int) checksum.getValue(), BIG_ENDIAN);
    encodeString(output, start, partitionLength);
    encodeString(output, start + partitionLength + 1, itemLength);
    return OVERHEAD_BYTES + partitionLength + itemLength;
  }

  private static void encodeString(MutableDirectBuffer output, int start, int length) {
    for (int index = start; index < start + length; index++) {
      output.putByte(index, (byte) (output.getByte(index) + 1));
    }
    output.putByte(start + length, (byte) 0);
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
