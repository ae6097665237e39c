package io.cedarleaf.tx.storage.index;

import static io.cedarleaf.tx.storage.shard.ValueSlice.NO_LOG_POSITION;

import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest version of one group's keys, which every replica updates as it applies writes. It may
 * lack any key, but what it has is exact. Used on the loop alone.
 *
 * <p>A key is identified by 112 bits of its SHA-256 digest. An entry includes a small value, or a
 * log's newest entry if that is small. Larger values are in the loop's {@link ValueCache}. The most
 * recently replaced versions stay too, because a read that has waited for a write often has a
 * snapshot just below it.
 *
 * <p>Entries and their content have checksums. A mismatch clears the index, and the store answers.
 */
public final class RecordIndex {
  private static final Logger logger = LoggerFactory.getLogger(RecordIndex.class);

  /** A larger read would hold the loop, and evict the values of others. */
  private static final int MAX_CACHED_LOAD_COUNT = 16;

  private static final int PREVIOUS_VERSION_COUNT = 256;

  // The block of a log entry. Its value follows these fields.
  private static final int ID_HIGH = 0;
  private static final int ID_LOW = 8;
  private static final int STEP_INDEX = 16;
  private static final int LOG_HEADER_BYTES = 20;

  private final MemoryBudget budget;
  private final ValueCache valueCache;
  private final EntryTable entries;
  private final ContentArena arena;
  private final KeyDigest digest = new KeyDigest();
  private final CachedRow row = new CachedRow();
  private final DirectBuffer valueView = new UnsafeBuffer();

  /** Direct-mapped by digest. A version here directly precedes the key's newest one. */
  private final long[] previousVersions = new long[PREVIOUS_VERSION_COUNT * IndexEntry.WORD_COUNT];

  private final IndexEntry previousVersion = new IndexEntry();

  /** Changes with each clear, since the store may then hold other bytes for the same version. */
  private long clearCount;

  /** The store has no row of a key that has no entry. */
  private boolean complete;

  /** An upper bound of the versions of the keys that have no entry. */
  private long maxMissingVersion = Long.MAX_VALUE;

  public RecordIndex(MemoryBudget budget, ValueCache valueCache) {
    this.budget = budget;
    this.valueCache = valueCache;
    arena = new ContentArena(budget);
    entries =
        new EntryTable(
            budget,
            evicted -> {
              // mutation index-eviction: replace `complete = false` with `complete &= true`
              complete = false;
              maxMissingVersion = Math.max(maxMissingVersion, evicted.getVersion());
              freeContent(evicted);
            });
  }

  /** Removes all entries. storeIsEmpty tells whether the group has no data rows either. */
  public void clear(boolean storeIsEmpty) {
    entries.clear();
    arena.clear();
    // mutation storage-value-cache-namespace: delete statement
    clearCount++;
    Arrays.fill(previousVersions, 0);
    complete = storeIsEmpty;
    maxMissingVersion = storeIsEmpty ? 0 : Long.MAX_VALUE;
  }

  /** Declares that no key without an entry has a write above timestamp. */
  public void setMaxMissingVersion(long timestamp) {
    maxMissingVersion = timestamp;
  }

  public void putValue(EncodedKey key, long timestamp, ValueSlice value) {
    IndexEntry entry = replaceRecord(key, RecordKind.VALUE, timestamp);
    copyToBlock(entry, /* headerBytes= */ 0, value);
    if (entry.hasBlock()) {
      entry.setContentChecksum(value.getChecksum());
    } else {
      valueCache.putValue(entry, value);
    }
  }

  /** The entry has room for expiresAt or the value, so the store answers reads of this version. */
  public void putExpiringValue(EncodedKey key, long timestamp, long expiresAt) {
    replaceRecord(key, RecordKind.VALUE, timestamp).setExpiresAt(expiresAt);
  }

  /** Like putValue, for a value that is the blob at location. */
  public void putBlob(EncodedKey key, long timestamp, ValueSlice value, long location) {
    IndexEntry entry = replaceRecord(key, RecordKind.VALUE, timestamp);
    entry.setBlob(location);
    valueCache.putValue(entry, value);
  }

