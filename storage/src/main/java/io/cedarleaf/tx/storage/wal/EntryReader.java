package io.cedarleaf.tx.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import io.cedarleaf.tx.storage.wal.EntryLocations.Location;
import io.cedarleaf.tx.storage.wal.WriteAheadLog.EntryPage;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads retained entries from their segments, on background threads. */
final class EntryReader {
  private static final int WORKER_COUNT = 4;

  private final LogIndex index;
  private final StorageEnvironment environment;
  private final WorkerGroup workers;
  private final LogWriter writer;

  EntryReader(
      LogIndex index,
      StorageEnvironment environment,
      BackgroundTasks backgroundTasks,
      LogWriter writer) {
    this.index = index;
    this.environment = environment;
    this.writer = writer;
    workers = WorkerGroup.createWithPriority(backgroundTasks, WORKER_COUNT);
  }

  /** See {@link WriteAheadLog#readEntries}. */
  void readEntries(
      int group, long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> callback) {
    List<Location> locations = selectLocations(group, firstIndex, lastIndex, maxBytes);
    startRead(locations, EntryReader::readLocations, callback);
  }

  /** See {@link WriteAheadLog#scanEntries}. */
  void scanEntries(int group, long minIndex, long maxBytes, Consumer<EntryPage> callback) {
    List<Location> retained = index.getLocations(group);
    if (retained.isEmpty() || retained.getLast().index() < minIndex) {
      environment.execute(() -> callback.accept(new EntryPage(List.of(), 0, false)));
      return;
    }
    long firstIndex = Math.max(minIndex, retained.getFirst().index());
    startRead(
        selectLocations(group, firstIndex, retained.getLast().index(), maxBytes),
        EntryReader::readIntactEntries,
        callback);
  }

  private interface LocationReader<T> {
    T readLocations(List<Location> locations) throws IOException;
  }

  private <T> void startRead(
      List<Location> locations, LocationReader<T> reader, Consumer<T> callback) {
    locations.forEach(location -> location.segment().referenceCount++);
    BackgroundTasks.Task read =
        () -> {
          T entries = reader.readLocations(locations);
          environment.execute(
              () -> {
                locations.forEach(location -> location.segment().referenceCount--);
                callback.accept(entries);
              });
        };
    // The range may include entries that are still buffered.
    writer.sync(() -> workers.submitTask(read));
  }

  /** See {@link WriteAheadLog#measureEntries}. */
  long measureEntries(int group, long firstIndex, long lastIndex, long maxBytes) {
    return selectLocations(group, firstIndex, lastIndex, maxBytes).stream()
        .mapToLong(Location::sizeBytes)
        .sum();
  }

  private List<Location> selectLocations(
      int group, long firstIndex, long lastIndex, long maxBytes) {
    List<Location> retained = index.getLocations(group);
    checkArgument(
        !retained.isEmpty()
            && retained.getFirst().index() <= firstIndex
            && firstIndex <= lastIndex
            && lastIndex <= retained.getLast().index(),
        "group=%s does not retain firstIndex=%s to lastIndex=%s",
        group,
        firstIndex,
        lastIndex);
    var locations = new ArrayList<Location>();
    long totalBytes = 0;
    for (long entryIndex = firstIndex; entryIndex <= lastIndex; entryIndex++) {
      Location location = retained.get((int) (entryIndex - retained.getFirst().index()));
      totalBytes += location.sizeBytes();
      if (totalBytes > maxBytes && !locations.isEmpty()) {
        break;
      }
      locations.add(location);
    }
    return locations;
  }

  private static List<Entry> readLocations(List<Location> locations) throws IOException {
    var entries = new ArrayList<Entry>(locations.size());
    for (Location location : locations) {
      Entry entry = readEntry(location);
      if (entry == null || entry.getIndex() != location.index()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private static EntryPage readIntactEntries(List<Location> locations) throws IOException {
    var entries = new ArrayList<Entry>(locations.size());
    boolean readFailed = false;
    for (Location location : locations) {
      try {
        Entry entry = location.isDamaged() ? null : readRecord(location);
        if (entry != null) {
          entries.add(entry);
        }
      } catch (UnreadableRangeException error) {
        readFailed = true;
      }
    }
    return new EntryPage(entries, locations.getLast().index(), readFailed);
  }

  private static @Nullable Entry readEntry(Location location) throws IOException {
    try {
      return readRecord(location);
    } catch (UnreadableRangeException damage) {
      return null;
    }
  }

  private static @Nullable Entry readRecord(Location location) throws IOException {
    try {
      var bytes = ByteBuffer.allocate(location.sizeBytes());
      location.segment().getFile().read(location.position(), bytes);
      StoredRecord record =
          new RecordCodec().decodeRecord(bytes.flip(), 0, location.segment(), location.position());
      return record == null || record.hasDamagedBody() ? null : record.getEntry();
    } catch (EOFException damage) {
      return null;
    }
  }
}
