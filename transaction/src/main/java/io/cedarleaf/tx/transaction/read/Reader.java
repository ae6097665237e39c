package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the reads on one shard leader share. */
public final class Reader {
  final Validator validator;
  final Leadership leadership;
  final ReadCeiling ceiling;
  private final List<SnapshotRead> staleReads = new ArrayList<>();
  private final Map<KeyState, ReadQueue> queues = new LinkedHashMap<>();

  public Reader(Validator validator) {
    this.validator = validator;
    this.leadership = validator.leadership;
    this.ceiling = new ReadCeiling(leadership);
  }

  void addStaleRead(SnapshotRead read) {
    staleReads.add(read);
  }

  ReadQueue getQueue(KeyState key) {
    return queues.computeIfAbsent(key, _ -> new ReadQueue(key, validator.settler));
  }

  public void finishTurn() {
    if (!queues.isEmpty()) {
      queues.values().forEach(ReadQueue::releaseReads);
      queues.values().removeIf(queue -> !queue.isActive());
    }
  }

  public void tick() {
    staleReads.removeIf(SnapshotRead::offerStaleSnapshot);
  }
}
