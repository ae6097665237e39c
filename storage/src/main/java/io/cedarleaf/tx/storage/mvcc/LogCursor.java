package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Moves a data cursor over the entries that a log has at one snapshot. Each move returns the row of
 * an entry, or null at the end of the log.
 */
final class LogCursor {
  private final Cursor cursor;
  private final RecordKey key;
  private final long snapshot;
  private final byte[] newestBound;
  private final @Nullable EntryPosition trimmedThrough;

  /** The rows from here on are removed, whether or not this replica has collected them. */
  private byte[] removedBound;

  LogCursor(Cursor cursor, RecordKey key, long snapshot) {
    this.cursor = cursor;
    this.key = key;
    this.snapshot = snapshot;
    newestBound = key.createBound(snapshot);
    byte[] startRow =
        cursor.seek(key.createStartRowBound(snapshot), key.createBound(RecordKey.NEWEST));
    if (startRow != null && key.isStartRow(startRow)) {
      removedBound = key.getRemovedBound(startRow);
      trimmedThrough = key.isDeletionStart(startRow) ? null : key.getPosition(removedBound);
    } else {
      removedBound = key.createEnd();
      trimmedThrough = null;
    }
  }

  /** Returns the last entry that a trim has removed from this log, or null. */
  @Nullable EntryPosition getTrimmedThrough() {
    return trimmedThrough;
  }

  boolean isRemoved(byte[] row) {
    return Arrays.compareUnsigned(row, removedBound) >= 0;
  }

  /**
   * Finds a deletion that a release without start rows made at or below timestamp. It steps over
   * every row from there to position.
   */
  void excludeUnindexedDeletion(long timestamp, EntryPosition position) {
    if (timestamp <= position.getCommitTimestamp()) {
      return;
    }
    for (byte[] row = cursor.seek(key.createBound(Math.min(timestamp, snapshot)), removedBound);
        row != null && !isRemoved(row) && key.getTimestamp(row) > position.getCommitTimestamp();
        row = cursor.next()) {
      if (key.getType(row) != RecordKey.LOG_ENTRY && key.getType(row) != RecordKey.TRIM) {
        removedBound = row;
        return;
      }
    }
  }

  byte @Nullable [] seekNewest() {
    return seekAtOrOlder(newestBound);
  }

  /** Moves to the first entry whose row is at least bound, which is not above the snapshot. */
  byte @Nullable [] seekAtOrOlder(byte[] bound) {
    return selectOlderEntry(cursor.seek(bound, removedBound));
  }

  byte @Nullable [] moveToOlder() {
    return selectOlderEntry(cursor.next());
  }

  /** Moves to the oldest entry after position. */
  byte @Nullable [] seekNewer(EntryPosition position) {
    byte[] row = key.createEntryRow(position);
    return selectNewerEntry(cursor.seekBefore(isRemoved(row) ? removedBound : row, newestBound));
  }

  /** The last seek must have been a seekNewer. */
  byte @Nullable [] moveToNewer() {
    return selectNewerEntry(cursor.previous());
  }

  /** Returns whether the log still has every entry that ever followed position. */
  boolean isCompleteAfter(EntryPosition position) {
    byte[] row = key.createEntryRow(position);
    return Objects.equals(position, trimmedThrough) || Arrays.equals(seekAtOrOlder(row), row);
  }

  /** Returns the newest entry that is at or before through, or has keptCount newer ones. */
  Optional<EntryPosition> findTrimPosition(EntryPosition through, OptionalInt keptCount) {
    byte[] throughRow = key.createEntryRow(through);
    byte[] row = seekNewest();
    for (int count = 0;
        row != null && Arrays.compareUnsigned(row, throughRow) < 0 && count < keptCount.orElse(1);
        count++) {
      row = keptCount.isPresent() ? moveToOlder() : seekAtOrOlder(throughRow);
    }
    return Optional.ofNullable(row).map(key::getPosition);
  }

  private byte @Nullable [] selectOlderEntry(byte @Nullable [] firstRow) {
    for (byte[] row = firstRow; row != null && !isRemoved(row); row = cursor.next()) {
      if (key.getType(row) != RecordKey.TRIM) {
        return key.getType(row) == RecordKey.LOG_ENTRY ? row : null;
      }
    }
    return null;
  }

  private byte @Nullable [] selectNewerEntry(byte @Nullable [] firstRow) {
    for (byte[] row = firstRow;
        row != null && Arrays.compareUnsigned(row, newestBound) >= 0;
        row = cursor.previous()) {
      if (key.getType(row) == RecordKey.LOG_ENTRY) {
        return row;
      }
    }
    return null;
  }
}
