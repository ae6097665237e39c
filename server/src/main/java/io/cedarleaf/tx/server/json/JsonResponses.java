package io.cedarleaf.tx.server.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Traces;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TraceStage;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/** Formats responses as one line of UTF-8 JSON, for HTTP and for the command line. */
public final class JsonResponses {
  private static final JsonFactory FACTORY = new JsonFactory();

  final JsonGenerator json;

  /** The cluster of the response that is being written. */
  private @Nullable String clusterId;

  private JsonResponses(JsonGenerator json) {
    this.json = json;
  }

  public static byte[] formatResponse(Response response, String clusterId) {
    return formatObject(writer -> writer.writeResponse(response, clusterId));
  }

  public static void writeResponse(OutputStream output, Response response, String clusterId) {
    writeObject(output, writer -> writer.writeResponse(response, clusterId));
  }

  public static byte[] formatRecord(KeyRecord record) {
    return formatObject(writer -> writer.writeRecord(record));
  }

  /** Writes what {@link #formatRecord} returns, and leaves output open. */
  public static void writeRecordLine(OutputStream output, KeyRecord record) {
    writeObject(
        output,
        writer -> {
          writer.json.configure(StreamWriteFeature.AUTO_CLOSE_TARGET, false);
          writer.writeRecord(record);
        });
  }

