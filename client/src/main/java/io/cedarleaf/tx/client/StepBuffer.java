package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Unicode;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of one transaction, and the reads that must become conditions. Not thread-safe. */
final class StepBuffer {
  private static final Comparator<Step> KEY_ORDER =
      Comparator.comparing((Step step) -> step.getKey().getPartition())
          .thenComparing(step -> step.getKey().getItem());

  private final List<Step> steps = new ArrayList<>();

  /** The digests of the first steps, which are known to be staged. */
  private final List<ByteString> digests = new ArrayList<>();

  private final Map<BufferKey, KeyState> keys = new LinkedHashMap<>();

  /** A CHECK_RANGE for each validated scan. The first addedRangeCount are in steps. */
  private final List<Step> ranges = new ArrayList<>();

  /** The ranges of the restored CHECK_RANGE steps, whose records this process has not seen. */
  private final List<ItemRange> restoredRanges = new ArrayList<>();

  private final List<Integer> rangeDeletionIndexes = new ArrayList<>();
  private int addedRangeCount;
  private boolean startedStaging;

  /** Hashes faster than the generated Key. */
  private record BufferKey(String partition, String item) {}

  private static final class KeyState {
    final Key key;
    final List<Integer> stepIndexes = new ArrayList<>();
    @Nullable Version readVersion;
    boolean needsCheck;

    KeyState(Key key) {
      this.key = key;
    }
  }

  List<Step> getSteps() {
    return steps;
  }

  void addStep(Step step) {
    Limits.checkLimit("step count", steps.size() + 1L, Limits.MAX_STEP_COUNT);
    // Key.getItemBytes, which a scan calls, replaces an unpaired surrogate within the key itself.
    Unicode.checkUnicode("item", step.getKey().getItem());
    if (step.getOperation() == Operation.DELETE_RANGE) {
      rangeDeletionIndexes.add(steps.size());
    } else if (step.getOperation() != Operation.CHECK_RANGE) {
      getState(step.getKey()).stepIndexes.add(steps.size());
    }
    steps.add(step);
  }

  /** Returns the condition for a put or delete that states none. */
  Version getExpectedVersion(Key key) {
    KeyState state = getState(key);
    if (state.readVersion != null) {
      return state.readVersion;
    }
    for (Step step : getKeySteps(state, steps.size())) {
      if (step.hasExpectedVersion()) {
        return step.getExpectedVersion();
      }
    }
    for (Step range : ranges) {
      if (ItemRange.of(range).containsKey(key)) {
        return Versions.ofAbsentSince(range.getSnapshot());
      }
    }
    // The key's version is unknown, but the staged step fails after any write of it.
    if (restoredRanges.stream().anyMatch(range -> range.containsKey(key))) {
      return Versions.ANY;
    }
    // The transaction deletes whatever the key holds.
    if (streamRangeDeletions(key).findAny().isPresent()) {
      return Versions.ANY;
    }
    throw InvalidRequestException.createInvalid(
        "partition=%s item=%s has no validated read in this transaction; read it or pass expectedVersion"
            .formatted(key.getPartition(), key.getItem()));
  }

  /** Returns the records of a read as the first stepCount steps change them. */
  List<KeyRecord> applyRead(ReadResult result, int stepCount, boolean validated) {
    var records = new ArrayList<KeyRecord>(result.getRecordsCount());
    for (KeyRecord record : result.getRecordsList()) {
      KeyState state = getState(record.getKey());
      List<Step> keySteps = getKeySteps(state, stepCount);
      // A read of the transaction's own put or delete does not depend on the stored record.
      if (validated && keySteps.stream().noneMatch(WriteOverlay::replacesRecord)) {
        state.readVersion = record.getVersion();
        state.needsCheck = true;
      }
      records.add(WriteOverlay.applySteps(record, keySteps));
    }
    return records;
  }

  boolean hasRangeDeletion(String partition) {
    return rangeDeletionIndexes.stream()
        .anyMatch(index -> steps.get(index).getKey().getPartition().equals(partition));
  }

  /** Returns the most stored records in range that the steps on single keys can delete. */
  int countWrittenKeys(ItemRange range) {
    return (int)
        keys.values().stream()
            .filter(state -> !state.stepIndexes.isEmpty() && range.containsKey(state.key))
            .count();
  }

  /** Returns the records of scan as the first stepCount steps change them. */
  List<KeyRecord> applyScan(ScanRequest scan, ReadResult result, int stepCount, boolean validated) {
    ItemRange range = ItemRange.of(scan);
    var records =
        new TreeMap<String, KeyRecord>(
            scan.getReverse() ? ItemRange.ITEM_ORDER.reversed() : ItemRange.ITEM_ORDER);
    for (KeyState state : keys.values()) {
      if (range.containsKey(state.key)) {
        records.put(
            state.key.getItem(),
            KeyRecord.newBuilder()
                .setKey(state.key)
                .setVersion(Versions.ofAbsentSince(result.getSnapshot()))
                .build());
      }
    }
    result.getRecordsList().forEach(record -> records.put(record.getKey().getItem(), record));
    List<KeyRecord> page =
        records.values().stream()
            .map(
                record ->
                    WriteOverlay.applySteps(
                        record, getKeySteps(getState(record.getKey()), stepCount)))
            .filter(record -> record.getKind() != RecordKind.ABSENT)
            .limit(scan.getLimit() == 0 ? Long.MAX_VALUE : scan.getLimit())
            .map(record -> scan.getKeysOnly() ? removeContent(record) : record)
            .toList();
    if (validated) {
      boolean reachedLimit = !page.isEmpty() && page.size() == scan.getLimit();
      addRangeCondition(
          reachedLimit
              ? narrowRange(range, scan.getReverse(), page.get(page.size() - 1).getKey().getItem())
              : range,
          result);
    }
    return page;
  }

