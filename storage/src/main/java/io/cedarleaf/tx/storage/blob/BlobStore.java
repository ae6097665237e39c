package io.cedarleaf.tx.storage.blob;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.BackgroundTasks;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.BufferedStore;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import io.cedarleaf.tx.storage.scrub.FileCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the large values of the data table in blob files, and references to them in the rows of a
 * {@link BufferedStore}. Compactions then never move those values, and a {@link BlobCollector}
 * frees their space. Puts of one data key must all have the same value.
 *
 * <p>Two rules keep every reference valid across a crash. Blobs are durable before a drain passes
 * their rows to the base store. A file is deleted only after a flush has made durable that no row
 * refers to it.
 */
public final class BlobStore implements KeyValueStore {
  private static final int MAX_CACHED_READ_BYTES = 64 << 10;

  /** A file to which no row refers since retirement number sequence. */
  private record RetiredFile(BlobFile file, long sequence) {}

  private final BlobOptions options;
  private final BlobFiles files;
  private final KeyValueStore rows;
  private final BlobTable blobTable;
  private final BlobCollector collector;
  private final BlobExpiry expiry;
  private final Set<FilePin> pins = ConcurrentHashMap.newKeySet();
  private final Queue<RetiredFile> retiredFiles = new ConcurrentLinkedQueue<>();
  private final NavigableMap<Integer, String> damageByGroup = new ConcurrentSkipListMap<>();
  private volatile long retirementCount;
  private volatile Consumer<WriteBatch> relocationListener = _ -> {};

  /** Held from the append of a blob to the write of its row. Guards the fields below. */
  private final Object writeLock = new Object();

  private final WriteBatch rowWrites = new WriteBatch();

  /** The keys of the relocation in progress that have not been written since it began. */
  private final Set<ByteString> unchangedKeys = new HashSet<>();