  /** Returns an action that caches the values of a read from the store which starts now. */
  public Consumer<ReadResult> startValueLoad() {
    long startClearCount = clearCount;
    return result -> {
      if (startClearCount == clearCount && result.getRecordsCount() <= MAX_CACHED_LOAD_COUNT) {
        result.getRecordsList().forEach(this::cacheLoadedValue);
      }
    };
  }

  /**
   * Returns the location of the blob of version, if the previous call has replaced it, or else 0.
   */
  public long findReplacedBlob(long version) {
    IndexEntry entry = selectPreviousVersion();
    boolean matches = entry.matchesDigest(digest) && entry.getVersion() == version;
    return matches && entry.hasBlob() ? entry.getContent() : 0;
  }

  /** Records where the value of version is, if that is still the key's newest one. */
  public void updateBlob(EncodedKey key, long version, long location) {
    IndexEntry entry = findLargeValue(key, version);
    if (entry != null) {
      entry.setBlob(location);
    }
  }

  public void putTombstone(EncodedKey key, long timestamp) {
    replaceRecord(key, RecordKind.ABSENT, timestamp);
  }

  /** The next append reports an older entry, even if the trim has left none. */
  public void putTrim(EncodedKey key, long timestamp) {
    replaceRecord(key, RecordKind.LOG, timestamp);
  }

  public void putDelta(EncodedKey key, long timestamp, long amount) {
    IndexEntry entry = findEntryForUpdate(key);
    if (entry == null) {
      return;
    }
    boolean exists = entry.getKind() == RecordKind.COUNTER;
    long total = exists ? entry.getContent() : 0;
    int unfoldedCount = exists ? Math.min(entry.getSize(), Integer.MAX_VALUE - 1) : 0;
    if (timestamp < entry.getVersion()) {
      // mutation index-late-add: delete statement
      removePreviousVersion();
    } else {
      startVersion(entry, RecordKind.COUNTER, timestamp);
    }
    entry.setCounter(total + amount, unfoldedCount + 1);
  }

  public void foldCounter(EncodedKey key, long timestamp) {
    IndexEntry entry = findEntry(key);
    if (entry != null && entry.getKind() == RecordKind.COUNTER) {
      entry.setCounter(entry.getContent(), timestamp < entry.getVersion() ? 1 : 0);
    }
  }

  public void putLogEntry(
      EncodedKey key, long timestamp, long idHigh, long idLow, int stepIndex, ValueSlice value) {
    IndexEntry entry = findEntryForUpdate(key);
    // Only then does followsLogEntry read the block.
    if (entry != null && timestamp == entry.getVersion() && hasAlteredBlock(entry)) {
      discardAlteredIndex();
      return;
    }
    if (entry == null) {
      // mutation index-late-append: replace condition with `true`
      if (timestamp > maxMissingVersion) {
        // Without a block, since it is unknown whether an older entry exists.
        addEntry().resetRecord(RecordKind.LOG, timestamp);
      }
      return;
    }
    boolean exists = entry.getKind() == RecordKind.LOG;
    if (timestamp < entry.getVersion()) {
      removePreviousVersion();
    } else if (!exists
        || timestamp > entry.getVersion()
        || (entry.hasBlock() && followsLogEntry(entry, idHigh, idLow, stepIndex))) {
      startVersion(entry, RecordKind.LOG, timestamp);
      copyToBlock(entry, LOG_HEADER_BYTES, value);
      if (entry.hasBlock()) {
        MutableDirectBuffer chunk = arena.getChunk(entry.getContent());
        int offset = ContentArena.getOffset(entry.getContent());
        chunk.putLong(offset + ID_HIGH, idHigh);
        chunk.putLong(offset + ID_LOW, idLow);
        chunk.putInt(offset + STEP_INDEX, stepIndex);
        entry.setContentChecksum(computeBlockChecksum(entry));
      }
    }
    if (exists) {
      entry.markOlderLogEntry();
    }
  }

  /** Adds the result of a load. findHead must return null for key. */
  public void addHead(EncodedKey key, Head head) {
    digest.computeDigest(key);
    verifyPreviousVersion();
    IndexEntry entry = addEntry();
    entry.resetRecord(head.kind(), head.version());
    entry.setCounter(head.total(), head.unfoldedCount());
    if (head.expiresAt() != 0) {
      entry.setExpiresAt(head.expiresAt());
    }
  }

