package io.cedarleaf.tx.storage.blob;

import static com.google.common.base.Verify.verify;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.BufferedStore;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.RowFormat;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the large values of the data table in blob files, and references to them in the rows of a
 * {@link BufferedStore}. Compactions then never move those values, and a {@link BlobCollector}
 * frees their space. Most blob files are log segments; see {@link SegmentBlobs}. Puts of one data
 * key must all have the same value. Rows of all tables get their {@link RowFormat checksums} here.
 *
 * <p>Two rules keep every reference valid across a crash. Blobs are durable before a drain passes
 * their rows to the base store, and so is their entry in the {@link BlobCatalog}. A file is deleted
 * only after a flush has made durable that no row refers to it.
 */
public final class BlobStore implements KeyValueStore {
  private static final int MAX_REUSED_BATCH_BYTES = 1 << 20;

  private final BlobOptions options;
  private final BlobCatalog catalog;
  private final BlobFiles files;
  private final BufferedStore rows;
  private final SegmentBlobs segmentBlobs;
  private final GarbageMarks garbageMarks;
  private final BlobCollector collector;
  private final BlobExpiry expiry;
  private final RetiredFiles retiredFiles;
  private final NavigableMap<Integer, String> damageByGroup = new ConcurrentSkipListMap<>();
  private volatile Consumer<WriteBatch> referenceListener = _ -> {};

  private volatile Runnable relocationListener = () -> {};

  /** Held from the append of a blob to the write of its row. Guards the fields below. */
  private final Object writeLock = new Object();

  private WriteBatch rowWrites = new WriteBatch();

  private WriteBatch appendedReferences = new WriteBatch();

  /** The size of the appended blobs that are not relocations. */
  private long appendedBytes;

  /** How many results of referToLog have their rows. */
  private long writtenReferenceCount;

  /** The blobs of the relocation in progress whose keys have not been written since it began. */
  private final Map<ByteString, IndexedBlob> unchangedBlobs = new HashMap<>();

  /** Those of the keys of unchangedBlobs, which spare other writes a copy of their key. */
  private final IntHashSet relocatedKeyChecksums = new IntHashSet();

  private final DeletionFilter deletionFilter;
  private final MovedBlobs movedBlobs;

