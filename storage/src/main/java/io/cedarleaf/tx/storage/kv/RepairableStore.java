package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.file.StrictFiles;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link RocksStore} that outlives damage to its files.
 *
 * <p>RocksDB cannot drop a damaged file, and refuses all writes once a compaction has read it. So
 * the groups that read cleanly are copied to a new {@link StoreGeneration}; blob files stay where
 * they are. Reads of the other groups fail until their rows are deleted, and the old files stay
 * until then. The same copy converts the rows of an earlier format.
 */
public final class RepairableStore implements KeyValueStore {
  private static final Logger logger = LoggerFactory.getLogger(RepairableStore.class);

  /** Room for the copy, and for the snapshots and compactions until the old files are gone. */
  private static final int COPY_SPACE_FACTOR = 3;

  /** The delays between the attempts double, and add up to 51 s. */
  // mutation repair-repeated-table-read: replace `12` with `1`
  private static final int MAX_REPAIR_ATTEMPT_COUNT = 12;

  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(25);

  private final Path directory;
  private final RocksResources resources;
  private final List<Integer> groups;
  private final BlobOptions blobOptions;
  private volatile StoreGeneration current;

  // Guarded by this, which is held while the store is written.
  private final List<StoreGeneration> replacedGenerations = new ArrayList<>();
  private int number;
  private boolean mayHaveOlderFiles = true;

  /** Opens or creates the store in directory. No row may belong to a group outside groups. */
  public RepairableStore(Path directory, RocksResources resources, List<Integer> groups)
      throws IOException {
    this.directory = directory;
    this.resources = resources;
    this.groups = groups;
    blobOptions = RocksStore.createBlobOptions(directory);
    number = StoreGeneration.findNewestNumber(directory);
    current = openOrReplaceGeneration();
    if (current.getRows().hasOldRows()) {
      logger.info(
          "Adding checksums to the rows in {}, whose table files have {} bytes",
          directory,
          current.getRows().getFileBytes());
      current.releaseReference();
      StoreGeneration.createDirectory(directory, ++number, groups);
      current = openGeneration();
    }
    if (!current.getMissingGroups().isEmpty()) {
      // An earlier release must find the format version before any converted row.
      current.getRows().flush();
      copyPreviousGeneration();
    }
    deleteOlderFiles();
  }

  @Override
  public synchronized void write(WriteBatch batch) {
    changeRows(rows -> rows.write(batch));
    for (int position = 0;
        position < batch.getSizeBytes();
        position = batch.getNextPosition(position)) {
      if (batch.getOperation(position) == Operation.DELETE_RANGE
          && batch.getTable(position) == Table.METADATA
          && batch.getKeyLength(position) == Integer.BYTES) {
        int group = Ints.fromByteArray(batch.copyKey(position));
        changeRows(_ -> current.completeGroup(group));
      }
    }
  }

  @Override
  public synchronized void writeSorted(Table table, WriteBuffer buffer) {
    changeRows(rows -> rows.writeSorted(table, buffer));
  }

  @Override
  public synchronized void flush() {
    changeRows(RocksStore::flush);
  }

  @Override
  public List<FileCheck> listFileChecks(Runnable requestRepairFiles) {
    BooleanSupplier repair =
        () -> {
          requestRepairFiles.run();
          return true;
        };
    var checks = new ArrayList<FileCheck>();
    mapFileChecks(repair)
        .forEach(
            (file, check) -> {
              FileCheck.Verifier verifier =
                  (offset, buffer) -> {
                    try {
                      return check.verifier().verifyBytes(offset, buffer);
                    } catch (IOException error) {
                      // A compaction or a repair may have replaced the file since it was listed.
                      if (!mapFileChecks(repair).containsKey(file)) {
                        return FileCheck.FILE_DELETED;
                      }
                      throw error instanceof NoSuchFileException ? new IOException(error) : error;
                    }
                  };
              checks.add(new FileCheck(check.name(), check.sizeBytes(), verifier, repair));
            });
    return checks;
  }

  @Override
  public synchronized void repairFiles() {
    current.getRows().markDamaged();
    flush();
  }

  @Override
  public Set<Integer> getMissingGroups() {
    return current.getMissingGroups();
  }

  @Override
  public long getWriteBufferBytes() {
    return current.getRows().getWriteBufferBytes();
  }

