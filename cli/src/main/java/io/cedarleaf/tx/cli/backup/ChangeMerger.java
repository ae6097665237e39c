package io.cedarleaf.tx.cli.backup;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.cli.backup.SortedChanges.Entry;
import io.cedarleaf.tx.cli.backup.SortedChanges.Section;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts one shard's pages of a full backup to the pages of a later timestamp. It reads each
 * key's changes from the newest on, and then its record, so that a log of any length passes through
 * in parts, as a backup has it.
 */
final class ChangeMerger implements PinnedSnapshot.PageConsumer, AutoCloseable {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  private final SortedChanges.Cursor keyChanges;
  private final SortedChanges.Cursor rangeDeletions;
  private final SortedChanges.Cursor outcomes;
  private final PinnedSnapshot.PageConsumer consumer;
  private final Consumer<Key> lostKeyListener;
  private final BackupPage.Builder page = BackupPage.newBuilder();
  private long pageBytes;

  /** The range deletions of the current key's partition, the newest first. */
  private final List<Entry> ranges = new ArrayList<>();

  private @Nullable KeyMerge current;

  ChangeMerger(
      SortedChanges changes,
      int shard,
      PinnedSnapshot.PageConsumer consumer,
      Consumer<Key> lostKeyListener) {
    keyChanges = changes.openCursor(shard, Section.KEY_CHANGES);
    rangeDeletions = changes.openCursor(shard, Section.RANGE_DELETIONS);
    outcomes = changes.openCursor(shard, Section.OUTCOMES);
    this.consumer = consumer;
    this.lostKeyListener = lostKeyListener;
  }

  @Override
  public void acceptPage(BackupPage fullPage) throws IOException, InterruptedException {
    for (KeyRecord part : fullPage.getRecordsList()) {
      var key = EncodedKey.encodeKey(part.getKey());
      if (current == null || !current.key.equals(key)) {
        finishKeysBelow(key);
        current = startKey(key);
      }
      current.addStoredPart(part);
    }
    if (fullPage.getOutcomesCount() > 0) {
      consumer.acceptPage(fullPage.toBuilder().clearRecords().build());
    }
  }

  /** Must follow the last page. */
  void finishShard() throws IOException, InterruptedException {
    finishKeysBelow(null);
    for (StoredOutcome outcome = outcomes.takeOutcome();
        outcome != null;
        outcome = outcomes.takeOutcome()) {
      page.addOutcomes(outcome);
      addPageBytes(outcome.getSerializedSize());
    }
    flushPage();
  }

  @Override
  public void close() {
    keyChanges.close();
    rangeDeletions.close();
    outcomes.close();
  }

  /** Finishes the current key, and those below bound that have only changes. null is no bound. */
  private void finishKeysBelow(@Nullable EncodedKey bound)
      throws IOException, InterruptedException {
    if (current != null) {
      verify(
          bound == null || current.key.compareTo(bound) < 0,
          "the backup's key %s is out of order",
          bound);
      current.finishKey();
    }
    for (Entry next = keyChanges.peekEntry();
        next != null && (bound == null || next.key().compareTo(bound) < 0);
        next = keyChanges.peekEntry()) {
      startKey(next.key()).finishKey();
    }
  }

  private KeyMerge startKey(EncodedKey key) throws IOException, InterruptedException {
    var merge = new KeyMerge(key);
    long deletionTimestamp = findRangeDeletion(merge.record.getKey());
    for (Entry entry = keyChanges.takeEntry(key);
        entry != null;
        entry = keyChanges.takeEntry(key)) {
      // A range deletion precedes the other changes of its own transaction.
      // mutation archive-range-deletion: replace condition with `true`
      if (entry.position().getCommitTimestamp() >= deletionTimestamp) {
        merge.addChange(entry);
      }
    }
    merge.isComplete |= deletionTimestamp != 0;
    return merge;
  }

  /** Returns the timestamp of the newest range deletion that covers key, or 0. */
  private long findRangeDeletion(Key key) throws IOException {
    if (!ranges.isEmpty()
        && !ranges.getFirst().change().getKey().getPartition().equals(key.getPartition())) {
      ranges.clear();
    }
    var partition = EncodedKey.encodeKey(Steps.key(key.getPartition(), ""));
    for (Entry next = rangeDeletions.peekEntry();
        next != null && next.key().compareTo(partition) <= 0;
        next = rangeDeletions.peekEntry()) {
      rangeDeletions.takeEntry(next.key());
      if (next.key().equals(partition)) {
        ranges.add(next);
      }
    }
    return ranges.stream()
        .filter(range -> ItemRange.of(range.change()).containsKey(key))
        .mapToLong(range -> range.position().getCommitTimestamp())
        .findFirst()
        .orElse(0);
  }

