package io.cedarleaf.tx.server.loop.messaging;

import org.jspecify.annotations.Nullable;

/** The probes of a link that does not answer. */
final class LinkOutage {
  final long startNanos;
  int probeCount;

  /** The answers on the direct link since the last probe that got none. */
  int directAnswerCount;

  /** The time of the last of those answers, or startNanos. */
  long directAnswerNanos;

  /** The link through which a probe was last answered. */
  @Nullable Link relay;

  /** When relay became the relay, and when it last carried an answer. */
  long relayStartNanos;

  long relayAnswerNanos;

  LinkOutage(long startNanos) {
    this.startNanos = startNanos;
    directAnswerNanos = startNanos;
  }
}
