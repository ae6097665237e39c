package io.cedarleaf.tx.transaction.coordinator;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that waits until a status record is loaded, and then until it can proceed. */
abstract class RecordRequest {
  /** The request is dropped without an answer after this time. */
  final long deadlineNanos;

  /** The request that began to wait for the same record after this one. */
  @Nullable RecordRequest next;

  RecordRequest(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  static RecordRequest of(long deadlineNanos, Consumer<StatusRecord> action) {
    return new RecordRequest(deadlineNanos) {
      @Override
      void resume(StatusRecord status) {
        action.accept(status);
      }
    };
  }

  /** Must start over, since the record may have changed in any way. */
  abstract void resume(StatusRecord status);
}