  @Override
  public long getCollectorMemoryBytes() {
    return resources.getCollectorMemoryBytes();
  }

  @Override
  public long getRecordIndexBytes() {
    return resources.getRecordIndexBytes();
  }

  @Override
  public long getValueCacheBytes() {
    return resources.getValueCacheBytes();
  }

  @Override
  public IoBudget getIoBudget() {
    return resources.ioBudget;
  }

  @Override
  public long estimateTableBytes() {
    return current.getRows().estimateTableBytes();
  }

  /** Returns the largest among the stores of the node, which share its disk. */
  @Override
  public long getNextCompactionBytes() {
    return resources.stores.stream().mapToLong(RocksStore::getNextCompactionBytes).max().orElse(0);
  }

  @Override
  public BlobOptions getBlobOptions() {
    return blobOptions;
  }

  @Override
  public View openPrefixView() {
    return new GenerationView(null);
  }

  @Override
  public View openSnapshot(byte[] endKey) {
    return new GenerationView(endKey);
  }

  @Override
  public synchronized void close() {
    replacedGenerations.removeIf(StoreGeneration::isClosed);
    replacedGenerations.forEach(generation -> generation.getRows().close());
    current.getRows().close();
  }

  private Map<Path, FileCheck> mapFileChecks(BooleanSupplier repair) {
    try (var view = new GenerationView(null)) {
      return view.generation.getRows().mapFileChecks(repair);
    }
  }

  private interface Change {
    void applyTo(RocksStore rows) throws IOException;
  }