  /** Returns null if only the store knows the key's state. */
  public @Nullable Head findHead(EncodedKey key) {
    IndexEntry entry = findEntry(key);
    if (entry == null) {
      return complete ? Head.NEVER_WRITTEN : null;
    }
    boolean isCounter = entry.getKind() == RecordKind.COUNTER;
    return new Head(
        entry.getKind(),
        entry.getVersion(),
        isCounter ? entry.getContent() : 0,
        isCounter ? entry.getSize() : 0,
        entry.getExpiresAt());
  }

  /** Returns null if the row is not in memory. The result is valid until the next call. */
  public @Nullable CachedRow findNewestRow(EncodedKey key, long snapshot) {
    IndexEntry entry = findEntry(key);
    if (entry == null) {
      row.kind = RecordKind.ABSENT;
      row.timestamp = 0;
      return complete ? row : null;
    }
    if (entry.getVersion() > snapshot) {
      entry = selectPreviousVersion();
      if (!verifyPreviousVersion()
          || !entry.matchesDigest(digest)
          || entry.getVersion() > snapshot) {
        return null;
      }
    }
    row.kind = entry.getKind();
    row.timestamp = entry.getVersion();
    return readContent(entry) ? row : null;
  }

  private boolean readContent(IndexEntry entry) {
    if (row.kind == RecordKind.ABSENT || row.kind == RecordKind.COUNTER) {
      row.total = entry.getContent();
      return true;
    }
    if (row.kind == RecordKind.VALUE && !entry.hasBlock()) {
      boolean isCached = valueCache.readValue(entry, valueView);
      row.value.wrap(valueView, 0, valueView.capacity(), NO_LOG_POSITION);
      // mutation storage-cached-value-checksum: replace condition with `false`
      if (isCached && row.value.getChecksum() != entry.getContentChecksum()) {
        discardAlteredIndex();
        return false;
      }
      return isCached;
    }
    if (!entry.hasBlock()) {
      return false;
    }
    if (hasAlteredBlock(entry)) {
      discardAlteredIndex();
      return false;
    }
    DirectBuffer chunk = arena.getChunk(entry.getContent());
    int offset = ContentArena.getOffset(entry.getContent());
    int headerBytes = 0;
    if (row.kind == RecordKind.LOG) {
      row.idHigh = chunk.getLong(offset + ID_HIGH);
      row.idLow = chunk.getLong(offset + ID_LOW);
      row.stepIndex = chunk.getInt(offset + STEP_INDEX);
      row.hasOlderEntry = entry.hasOlderLogEntry();
      headerBytes = LOG_HEADER_BYTES;
    }
    row.value.wrap(chunk, offset + headerBytes, entry.getSize() - headerBytes, NO_LOG_POSITION);
    return true;
  }

  private void cacheLoadedValue(KeyRecord record) {
    if (record.getKind() == RecordKind.VALUE
        && record.getValue().size() <= ValueCache.MAX_VALUE_BYTES) {
      IndexEntry entry =
          findLargeValue(EncodedKey.encodeKey(record.getKey()), record.getVersion().getTimestamp());
      if (entry != null) {
        valueCache.putValue(entry, ValueSlice.copyOf(record.getValue()));
      }
    }
  }

  /** Returns the key's entry if it is a value of that version, and does not include the value. */
  private @Nullable IndexEntry findLargeValue(EncodedKey key, long version) {
    IndexEntry entry = findEntry(key);
    // mutation storage-value-cache-load: delete `&& entry.getVersion() == version`
    return entry != null
            && entry.getKind() == RecordKind.VALUE
            && entry.getVersion() == version
            && !entry.hasBlock()
            && entry.getExpiresAt() == 0
        ? entry
        : null;
  }

  /** Also sets digest, which the other private methods use. Does not verify the content. */
  private @Nullable IndexEntry findEntry(EncodedKey key) {
    digest.computeDigest(key);
    IndexEntry entry = entries.findEntry(digest);
    if (entries.hasAlteredEntry()) {
      discardAlteredIndex();
      return null;
    }
    return entry;
  }