  private void addRangeCondition(ItemRange range, ReadResult result) {
    for (KeyRecord record : result.getRecordsList()) {
      if (range.containsKey(record.getKey())) {
        getState(record.getKey()).readVersion = record.getVersion();
      }
    }
    Step condition = Steps.checkRange(range, result.getSnapshot());
    if (!ranges.contains(condition)) {
      ranges.add(condition);
    }
  }

  /** Returns the count of appends to each of logKeys that has any. */
  Map<Key, Integer> countAppends(List<Key> logKeys) {
    var counts = new HashMap<Key, Integer>();
    for (Key key : Set.copyOf(logKeys)) {
      for (Step step : getKeySteps(getState(key), steps.size())) {
        if (step.getOperation() == Operation.APPEND) {
          counts.merge(key, 1, Integer::sum);
        }
      }
    }
    return counts;
  }

  /** Adds a step for each read and scan that no step has as its condition yet. */
  void addReadConditions() {
    var checks = new ArrayList<Step>();
    for (KeyState state : keys.values()) {
      Version version = state.readVersion;
      if (state.needsCheck
          && version != null
          && getKeySteps(state, steps.size()).stream()
              .noneMatch(step -> step.getExpectedVersion().equals(version))) {
        checks.add(Steps.check(state.key, version));
      }
    }
    // A repeated handler must make the same steps, in whatever order its reads complete.
    checks.sort(KEY_ORDER);
    checks.forEach(this::addStep);
    for (; addedRangeCount < ranges.size(); addedRangeCount++) {
      addStep(ranges.get(addedRangeCount));
    }
  }

  /** Returns the steps that are not known to be staged. */
  List<Step> startStaging() {
    startedStaging = true;
    return List.copyOf(steps.subList(digests.size(), steps.size()));
  }

  boolean hasStartedStaging() {
    return startedStaging;
  }

  /** Calls of stage may overlap, so some of stagedDigests may be known already. */
  void addDigests(int firstIndex, List<ByteString> stagedDigests) {
    stagedDigests.stream().skip(digests.size() - firstIndex).forEachOrdered(digests::add);
  }

  /** Returns every step, with the staged ones replaced by their digests. */
  List<Step> getCommitSteps() {
    var commitSteps = new ArrayList<>(steps);
    for (int index = 0; index < digests.size(); index++) {
      commitSteps.set(index, Steps.staged(digests.get(index)));
    }
    return commitSteps;
  }

  /** Adds the first steps of an OPEN record. */
  void restoreSteps(List<StagedStep> stagedSteps) {
    for (StagedStep staged : stagedSteps) {
      digests.add(staged.getDigest());
      addStep(staged.getStep());
      if (staged.getStep().getOperation() == Operation.CHECK_RANGE) {
        restoredRanges.add(ItemRange.of(staged.getStep()));
      }
    }
  }

  int getStagedStepCount() {
    return digests.size();
  }

  private KeyState getState(Key key) {
    return keys.computeIfAbsent(
        new BufferKey(key.getPartition(), key.getItem()), unused -> new KeyState(key));
  }

  private List<Step> getKeySteps(KeyState state, int stepCount) {
    if (state.stepIndexes.isEmpty() && rangeDeletionIndexes.isEmpty()) {
      return List.of();
    }
    return Stream.concat(state.stepIndexes.stream(), streamRangeDeletions(state.key))
        .filter(index -> index < stepCount)
        .sorted()
        .map(steps::get)
        .toList();
  }

  /** Returns the indexes of the DELETE_RANGE steps that include key. */
  private Stream<Integer> streamRangeDeletions(Key key) {
    return rangeDeletionIndexes.stream()
        .filter(index -> ItemRange.of(steps.get(index)).containsKey(key));
  }

  /** Returns the part of range that a scan has covered when it ends at lastItem. */
  private static ItemRange narrowRange(ItemRange range, boolean reverse, String lastItem) {
    return new ItemRange(
        range.partition(),
        range.prefix(),
        reverse ? lastItem : range.start(),
        reverse ? range.end() : lastItem + '\0');
  }

  private static KeyRecord removeContent(KeyRecord record) {
    return KeyRecord.newBuilder()
        .setKey(record.getKey())
        .setKind(record.getKind())
        .setVersion(record.getVersion())
        .build();
  }
}
