package io.cedarleaf.tx.cli.data;

import static io.cedarleaf.tx.api.Versions.formatVersion;
import static io.cedarleaf.tx.cli.common.TerminalText.escapeText;
import static io.cedarleaf.tx.cli.common.TerminalText.quoteText;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Traces;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.server.json.JsonResponses;
import java.util.Base64;
import java.util.Locale;

/** Formats responses as lines of name=value pairs, with the field names of the JSON form. */
final class TextResponses {
  private TextResponses() {}

  static String formatRefusal(Refusal refusal) {
    return refusal.getCode() + ": " + escapeText(refusal.getMessage());
  }

  static String formatOutcome(TransactionId id, Outcome outcome, String clusterId) {
    var text = new StringBuilder(outcome.getStatus() + " id=" + TransactionIds.formatId(id));
    switch (outcome.getStatus()) {
      case COMMITTED -> text.append(" commit_timestamp=").append(outcome.getCommitTimestamp());
      case ABORTED ->
          text.append(" reason=")
              .append(JsonResponses.formatReason(outcome.getReason()))
              .append("\nNothing was applied, and this ID can never commit. ")
              .append(explainReason(outcome.getReason()));
      case OPEN ->
          text.append(
              "\nThese steps are staged. They are invisible and block nobody until the commit.");
      case NOT_FOUND ->
          text.append(
              "\nThis ID has no record, but a commit may still arrive. --status gives a final answer.");
      case UNKNOWN, UNRECOGNIZED -> {}
    }
    if (!outcome.getMessage().isEmpty()) {
      text.append("\n  ").append(escapeText(outcome.getMessage()));
    }
    outcome.getTraceList().forEach(stage -> text.append("\n  ").append(Traces.formatStage(stage)));
    for (Conflict conflict : outcome.getConflictsList()) {
      text.append(
          "\n  %s expected_version=%s current_version=%s"
              .formatted(
                  formatKey(conflict.getKey()),
                  formatVersion(conflict.getExpectedVersion(), clusterId),
                  formatVersion(conflict.getCurrentVersion(), clusterId)));
    }
    for (StagedStep staged : outcome.getStagedStepsList()) {
      text.append(
          "\n  step_index=%d digest=%s %s%s"
              .formatted(
                  staged.getStepIndex(),
                  JsonResponses.formatDigest(staged.getDigest()),
                  formatKey(staged.hasKey() ? staged.getKey() : staged.getStep().getKey()),
                  staged.hasStep() ? formatStep(staged.getStep(), clusterId) : ""));
    }
    return text.toString();
  }

  static String formatReadResult(ReadResult result, String clusterId) {
    var text = new StringBuilder();
    for (KeyRecord record : result.getRecordsList()) {
      appendRecordHeader(text, record, clusterId);
      if (record.getUnchanged()) {
        text.append(" unchanged=true");
      } else if (!result.getKeysOnly()) {
        appendContent(text, record);
      }
      if (record.getExpiresAt() != 0) {
        text.append(" expires_at=")
            .append(record.getExpiresAt())
            .append(" ttl_seconds=")
            .append(
                CommitTimes.computeRemainingSeconds(record.getExpiresAt(), result.getSnapshot()));
      }
      text.append('\n');
    }
    return text
        + "snapshot="
        + result.getSnapshot()
        + (result.getListsAllKeys() ? " lists_all_keys=true" : "")
        + formatCursor(result.getCursor());
  }

  private static void appendRecordHeader(StringBuilder text, KeyRecord record, String clusterId) {
    text.append(
        "%s kind=%s version=%s"
            .formatted(
                formatKey(record.getKey()),
                record.getKind().name().toLowerCase(Locale.ROOT),
                formatVersion(record.getVersion(), clusterId)));
  }

  private static void appendContent(StringBuilder text, KeyRecord record) {
    switch (record.getKind()) {
      case VALUE -> text.append(formatValue(record.getValue()));
      case COUNTER -> text.append(" value=").append(record.getCounter());
      case LOG -> text.append(formatCursor(record.getCursor()));
      case ABSENT, UNRECOGNIZED -> {}
    }
    text.append(record.getHasNewerEntries() ? " has_newer_entries=true" : "")
        .append(record.getTruncated() ? " truncated=true" : "");
    for (LogEntry entry : record.getEntriesList()) {
      text.append("\n  commit_timestamp=")
          .append(entry.getCommitTimestamp())
          .append(formatValue(entry.getValue()))
          .append(" position=")
          .append(EntryPositions.formatPosition(EntryPositions.of(entry)));
    }
  }

  private static String explainReason(AbortReason reason) {
    return switch (reason) {
      case ABORT_REASON_CONFLICT -> "A key did not have the expected version; read it again.";
      case ABORT_REASON_WRONG_KIND -> "A key holds another kind of record (value, counter or log).";
      case ABORT_REASON_UNAVAILABLE -> "A shard was unreachable; see 'cedartx status'.";
      case ABORT_REASON_SNAPSHOT_EXPIRED -> "A condition's snapshot was too old; read again.";
      case ABORT_REASON_COUNTER_OVERFLOW -> "A counter would have left the signed 64-bit range.";
      case ABORT_REASON_BOUND_EXCEEDED ->
          "A counter would have passed the minimum or maximum of an add.";
      case ABORT_REASON_REQUESTED -> "An abort or a status query came before any commit.";
      case ABORT_REASON_TIMED_OUT -> "The staged steps expired before a commit.";
      case ABORT_REASON_UNSPECIFIED, UNRECOGNIZED -> "The reason is not known to this version.";
    };
  }

  private static String formatStep(Step step, String clusterId) {
    String condition =
        step.hasExpectedVersion()
            ? " expected_version=" + formatVersion(step.getExpectedVersion(), clusterId)
            : "";
    String operand =
        switch (StepType.of(step)) {
          case PUT, APPEND ->
              formatValue(step.getValue())
                  + (step.hasTtlSeconds() ? " ttl_seconds=" + step.getTtlSeconds() : "");
          case ADD ->
              " delta="
                  + step.getDelta()
                  + (step.hasMinimum() ? " minimum=" + step.getMinimum() : "")
                  + (step.hasMaximum() ? " maximum=" + step.getMaximum() : "");
          case TRIM ->
              step.hasThrough()
                  ? " through=" + EntryPositions.formatPosition(step.getThrough())
                  : " keep_newest=" + step.getKeepNewest();
          case DELETE_RANGE -> formatItemBounds(step);
          case CHECK_RANGE -> formatItemBounds(step) + " snapshot=" + step.getSnapshot();
          case DELETE, CHECK, STAGED -> "";
        };
    return " op=" + StepType.of(step).getLowerCaseName() + condition + operand;
  }

  private static String formatItemBounds(Step step) {
    return (step.getStart().isEmpty() ? "" : " start=" + quoteText(step.getStart()))
        + (step.getEnd().isEmpty() ? "" : " end=" + quoteText(step.getEnd()));
  }

  private static String formatKey(Key key) {
    return "partition=" + quoteText(key.getPartition()) + " item=" + quoteText(key.getItem());
  }

  private static String formatValue(ByteString value) {
    return value.isValidUtf8()
        ? " value=" + quoteText(value.toStringUtf8())
        : " value_base64=" + Base64.getEncoder().encodeToString(value.toByteArray());
  }

  private static String formatCursor(ByteString cursor) {
    return cursor.isEmpty() ? "" : " cursor=" + JsonResponses.formatCursor(cursor);
  }
}
