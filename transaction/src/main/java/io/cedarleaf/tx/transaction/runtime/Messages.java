package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import java.util.UUID;

/** Creates the messages that several classes send. */
public final class Messages {

  public static final Response EXPIRED =
      createRefusal(
          RefusalCode.EXPIRED,
          "the transaction ID is older than the outcome retention period: it will not be applied,"
              + " and whether it was applied earlier is no longer recorded");

  private Messages() {}

  /** Returns the form of id that serves as a map key, since its hash code is cheap and stable. */
  public static UUID toUuid(TransactionId id) {
    return new UUID(id.getHigh(), id.getLow());
  }

  public static TransactionId toTransactionId(UUID id) {
    return TransactionIds.createId(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  public static Response createRefusal(RefusalCode code, String message) {
    return Response.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  public static Response createResponse(Outcome.Builder outcome) {
    return Response.newBuilder().setOutcome(outcome).build();
  }

  public static Response createCommitted(long commitTimestamp) {
    return createResponse(
        Outcome.newBuilder()
            .setStatus(TransactionStatus.COMMITTED)
            .setCommitTimestamp(commitTimestamp));
  }

  public static Outcome.Builder createAbort(AbortReason reason) {
    return Outcome.newBuilder().setStatus(TransactionStatus.ABORTED).setReason(reason);
  }

  public static String formatKey(Key key) {
    return "partition=\"%s\" item=\"%s\"".formatted(key.getPartition(), key.getItem());
  }

  /**
   * Describes a timestamp from a client that is above oracleTimestamp, which was fetched for its
   * request.
   */
  public static String describeUnissuedTimestamp(
      String name, long timestamp, long oracleTimestamp) {
    return "%s %d was not issued by this cluster; the newest timestamp is %d"
        .formatted(name, timestamp, oracleTimestamp);
  }

  public static Response createStepMissing(int stepIndex) {
    return Messages.createRefusal(
        RefusalCode.STEP_MISSING,
        "steps[%d] refers to a step that is not staged with that digest; stage it again or send it inline"
            .formatted(stepIndex));
  }

  public static Conflict createConflict(Key key, Version expected, RecordKind kind, long version) {
    return Conflict.newBuilder()
        .setKey(key)
        .setExpectedVersion(expected)
        .setCurrentVersion(
            kind == RecordKind.ABSENT ? Versions.ABSENT : Versions.ofTimestamp(version))
        .build();
  }
}