  public static String formatCursor(ByteString cursor) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
  }

  public static String formatDigest(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }

  public static String formatReason(AbortReason reason) {
    return reason.name().replace("ABORT_REASON_", "");
  }

  static byte[] formatDigests(ByteString digests) {
    return formatObject(
        writer -> {
          writer.json.writeArrayPropertyStart("digests");
          Steps.splitDigests(digests)
              .forEach(digest -> writer.json.writeString(formatDigest(digest)));
          writer.json.writeEndArray();
        });
  }

  static byte[] formatError(String code, String message) {
    return formatObject(writer -> writer.writeError(code, message));
  }

  static byte[] formatObject(Consumer<JsonResponses> fieldWriter) {
    var output = new ByteArrayOutputStream(128);
    writeObject(output, fieldWriter);
    return output.toByteArray();
  }

  private static void writeObject(OutputStream output, Consumer<JsonResponses> fieldWriter) {
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      json.writeStartObject();
      fieldWriter.accept(new JsonResponses(json));
      json.writeEndObject().writeRaw('\n');
    }
  }

  private void writeResponse(Response response, String responseClusterId) {
    clusterId = responseClusterId;
    if (response.hasHotSlot()) {
      json.writeNumberProperty("hot_slot", response.getHotSlot());
    }
    switch (response.getBodyCase()) {
      case REFUSAL ->
          writeError(response.getRefusal().getCode().name(), response.getRefusal().getMessage());
      case OUTCOME -> writeOutcome(response.getOutcome());
      case DIGEST -> json.writeStringProperty("digest", formatDigest(response.getDigest()));
      case READ_RESULT -> writeReadResult(response.getReadResult());
      case CLUSTER_MAP -> writeClusterMap(response.getClusterMap());
      case FEED_LIST -> new JsonFeedResponses(this).writeList(response.getFeedList());
      case FEED_PAGE -> new JsonFeedResponses(this).writePage(response.getFeedPage());
      case MAINTENANCE_STATE, BACKUP_PAGE, BODY_NOT_SET ->
          throw new IllegalArgumentException(response.getBodyCase() + " has no JSON form");
    }
  }

  private void writeError(String code, String message) {
    json.writeStringProperty("error", code).writeStringProperty("message", message);
  }

  private void writeOutcome(Outcome outcome) {
    json.writeStringProperty("status", outcome.getStatus().name());
    switch (outcome.getStatus()) {
      case COMMITTED -> writeDecimal("commit_timestamp", outcome.getCommitTimestamp());
      case ABORTED -> {
        json.writeStringProperty("reason", formatReason(outcome.getReason()));
        writeObjects("conflicts", outcome.getConflictsList(), this::writeConflict);
      }
      case OPEN ->
          writeObjects("staged_steps", outcome.getStagedStepsList(), this::writeStagedStep);
      case UNKNOWN, NOT_FOUND, UNRECOGNIZED -> {}
    }
    if (outcome.getTraceCount() > 0) {
      writeObjects("trace", outcome.getTraceList(), this::writeTraceStage);
    }
    if (outcome.getPriority() != 0) {
      writeDecimal("priority", outcome.getPriority());
    }
    if (outcome.getRetryAfterMicros() != 0) {
      json.writeNumberProperty(
          "retry_after_micros", Integer.toUnsignedLong(outcome.getRetryAfterMicros()));
    }
    if (!outcome.getMessage().isEmpty()) {
      json.writeStringProperty("message", outcome.getMessage());
    } else if (outcome.getStatus() == TransactionStatus.UNKNOWN) {
      json.writeStringProperty(
          "message", "resend the request under the same ID, or ask for the status");
    }
  }

  private void writeTraceStage(TraceStage stage) {
    json.writeStringProperty("stage", Traces.formatType(stage));
    if (stage.hasNodeId()) {
      json.writeNumberProperty("node", stage.getNodeId());
    }
    if (stage.hasShard()) {
      json.writeNumberProperty("shard", stage.getShard());
    }
    if (stage.hasReplicaId()) {
      json.writeNumberProperty("replica", stage.getReplicaId());
    }
    json.writeNumberProperty("micros", stage.getMicros());
  }

  private void writeConflict(Conflict conflict) {
    writeKey(conflict.getKey());
    json.writeStringProperty("expected_version", formatVersion(conflict.getExpectedVersion()));
    json.writeStringProperty("current_version", formatVersion(conflict.getCurrentVersion()));
  }

  private void writeStagedStep(StagedStep staged) {
    json.writeNumberProperty("step_index", staged.getStepIndex());
    json.writeStringProperty("digest", formatDigest(staged.getDigest()));
    writeKey(staged.hasKey() ? staged.getKey() : staged.getStep().getKey());
    writeFlag("index_inferred", staged.getIndexInferred());
    if (staged.hasStep()) {
      json.writeObjectPropertyStart("step");
      writeStep(staged.getStep());
      json.writeEndObject();
    }
  }

  /** Writes the form that a request uses. */
  private void writeStep(Step step) {
    StepForm form = StepForm.getForm(step.getOperation());
    json.writeStringProperty("op", form.jsonName);
    for (String name : form.fieldNames) {
      FieldDescriptor field = Step.getDescriptor().findFieldByName(name);
      // The fields after digest are optional.
      if (field != null && field.getNumber() > Step.DIGEST_FIELD_NUMBER && !step.hasField(field)) {
        continue;
      }
      switch (name) {
        case "partition" -> json.writeStringProperty(name, step.getKey().getPartition());
        case "item", "prefix" -> json.writeStringProperty(name, step.getKey().getItem());
        case "value" -> writeValue(step.getValue());
        case "value_base64" -> {} // writeValue chooses between the two fields.
        case "expected_version" ->
            json.writeStringProperty(name, formatVersion(step.getExpectedVersion()));

        case "through" -> {
          json.writeObjectPropertyStart(name);
          writePosition(step.getThrough());
          json.writeEndObject();
        }
        case "keep_newest" -> json.writeNumberProperty(name, step.getKeepNewest());
        case "ttl_seconds" -> json.writeNumberProperty(name, step.getTtlSeconds());
        case "start" -> json.writeStringProperty(name, step.getStart());
        case "end" -> json.writeStringProperty(name, step.getEnd());
        case "minimum" -> writeDecimal(name, step.getMinimum());
        case "maximum" -> writeDecimal(name, step.getMaximum());
        case "delta" -> writeDecimal(name, step.getDelta());
        case "snapshot" -> writeDecimal(name, step.getSnapshot());
        default -> throw new IllegalStateException(name);
      }
    }
  }

  private void writeReadResult(ReadResult result) {
    writeDecimal("snapshot", result.getSnapshot());
    writeObjects(
        "records",
        result.getRecordsList(),
        result.getKeysOnly()
            ? this::writeRecordHeader
            : record -> writeRecordAt(record, result.getSnapshot()));
    writeCursor(result.getCursor());
    writeFlag("lists_all_keys", result.getListsAllKeys());
  }

  private void writeRecordAt(KeyRecord record, long snapshot) {
    writeRecord(record);
    if (record.getExpiresAt() != 0) {
      json.writeNumberProperty(
          "ttl_seconds", CommitTimes.computeRemainingSeconds(record.getExpiresAt(), snapshot));
    }
  }

  void writeExpiry(long expiresAt) {
    if (expiresAt != 0) {
      writeDecimal("expires_at", expiresAt);
    }
  }

  private void writeRecordHeader(KeyRecord record) {
    writeKey(record.getKey());
    json.writeStringProperty("kind", record.getKind().name().toLowerCase(Locale.ROOT));
    json.writeStringProperty("version", formatVersion(record.getVersion()));
    writeFlag("unchanged", record.getUnchanged());
  }

  void writeRecord(KeyRecord record) {
    writeRecordHeader(record);
    if (record.getUnchanged()) {
      return;
    }
    switch (record.getKind()) {
      case VALUE -> writeValue(record.getValue());
      case COUNTER -> writeDecimal("value", record.getCounter());
      case LOG -> {
        writeObjects("entries", record.getEntriesList(), this::writeEntry);
        writeCursor(record.getCursor());
      }
      case ABSENT, UNRECOGNIZED -> {}
    }
    writeExpiry(record.getExpiresAt());
    writeFlag("has_newer_entries", record.getHasNewerEntries());
    writeFlag("truncated", record.getTruncated());
  }

  private void writeEntry(LogEntry entry) {
    writeValue(entry.getValue());
    writePosition(EntryPositions.of(entry));
  }

  void writePosition(EntryPosition position) {
    writeDecimal("commit_timestamp", position.getCommitTimestamp());
    json.writeStringProperty(
        "transaction_id", TransactionIds.formatId(position.getTransactionId()));
    json.writeNumberProperty("step_index", position.getStepIndex());
  }

  /** Omits a flag that is false. */
  void writeFlag(String name, boolean isSet) {
    if (isSet) {
      json.writeBooleanProperty(name, true);
    }
  }

  private void writeClusterMap(ClusterMap map) {
    json.writeStringProperty("cluster_id", map.getClusterId());
    writeDecimal("version", map.getVersion());
    writeObjects("nodes", map.getNodesList(), this::writeNode);
    writeObjects("shards", map.getShardsList(), this::writePlacement);
    json.writeObjectPropertyStart("metadata");
    writePlacement(map.getMetadata());
    json.writeEndObject();
  }

  private void writeNode(NodeDescriptor node) {
    json.writeNumberProperty("node_id", node.getNodeId())
        .writeStringProperty("client_address", node.getClientAddress())
        .writeStringProperty("peer_address", node.getPeerAddress())
        .writeStringProperty("zone", node.getZone())
        .writeStringProperty("machine_id", node.getMachineId())
        .writeStringProperty("state", node.getState().name());
  }

  private void writePlacement(GroupPlacement placement) {
    json.writeArrayPropertyStart("node_ids");
    for (int nodeId : placement.getNodeIdsList()) {
      json.writeNumber(nodeId);
    }
    json.writeEndArray();
  }

  <T> void writeObjects(String name, List<T> elements, Consumer<T> fieldWriter) {
    json.writeArrayPropertyStart(name);
    for (T element : elements) {
      json.writeStartObject();
      fieldWriter.accept(element);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private String formatVersion(Version version) {
    return clusterId == null
        ? Versions.formatVersion(version)
        : Versions.formatVersion(version, clusterId);
  }

  void writeKey(Key key) {
    json.writeStringProperty("partition", key.getPartition())
        .writeStringProperty("item", key.getItem());
  }

  void writeValue(ByteString value) {
    if (value.isValidUtf8()) {
      json.writeName("value").writeUTF8String(value.toByteArray(), 0, value.size());
    } else {
      json.writeName("value_base64").writeBinary(value.newInput(), value.size());
    }
  }

  private void writeCursor(ByteString cursor) {
    if (!cursor.isEmpty()) {
      json.writeStringProperty("cursor", formatCursor(cursor));
    }
  }

  /** JavaScript would round a 64-bit number. */
  void writeDecimal(String name, long value) {
    json.writeStringProperty(name, Long.toString(value));
  }
}