  private void addPageBytes(long sizeBytes) throws IOException, InterruptedException {
    pageBytes += sizeBytes;
    if (pageBytes >= PAGE_BYTES) {
      flushPage();
    }
  }

  private void flushPage() throws IOException, InterruptedException {
    if (pageBytes > 0) {
      consumer.acceptPage(page.build());
      page.clear();
      pageBytes = 0;
    }
  }

  /** Builds the record of one key from its writes, the newest first. */
  private final class KeyMerge {
    final EncodedKey key;
    final KeyRecord.Builder record = KeyRecord.newBuilder();

    /** No older write counts. */
    boolean isComplete;

    /** The entries of the log's next part, the newest first. */
    private final List<LogEntry> entries = new ArrayList<>();

    private long entryBytes;

    KeyMerge(EncodedKey key) {
      this.key = key;
      record.setKey(key.decodeKey());
    }

    void addChange(Entry entry) throws IOException, InterruptedException {
      Change change = entry.change();
      if (isComplete) {
        return;
      }
      long timestamp = entry.position().getCommitTimestamp();
      isComplete =
          change.getOperation() == Operation.PUT || change.getOperation() == Operation.DELETE;
      if (change.getValueLost()) {
        lostKeyListener.accept(change.getKey());
        return;
      }
      switch (change.getOperation()) {
        case PUT ->
            setKind(RecordKind.VALUE, timestamp)
                .setValue(change.getValue())
                .setExpiresAt(change.getExpiresAt());
        case DELETE -> {}
        case ADD ->
            setKind(RecordKind.COUNTER, timestamp)
                .setCounter(record.getCounter() + change.getDelta());
        case TRIM -> addTrim(timestamp, change.getThrough());
        case APPEND -> {
          setKind(RecordKind.LOG, timestamp);
          addEntry(
              LogEntry.newBuilder()
                  .setValue(change.getValue())
                  .setCommitTimestamp(timestamp)
                  .setTransactionId(entry.position().getTransactionId())
                  .setStepIndex(change.getStepIndex())
                  .build());
        }
        default ->
            throw new CommandException(
                "the backup has a change that this release does not know: "
                    + change.getOperationValue());
      }
    }

    void addStoredPart(KeyRecord part) throws IOException, InterruptedException {
      if (isComplete) {
        return;
      }
      long version = part.getVersion().getTimestamp();
      switch (part.getKind()) {
        case COUNTER ->
            setKind(RecordKind.COUNTER, version)
                .setCounter(record.getCounter() + part.getCounter());
        case LOG -> {
          setKind(RecordKind.LOG, version);
          if (part.hasTrimmedThrough()) {
            addTrim(version, part.getTrimmedThrough());
          }
          for (LogEntry entry : part.getEntriesList().reversed()) {
            addEntry(entry);
          }
        }
        default -> record.mergeFrom(part);
      }
    }

    void finishKey() throws IOException, InterruptedException {
      if (record.getKind() != RecordKind.ABSENT) {
        addPart(ByteString.EMPTY);
      }
    }

    /** The newest write sets the version. */
    private KeyRecord.Builder setKind(RecordKind kind, long timestamp) {
      return record.hasVersion()
          ? record
          : record.setKind(kind).setVersion(Versions.ofTimestamp(timestamp));
    }

    /** The newest trim has removed the most. */
    private void addTrim(long timestamp, EntryPosition through) {
      if (!setKind(RecordKind.LOG, timestamp).hasTrimmedThrough()) {
        record.setTrimmedThrough(through);
      }
    }

    private void addEntry(LogEntry entry) throws IOException, InterruptedException {
      if (EntryPositions.ORDER.compare(EntryPositions.of(entry), record.getTrimmedThrough()) <= 0) {
        return;
      }
      if (entryBytes >= PAGE_BYTES) {
        // Any cursor says that the log continues.
        addPart(key.toByteString());
        flushPage();
      }
      entries.add(entry);
      entryBytes += ENTRY_OVERHEAD_BYTES + entry.getValue().size();
    }

    private void addPart(ByteString cursor) throws IOException, InterruptedException {
      KeyRecord part = record.clone().addAllEntries(entries.reversed()).setCursor(cursor).build();
      entries.clear();
      entryBytes = 0;
      page.addRecords(part);
      addPageBytes(part.getSerializedSize());
    }
  }
}
