package io.cedarleaf.tx.storage.index;

import io.cedarleaf.tx.api.proto.RecordKind;
import java.util.Arrays;

/**
 * A reusable view of one version of a key, as six words of an array. A change adjusts the checksum
 * by its difference, so an altered entry stays recognizable.
 */
final class IndexEntry {
  static final int WORD_COUNT = 6;

  private static final int DIGEST_HIGH = 0;

  /** The second word of the digest, with the attributes in place of its low 16 bits. */
  private static final int ATTRIBUTES = 1;

  private static final int VERSION = 2;

  /** A counter's total, a block's address, a blob's location, or a value's expiresAt. */
  private static final int CONTENT = 3;

  /** A counter's unfolded count, the length of a block, or an address in the value cache. */
  private static final int SIZE = 4;

  /** Low half: the CRC-32C of the block or cached value. High half: the entry's checksum. */
  private static final int CHECKSUMS = 5;

  private static final long LOW_HALF_MASK = 0xFFFF_FFFFL;

  private static final long ATTRIBUTE_MASK = 0xFFFF;
  private static final int KIND_MASK = 3;
  private static final int OCCUPIED = 1 << 2;
  private static final int HAS_BLOCK = 1 << 3;
  private static final int HAS_BLOB = 1 << 4;
  private static final int HAS_OLDER_LOG_ENTRY = 1 << 5;
  private static final int HAS_CACHED_VALUE = 1 << 6;
  private static final int HAS_EXPIRY = 1 << 7;
  private static final int CACHE_SIZE_CLASS_SHIFT = 8;
  private static final long CACHE_SIZE_CLASS_MASK = 0xFF << CACHE_SIZE_CLASS_SHIFT;

  private long[] words = {};
  private int start;

  @SuppressWarnings("ReferenceEquality")
  IndexEntry wrap(long[] words, int slot) {
    // A store of a reference costs a write barrier.
    if (this.words != words) {
      this.words = words;
    }
    start = slot * WORD_COUNT;
    return this;
  }

  boolean isOccupied() {
    return hasFlag(OCCUPIED);
  }

  long getDigestHigh() {
    return words[start + DIGEST_HIGH];
  }

  boolean matchesDigest(KeyDigest digest) {
    return getDigestHigh() == digest.getHigh()
        && ((words[start + ATTRIBUTES] ^ digest.getLow()) & ~ATTRIBUTE_MASK) == 0
        && isOccupied();
  }

  /** Makes this the entry of a key that has never been written. */
  void setDigest(KeyDigest digest) {
    setWord(DIGEST_HIGH, digest.getHigh());
    setWord(ATTRIBUTES, digest.getLow());
    resetRecord(RecordKind.ABSENT, 0);
  }

  /** Clears everything but the digest. */
  void resetRecord(RecordKind kind, long version) {
    setWord(
        ATTRIBUTES, (words[start + ATTRIBUTES] & ~ATTRIBUTE_MASK) | OCCUPIED | kind.getNumber());
    setWord(VERSION, version);
    setWord(CONTENT, 0);
    setWord(SIZE, 0);
  }

  void copyFrom(IndexEntry source) {
    for (int index = 0; index < WORD_COUNT; index++) {
      words[start + index] = source.words[source.start + index];
    }
  }

  void clear() {
    Arrays.fill(words, start, start + WORD_COUNT, 0);
  }

  RecordKind getKind() {
    return RecordKind.forNumber((int) words[start + ATTRIBUTES] & KIND_MASK);
  }

  long getVersion() {
    return words[start + VERSION];
  }

  long getContent() {
    return words[start + CONTENT];
  }

  int getSize() {
    return (int) words[start + SIZE];
  }

  void setCounter(long total, int unfoldedCount) {
    setContent(0, total, unfoldedCount);
  }

  boolean hasBlock() {
    return hasFlag(HAS_BLOCK);
  }

  void setBlock(long address, int length) {
    setContent(HAS_BLOCK, address, length);
  }

  /** Returns 0 except for a value with a TTL, whose entry has no other content. */
  long getExpiresAt() {
    return hasFlag(HAS_EXPIRY) ? getContent() : 0;
  }

  void setExpiresAt(long expiresAt) {
    setContent(HAS_EXPIRY, expiresAt, 0);
  }

  boolean hasBlob() {
    return hasFlag(HAS_BLOB);
  }

  void setBlob(long location) {
    setContent(HAS_BLOB, location, words[start + SIZE]);
  }

  /** Returns -1 if the value has no slot in the {@link ValueCache}, not even an evicted one. */
  long getCacheAddress() {
    return hasFlag(HAS_CACHED_VALUE) ? words[start + SIZE] : -1;
  }

  int getCacheSizeClass() {
    return (int) (words[start + ATTRIBUTES] & CACHE_SIZE_CLASS_MASK) >> CACHE_SIZE_CLASS_SHIFT;
  }

  /** Follows clearCachedValue. */
  void setCachedValue(long address, int sizeClass) {
    setContent(HAS_CACHED_VALUE | (sizeClass << CACHE_SIZE_CLASS_SHIFT), getContent(), address);
  }

  void clearCachedValue() {
    setWord(ATTRIBUTES, words[start + ATTRIBUTES] & ~(HAS_CACHED_VALUE | CACHE_SIZE_CLASS_MASK));
  }

  boolean hasOlderLogEntry() {
    return hasFlag(HAS_OLDER_LOG_ENTRY);
  }

  void markOlderLogEntry() {
    setWord(ATTRIBUTES, words[start + ATTRIBUTES] | HAS_OLDER_LOG_ENTRY);
  }

  int getContentChecksum() {
    return (int) words[start + CHECKSUMS];
  }

  void setContentChecksum(int checksum) {
    long oldWord = words[start + CHECKSUMS] & LOW_HALF_MASK;
    long newWord = checksum & LOW_HALF_MASK;
    words[start + CHECKSUMS] += newWord - oldWord;
    adjustChecksum(CHECKSUMS, oldWord, newWord);
  }

  /** Returns whether the words match their checksum, as those of an unused slot do. */
  boolean isIntact() {
    int checksum = hashWord(CHECKSUMS, words[start + CHECKSUMS] & LOW_HALF_MASK);
    for (int index = 0; index < CHECKSUMS; index++) {
      checksum += hashWord(index, words[start + index]);
    }
    return checksum == (int) (words[start + CHECKSUMS] >>> Integer.SIZE);
  }

  private void setWord(int index, long word) {
    adjustChecksum(index, words[start + index], word);
    words[start + index] = word;
  }

  private void adjustChecksum(int index, long oldWord, long newWord) {
    long difference = (long) hashWord(index, newWord) - hashWord(index, oldWord);
    words[start + CHECKSUMS] += difference << Integer.SIZE;
  }

  /** Maps 0 to 0. The factor is odd, so every bit of word reaches the result. */
  private static int hashWord(int index, long word) {
    return Long.hashCode(word * 0x9E3779B97F4A7C15L * (2 * index + 1));
  }

  private void setContent(int flag, long content, long size) {
    setWord(ATTRIBUTES, words[start + ATTRIBUTES] | flag);
    setWord(CONTENT, content);
    setWord(SIZE, size);
  }

  private boolean hasFlag(int flag) {
    return (words[start + ATTRIBUTES] & flag) != 0;
  }
}
