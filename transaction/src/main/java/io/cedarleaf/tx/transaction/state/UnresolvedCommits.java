package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.runtime.SortedLongs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The intents that this home has committed and that their shards may not have resolved. Each
 * participant has one array in log index order, of which a watermark removes a prefix.
 */
public final class UnresolvedCommits {
  static final int STATE_TABLE = 9;

  private static final int LOG_INDEX = 0;
  private static final int ID_HIGH = 1;
  private static final int ID_LOW = 2;
  private static final int ATTEMPT_TERM = 3;
  private static final int ATTEMPT_SEQUENCE = 4;
  private static final int COMMIT_TIMESTAMP = 5;
  private static final int FIELD_COUNT = 6;

  /** While all arrays together have at most this length, none shrinks. */
  private static final int RETAINED_LENGTH = 32 << 10;

  /** Receives a committed intent. */
  public interface Visitor {
    void visitIntent(
        int shard,
        long idHigh,
        long idLow,
        long attemptTerm,
        long attemptSequence,
        long logIndex,
        long commitTimestamp);
  }

  /** By participant shard: FIELD_COUNT fields for each intent. */
  private long[][] fieldsByShard = {};

  /** By participant shard: the number of fields in use. */
  private int[] lengths = {};

  private long totalCapacity;
  private final long[] sortKey = new long[ID_LOW + 1];
  private boolean changed;

  /** Returns the commit timestamp of the named intent, or 0 if it is not listed. */
  public long findCommitTimestamp(
      int shard, long idHigh, long idLow, long attemptTerm, long attemptSequence, long logIndex) {
    // mutation transaction-record-names-log-index: replace `findOffsetAbove(shard, logIndex - 1);
    // offset < getLength(shard) && fieldsByShard[shard][offset + LOG_INDEX] == logIndex` with `0;
    // offset < getLength(shard) && true`
    for (int offset = findOffsetAbove(shard, logIndex - 1);
        offset < getLength(shard) && fieldsByShard[shard][offset + LOG_INDEX] == logIndex;
        offset += FIELD_COUNT) {
      long[] fields = fieldsByShard[shard];
      if (fields[offset + ID_LOW] == idLow
          && fields[offset + ID_HIGH] == idHigh
          && fields[offset + ATTEMPT_TERM] == attemptTerm
          && fields[offset + ATTEMPT_SEQUENCE] == attemptSequence) {
        return fields[offset + COMMIT_TIMESTAMP];
      }
    }
    return 0;
  }

  /** Returns 0 if no intent of shard is listed. */
  public long getLowestLogIndex(int shard) {
    return getLength(shard) == 0 ? 0 : fieldsByShard[shard][LOG_INDEX];
  }

  /** Returns 0 if no intent of shard is listed. */
  public long getHighestLogIndex(int shard) {
    int length = getLength(shard);
    return length == 0 ? 0 : fieldsByShard[shard][length - FIELD_COUNT + LOG_INDEX];
  }

  public void forEachIntent(Visitor visitor) {
    for (int shard = 0; shard < lengths.length; shard++) {
      long[] fields = fieldsByShard[shard];
      for (int offset = 0; offset < lengths[shard]; offset += FIELD_COUNT) {
        visitor.visitIntent(
            shard,
            fields[offset + ID_HIGH],
            fields[offset + ID_LOW],
            fields[offset + ATTEMPT_TERM],
            fields[offset + ATTEMPT_SEQUENCE],
            fields[offset + LOG_INDEX],
            fields[offset + COMMIT_TIMESTAMP]);
      }
    }
  }

  /** Returns the transactions that have a listed intent. */
  public Set<TransactionId> copyIds() {
    Set<TransactionId> ids = new HashSet<>();
    forEachIntent((_, high, low, _, _, _, _) -> ids.add(TransactionIds.createId(high, low)));
    return ids;
  }

  void addCommit(long idHigh, long idLow, long commitTimestamp, ParticipantList participants) {
    for (int index = 0; index < participants.getCount(); index++) {
      int shard = participants.getShard(index);
      int offset = insertIntent(shard, participants.getLogIndex(index), idHigh, idLow);
      fieldsByShard[shard][offset + ATTEMPT_TERM] = participants.attemptTerm;
      fieldsByShard[shard][offset + ATTEMPT_SEQUENCE] = participants.attemptSequence;
      fieldsByShard[shard][offset + COMMIT_TIMESTAMP] = commitTimestamp;
      changed = true;
    }
  }

