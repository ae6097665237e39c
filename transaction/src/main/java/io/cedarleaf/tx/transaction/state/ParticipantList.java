package io.cedarleaf.tx.transaction.state;

import com.google.common.primitives.Longs;

/** The validated intents of one attempt, each named by its shard and log index. Reusable. */
public final class ParticipantList {
  long attemptTerm;
  long attemptSequence;

  /** The shard and then the log index of each participant. */
  private long[] fields = new long[4];

  private int count;

  /** Empties the list, and assigns it to an attempt. */
  public ParticipantList reset(long term, long sequence) {
    attemptTerm = term;
    attemptSequence = sequence;
    count = 0;
    return this;
  }

  public void addParticipant(int shard, long logIndex) {
    fields = Longs.ensureCapacity(fields, 2 * count + 2, 2 * count);
    fields[2 * count] = shard;
    fields[2 * count + 1] = logIndex;
    count++;
  }

  public int getCount() {
    return count;
  }

  public int getShard(int index) {
    return (int) fields[2 * index];
  }

  public long getLogIndex(int index) {
    return fields[2 * index + 1];
  }

  public boolean namesIntent(int shard, long term, long sequence, long logIndex) {
    for (int index = 0; index < count; index++) {
      if (getShard(index) == shard) {
        return getLogIndex(index) == logIndex && attemptTerm == term && attemptSequence == sequence;
      }
    }
    return false;
  }
}
