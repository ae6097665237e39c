package io.cedarleaf.tx.api;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;
import static io.cedarleaf.tx.api.Limits.checkLimit;
import static java.lang.Integer.toUnsignedLong;

import com.google.common.base.Utf8;
import com.google.protobuf.Message;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.Version;
import java.util.Locale;

/**
 * Checks a request's form and limits, before it is sent and before it can reach a log.
 *
 * <p>Every message starts with a field name. The path of a list element is prepended only after a
 * failure, so a valid request builds no string.
 */
public final class RequestValidator {
  private RequestValidator() {}

  /** Throws {@link InvalidRequestException}, naming the field and the limit. */
  public static void validateRequest(Request request) {
    checkKnownFields("request", request);
    checkLimit(
        "timeout_millis", toUnsignedLong(request.getTimeoutMillis()), Limits.MAX_TIMEOUT_MILLIS);
    switch (request.getBodyCase()) {
      case COMMIT -> validateCommit(request.getCommit());
      case STAGE -> validateStage(request.getStage());
      case GET_STATUS -> checkKnownFields("id", request.getGetStatus());
      case ABORT -> checkKnownFields("id", request.getAbort());
      case INSPECT -> validateInspect(request.getInspect());
      case READ -> validateRead(request.getRead());
      case SCAN -> validateScan(request.getScan());
      case GET_CLUSTER_MAP -> checkKnownFields("get_cluster_map", request.getGetClusterMap());
      case MAINTENANCE -> MaintenanceValidator.validateRequest(request.getMaintenance());
      case BODY_NOT_SET -> throw createInvalid("request has no body");
    }
  }

