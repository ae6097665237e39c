package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.proto.AbortReason;
import java.util.Locale;

/** Protocol events, counted for metrics and to show that a test reached a rare path. */
public enum Event {
  COMMITTED,
  ABORTED_CONFLICT,
  ABORTED_WRONG_KIND,
  ABORTED_UNAVAILABLE,
  ABORTED_SNAPSHOT_EXPIRED,
  ABORTED_COUNTER_OVERFLOW,
  ABORTED_BOUND_EXCEEDED,
  ABORTED_REQUESTED,
  ABORTED_TIMED_OUT,
  ATTEMPT_STARTED,
  ATTEMPT_ENDED,
  COMMIT_DEDUPLICATED,
  SLOW_COMMIT,
  STEP_STAGED,
  STEP_MISSING,
  VALIDATION_BLOCKED,
  VALIDATION_REPEATED,
  INTENT_REPLACED,
  SETTLE_REQUEST,
  SETTLED_COMMITTED,
  SETTLED_DEAD,
  SETTLED_PUSHED,
  SETTLE_WAITED_FOR_COMMIT_RECORD("settle_waited_for_flip"),
  STAGED_EXPIRED,
  RESOLUTION_RESUMED,
  WATERMARK_PROPOSED,
  WATERMARK_POLLED,
  READ,
  READ_SHARED,
  READ_ABOVE_CEILING,
  READ_FROM_STORE,
  READ_BLOCKED,
  READ_STALE,
  SNAPSHOT_EXPIRED,
  CONDITION_OUTLIVED_SNAPSHOT,
  COUNTER_FOLDED,
  HEAD_LOADED,
  RANGE_KEY_VISITED,
  RANGE_BATCH_EXPANDED,
  EXPIRY_COMMITTED,
  RANGE_KEY_EXPANDED_FOR_VALIDATION,
  RERUN_RESERVED,
  TIMESTAMP_FETCHED("tick_fetched"),
  TIMESTAMP_RELAYED("tick_relayed"),
  TIMESTAMP_RELAY_TIMED_OUT("tick_relay_timed_out"),
  TIMESTAMP_OFFSET_OVERFLOWED("tick_offset_overflowed"),
  FEED_EXPIRED,
  PIN_EXPIRED,
  FEED_STORE_READ,
  BULK_READ_DELAYED,
  CALL_RESENT,
  CALL_MOVED,
  SPLIT_COPY_STARTED,
  SPLIT_HANDOVER_CANCELLED,
  SPLIT_HANDED_OVER,
  MALFORMED_RECORD_DROPPED,
  ALTERED_REQUEST_REFUSED,
  OVERLOADED,
  REQUEST_STALLED,
  REQUEST_TIMED_OUT;

  private final String metricName;

  Event() {
    metricName = name().toLowerCase(Locale.ROOT);
  }

  Event(String metricName) {
    this.metricName = metricName;
  }

  /** Returns the event's name in metrics and reports, on which dashboards depend. */
  public String getMetricName() {
    return metricName;
  }

  public static Event ofAbort(AbortReason reason) {
    return switch (reason) {
      case ABORT_REASON_CONFLICT -> ABORTED_CONFLICT;
      case ABORT_REASON_WRONG_KIND -> ABORTED_WRONG_KIND;
      // Only a newer node can report an unknown reason, and counting it must not halt this one.
      case ABORT_REASON_UNAVAILABLE, ABORT_REASON_UNSPECIFIED, UNRECOGNIZED -> ABORTED_UNAVAILABLE;
      case ABORT_REASON_SNAPSHOT_EXPIRED -> ABORTED_SNAPSHOT_EXPIRED;
      case ABORT_REASON_COUNTER_OVERFLOW -> ABORTED_COUNTER_OVERFLOW;
      case ABORT_REASON_BOUND_EXCEEDED -> ABORTED_BOUND_EXCEEDED;
      case ABORT_REASON_REQUESTED -> ABORTED_REQUESTED;
      case ABORT_REASON_TIMED_OUT -> ABORTED_TIMED_OUT;
    };
  }
}