  /** Takes ownership of base. */
  public BlobStore(KeyValueStore base, BackgroundTasks backgroundTasks) {
    options = base.getBlobOptions();
    try {
      catalog = new BlobCatalog(base, this::reportDamage);
      expiry = new BlobExpiry(options.directory(), catalog);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    files = new BlobFiles(options, catalog, backgroundTasks);
    segmentBlobs = new SegmentBlobs(options, catalog);
    rows =
        new BufferedStore(
            base,
            drain -> backgroundTasks.submitTask(drain::run),
            () -> runUnchecked(this::sealFiles));
    garbageMarks = new GarbageMarks(base::getCollectorMemoryBytes);
    deletionFilter = new DeletionFilter(base::getCollectorMemoryBytes, catalog::getNewestNumber);
    movedBlobs = new MovedBlobs(base::getCollectorMemoryBytes);
    retiredFiles = new RetiredFiles(catalog, expiry, garbageMarks);
    collector = new BlobCollector(this, catalog, retiredFiles, garbageMarks, expiry);
  }

  /** Blocks. Lets referToLog use the segments of log, which must stay open while this is used. */
  public void attachLog(WriteAheadLog log) throws IOException {
    segmentBlobs.attachLog(log);
  }

  @Override
  public void write(WriteBatch batch) {
    boolean dataChanged = false;
    synchronized (writeLock) {
      if (batch.getSizeBytes() > MAX_REUSED_BATCH_BYTES) {
        rowWrites.reserveBytes(batch.getSizeBytes());
      }
      for (int position = 0;
          position < batch.getSizeBytes();
          position = batch.getNextPosition(position)) {
        if (batch.getTable(position) == Table.DATA) {
          dataChanged = true;
          addDataWrite(batch, position);
        } else {
          addRowWrite(batch, position);
        }
      }
      writeRows(batch);
    }
    if (dataChanged) {
      collector.markRowsChanged();
    }
  }

  /** Also deletes the retired files that no view needs. One call at a time. */
  @Override
  public void flush() {
    long flushedCount = retiredFiles.getRetirementCount();
    // mutation storage-blob-deletion: insert `runUnchecked(() ->
    // retiredFiles.deleteFiles(flushedCount, getMissingGroups()));`
    rows.flush();
    // mutation repair-missing-group-blobs: replace `getMissingGroups()` with `Set.of()`
    // mutation storage-blob-deletion: delete statement
    runUnchecked(() -> retiredFiles.deleteFiles(flushedCount, getMissingGroups()));
    collector.markFlushFinished();
  }

  public BlobCollector getCollector() {
    return collector;
  }

  /**
   * listener receives the references of appended, relocated and loaded blobs, on a background
   * thread.
   */
  public void setReferenceListener(Consumer<WriteBatch> listener) {
    referenceListener = listener;
  }

  /**
   * Returns the location of the blob at logPosition, or 0 if the value must be written. Each
   * location must then reach write as one PUT_REFERENCE, in call order. Called on the loop.
   */
  public long referToLog(
      byte[] key, int keyLength, long logPosition, int length, int checksum, long contentHash) {
    return segmentBlobs.addReference(key, keyLength, logPosition, length, checksum, contentHash);
  }

  /** listener runs on the loop when the scrubber has asked the collector to empty a file. */
  public void setRelocationListener(Runnable listener) {
    relocationListener = listener;
  }

  public boolean isWriteBufferAlmostFull() {
    return rows.isAlmostFull();
  }

  /** Returns whether further flushes may free space, even without further writes. */
  public boolean isCollectionPending() {
    return !retiredFiles.isEmpty() || collector.isSweepPending() || expiry.hasExpiredFiles();
  }

  /** Once per period, has the collector rewrite all existing files. One call at a time. */
  public void expireFiles(long nowEpochSeconds, Duration period) throws IOException {
    expiry.expireFiles(nowEpochSeconds, period);
  }

  /** Returns how many files the collector has emptied. */
  public long getRetirementCount() {
    return retiredFiles.getRetirementCount();
  }

  /** Keeps damage for pollDamage. Thread-safe. */
  public void reportDamage(DamageException damage) {
    damageByGroup.putIfAbsent(damage.getGroup(), String.valueOf(damage.getMessage()));
  }

  /** Adds a data row whose reads throw {@link LostValueException}. */
  public static void addLostValue(WriteBatch batch, byte[] key, ValueChecksum value) {
    batch.addReference(
        key,
        key.length,
        BlobReference.LOST_LOCATION,
        value.length(),
        value.checksum(),
        value.contentHash());
  }

  /** Blocks. See {@link BlobDiscarder}. Forgets the damage that was reported for group. */
  public void discardDamagedBlobs(int group, UnaryOperator<byte[]> indexKeyFunction) {
    RetiredFiles.FilePin pin = retiredFiles.openPin();
    try (View snapshot = rows.openSnapshot(Ints.toByteArray(group + 1))) {
      new BlobDiscarder(this, indexKeyFunction).discardBlobs(snapshot, group);
    } finally {
      pin.close();
    }
    damageByGroup.remove(group);
  }

  /** Blocks. Stores value if the row of key is lost, and describes these bytes. */
  public void restoreBlob(byte[] key, ByteString value) {
    BlobReference reference = readReference(key);
    if (reference != null && reference.isLost() && reference.matchesContent(value.toByteArray())) {
      writeIfUnchanged(key, reference, new WriteBatch().addPut(Table.DATA, key, value));
    }
  }

  /**
   * Blocks. If the row of key is lost only because reads of its blob have failed, reads that again,
   * and stores the value. Returns false if the read still fails.
   */
  public boolean tryRestoreUnreadableBlob(byte[] key) throws IOException {
    try (RetiredFiles.FilePin _ = retiredFiles.openPin()) {
      BlobReference reference = readReference(key);
      if (reference != null && reference.isUnreadable()) {
        restoreBlob(key, unsafeWrap(files.readBlob(reference.toOriginal())));
      }
      return true;
    } catch (CorruptBlobException stillUnreadable) {
      return false;
    }
  }

  /** Returns the cause for each group that is missing, or was reported since the previous call. */
  public Map<Integer, String> pollDamage() {
    var causes = new TreeMap<Integer, String>();
    getMissingGroups().forEach(group -> causes.put(group, "a RocksDB file is damaged or missing"));
    for (var entry = damageByGroup.pollFirstEntry();
        entry != null;
        entry = damageByGroup.pollFirstEntry()) {
      causes.put(entry.getKey(), entry.getValue());
    }
    return causes;
  }

  @Override
  public List<FileCheck> listFileChecks(Runnable requestRepairFiles) {
    var checks = new ArrayList<>(rows.listFileChecks(requestRepairFiles));
    var index = new BlobIndexReader();
    catalog.listUnretiredFiles().stream()
        .filter(BlobFile::isSealed)
        .forEach(file -> checks.add(createFileCheck(file, index)));
    return checks;
  }

  @Override
  public void repairFiles() {
    rows.repairFiles();
    synchronized (writeLock) {
      deletionFilter.addAllKeys();
    }
  }

  @Override
  public Set<Integer> getMissingGroups() {
    return rows.getMissingGroups();
  }

  @Override
  public long getWriteBufferBytes() {
    return rows.getWriteBufferBytes();
  }

  @Override
  public long getCollectorMemoryBytes() {
    return rows.getCollectorMemoryBytes();
  }

  @Override
  public long getRecordIndexBytes() {
    return rows.getRecordIndexBytes();
  }

  @Override
  public IoBudget getIoBudget() {
    return rows.getIoBudget();
  }

  @Override
  public BlobOptions getBlobOptions() {
    return options;
  }

  @Override
  public View openPrefixView() {
    RetiredFiles.FilePin pin = retiredFiles.openPin();
    return new BlobView(this, pin, rows.openPrefixView());
  }

  @Override
  public View openSnapshot(byte[] endKey) {
    RetiredFiles.FilePin pin = retiredFiles.openPin();
    var view = new BlobView(this, pin, rows.openSnapshot(endKey));
    pin.excludeLaterFiles();
    return view;
  }

  @Override
  public void close() {
    rows.close();
    runUnchecked(catalog::closeFiles);
  }

  /** Opens a view whose values are references where this store's are blobs. */
  View openRowView() {
    return rows.openPrefixView();
  }

  /** Like openRowView, with cursors that cross all groups. */
  View openRowSnapshot() {
    // Waits for the row of a blob that is being written.
    synchronized (writeLock) {
      return rows.openSnapshot(Ints.toByteArray(Integer.MAX_VALUE));
    }
  }

  /**
   * Returns the sealed files above number, up to the first with a blob that still awaits its row.
   */
  List<BlobFile> listCompleteFiles(int number) {
    synchronized (writeLock) {
      // mutation storage-segment-pending-rows: delete `.takeWhile(file -> file.lastReferenceNumber
      // <= writtenReferenceCount)`
      return catalog.listSealedFiles(number).stream()
          .takeWhile(file -> file.lastReferenceNumber <= writtenReferenceCount)
          .toList();
    }
  }

  /** Returns false only if blob, of a complete file, has a row. */
  boolean mayBeDeleted(IndexedBlob blob) {
    synchronized (writeLock) {
      return deletionFilter.mayBeDeleted(blob.keyChecksum(), blob.reference().fileNumber());
    }
  }

  /** Applies batch, unless the row of key no longer holds reference. */
  void writeIfUnchanged(byte[] key, BlobReference reference, WriteBatch batch) {
    synchronized (writeLock) {
      if (reference.equals(readReference(key))) {
        write(batch);
      }
    }
  }

  private @Nullable BlobReference readReference(byte[] key) {
    try (View view = rows.openPrefixView()) {
      return BlobReference.decodeRow(key, view.getValue(Table.DATA, key));
    }
  }

  /** Precedes the lookups of blobs, which are in file. */
  void beginRelocation(BlobFile file, List<IndexedBlob> blobs) {
    synchronized (writeLock) {
      file.hasMovedBlobs = true;
      for (IndexedBlob blob : blobs) {
        unchangedBlobs.put(blob.key(), blob);
        relocatedKeyChecksums.add(blob.keyChecksum());
      }
    }
  }

  /** Stores the values again, except where that would undo a write since beginRelocation. */
  void finishRelocation(WriteBatch puts) throws IOException {
    synchronized (writeLock) {
      for (int position = 0;
          position < puts.getSizeBytes();
          position = puts.getNextPosition(position)) {
        IndexedBlob blob = unchangedBlobs.get(unsafeWrap(puts.copyKey(position)));
        if (blob == null) {
          continue;
        }
        verify(
            computeKeyChecksum(puts, position) == blob.keyChecksum(),
            "the key of a blob of fileNumber=%s was altered in memory",
            blob.reference().fileNumber());
        if (needsBlob(puts, position)) {
          long location = appendBlob(puts, position, blob.reference().contentHash());
          movedBlobs.addMove(blob.reference().getLocation(), location);
        } else {
          addRowWrite(puts, position);
        }
      }
      unchangedBlobs.clear();
      relocatedKeyChecksums.clear();
      writeRows(puts);
    }
    if (!puts.isEmpty()) {
      collector.markRowsChanged();
    }
  }

  /** Returns by how much writes other than relocations have grown the files. */
  long getWrittenBytes() {
    synchronized (writeLock) {
      return segmentBlobs.getSharedBytes() + appendedBytes;
    }
  }

  /** Writes and clears rowWrites, whose checksums were computed from source. */
  private void writeRows(WriteBatch source) {
    try {
      // mutation storage-batch-checksum: delete statement
      source.verifyChecksum();
      rows.write(rowWrites);
    } finally {
      rowWrites.clear();
    }
    if (rowWrites.getCapacityBytes() > MAX_REUSED_BATCH_BYTES) {
      rowWrites = new WriteBatch();
    }
    if (!appendedReferences.isEmpty()) {
      referenceListener.accept(appendedReferences);
      appendedReferences = new WriteBatch();
    }
  }

  private void sealFiles() throws IOException {
    // mutation storage-segment-before-row: delete statement
    segmentBlobs.sealFiles();
    // mutation storage-blob-before-row: delete statement
    files.sealFiles();
    // mutation blob-manifest-before-row: delete statement
    catalog.writeManifest();
    catalog.limitDescriptors();
  }

  private FileCheck createFileCheck(BlobFile file, BlobIndexReader index) {
    return new FileCheck(
        options.directory() + "/" + BlobFile.formatName(file.number),
        file.getSizeBytes(),
        new BlobVerifier(this, file, index),
        () -> {
          if (file.isRetired()) {
            return false;
          }
          collector.reportDamagedFile(file);
          relocationListener.run();
          return true;
        });
  }

  private void addDataWrite(WriteBatch batch, int position) {
    Operation operation = batch.getOperation(position);
    if (operation == Operation.DELETE_RANGE) {
      // mutation storage-blob-filter-range: delete statement
      deletionFilter.addAllKeys();
      var order = ByteString.unsignedLexicographicalComparator();
      ByteString startKey = unsafeWrap(batch.copyKey(position));
      ByteString endKey = unsafeWrap(batch.copyValue(position));
      unchangedBlobs
          .keySet()
          .removeIf(key -> order.compare(startKey, key) <= 0 && order.compare(key, endKey) < 0);
    } else if (!unchangedBlobs.isEmpty()
        && relocatedKeyChecksums.contains(computeKeyChecksum(batch, position))) {
      // mutation storage-blob-relocation: replace `remove` with `get`
      unchangedBlobs.remove(unsafeWrap(batch.copyKey(position)));
    }
    if (operation == Operation.PUT_REFERENCE) {
      int fileNumber = BlobReference.getFileNumber(batch.getBlobLocation(position));
      if (fileNumber <= 0) {
        BlobFile retainedFile = catalog.findFile(-fileNumber);
        if (retainedFile != null) {
          retainedFile.hasNewUnreadableBlob = true;
        }
        deletionFilter.addKey(computeKeyChecksum(batch, position));
      } else {
        writtenReferenceCount++;
      }
      addRowWrite(batch, position);
    } else if (operation == Operation.PUT && needsBlob(batch, position)) {
      // A repeated page of a restore replaces a row, and no deletion names its earlier blob.
      deletionFilter.addKey(computeKeyChecksum(batch, position));
      appendedBytes += batch.getValueLength(position);
      runUnchecked(() -> appendBlob(batch, position, Checksums.NO_CONTENT_HASH));
    } else {
      if (operation == Operation.DELETE) {
        markGarbage(batch, position);
      }
      addRowWrite(batch, position);
    }
  }

  private boolean needsBlob(WriteBatch batch, int position) {
    return batch.getValueLength(position) >= options.minBlobBytes();
  }

  /**
   * Adds the row of the put at position to rowWrites, and returns the location of its blob.
   * knownHash is the value's content hash, or NO_CONTENT_HASH.
   */
  private long appendBlob(WriteBatch batch, int position, long knownHash) throws IOException {
    byte[] key = batch.copyKey(position);
    int offset = batch.getValueOffset(position);
    int length = batch.getValueLength(position);
    long contentHash =
        knownHash != Checksums.NO_CONTENT_HASH
            ? knownHash
            : Checksums.computeContentHash(new UnsafeBuffer(batch.getArray()), offset, length);
    BlobReference blob =
        files.appendBlob(key, unsafeWrap(batch.getArray(), offset, length), contentHash);
    int referencePosition = appendedReferences.getSizeBytes();
    addRowWrite(blob.addReference(appendedReferences, key), referencePosition);
    return blob.getLocation();
  }

  private void addRowWrite(WriteBatch batch, int position) {
    switch (batch.getOperation(position)) {
      case PUT, PUT_REFERENCE -> rowWrites.addStoredRow(batch, position);
      case DELETE, DELETE_RANGE -> rowWrites.addWrite(batch, position);
    }
  }

  private static int computeKeyChecksum(WriteBatch batch, int position) {
    return GarbageMarks.computeKeyChecksum(
        batch.getArray(), batch.getKeyOffset(position), batch.getKeyLength(position));
  }

  private void markGarbage(WriteBatch batch, int position) {
    int keyChecksum = computeKeyChecksum(batch, position);
    // mutation storage-blob-filter-key: delete statement
    deletionFilter.addKey(keyChecksum);
    long location = batch.getBlobLocation(position);
    if (location == 0) {
      return;
    }
    BlobFile file = catalog.findFile(BlobReference.getFileNumber(location));
    if (file == null || file.hasMovedBlobs) {
      location = movedBlobs.removeMove(location);
      file = catalog.findFile(BlobReference.getFileNumber(location));
    }
    if (file != null && !file.isRetired()) {
      file.usage.removeBlob();
      garbageMarks.addMark(file.number, GarbageMarks.computeMark((int) location, keyChecksum));
    }
  }

  /** Like readBlob, and passes reference to the listener. */
  byte[] loadBlob(byte[] key, BlobReference reference) {
    if (!reference.isUnreadable()) {
      referenceListener.accept(reference.addReference(new WriteBatch(), key));
    }
    return readBlob(key, reference);
  }

  boolean hasFile(int number) {
    return catalog.hasFile(number);
  }

  byte[] readBlob(byte[] key, BlobReference reference) {
    if (reference.isLost()) {
      throw new LostValueException(key, reference.isUnreadable());
    }
    try {
      return files.readBlob(reference);
    } catch (CorruptBlobException error) {
      throw new DamageException(key, error);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static void runUnchecked(BackgroundTasks.Task task) {
    try {
      task.run();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