  /** Must precede each use of the previous version. Returns false if it has cleared the index. */
  private boolean verifyPreviousVersion() {
    // mutation storage-index-previous-checksum: replace condition with `true`
    if (selectPreviousVersion().isIntact()) {
      return true;
    }
    discardAlteredIndex();
    return false;
  }

  private boolean hasAlteredBlock(IndexEntry entry) {
    // mutation storage-index-block-checksum: replace `entry.hasBlock()` with `false`
    return entry.hasBlock() && computeBlockChecksum(entry) != entry.getContentChecksum();
  }

  private int computeBlockChecksum(IndexEntry entry) {
    long address = entry.getContent();
    return Checksums.computeChecksum(
        arena.getChunk(address), ContentArena.getOffset(address), entry.getSize());
  }

  private void discardAlteredIndex() {
    budget.countAlteredIndex();
    logger.warn("A cached record was altered in memory, so its shard's record index is cleared");
    clear(/* storeIsEmpty= */ false);
  }

  /** Returns null if the state that an add or append would change is unknown. */
  private @Nullable IndexEntry findEntryForUpdate(EncodedKey key) {
    IndexEntry entry = findEntry(key);
    if (!verifyPreviousVersion()) {
      return null;
    }
    return entry == null && complete ? addEntry() : entry;
  }

  private IndexEntry addEntry() {
    // The key may have been evicted, and written since.
    // mutation index-evicted-predecessor: delete statement
    removePreviousVersion();
    return entries.addEntry(digest);
  }

  private IndexEntry replaceRecord(EncodedKey key, RecordKind kind, long timestamp) {
    IndexEntry entry = findEntryForUpdate(key);
    if (entry == null) {
      entry = addEntry();
      entry.resetRecord(kind, timestamp);
    } else {
      startVersion(entry, kind, timestamp);
    }
    return entry;
  }

  private void startVersion(IndexEntry entry, RecordKind kind, long timestamp) {
    if (timestamp == entry.getVersion()) {
      freeContent(entry);
    } else {
      freeContent(selectPreviousVersion());
      previousVersion.copyFrom(entry);
    }
    entry.resetRecord(kind, timestamp);
  }

  private IndexEntry selectPreviousVersion() {
    int slot = (int) digest.getLow() & (PREVIOUS_VERSION_COUNT - 1);
    return previousVersion.wrap(previousVersions, slot);
  }

  private void removePreviousVersion() {
    if (selectPreviousVersion().matchesDigest(digest)) {
      freeContent(previousVersion);
      previousVersion.clear();
    }
  }

  /** Leaves entry without a block if value is large or the budget is exhausted. */
  private void copyToBlock(IndexEntry entry, int headerBytes, ValueSlice value) {
    int length = headerBytes + value.getLength();
    long address =
        length > ContentArena.MAX_BLOCK_BYTES
            ? ContentArena.NO_ADDRESS
            : arena.allocateBlock(length);
    if (address != ContentArena.NO_ADDRESS) {
      entry.setBlock(address, length);
      int offset = ContentArena.getOffset(address) + headerBytes;
      MutableDirectBuffer chunk = arena.getChunk(address);
      chunk.putBytes(offset, value.getBuffer(), value.getOffset(), value.getLength());
    }
  }

  private void freeContent(IndexEntry entry) {
    if (entry.hasBlock()) {
      arena.freeBlock(entry.getContent(), entry.getSize());
    }
    valueCache.removeValue(entry);
  }

  /** Entries of one timestamp are ordered by their unsigned transaction ID and their step index. */
  private boolean followsLogEntry(IndexEntry entry, long idHigh, long idLow, int stepIndex) {
    DirectBuffer chunk = arena.getChunk(entry.getContent());
    int offset = ContentArena.getOffset(entry.getContent());
    int order = Long.compareUnsigned(idHigh, chunk.getLong(offset + ID_HIGH));
    if (order == 0) {
      order = Long.compareUnsigned(idLow, chunk.getLong(offset + ID_LOW));
    }
    return order == 0 ? stepIndex > chunk.getInt(offset + STEP_INDEX) : order > 0;
  }
}
