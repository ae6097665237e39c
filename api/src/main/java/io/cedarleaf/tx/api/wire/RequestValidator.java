package io.cedarleaf.tx.api.wire;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;
import static io.cedarleaf.tx.api.Limits.checkLimit;
import static io.cedarleaf.tx.api.Unicode.checkUnicode;
import static java.lang.Integer.toUnsignedLong;

import com.google.protobuf.Message;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.StepType.Field;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Unicode;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import java.util.List;

/**
 * Checks a request's form and limits, before it is sent and before it can reach a log.
 *
 * <p>Every message starts with a field name. The path of a list element is prepended only after a
 * failure, so a valid request builds no string.
 */
public final class RequestValidator {
  private RequestValidator() {}

  public static void validateRequest(Request request) {
    validateRequest(serializeRequest(request));
  }

  /** Throws {@link InvalidRequestException}, naming the field and the limit. */
  public static void validateRequest(RequestView request) {
    request.checkFormat();
    checkKnownFields("request", request);
    checkLimit(
        "timeout_millis", toUnsignedLong(request.getTimeoutMillis()), Limits.MAX_TIMEOUT_MILLIS);
    switch (request.getBodyCase()) {
      case COMMIT -> validateCommit(request.getCommit());
      case STAGE -> validateStage(request.getStage());
      case GET_STATUS -> checkKnownFields("id", request.decodeRequest().getGetStatus());
      case ABORT -> checkKnownFields("id", request.decodeRequest().getAbort());
      case INSPECT -> validateInspect(request.decodeRequest().getInspect());
      case READ -> validateRead(request.getRead());
      case SCAN -> validateScan(request.decodeRequest().getScan());
      case GET_CLUSTER_MAP ->
          checkKnownFields("get_cluster_map", request.decodeRequest().getGetClusterMap());
      case MAINTENANCE ->
          MaintenanceValidator.validateRequest(request.decodeRequest().getMaintenance());
      case CREATE_FEED, DELETE_FEED, LIST_FEEDS, READ_FEED, ACKNOWLEDGE_FEED ->
          FeedRequests.validateRequest(request.decodeRequest());
      case BODY_NOT_SET -> throw createInvalid("request has no body");
    }
  }

  /**
   * Returns a view of the serialized request, which is not yet validated. Throws {@link
   * InvalidRequestException} if serialization would change a key, or the steps are too large.
   */
  public static RequestView serializeRequest(Request request) {
    if (request.hasStage()) {
      checkEncodedSteps(request.getStage().getStepIndex(), Steps.listSteps(request.getStage()));
    }
    for (int index = 0; index < request.getRead().getKeysCount(); index++) {
      getEncodedLength("keys", index, request.getRead().getKeys(index));
    }
    // mutation text-scan-surrogate: replace condition with `request.hasScan() && request.hasRead()`
    if (request.hasScan()) {
      checkUnicode("partition", request.getScan().getPartition());
      checkUnicode("prefix", request.getScan().getPrefix());
      checkUnicode("start", request.getScan().getStart());
      checkUnicode("end", request.getScan().getEnd());
    }
    checkEncodedSteps(0, request.getCommit().getStepsList());
    return new RequestView().wrap(request);
  }