  /**
   * Repeats change only if it was refused because of damage, never after a failed write or sync.
   */
  private void changeRows(Change change) {
    try {
      if (current.getRows().isDamaged() || !tryChange(change)) {
        repairAndApply(change);
      }
      deleteOlderFiles();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** The read errors that have damaged one generation may also affect its replacement. */
  private void repairAndApply(Change change) throws IOException {
    for (int attemptIndex = 0; ; attemptIndex++) {
      try {
        replaceGeneration();
        change.applyTo(current.getRows());
        return;
      } catch (IOException | UncheckedIOException error) {
        if (attemptIndex == MAX_REPAIR_ATTEMPT_COUNT - 1 || !RocksErrors.isFailedRead(error)) {
          throw error;
        }
        Uninterruptibles.sleepUninterruptibly(FIRST_RETRY_DELAY.multipliedBy(1L << attemptIndex));
      }
    }
  }

  private boolean tryChange(Change change) throws IOException {
    try {
      change.applyTo(current.getRows());
      return true;
    } catch (UncheckedIOException error) {
      if (RocksErrors.isCompactionDamage(error, getGenerationDirectory())) {
        return false;
      }
      throw error;
    }
  }

  /** Reads continue on the old generation meanwhile, so its files cannot be freed early. */
  private void replaceGeneration() throws IOException {
    StoreGeneration source = current;
    StoreGeneration.createDirectory(directory, ++number, groups);
    long requiredBytes = COPY_SPACE_FACTOR * source.getRows().getFileBytes();
    long availableBytes = blobOptions.directory().getAvailableBytes();
    if (availableBytes < requiredBytes) {
      throw new IOException(
          "a RocksDB file in %s is damaged, and availableBytes=%d is below requiredBytes=%d for a repair while serving; the next start repairs it in place"
              .formatted(directory, availableBytes, requiredBytes));
    }
    StoreGeneration target = null;
    try {
      target = openGeneration();
      new GenerationCopier(source, target, /* freesSource= */ false).copyGroups(groups);
    } catch (IOException | UncheckedIOException error) {
      if (target != null) {
        target.releaseReference();
      }
      if (RocksErrors.isFailedRead(error)) {
        StoreGeneration.deleteDirectory(directory, number--);
      }
      throw error;
    }
    current = target;
    replacedGenerations.add(source);
    mayHaveOlderFiles = true;
    source.releaseReference();
  }

  private StoreGeneration openOrReplaceGeneration() throws IOException {
    try {
      return openGeneration();
    } catch (IOException error) {
      if (!RocksErrors.isOpenDamage(error, getGenerationDirectory())) {
        throw error;
      }
      StoreGeneration.createDirectory(directory, ++number, groups);
      return openGeneration();
    }
  }

  private Path getGenerationDirectory() {
    return StoreGeneration.resolveDirectory(directory, number);
  }

  private StoreGeneration openGeneration() throws IOException {
    Path path = getGenerationDirectory();
    return new StoreGeneration(path, RocksStore.open(path, resources));
  }

  /** A generation that lacks a group has never replaced that group's rows in the ones before it. */
  private void copyPreviousGeneration() throws IOException {
    List<Integer> remainingGroups = List.copyOf(current.getMissingGroups());
    for (int source = number - 1; source >= 0 && !remainingGroups.isEmpty(); source--) {
      Path path = StoreGeneration.resolveDirectory(directory, source);
      if (!StrictFiles.isDirectory(path)) {
        return;
      }
      Optional<RocksStore> damaged = RocksStore.openDamaged(path, resources);
      if (damaged.isEmpty()) {
        var olderGroups = new ArrayList<Integer>();
        for (int group : remainingGroups) {
          if (StoreGeneration.hasNoRows(path, group)) {
            olderGroups.add(group);
          }
        }
        remainingGroups = olderGroups;
        continue;
      }
      try (RocksStore rows = damaged.get()) {
        remainingGroups =
            new GenerationCopier(new StoreGeneration(path, rows), current, /* freesSource= */ true)
                .copyGroups(remainingGroups);
      }
    }
  }

  private void deleteOlderFiles() throws IOException {
    replacedGenerations.removeIf(StoreGeneration::isClosed);
    // mutation repair-damaged-files-stay: delete `&& getMissingGroups().isEmpty()`
    if (mayHaveOlderFiles && replacedGenerations.isEmpty() && getMissingGroups().isEmpty()) {
      StoreGeneration.deleteOlderFiles(directory, number);
      mayHaveOlderFiles = false;
    }
  }

  /** A snapshot if it has an endKey, and otherwise a prefix view. */
  private final class GenerationView implements View {
    private final byte @Nullable [] endKey;
    private final StoreGeneration generation;
    private final View view;
    private @Nullable GenerationView successor;
    private boolean closed;

    GenerationView(byte @Nullable [] endKey) {
      this.endKey = endKey;
      StoreGeneration candidate = current;
      while (!candidate.tryAddReference()) {
        candidate = current;
      }
      generation = candidate;
      RocksStore rows = generation.getRows();
      view = endKey == null ? rows.openPrefixView() : rows.openSnapshot(endKey);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      if (isReplaced()) {
        return getSuccessor().getValue(table, key);
      }
      generation.checkGroups(key, Ints.fromByteArray(key) + 1);
      return view.getValue(table, key);
    }

    @Override
    public Cursor getCursor(Table table) {
      if (isReplaced()) {
        return getSuccessor().getCursor(table);
      }
      Cursor cursor = view.getCursor(table);
      return generation.getMissingGroups().isEmpty() ? cursor : new CheckedCursor(cursor);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        view.close();
        generation.releaseReference();
        if (successor != null) {
          successor.close();
        }
      }
    }

    /** A BufferedStore expects a prefix view to see the drains that have ended since it opened. */
    private boolean isReplaced() {
      return endKey == null && !generation.equals(current);
    }

    private View getSuccessor() {
      if (successor == null) {
        successor = new GenerationView(null);
      }
      return successor;
    }

    private final class CheckedCursor implements Cursor {
      private final Cursor cursor;

      CheckedCursor(Cursor cursor) {
        this.cursor = cursor;
      }

      @Override
      public byte @Nullable [] seek(byte[] key) {
        return seek(key, null);
      }

      @Override
      public byte @Nullable [] seek(byte[] key, byte @Nullable [] seekEndKey) {
        generation.checkGroups(
            key, endKey == null ? Ints.fromByteArray(key) + 1 : Ints.fromByteArray(endKey));
        return cursor.seek(key, seekEndKey);
      }

      @Override
      public byte @Nullable [] next() {
        return cursor.next();
      }

      @Override
      public byte @Nullable [] seekBefore(byte[] key) {
        return seekBefore(key, null);
      }

      @Override
      public byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
        generation.checkGroups(key, Ints.fromByteArray(key) + 1);
        return cursor.seekBefore(key, startKey);
      }

      @Override
      public long getMarkerCount() {
        return cursor.getMarkerCount();
      }

      @Override
      public byte @Nullable [] previous() {
        return cursor.previous();
      }

      @Override
      public byte[] getValue() {
        return cursor.getValue();
      }
    }
  }
}
