package io.cedarleaf.tx.harness.paths;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.BlockingClient;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Saves in which each client overwrites its own notes, adds to a counter and appends to a log. */
final class Saves implements Operation {
  private static final int COUNTER_COUNT = 1_000;
  private static final int LOG_ENTRY_BYTES = 100;

  /** Commits steps and returns the commit timestamp. */
  interface Committer {
    long commitSteps(List<Step> steps) throws Exception;
  }

  private record LastSave(long commitTimestamp, ByteString value) {}

  private final String runId = UUID.randomUUID().toString().substring(0, 8);
  private final Map<Integer, LastSave> lastSaves = new ConcurrentHashMap<>();
  private final LongAdder commitCount = new LongAdder();
  private final BlockingClient client;
  private final int noteCount;
  private final int noteBytes;
  private final Committer committer;

  /** Each save writes noteCount notes, each in a partition of its own. */
  Saves(BlockingClient client, int noteCount, int noteBytes, Committer committer) {
    this.client = client;
    this.noteCount = noteCount;
    this.noteBytes = noteBytes;
    this.committer = committer;
  }

  /** Returns sizeBytes of random ASCII text. */
  static ByteString generateText(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    ThreadLocalRandom.current().nextBytes(bytes);
    return ByteString.copyFrom(Base64.getEncoder().encode(bytes), 0, sizeBytes);
  }

  @Override
  public void execute(int clientIndex) throws Exception {
    LastSave last = lastSaves.get(clientIndex);
    var expected = last == null ? Versions.ABSENT : Versions.ofTimestamp(last.commitTimestamp());
    ByteString value = generateText(noteBytes);
    List<Step> steps = new ArrayList<>();
    getNoteKeys(clientIndex).forEach(key -> steps.add(Steps.put(key, value, expected)));
    steps.add(Steps.add(getCounterKey(ThreadLocalRandom.current().nextInt(COUNTER_COUNT)), 1));
    Key logKey = Steps.key("progress/" + clientIndex, runId);
    steps.add(Steps.append(logKey, generateText(LOG_ENTRY_BYTES)));
    lastSaves.put(clientIndex, new LastSave(committer.commitSteps(steps), value));
    commitCount.increment();
  }

  @Override
  public void verifyRecords() {
    List<Key> counterKeys =
        IntStream.range(0, COUNTER_COUNT).mapToObj(this::getCounterKey).toList();
    long sum =
        client.read(counterKeys).getRecordsList().stream().mapToLong(KeyRecord::getCounter).sum();
    Verify.verify(sum == commitCount.sum(), "counter sum=%s, commitCount=%s", sum, commitCount);
    lastSaves.forEach(
        (clientIndex, last) -> {
          for (KeyRecord note : client.read(getNoteKeys(clientIndex)).getRecordsList()) {
            Verify.verify(
                note.getValue().equals(last.value())
                    && note.getVersion().equals(Versions.ofTimestamp(last.commitTimestamp())),
                "%s differs from its last save",
                note.getKey().getPartition());
          }
        });
  }

  private List<Key> getNoteKeys(int clientIndex) {
    return IntStream.range(clientIndex * noteCount, (clientIndex + 1) * noteCount)
        .mapToObj(index -> Steps.key("note/" + index, runId))
        .toList();
  }

  private Key getCounterKey(int index) {
    return Steps.key("citation/" + index, runId);
  }
}
