package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.mixHash;

/**
 * A message or a log entry. In a COMMIT_RECORD, index holds one byte for each participant shard.
 */
record Message(Kind kind, int id, int attempt, int shard, int index, int timestamp) {
  long computeHash() {
    return mixHash(
        mixHash(kind.ordinal() + 1, id << 16 | attempt << 8 | shard),
        (long) index << 16 | timestamp);
  }

  @Override
  public String toString() {
    return "%s(T%d attempt=%d index=%x timestamp=%d)"
        .formatted(kind, id, attempt, index, timestamp);
  }
}
