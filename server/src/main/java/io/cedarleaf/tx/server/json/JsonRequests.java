package io.cedarleaf.tx.server.json;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Parses JSON request bodies, throwing {@link InvalidRequestException}. It checks only what the
 * conversion would hide from {@link RequestValidator}, such as an omitted delta.
 */
public final class JsonRequests {
  private static final List<String> COMMIT_FIELDS =
      List.of("steps", "priority", "boundary_indexes", "trace");
  private static final List<String> STAGE_FIELDS =
      List.of("first_index", "steps", "boundary_indexes");
  private static final List<String> STEP_FIELDS =
      List.of(
          "op",
          "partition",
          "item",
          "value",
          "value_base64",
          "expected_version",
          "delta",
          "minimum",
          "maximum",
          "prefix",
          "start",
          "end",
          "snapshot",
          "through",
          "keep_newest",
          "ttl_seconds",
          "staged");

  /** Those of a log entry, so that an entry can be passed as it is. */
  private static final List<String> POSITION_FIELDS =
      List.of("commit_timestamp", "transaction_id", "step_index", "value", "value_base64");

  private static final List<String> KEY_FIELDS = List.of("partition", "item");
  private static final List<String> READ_FIELDS =
      List.of("keys", "snapshot", "entry_limit", "cursor", "allow_stale", "after", "wait_millis");
  private static final List<String> SCAN_FIELDS =
      List.of(
          "partition",
          "prefix",
          "start",
          "end",
          "reverse",
          "keys_only",
          "limit",
          "cursor",
          "snapshot",
          "fresh_snapshot",
          "changed_since",
          "wait_millis");
  private static final String OPERATION_NAMES =
      "put, delete, add, append, trim, delete_range, check or check_range";

  private JsonRequests() {}

  /** Returns the commit without its ID. */
  public static CommitRequest.Builder parseCommit(byte[] body, SnapshotGuard guard) {
    return JsonReader.readDocument(body, reader -> readCommit(reader, guard));
  }