  /** Takes ownership of base. */
  public BlobStore(KeyValueStore base, BackgroundTasks backgroundTasks) {
    options = base.getBlobOptions();
    try {
      files = new BlobFiles(options, backgroundTasks);
      expiry = new BlobExpiry(options.directory(), files);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    rows =
        new BufferedStore(
            base,
            drain -> backgroundTasks.submitTask(drain::run),
            () -> runUnchecked(files::sealFiles));
    blobTable = new BlobTable(options, rows::getWriteBufferBytes);
    collector = new BlobCollector(this, files, blobTable, expiry);
  }

  @Override
  public void write(WriteBatch batch) {
    boolean dataChanged = false;
    synchronized (writeLock) {
      rowWrites.clear();
      for (int position = 0;
          position < batch.getSizeBytes();
          position = batch.getNextPosition(position)) {
        if (batch.getTable(position) == Table.DATA) {
          dataChanged = true;
          addDataWrite(batch, position);
        } else {
          rowWrites.addWrite(batch, position);
        }
      }
      rows.write(rowWrites);
    }
    if (dataChanged) {
      collector.markRowsChanged();
    }
  }

  /** Also deletes the retired files that no view needs. One call at a time. */
  @Override
  public void flush() {
    List<RetiredFile> flushedFiles = List.copyOf(retiredFiles);
    rows.flush();
    for (RetiredFile retired : flushedFiles) {
      if (pins.stream().noneMatch(pin -> pin.keepsFile(retired))) {
        runUnchecked(() -> files.deleteFile(retired.file()));
        retiredFiles.remove(retired);
      }
    }
    collector.requestPass();
  }

  /**
   * Does a bounded part of the collection that a flush has requested, and returns whether more
   * remains. One call at a time.
   */
  public boolean collectBlobs() throws IOException {
    return collector.runStep();
  }

  /**
   * Returns the value of a data row if it is a small blob in memory, or else null. Does no I/O, so
   * a loop may call it.
   */
  public byte @Nullable [] findCachedValue(byte[] key) {
    try (var _ = new FilePin()) {
      BlobReference reference = blobTable.findReference(key);
      return reference == null || reference.length() > MAX_CACHED_READ_BYTES
          ? null
          : files.readCachedBlob(reference);
    }
  }

  /** listener receives the new references of relocated blobs, on a background thread. */
  public void setRelocationListener(Consumer<WriteBatch> listener) {
    relocationListener = listener;
  }

  /** Returns the location of the blob at logPosition, or 0 if the value must be written. */
  public long referToLog(
      DirectBuffer rowKey,
      int keyOffset,
      int keyLength,
      long logPosition,
      int length,
      int checksum) {
    return 0;
  }

  /** Makes view a view of the blob if that is in memory. Does no I/O, so a loop may call it. */
  public boolean readCachedBlob(long location, int length, int checksum, DirectBuffer view) {
    return false;
  }

  /** Returns whether further flushes may free space, even without further writes. */
  public boolean isCollectionPending() {
    return !retiredFiles.isEmpty() || collector.hasStaleEstimates() || expiry.hasExpiredFiles();
  }

  /** Once per period, has the collector rewrite all existing files. One call at a time. */
  public void expireFiles(long nowEpochSeconds, Duration period) throws IOException {
    expiry.expireFiles(nowEpochSeconds, period);
  }

  /** While reclaiming is true, the collector selects every file that holds garbage. */
  public void setReclaiming(boolean reclaiming) {
    collector.setReclaiming(reclaiming);
  }

  /** Returns how many files the collector has emptied. */
  public long getRetirementCount() {
    return retirementCount;
  }

  /** Keeps damage for pollDamage. Thread-safe. */
  public void reportDamage(DamageException damage) {
    damageByGroup.putIfAbsent(damage.getGroup(), String.valueOf(damage.getMessage()));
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
    try (var _ = new FilePin()) {
      Set<BlobFile> retired =
          retiredFiles.stream().map(RetiredFile::file).collect(Collectors.toSet());
      for (BlobFile file : files.listSealedFiles(0)) {
        if (!retired.contains(file)) {
          runUnchecked(() -> checks.add(createFileCheck(file, file.getSizeBytes())));
        }
      }
    }
    return checks;
  }

  @Override
  public void repairFiles() {
    rows.repairFiles();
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
  public long getRecordIndexBytes() {
    return rows.getRecordIndexBytes();
  }

  @Override
  public BlobOptions getBlobOptions() {
    return options;
  }

  @Override
  public View openPrefixView() {
    return new BlobView(null);
  }

  @Override
  public View openSnapshot(byte[] endKey) {
    return new BlobView(endKey);
  }

  @Override
  public void close() {
    rows.close();
    runUnchecked(files::closeFiles);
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

  /** Precedes the lookups of keys. Every blob of a file that is sealed by now then has its row. */
  void beginRelocation(List<ByteString> keys) {
    synchronized (writeLock) {
      unchangedKeys.addAll(keys);
    }
  }

  /** Stores the values again, except where that would undo a write since beginRelocation. */
  void finishRelocation(WriteBatch batch) {
    synchronized (writeLock) {
      var puts = new WriteBatch();
      for (int position = 0;
          position < batch.getSizeBytes();
          position = batch.getNextPosition(position)) {
        if (unchangedKeys.contains(unsafeWrap(batch.copyKey(position)))) {
          puts.addWrite(batch, position);
        }
      }
      unchangedKeys.clear();
      write(puts);
      reportRelocation(rowWrites);
    }
  }

  /** No row may refer to file any more. Called by the collector alone. */
  void retireFile(BlobFile file) {
    long sequence = retirementCount + 1;
    retiredFiles.add(new RetiredFile(file, sequence));
    retirementCount = sequence;
    blobTable.forgetFile(file.number);
  }

  private FileCheck createFileCheck(BlobFile file, long sizeBytes) {
    return new FileCheck(
        options.directory() + "/" + BlobFile.formatName(file.number),
        sizeBytes,
        new BlobVerifier(this, file, sizeBytes),
        () -> {
          collector.requestRelocation(file);
          return files.hasFile(file.number);
        });
  }

  private void addDataWrite(WriteBatch batch, int position) {
    Operation operation = batch.getOperation(position);
    if (operation == Operation.DELETE_RANGE) {
      blobTable.forgetReferences();
      var order = ByteString.unsignedLexicographicalComparator();
      ByteString startKey = unsafeWrap(batch.copyKey(position));
      ByteString endKey = unsafeWrap(batch.copyValue(position));
      unchangedKeys.removeIf(
          key -> order.compare(startKey, key) <= 0 && order.compare(key, endKey) < 0);
    } else if (!unchangedKeys.isEmpty()) {
      unchangedKeys.remove(unsafeWrap(batch.copyKey(position)));
    }
    ByteString value =
        unsafeWrap(
            batch.getArray(), batch.getValueOffset(position), batch.getValueLength(position));
    if (operation == Operation.DELETE) {
      blobTable.removeReference(batch.copyKey(position));
    } else if (operation == Operation.PUT
        && (value.size() >= options.minBlobBytes() || BlobReference.isAmbiguous(value))) {
      try {
        byte[] key = batch.copyKey(position);
        BlobReference reference = files.appendBlob(key, value);
        blobTable.putReference(key, reference);
        rowWrites.addPut(Table.DATA, key, reference.encodeRowValue());
        return;
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
    rowWrites.addWrite(batch, position);
  }

  private void reportRelocation(WriteBatch batch) {
    var references = new WriteBatch();
    for (int position = 0;
        position < batch.getSizeBytes();
        position = batch.getNextPosition(position)) {
      byte[] key = batch.copyKey(position);
      var blob = requireNonNull(BlobReference.decodeRowValue(batch.copyValue(position)));
      long location = ((long) blob.fileNumber() << Integer.SIZE) | blob.offset();
      references.addReference(key, key.length, location, blob.length(), blob.checksum());
    }
    relocationListener.accept(references);
  }

  private byte[] resolveValue(byte[] key, byte[] rowValue) {
    BlobReference reference = BlobReference.decodeRowValue(rowValue);
    return reference == null ? rowValue : readBlob(key, reference);
  }

  byte[] readBlob(byte[] key, BlobReference reference) {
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

  /** Keeps the files that a reader may find references to from now on. */
  private final class FilePin implements AutoCloseable {
    private final long startRetirementCount = retirementCount;
    volatile int newestFileNumber = Integer.MAX_VALUE;

    FilePin() {
      pins.add(this);
    }

    boolean keepsFile(RetiredFile retired) {
      return startRetirementCount < retired.sequence() && retired.file().number <= newestFileNumber;
    }

    @Override
    public void close() {
      pins.remove(this);
    }
  }

  private final class BlobView implements View {
    private final FilePin pin = new FilePin();
    private final boolean snapshot;
    private final View rowView;
    private @Nullable Cursor dataCursor;

    /** A snapshot if it has an endKey, and otherwise a prefix view. */
    BlobView(byte @Nullable [] endKey) {
      snapshot = endKey != null;
      rowView = endKey == null ? rows.openPrefixView() : rows.openSnapshot(endKey);
      if (snapshot) {
        // A long export must not keep the garbage of the files that follow it.
        pin.newestFileNumber = files.getNewestNumber();
      }
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      if (table == Table.DATA && !snapshot) {
        BlobReference reference = blobTable.findReference(key);
        if (reference != null) {
          return readBlob(key, reference);
        }
      }
      byte[] value = rowView.getValue(table, key);
      return value != null && table == Table.DATA ? resolveValue(key, value) : value;
    }

    @Override
    public Cursor getCursor(Table table) {
      if (table != Table.DATA) {
        return rowView.getCursor(table);
      }
      if (dataCursor == null) {
        dataCursor = new BlobCursor(rowView.getCursor(table));
      }
      return dataCursor;
    }

    @Override
    public void close() {
      rowView.close();
      pin.close();
    }
  }

  private final class BlobCursor implements Cursor {
    private final Cursor rowCursor;
    private byte @Nullable [] rowKey;

    BlobCursor(Cursor rowCursor) {
      this.rowCursor = rowCursor;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      rowKey = rowCursor.seek(key);
      return rowKey;
    }

    @Override
    public byte @Nullable [] next() {
      rowKey = rowCursor.next();
      return rowKey;
    }

    @Override
    public byte[] getValue() {
      return resolveValue(requireNonNull(rowKey), rowCursor.getValue());
    }

    @Override
    public ValueChecksum getValueChecksum() {
      BlobReference reference = BlobReference.decodeRowValue(rowCursor.getValue());
      if (reference != null && !files.hasFile(reference.fileNumber())) {
        throw new DamageException(
            requireNonNull(rowKey), new CorruptBlobException(reference.fileNumber(), "is missing"));
      }
      return reference == null
          ? rowCursor.getValueChecksum()
          : new ValueChecksum(reference.length(), reference.checksum());
    }
  }
}
