package io.cedarleaf.tx.model;

/** The kind of a message or a log entry. */
enum Kind {
  STAGE,
  VALIDATE,
  VALIDATED,
  CONFLICT,
  PUSHED,
  // Answers to a settle request; each is also the resolution entry that applies it.
  COMMIT_INTENT,
  DROP_INTENT,
  DROP_AFTER_SHRINK,
  DEAD_ATTEMPT,
  DROP_STAGED,
  // Entries that change a status record.
  COMMIT_RECORD,
  ABORT,
  SHRINK;

  boolean isResolution() {
    return compareTo(COMMIT_INTENT) >= 0 && compareTo(DROP_STAGED) <= 0;
  }
}