  /** Returns the intent's offset. The ID breaks ties, so that equal states have equal rows. */
  private int insertIntent(int shard, long logIndex, long idHigh, long idLow) {
    sortKey[LOG_INDEX] = logIndex;
    sortKey[ID_HIGH] = idHigh;
    sortKey[ID_LOW] = idLow;
    int length = getLength(shard);
    long[] fields = setLength(shard, length + FIELD_COUNT);
    // Commits arrive almost in the order of their intents.
    int previous = length - FIELD_COUNT;
    while (previous >= 0
        && Arrays.compare(fields, previous, previous + sortKey.length, sortKey, 0, sortKey.length)
            > 0) {
      previous -= FIELD_COUNT;
    }
    int offset = previous + FIELD_COUNT;
    System.arraycopy(fields, offset, fields, offset + FIELD_COUNT, length - offset);
    System.arraycopy(sortKey, 0, fields, offset, sortKey.length);
    return offset;
  }

  void applyWatermark(int shard, long logIndex) {
    removeFields(shard, 0, findOffsetAbove(shard, logIndex));
  }

  void removeTransaction(TransactionId id) {
    for (int shard = 0; shard < lengths.length; shard++) {
      long[] fields = fieldsByShard[shard];
      for (int offset = 0; offset < lengths[shard]; offset += FIELD_COUNT) {
        if (fields[offset + ID_LOW] == id.getLow() && fields[offset + ID_HIGH] == id.getHigh()) {
          removeFields(shard, offset, offset + FIELD_COUNT);
          break;
        }
      }
    }
  }

  private void removeFields(int shard, int startOffset, int endOffset) {
    if (startOffset < endOffset) {
      long[] fields = fieldsByShard[shard];
      System.arraycopy(fields, endOffset, fields, startOffset, lengths[shard] - endOffset);
      setLength(shard, lengths[shard] - (endOffset - startOffset));
      changed = true;
    }
  }

  /** Returns the offset of the first intent whose log index is above logIndex, or the length. */
  private int findOffsetAbove(int shard, long logIndex) {
    int length = getLength(shard);
    return length == 0
        ? 0
        : FIELD_COUNT
            * SortedLongs.countUpTo(
                fieldsByShard[shard], FIELD_COUNT, length / FIELD_COUNT, logIndex);
  }

  private int getLength(int shard) {
    return shard < lengths.length ? lengths[shard] : 0;
  }

  /** Returns the fields of shard, with a capacity of at least length. */
  private long[] setLength(int shard, int length) {
    if (shard >= lengths.length) {
      fieldsByShard = Arrays.copyOf(fieldsByShard, shard + 1);
      Arrays.fill(fieldsByShard, lengths.length, shard + 1, new long[0]);
      lengths = Arrays.copyOf(lengths, shard + 1);
    }
    int capacity = fieldsByShard[shard].length;
    if (length > capacity || (capacity > 16 * length && totalCapacity > RETAINED_LENGTH)) {
      totalCapacity += 2 * length - capacity;
      fieldsByShard[shard] = Arrays.copyOf(fieldsByShard[shard], 2 * length);
    }
    lengths[shard] = length;
    return fieldsByShard[shard];
  }

  /** Writes one row, since few intents outlast two checkpoints. */
  void writeCheckpoint(ShardStore store, BufferPool pool) {
    if (!changed) {
      return;
    }
    changed = false;
    UnsafeBuffer memory =
        pool.acquireBuffer(Long.BYTES * (lengths.length + Arrays.stream(lengths).sum()));
    ByteBuffer row = ByteBuffer.wrap(memory.byteArray());
    for (int shard = 0; shard < lengths.length; shard++) {
      if (lengths[shard] > 0) {
        row.putInt(shard).putInt(lengths[shard]);
        for (int offset = 0; offset < lengths[shard]; offset++) {
          row.putLong(fieldsByShard[shard][offset]);
        }
      }
    }
    if (row.flip().hasRemaining()) {
      store.putStateRow(
          new StateRow(STATE_TABLE, ByteString.EMPTY, UnsafeByteOperations.unsafeWrap(row)));
    } else {
      store.deleteStateRow(STATE_TABLE, ByteString.EMPTY);
    }
    pool.releaseBuffer(memory);
  }

  void restore(List<StateRow> storedRows) {
    Arrays.fill(lengths, 0);
    changed = false;
    for (StateRow stored : storedRows) {
      if (stored.table() == STATE_TABLE) {
        for (ByteBuffer row = stored.value().asReadOnlyByteBuffer(); row.hasRemaining(); ) {
          int shard = row.getInt();
          long[] fields = setLength(shard, row.getInt());
          for (int offset = 0; offset < lengths[shard]; offset++) {
            fields[offset] = row.getLong();
          }
        }
      }
    }
  }
}