  private static void checkEncodedSteps(int firstIndex, List<Step> steps) {
    long sizeBytes = 0;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      sizeBytes +=
          getEncodedLength("steps", firstIndex + index, step.getKey())
              + ValueEnvelope.getPayloadSize(step.getValue());
      try {
        checkUnicode("start", step.getStart());
        checkUnicode("end", step.getEnd());
      } catch (InvalidRequestException exception) {
        throw exception.prependPath("steps", firstIndex + index);
      }
    }
    checkTransactionSize(sizeBytes);
  }

  private static void checkTransactionSize(long sizeBytes) {
    checkLimit("steps: size of keys and values in bytes", sizeBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  private static void validateCommit(CommitView commit) {
    checkKnownFields("commit", commit);
    validateId(commit.getId());
    checkNotNegative("priority", commit.getPriority());
    validateBoundaryIndexes(commit.getBoundaryIndexes());
    checkElementCount("steps", commit.getSteps().size(), Limits.MAX_STEP_COUNT);
    long sizeBytes = 0;
    for (int index = 0; index < commit.getSteps().size(); index++) {
      sizeBytes += validateStep(index, commit.getSteps().get(index));
    }
    checkTransactionSize(sizeBytes);
  }

  private static void validateStage(StageView stage) {
    checkKnownFields("stage", stage);
    validateId(stage.getId());
    checkLimit("step_index", toUnsignedLong(stage.getStepIndex()), Limits.MAX_STEP_COUNT - 1);
    checkLimit(
        "lifetime_seconds",
        toUnsignedLong(stage.getLifetimeSeconds()),
        Limits.MAX_LIFETIME_SECONDS);
    validateBoundaryIndexes(stage.getBoundaryIndexes());
    checkPresent("step", stage.getStep().isPresent());
    int followingCount = stage.getFollowingSteps().size();
    checkLimit(
        "steps: last step index",
        (long) stage.getStepIndex() + followingCount,
        Limits.MAX_STEP_COUNT - 1);
    long sizeBytes = 0;
    for (int offset = 0; offset <= followingCount; offset++) {
      StepView step = offset == 0 ? stage.getStep() : stage.getFollowingSteps().get(offset - 1);
      if (step.getOperation() == Operation.STAGED) {
        throw createInvalid("step refers to a staged step, which only a commit may do");
      }
      sizeBytes += validateStep(stage.getStepIndex() + offset, step);
    }
    checkTransactionSize(sizeBytes);
  }

  private static void validateBoundaryIndexes(BoundaryIndexSet indexes) {
    // A valid index has at most two bytes.
    checkLimit("boundary_indexes size in bytes", indexes.getSizeBytes(), 2 * Limits.MAX_STEP_COUNT);
  }

  private static void validateInspect(InspectRequest inspect) {
    checkKnownFields("inspect", inspect);
    checkPresent("id", inspect.hasId());
    checkKnownFields("id", inspect.getId());
  }

  private static void validateRead(ReadView read) {
    checkKnownFields("read", read);
    checkElementCount("keys", read.getKeys().size(), Limits.MAX_READ_KEY_COUNT);
    checkNotNegative("snapshot", read.getSnapshot());
    checkLimit("entry_limit", toUnsignedLong(read.getEntryLimit()), Limits.MAX_PAGE_SIZE);
    checkLimit("cursor size in bytes", read.getCursor().getLength(), Limits.MAX_CURSOR_BYTES);
    validateWait(read.getWaitMillis(), "after", read.getAfter().isPresent(), read.getSnapshot());
    if (read.getAfter().isPresent()) {
      validateForwardRead(read);
    }
    if (!read.getCursor().isEmpty() && read.getKeys().size() > 1) {
      throw createInvalid(
          "cursor needs exactly one key, but keys has %d".formatted(read.getKeys().size()));
    }
    long sizeBytes = 0;
    for (int index = 0; index < read.getKeys().size(); index++) {
      try {
        sizeBytes += validateKey(read.getKeys().get(index), "item");
      } catch (InvalidRequestException exception) {
        throw exception.prependPath("keys", index);
      }
    }
    checkLimit("keys: total size in bytes", sizeBytes, Limits.MAX_RESULT_BYTES);
  }

  private static void validateScan(ScanRequest scan) {
    checkKnownFields("scan", scan);
    validateKeyText(scan.getPartition(), "prefix", scan.getPrefix());
    validateItemBounds(scan.getStart(), scan.getEnd());
    checkNotNegative("snapshot", scan.getSnapshot());
    checkNotNegative("changed_since", scan.getChangedSince());
    validateWait(
        scan.getWaitMillis(), "changed_since", scan.getChangedSince() != 0, scan.getSnapshot());
    if (scan.getFreshSnapshot() && scan.getChangedSince() != 0) {
      throw createInvalid("fresh_snapshot cannot be combined with changed_since");
    }
    if (scan.getFreshSnapshot() && scan.getSnapshot() != 0) {
      throw createInvalid("fresh_snapshot cannot be combined with snapshot");
    }
    checkLimit("limit", toUnsignedLong(scan.getLimit()), Limits.MAX_PAGE_SIZE);
    checkLimit("cursor size in bytes", scan.getCursor().size(), Limits.MAX_CURSOR_BYTES);
  }

  /** Returns their size in bytes. */
  static int validateItemBounds(String start, String end) {
    int startBytes = Unicode.getEncodedLength("start", start);
    int endBytes = Unicode.getEncodedLength("end", end);
    checkLimit("start size in bytes", startBytes, Limits.MAX_KEY_BYTES);
    checkLimit("end size in bytes", endBytes, Limits.MAX_KEY_BYTES);
    if (!end.isEmpty() && ItemRange.ITEM_ORDER.compare(start, end) > 0) {
      throw createInvalid("start is above end; start is the lower bound, also with reverse");
    }
    return startBytes + endBytes;
  }

  private static void validateWait(
      int waitMillis, String positionName, boolean hasPosition, long snapshot) {
    checkLimit("wait_millis", toUnsignedLong(waitMillis), Limits.MAX_WAIT_MILLIS);
    if (waitMillis != 0 && (!hasPosition || snapshot != 0)) {
      throw createInvalid(
          "wait_millis needs %s, and cannot be combined with snapshot".formatted(positionName));
    }
  }

  private static void validateId(IdView id) {
    checkPresent("id", id.isPresent());
    checkKnownFields("id", id);
  }

  /** Returns the size in bytes of the step's key and value. */
  private static int validateStep(int index, StepView step) {
    try {
      checkKnownFields("step", step);
      StepType type = StepType.findType(step.getOperation());
      if (type == null) {
        throw StepType.createUnknownOperation(Integer.toString(step.getOperationValue()));
      }
      checkFieldsOfType(type, step);
      int boundBytes = validateParameters(type, step);
      if (type.hasField(Field.DIGEST)) {
        if (step.getDigest().getLength() != Limits.DIGEST_BYTES) {
          throw createInvalid(
              "digest has %d bytes; expected %d"
                  .formatted(step.getDigest().getLength(), Limits.DIGEST_BYTES));
        }
        return 0;
      }
      int keyBytes = validateKey(step.getKey(), type.hasRange() ? "prefix" : "item");
      ByteRange value = step.getValue();
      // The limits of the plain size apply where an envelope is verified, and on the home shard.
      int valueBytes =
          step.getOperation() == Operation.PUT
              ? ValueEnvelope.getPayloadSize(value.getArray(), value.getOffset(), value.getLength())
              : value.getLength();
      checkLimit("value size in bytes", valueBytes, Limits.MAX_VALUE_BYTES);
      if (type.hasField(Field.SNAPSHOT)) {
        checkPositive("snapshot", step.getSnapshot());
      }
      if (type.hasField(Field.EXPECTED_VERSION)) {
        validateCondition(step.getExpectedVersion());
      }
      return keyBytes + boundBytes + valueBytes;
    } catch (InvalidRequestException exception) {
      throw exception.prependPath("steps", index);
    }
  }

  /** Refuses a field that the operation would ignore, such as a condition on an add. */
  private static void checkFieldsOfType(StepType type, StepView step) {
    checkAllowed(
        type, "key", step.getKey().isPresent(), type.hasRange() ? Field.RANGE : Field.ITEM);
    checkAllowed(type, "value", !step.getValue().isEmpty(), Field.VALUE);
    checkAllowed(type, "delta", step.getDelta() != 0, Field.DELTA);
    checkAllowed(
        type, "expected_version", step.getExpectedVersion().isPresent(), Field.EXPECTED_VERSION);
    checkAllowed(type, "snapshot", step.getSnapshot() != 0, Field.SNAPSHOT);
    checkAllowed(type, "digest", !step.getDigest().isEmpty(), Field.DIGEST);
  }

  /** Returns the size in bytes of start and end. */
  private static int validateParameters(StepType type, StepView step) {
    Step parameters = step.decodeParameters();
    checkAllowed(type, "through", parameters.hasThrough(), Field.TRIM_LIMIT);
    checkAllowed(type, "keep_newest", parameters.hasKeepNewest(), Field.TRIM_LIMIT);
    if (type.hasField(Field.TRIM_LIMIT) && parameters.hasThrough() == parameters.hasKeepNewest()) {
      throw createInvalid("through or keep_newest is required, but not both");
    }
    if (parameters.hasThrough()) {
      checkKnownPositionFields("through", step.getThrough());
      validatePosition("through", parameters.getThrough());
    }
    checkLimit(
        "keep_newest", toUnsignedLong(parameters.getKeepNewest()), Limits.MAX_KEPT_ENTRY_COUNT);
    checkAllowed(type, "ttl_seconds", parameters.hasTtlSeconds(), Field.TTL);
    long ttlSeconds = toUnsignedLong(parameters.getTtlSeconds());
    checkLimit("ttl_seconds", ttlSeconds, Limits.MAX_TTL_SECONDS);
    if (parameters.hasTtlSeconds() && ttlSeconds == 0) {
      throw Steps.createInvalidTtl(ttlSeconds);
    }
    checkAllowed(type, "minimum", parameters.hasMinimum(), Field.BOUNDS);
    checkAllowed(type, "maximum", parameters.hasMaximum(), Field.BOUNDS);
    CounterBounds bounds = CounterBounds.NONE.intersect(parameters);
    if (bounds.minimum() > bounds.maximum()) {
      throw createInvalid(
          "minimum is %d, which is above the maximum %d"
              .formatted(bounds.minimum(), bounds.maximum()));
    }
    checkAllowed(type, "start", !parameters.getStart().isEmpty(), Field.RANGE);
    checkAllowed(type, "end", !parameters.getEnd().isEmpty(), Field.RANGE);
    return validateItemBounds(parameters.getStart(), parameters.getEnd());
  }

  private static void validateForwardRead(ReadView read) {
    checkKnownPositionFields("after", read.getAfter());
    EntryPosition after = read.getAfter().decodePosition();
    if (!after.equals(EntryPositions.START)) {
      validatePosition("after", after);
    }
    if (read.getKeys().size() > 1) {
      throw createInvalid(
          "after needs exactly one key, but keys has %d".formatted(read.getKeys().size()));
    }
    if (!read.getCursor().isEmpty() || read.getAllowStale()) {
      throw createInvalid("after cannot be combined with cursor or allow_stale");
    }
  }

  private static void checkKnownPositionFields(String name, PositionView position) {
    checkKnownFields(name, position);
    checkKnownFields(name, position.getTransactionId());
  }

  /** Throws {@link InvalidRequestException} unless a log entry could have position. */
  static void validatePosition(String name, EntryPosition position) {
    checkPositive(name + ".commit_timestamp", position.getCommitTimestamp());
    checkPresent(name + ".transaction_id", position.hasTransactionId());
    checkLimit(
        name + ".step_index", toUnsignedLong(position.getStepIndex()), Limits.MAX_STEP_COUNT - 1);
  }

  private static void validateCondition(VersionView version) {
    checkKnownFields("expected_version", version);
    switch (version.getKindCase()) {
      case TIMESTAMP -> checkPositive("expected_version.timestamp", version.getValue());
      case ABSENT_SINCE -> checkPositive("expected_version.absent_since", version.getValue());
      case ABSENT -> checkTrue("expected_version.absent", version.getValue() != 0);
      case ANY -> checkTrue("expected_version.any", version.getValue() != 0);
      case KIND_NOT_SET ->
          throw createInvalid(
              "expected_version is required: a version returned by a read, \"absent\" or \"any\"");
    }
  }

  /** Returns the key's size in bytes. */
  public static int validateKey(Key key, String itemName) {
    checkKnownFields("key", key);
    return validateKeyText(key.getPartition(), itemName, key.getItem());
  }

  private static int validateKey(KeyView key, String itemName) {
    checkKnownFields("key", key);
    return validateKeySize(key.getPartition().getLength(), itemName, key.getItem().getLength());
  }

  private static int validateKeyText(String partition, String itemName, String item) {
    return validateKeySize(
        Unicode.getEncodedLength("partition", partition),
        itemName,
        Unicode.getEncodedLength(itemName, item));
  }

  private static int validateKeySize(int partitionBytes, String itemName, int itemBytes) {
    if (partitionBytes == 0) {
      throw createInvalid("partition is required and must not be empty");
    }
    long sizeBytes = (long) partitionBytes + itemBytes;
    if (sizeBytes > Limits.MAX_KEY_BYTES) {
      checkLimit(
          "partition and " + itemName + ": key size in bytes", sizeBytes, Limits.MAX_KEY_BYTES);
    }
    return (int) sizeBytes;
  }

  private static long getEncodedLength(String listName, int index, Key key) {
    try {
      return (long) Unicode.getEncodedLength("partition", key.getPartition())
          + Unicode.getEncodedLength("item", key.getItem());
    } catch (InvalidRequestException exception) {
      throw exception.prependPath(listName, index);
    }
  }

  /** A field from a newer schema may be a condition, which must never be ignored. */
  static void checkKnownFields(String name, Message message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw createUnknownField(name, message.getUnknownFields().asMap().keySet().iterator().next());
    }
  }

  private static void checkKnownFields(String name, MessageView message) {
    if (message.getUnknownFieldNumber() != 0) {
      throw createUnknownField(name, message.getUnknownFieldNumber());
    }
  }

  private static InvalidRequestException createUnknownField(String name, int fieldNumber) {
    return createInvalid(
        "%s has the unknown field number %d; the client may be newer than the server"
            .formatted(name, fieldNumber));
  }

  private static void checkAllowed(StepType type, String name, boolean present, Field field) {
    if (present && !type.hasField(field)) {
      throw createInvalid(
          "%s does not apply to the operation %s".formatted(name, type.getLowerCaseName()));
    }
  }

  private static void checkElementCount(String name, int count, int limit) {
    if (count == 0) {
      throw createInvalid(name + " is empty; expected at least one element");
    }
    if (count > limit) {
      checkLimit(name + ": number of elements", count, limit);
    }
  }

  static void checkPresent(String name, boolean present) {
    if (!present) {
      throw createInvalid(name + " is required");
    }
  }

  private static void checkTrue(String name, boolean value) {
    if (!value) {
      throw createInvalid(name + " is false; expected true");
    }
  }

  static void checkPositive(String name, long timestamp) {
    if (timestamp <= 0) {
      throw createInvalid(
          "%s is %d; expected a positive timestamp returned by a read".formatted(name, timestamp));
    }
  }

  static void checkNotNegative(String name, long value) {
    if (value < 0) {
      throw createInvalid("%s is %d; it must not be negative".formatted(name, value));
    }
  }
}