  /** Parses a cursor as {@link JsonResponses#formatCursor} wrote it. */
  public static ByteString parseCursor(String text) {
    try {
      return ByteString.copyFrom(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException exception) {
      throw InvalidRequestException.createInvalid(
          "cursor is \"%s\"; expected the cursor of the previous page"
              .formatted(JsonReader.abbreviateText(text)));
    }
  }

  /** Returns the request without its ID and query parameters. */
  static StageRequest.Builder parseStage(byte[] body, SnapshotGuard guard) {
    return JsonReader.readDocument(body, reader -> readStage(reader, guard));
  }

  static Step parseStep(byte[] body, SnapshotGuard guard) {
    return JsonReader.readDocument(body, reader -> readStep(reader, guard));
  }

  static ReadRequest parseRead(byte[] body) {
    return JsonReader.readDocument(body, JsonRequests::readRead);
  }

  static ScanRequest parseScan(byte[] body) {
    return JsonReader.readDocument(body, JsonRequests::readScan);
  }

  /** Accepts no body, or an object without fields. */
  static void checkEmpty(byte[] body) {
    if (body.length > 0) {
      JsonReader.readDocument(body, reader -> reader.readObject(List.of(), _ -> {}));
    }
  }

  private static CommitRequest.Builder readCommit(JsonReader reader, SnapshotGuard guard) {
    var commit = CommitRequest.newBuilder();
    reader.readObject(
        COMMIT_FIELDS,
        name -> {
          switch (name) {
            case "steps" ->
                reader.readArray(
                    Limits.MAX_STEP_COUNT, () -> commit.addSteps(readStep(reader, guard)));
            case "priority" -> commit.setPriority(reader.readLong());
            case "trace" -> commit.setTrace(reader.readBoolean());
            case "boundary_indexes" -> readBoundaryIndexes(reader, commit::addBoundaryIndexes);
            default -> throw new IllegalStateException(name);
          }
        });
    return commit;
  }

  private static StageRequest.Builder readStage(JsonReader reader, SnapshotGuard guard) {
    var stage = StageRequest.newBuilder();
    List<Step> steps = new ArrayList<>();
    List<String> names =
        reader.readObject(
            STAGE_FIELDS,
            name -> {
              switch (name) {
                case "boundary_indexes" -> readBoundaryIndexes(reader, stage::addBoundaryIndexes);
                case "first_index" ->
                    stage.setStepIndex(reader.readCount(Limits.MAX_STEP_COUNT - 1));
                case "steps" ->
                    reader.readArray(
                        Limits.MAX_STEP_COUNT, () -> steps.add(readStep(reader, guard)));
                default -> throw new IllegalStateException(name);
              }
            });
    if (!names.contains("first_index")) {
      throw reader.createFieldError("first_index", "is required");
    }
    return Steps.createStageRequest(stage.getStepIndex(), steps)
        .addAllBoundaryIndexes(stage.getBoundaryIndexesList());
  }

  private static void readBoundaryIndexes(JsonReader reader, IntConsumer consumer) {
    reader.readArray(
        Limits.MAX_STEP_COUNT, () -> consumer.accept(reader.readCount(Limits.MAX_STEP_COUNT - 1)));
  }

  private static Step readStep(JsonReader reader, SnapshotGuard guard) {
    var step = Step.newBuilder();
    var key = Key.newBuilder();
    List<String> names =
        reader.readObject(
            STEP_FIELDS,
            name -> {
              switch (name) {
                case "op" -> step.setOperation(readOperation(reader));
                case "partition" -> key.setPartition(reader.readString());
                case "item", "prefix" -> key.setItem(reader.readString());
                case "value" -> step.setValue(reader.readUtf8());
                case "value_base64" -> step.setValue(reader.readBase64());
                case "expected_version" -> step.setExpectedVersion(reader.readVersion(guard));
                case "delta" -> step.setDelta(reader.readLong());
                case "snapshot" -> step.setSnapshot(reader.readLong());
                case "ttl_seconds" -> step.setTtlSeconds(reader.readCount(Limits.MAX_TTL_SECONDS));
                case "minimum" -> step.setMinimum(reader.readLong());
                case "maximum" -> step.setMaximum(reader.readLong());
                case "start" -> step.setStart(reader.readString());
                case "end" -> step.setEnd(reader.readString());
                case "through" -> step.setThrough(readPosition(reader));
                case "keep_newest" ->
                    step.setKeepNewest(reader.readCount(Limits.MAX_KEPT_ENTRY_COUNT));
                case "staged" ->
                    step.setDigest(
                        reader.readBytes(
                            "the digest that staging returned", HexFormat.of()::parseHex));
                default -> throw new IllegalStateException(name);
              }
            });
    if (names.contains("staged")) {
      if (names.size() > 1) {
        throw reader.createFieldError("staged", "must be the only field of its step");
      }
      return step.setOperation(Operation.STAGED).build();
    }
    if (!names.contains("op")) {
      throw reader.createFieldError("op", "is required: " + OPERATION_NAMES);
    }
    checkStepFields(reader, StepForm.getForm(step.getOperation()), names);
    if (names.contains("snapshot")) {
      guard.recordSnapshot(() -> reader.getPath() + ".snapshot", /* sourceClusterId= */ null);
    }
    return step.setKey(key).build();
  }

  private static Operation readOperation(JsonReader reader) {
    StepForm form = StepForm.findForm(reader.readString());
    if (form == null) {
      throw reader.createValueError(OPERATION_NAMES);
    }
    return form.operation;
  }

  private static void checkStepFields(JsonReader reader, StepForm form, List<String> names) {
    for (String name : names) {
      if (!name.equals("op") && !form.fieldNames.contains(name)) {
        throw reader.createFieldError(
            name,
            "does not apply to the operation %s; valid fields: op, %s"
                .formatted(form.jsonName, String.join(", ", form.fieldNames)));
      }
    }
    if (form.fieldNames.contains("value")
        && names.contains("value") == names.contains("value_base64")) {
      throw reader.createFieldError("value", "or value_base64 is required, but not both");
    }
    for (String name : List.of("delta", "snapshot")) {
      if (form.fieldNames.contains(name) && !names.contains(name)) {
        throw reader.createFieldError(name, "is required for the operation " + form.jsonName);
      }
    }
  }

  private static ReadRequest readRead(JsonReader reader) {
    var read = ReadRequest.newBuilder();
    reader.readObject(
        READ_FIELDS,
        name -> {
          switch (name) {
            case "keys" ->
                reader.readArray(Limits.MAX_READ_KEY_COUNT, () -> read.addKeys(readKey(reader)));
            case "snapshot" -> read.setSnapshot(reader.readLong());
            case "entry_limit" -> read.setEntryLimit(reader.readCount(Limits.MAX_PAGE_SIZE));
            case "cursor" -> read.setCursor(parseCursor(reader.readString()));
            case "after" ->
                read.setAfter(
                    reader.isString("start") ? EntryPositions.START : readPosition(reader));
            case "wait_millis" -> read.setWaitMillis(reader.readCount(Limits.MAX_WAIT_MILLIS));
            case "allow_stale" -> read.setAllowStale(reader.readBoolean());
            default -> throw new IllegalStateException(name);
          }
        });
    return read.build();
  }

  private static EntryPosition readPosition(JsonReader reader) {
    var position = EntryPosition.newBuilder();
    List<String> names =
        reader.readObject(
            POSITION_FIELDS,
            name -> {
              switch (name) {
                case "commit_timestamp" -> position.setCommitTimestamp(reader.readLong());
                case "transaction_id" -> position.setTransactionId(readEntryId(reader));
                case "step_index" ->
                    position.setStepIndex(reader.readCount(Limits.MAX_STEP_COUNT - 1));
                case "value", "value_base64" -> reader.readString();
                default -> throw new IllegalStateException(name);
              }
            });
    for (String name : List.of("commit_timestamp", "transaction_id", "step_index")) {
      if (!names.contains(name)) {
        throw reader.createFieldError(name, "is required; copy it from the log entry");
      }
    }
    return position.build();
  }

  private static TransactionId readEntryId(JsonReader reader) {
    try {
      return TransactionIds.parseId(reader.readString());
    } catch (InvalidRequestException exception) {
      throw reader.createValueError("the transaction_id of a log entry");
    }
  }

  private static Key readKey(JsonReader reader) {
    var key = Key.newBuilder();
    reader.readObject(
        KEY_FIELDS,
        name -> {
          switch (name) {
            case "partition" -> key.setPartition(reader.readString());
            case "item" -> key.setItem(reader.readString());
            default -> throw new IllegalStateException(name);
          }
        });
    return key.build();
  }

  private static ScanRequest readScan(JsonReader reader) {
    var scan = ScanRequest.newBuilder();
    reader.readObject(
        SCAN_FIELDS,
        name -> {
          switch (name) {
            case "partition" -> scan.setPartition(reader.readString());
            case "prefix" -> scan.setPrefix(reader.readString());
            case "start" -> scan.setStart(reader.readString());
            case "end" -> scan.setEnd(reader.readString());
            case "reverse" -> scan.setReverse(reader.readBoolean());
            case "keys_only" -> scan.setKeysOnly(reader.readBoolean());
            case "fresh_snapshot" -> scan.setFreshSnapshot(reader.readBoolean());
            case "changed_since" -> scan.setChangedSince(reader.readLong());
            case "wait_millis" -> scan.setWaitMillis(reader.readCount(Limits.MAX_WAIT_MILLIS));
            case "limit" -> scan.setLimit(reader.readCount(Limits.MAX_PAGE_SIZE));
            case "cursor" -> scan.setCursor(parseCursor(reader.readString()));
            case "snapshot" -> scan.setSnapshot(reader.readLong());
            default -> throw new IllegalStateException(name);
          }
        });
    return scan.build();
  }
}