  private static void validateCommit(CommitRequest commit) {
    checkKnownFields("commit", commit);
    validateId(commit.hasId(), commit.getId());
    checkNotNegative("priority", commit.getPriority());
    checkElementCount("steps", commit.getStepsCount(), Limits.MAX_STEP_COUNT);
    long sizeBytes = 0;
    for (int index = 0; index < commit.getStepsCount(); index++) {
      sizeBytes += validateStep(index, commit.getSteps(index));
    }
    checkLimit("steps: size of keys and values in bytes", sizeBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  private static void validateStage(StageRequest stage) {
    checkKnownFields("stage", stage);
    validateId(stage.hasId(), stage.getId());
    checkLimit("step_index", toUnsignedLong(stage.getStepIndex()), Limits.MAX_STEP_COUNT - 1);
    checkLimit(
        "lifetime_seconds",
        toUnsignedLong(stage.getLifetimeSeconds()),
        Limits.MAX_LIFETIME_SECONDS);
    checkPresent("step", stage.hasStep());
    if (stage.getStep().getOperation() == Operation.STAGED) {
      throw createInvalid("step refers to a staged step, which only a commit may do");
    }
    validateStep(stage.getStepIndex(), stage.getStep());
  }

  private static void validateInspect(InspectRequest inspect) {
    checkKnownFields("inspect", inspect);
    validateId(inspect.hasId(), inspect.getId());
  }

  private static void validateRead(ReadRequest read) {
    checkKnownFields("read", read);
    checkElementCount("keys", read.getKeysCount(), Limits.MAX_READ_KEY_COUNT);
    checkNotNegative("snapshot", read.getSnapshot());
    checkLimit("entry_limit", toUnsignedLong(read.getEntryLimit()), Limits.MAX_PAGE_SIZE);
    checkLimit("cursor size in bytes", read.getCursor().size(), Limits.MAX_CURSOR_BYTES);
    if (!read.getCursor().isEmpty() && read.getKeysCount() > 1) {
      throw createInvalid(
          "cursor needs exactly one key, but keys has %d".formatted(read.getKeysCount()));
    }
    long sizeBytes = 0;
    for (int index = 0; index < read.getKeysCount(); index++) {
      try {
        sizeBytes += validateKey(read.getKeys(index), "item");
      } catch (InvalidRequestException exception) {
        throw exception.prependPath("keys", index);
      }
    }
    checkLimit("keys: total size in bytes", sizeBytes, Limits.MAX_RESULT_BYTES);
  }

  private static void validateScan(ScanRequest scan) {
    checkKnownFields("scan", scan);
    validateKeyText(scan.getPartition(), "prefix", scan.getPrefix());
    checkNotNegative("snapshot", scan.getSnapshot());
    checkLimit("limit", toUnsignedLong(scan.getLimit()), Limits.MAX_PAGE_SIZE);
    checkLimit("cursor size in bytes", scan.getCursor().size(), Limits.MAX_CURSOR_BYTES);
  }

  private static void validateId(boolean present, TransactionId id) {
    checkPresent("id", present);
    checkKnownFields("id", id);
  }

  /** Returns the size in bytes of the step's key and value. */
  private static int validateStep(int index, Step step) {
    try {
      checkKnownFields("step", step);
      checkFieldsOfOperation(step);
      if (step.getOperation() == Operation.STAGED) {
        if (step.getDigest().size() != Limits.DIGEST_BYTES) {
          throw createInvalid(
              "digest has %d bytes; expected %d"
                  .formatted(step.getDigest().size(), Limits.DIGEST_BYTES));
        }
        return 0;
      }
      boolean isRange = step.getOperation() == Operation.CHECK_RANGE;
      int keyBytes = validateKey(step.getKey(), isRange ? "prefix" : "item");
      checkLimit("value size in bytes", step.getValue().size(), Limits.MAX_VALUE_BYTES);
      if (isRange) {
        checkPositive("snapshot", step.getSnapshot());
      } else if (hasCondition(step.getOperation())) {
        validateCondition(step.getExpectedVersion());
      }
      return keyBytes + step.getValue().size();
    } catch (InvalidRequestException exception) {
      throw exception.prependPath("steps", index);
    }
  }

  /** Refuses a field that the operation would ignore, such as a condition on an add. */
  private static void checkFieldsOfOperation(Step step) {
    Operation operation = step.getOperation();
    if (operation == Operation.OPERATION_UNSPECIFIED || operation == Operation.UNRECOGNIZED) {
      throw createInvalid(
          "operation is %d; expected PUT, DELETE, ADD, APPEND, CHECK, CHECK_RANGE or STAGED"
              .formatted(step.getOperationValue()));
    }
    boolean hasValue = operation == Operation.PUT || operation == Operation.APPEND;
    checkAllowed(operation, "key", step.hasKey(), operation != Operation.STAGED);
    checkAllowed(operation, "value", !step.getValue().isEmpty(), hasValue);
    checkAllowed(operation, "delta", step.getDelta() != 0, operation == Operation.ADD);
    checkAllowed(operation, "expected_version", step.hasExpectedVersion(), hasCondition(operation));
    checkAllowed(
        operation, "snapshot", step.getSnapshot() != 0, operation == Operation.CHECK_RANGE);
    checkAllowed(operation, "digest", !step.getDigest().isEmpty(), operation == Operation.STAGED);
  }

  private static boolean hasCondition(Operation operation) {
    return operation == Operation.PUT
        || operation == Operation.DELETE
        || operation == Operation.CHECK;
  }

  private static void validateCondition(Version version) {
    checkKnownFields("expected_version", version);
    switch (version.getKindCase()) {
      case TIMESTAMP -> checkPositive("expected_version.timestamp", version.getTimestamp());
      case ABSENT_SINCE -> checkPositive("expected_version.absent_since", version.getAbsentSince());
      case ABSENT -> checkTrue("expected_version.absent", version.getAbsent());
      case ANY -> checkTrue("expected_version.any", version.getAny());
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

  private static int validateKeyText(String partition, String itemName, String item) {
    if (partition.isEmpty()) {
      throw createInvalid("partition is required and must not be empty");
    }
    long sizeBytes =
        (long) getEncodedLength("partition", partition) + getEncodedLength(itemName, item);
    if (sizeBytes > Limits.MAX_KEY_BYTES) {
      checkLimit(
          "partition and " + itemName + ": key size in bytes", sizeBytes, Limits.MAX_KEY_BYTES);
    }
    return (int) sizeBytes;
  }

  /** Protobuf encodes an unpaired surrogate as "?", which would make distinct keys collide. */
  private static int getEncodedLength(String name, String text) {
    try {
      return Utf8.encodedLength(text);
    } catch (IllegalArgumentException exception) {
      throw createInvalid("%s is not valid Unicode: %s".formatted(name, exception.getMessage()));
    }
  }

  /** A field from a newer schema may be a condition, which must never be ignored. */
  static void checkKnownFields(String name, Message message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw createInvalid(
          "%s has the unknown field number %d; the client may be newer than the server"
              .formatted(name, message.getUnknownFields().asMap().keySet().iterator().next()));
    }
  }

  private static void checkAllowed(
      Operation operation, String name, boolean present, boolean allowed) {
    if (present && !allowed) {
      throw createInvalid(
          "%s does not apply to the operation %s"
              .formatted(name, operation.name().toLowerCase(Locale.ROOT)));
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
