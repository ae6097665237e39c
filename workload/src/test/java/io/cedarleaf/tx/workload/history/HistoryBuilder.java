package io.cedarleaf.tx.workload.history;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import java.util.Arrays;
import java.util.List;

/**
 * Creates the requests and responses of hand-built histories. Transaction IDs are small numbers.
 */
final class HistoryBuilder {
  static final Response UNKNOWN = createOutcome(TransactionStatus.UNKNOWN);

  private HistoryBuilder() {}

  static TransactionId createId(int id) {
    return TransactionIds.createId(0, id);
  }

  static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static Request createCommit(int id, Step... steps) {
    return Request.newBuilder()
        .setCommit(CommitRequest.newBuilder().setId(createId(id)).addAllSteps(List.of(steps)))
        .build();
  }

  static Request createStage(int id, int stepIndex, Step step) {
    return Request.newBuilder()
        .setStage(
            StageRequest.newBuilder().setId(createId(id)).setStepIndex(stepIndex).setStep(step))
        .build();
  }

  static Request createGetStatus(int id) {
    return Request.newBuilder().setGetStatus(createId(id)).build();
  }

  static Request createInspect(int id) {
    return Request.newBuilder().setInspect(InspectRequest.newBuilder().setId(createId(id))).build();
  }

  static Request createRead(ReadRequest.Builder read) {
    return Request.newBuilder().setRead(read).build();
  }

  static Request createRead(Key... keys) {
    return createRead(ReadRequest.newBuilder().addAllKeys(List.of(keys)));
  }

  static Request createScan(String partition, int limit, String cursor) {
    return Request.newBuilder()
        .setScan(
            ScanRequest.newBuilder()
                .setPartition(partition)
                .setLimit(limit)
                .setCursor(toBytes(cursor)))
        .build();
  }

  static Response createOutcome(TransactionStatus status) {
    return Response.newBuilder().setOutcome(Outcome.newBuilder().setStatus(status)).build();
  }

  static Response createCommitted(long timestamp) {
    var response = createOutcome(TransactionStatus.COMMITTED).toBuilder();
    response.getOutcomeBuilder().setCommitTimestamp(timestamp);
    return response.build();
  }

  static Response createAborted(AbortReason reason) {
    var response = createOutcome(TransactionStatus.ABORTED).toBuilder();
    response.getOutcomeBuilder().setReason(reason);
    return response.build();
  }

  static Response createConflict(Key key, Version expected, long currentTimestamp) {
    var response = createAborted(AbortReason.ABORT_REASON_CONFLICT).toBuilder();
    response
        .getOutcomeBuilder()
        .addConflicts(
            Conflict.newBuilder()
                .setKey(key)
                .setExpectedVersion(expected)
                .setCurrentVersion(Versions.ofTimestamp(currentTimestamp)));
    return response.build();
  }

  static Response createRefusal(RefusalCode code) {
    return Response.newBuilder().setRefusal(Refusal.newBuilder().setCode(code)).build();
  }

  static Response createDigest(String digest) {
    return Response.newBuilder().setDigest(toBytes(digest)).build();
  }

  static Response createResult(long snapshot, String cursor, KeyRecord.Builder... records) {
    var result = ReadResult.newBuilder().setSnapshot(snapshot).setCursor(toBytes(cursor));
    Arrays.stream(records).forEach(result::addRecords);
    return Response.newBuilder().setReadResult(result).build();
  }

  static KeyRecord.Builder createAbsent(Key key, long snapshot) {
    return KeyRecord.newBuilder().setKey(key).setVersion(Versions.ofAbsentSince(snapshot));
  }

  static KeyRecord.Builder createValue(Key key, long version, String value) {
    return createRecord(key, RecordKind.VALUE, version).setValue(toBytes(value));
  }

  static KeyRecord.Builder createCounter(Key key, long version, long counter) {
    return createRecord(key, RecordKind.COUNTER, version).setCounter(counter);
  }

  static KeyRecord.Builder createLog(Key key, long version, LogEntry... entries) {
    return createRecord(key, RecordKind.LOG, version).addAllEntries(List.of(entries));
  }

  static LogEntry createEntry(int id, long timestamp, String value) {
    return LogEntry.newBuilder()
        .setTransactionId(createId(id))
        .setCommitTimestamp(timestamp)
        .setValue(toBytes(value))
        .build();
  }

  private static KeyRecord.Builder createRecord(Key key, RecordKind kind, long version) {
    return KeyRecord.newBuilder()
        .setKey(key)
        .setKind(kind)
        .setVersion(Versions.ofTimestamp(version));
  }
}
