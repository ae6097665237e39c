package io.cedarleaf.tx.model;

/** A rule that can be disabled. All are enabled by default. */
enum Rule {
  // Rules stated in docs/protocol.md.
  RECORD_LOG_INDEX,
  RESOLUTION_LOG_INDEX,
  CHECK_INTENTS,
  NEW_LEADER_FLOOR,
  READ_CONFIRMATION,
  PUSH_RAISES_FLOOR,
  SETTLE_TERM_RULE,
  SETTLE_SERVING_RULE,
  OVERFLOW_REFETCH,
  READ_WAITS_FOR_COMMIT_RECORD,
  SETTLE_WAITS_FOR_COMMIT_RECORD,
  READ_WAITS_FOR_VALIDATION,
  VALIDATION_COUNTS_PROPOSED,
  FIRST_OUTCOME_WINS,
  // Rules added by this model.
  /** A validation that finds the intent of its own attempt keeps it and repeats the reply. */
  IDEMPOTENT_VALIDATION,
  /** A validation never replaces the intent of a later attempt of its transaction. */
  ATTEMPT_ORDER,
  /** A read does not skip an intent because of a shrunk record; it waits for the drop entry. */
  SHRUNK_RECORD_WAIT,
  /** A leader confirms its leadership before it reports a version conflict. */
  CONFLICT_CONFIRMATION,
  /** A leader acknowledges a resolution only after it has applied the named log index. */
  ACKNOWLEDGE_APPLIED_INDEX,
  /** Committing a check raises the floor, although it writes nothing. */
  CHECK_RAISES_FLOOR,
  /** The home steps of a proposed commit record obstruct validations as intents do. */
  VALIDATION_COUNTS_COMMIT_RECORDS,
  /** A duplicate stage request leaves a validated intent unchanged. */
  STAGE_KEEPS_VALIDATED,
  /** The sweeper's drop entry removes an intent only if it is still staged. */
  SWEEP_ONLY_STAGED
}
