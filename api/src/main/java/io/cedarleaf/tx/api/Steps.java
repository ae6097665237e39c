package io.cedarleaf.tx.api;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates keys and transaction steps. */
public final class Steps {
  /** Above every snapshot, so that it is neutral in a minimum and never expires. */
  public static final long NO_SNAPSHOT = Long.MAX_VALUE;

  private Steps() {}

  public static Key key(String partition, String item) {
    return Key.newBuilder().setPartition(partition).setItem(item).build();
  }

  public static Step put(Key key, ByteString value, Version expectedVersion) {
    return createStep(Operation.PUT, key)
        .setValue(value)
        .setExpectedVersion(expectedVersion)
        .build();
  }

  /** Like put, for a value that is deleted ttl after the commit. ttl is rounded up to seconds. */
  public static Step put(Key key, ByteString value, Version expectedVersion, Duration ttl) {
    Limits.checkLimit("ttl_seconds", ttl.toSeconds(), Limits.MAX_TTL_SECONDS);
    if (ttl.isNegative() || ttl.isZero()) {
      throw createInvalidTtl(ttl.toSeconds());
    }
    int ttlSeconds = (int) ttl.toSeconds() + (ttl.toNanosPart() == 0 ? 0 : 1);
    return put(key, value, expectedVersion).toBuilder().setTtlSeconds(ttlSeconds).build();
  }

  public static InvalidRequestException createInvalidTtl(long ttlSeconds) {
    return InvalidRequestException.createInvalid(
        "ttl_seconds is %d; expected 1 to %d, or none for a value that does not expire"
            .formatted(ttlSeconds, Limits.MAX_TTL_SECONDS));
  }

  public static Step delete(Key key, Version expectedVersion) {
    return createStep(Operation.DELETE, key).setExpectedVersion(expectedVersion).build();
  }

  /** Deletes every key in range, without a condition. */
  public static Step deleteRange(ItemRange range) {
    return createStep(Operation.DELETE_RANGE, range).build();
  }

  public static Step add(Key key, long delta) {
    return createStep(Operation.ADD, key).setDelta(delta).build();
  }

  /** Aborts with BOUND_EXCEEDED unless the total after the transaction is within bounds. */
  public static Step add(Key key, long delta, CounterBounds bounds) {
    return bounds.copyTo(createStep(Operation.ADD, key).setDelta(delta)).build();
  }

  public static Step append(Key key, ByteString value) {
    return createStep(Operation.APPEND, key).setValue(value).build();
  }

  /** Removes the committed entries of a log up to and including position. */
  public static Step trimThrough(Key key, EntryPosition position) {
    return createStep(Operation.TRIM, key).setThrough(position).build();
  }

  /** Removes all but the newest entryCount entries of a log. */
  public static Step trimToNewest(Key key, int entryCount) {
    return createStep(Operation.TRIM, key).setKeepNewest(entryCount).build();
  }

  public static Step check(Key key, Version expectedVersion) {
    return createStep(Operation.CHECK, key).setExpectedVersion(expectedVersion).build();
  }

  public static Step checkRange(String partition, String prefix, long snapshot) {
    return checkRange(ItemRange.ofPrefix(partition, prefix), snapshot);
  }

  public static Step checkRange(ItemRange range, long snapshot) {
    return createStep(Operation.CHECK_RANGE, range).setSnapshot(snapshot).build();
  }

  public static Step staged(ByteString digest) {
    return Step.newBuilder().setOperation(Operation.STAGED).setDigest(digest).build();
  }

  /** Returns all steps of request. The first has the index step_index. */
  public static List<Step> listSteps(StageRequest request) {
    var steps = new ArrayList<Step>(request.getFollowingStepsCount() + 1);
    steps.add(request.getStep());
    steps.addAll(request.getFollowingStepsList());
    return steps;
  }

  /** Returns a request without an ID that stages steps, from firstIndex on. */
  public static StageRequest.Builder createStageRequest(int firstIndex, List<Step> steps) {
    if (steps.isEmpty()) {
      throw InvalidRequestException.createInvalid("steps is empty; expected at least one element");
    }
    return StageRequest.newBuilder()
        .setStepIndex(firstIndex)
        .setStep(steps.get(0))
        .addAllFollowingSteps(steps.subList(1, steps.size()));
  }

  /** Returns the digest of each step from the response to a staging request. */
  public static List<ByteString> splitDigests(ByteString digests) {
    return IntStream.range(0, digests.size() / Limits.DIGEST_BYTES)
        .map(index -> index * Limits.DIGEST_BYTES)
        .mapToObj(offset -> digests.substring(offset, offset + Limits.DIGEST_BYTES))
        .toList();
  }

  /** Returns the size that counts toward {@link Limits#MAX_KEY_BYTES}. */
  public static int getSizeBytes(Key key) {
    return Utf8.encodedLength(key.getPartition()) + Utf8.encodedLength(key.getItem());
  }

  /** Returns the size that counts toward {@link Limits#MAX_TRANSACTION_BYTES}. */
  public static int getSizeBytes(Step step) {
    return getSizeBytes(step.getKey())
        + step.getValue().size()
        + Utf8.encodedLength(step.getStart())
        + Utf8.encodedLength(step.getEnd());
  }

  /** Returns the snapshot of the step's "no write since" condition, or {@link #NO_SNAPSHOT}. */
  public static long getConditionSnapshot(Step step) {
    if (step.getOperation() == Operation.CHECK_RANGE) {
      return step.getSnapshot();
    }
    Version expected = step.getExpectedVersion();
    return expected.hasAbsentSince() ? expected.getAbsentSince() : NO_SNAPSHOT;
  }

  /** Returns the snapshot or version that the step's condition names, or 0. */
  public static long getConditionTimestamp(Step step) {
    Version expected = step.getExpectedVersion();
    return Math.max(
        step.getSnapshot(), Math.max(expected.getAbsentSince(), expected.getTimestamp()));
  }

  private static Step.Builder createStep(Operation operation, Key key) {
    return Step.newBuilder().setOperation(operation).setKey(key);
  }

  private static Step.Builder createStep(Operation operation, ItemRange range) {
    return createStep(operation, key(range.partition(), range.prefix()))
        .setStart(range.start())
        .setEnd(range.end());
  }
}
