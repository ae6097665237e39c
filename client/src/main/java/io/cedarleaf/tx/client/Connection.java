package io.cedarleaf.tx.client;

/** One of the connections to a node. It opens on first use. */
final class Connection {
  /** Large messages of one direction travel in order: concurrent ones could all time out. */
  enum Kind {
    /** Carries the small messages, and determines the state of the node. */
    MAIN,
    UPLOAD,
    DOWNLOAD
  }

  /** With one probe interval, lets a router's queue or retransmissions pause a transfer for 3 s. */
  // mutation client-upload-stall: replace `2_800_000_000L` with `Long.MAX_VALUE`
  private static final long TRANSFER_RECONNECT_TIMEOUT_NANOS = 2_800_000_000L;

  final Node node;
  final Kind kind;
  final EndpointHealth health;

  /** When a slow upload or download last advanced. */
  long progressNanos;

  /** Whether a call has been sent since the connection last broke. */
  boolean hasCalls;

  /** The calls whose latest send is on this connection, and unanswered. */
  int inFlightCount;

  /** When inFlightCount last rose from 0. */
  long busyStartNanos;

  Connection(Node node, Kind kind) {
    this.node = node;
    this.kind = kind;
    health =
        new EndpointHealth(
            kind == Kind.MAIN
                ? EndpointHealth.RECONNECT_TIMEOUT_NANOS
                : TRANSFER_RECONNECT_TIMEOUT_NANOS);
  }

  boolean isMain() {
    return kind == Kind.MAIN;
  }

  boolean isServing() {
    return health.getState() == EndpointHealth.State.SERVING;
  }

  /** Returns whether the calls here may move. A transfer can delay the main connection's probes. */
  boolean isSuspected() {
    return !node.isServing() && !isServing();
  }

  void recordSend(long nowNanos) {
    hasCalls = true;
    health.recordSend(nowNanos);
    if (inFlightCount++ == 0) {
      busyStartNanos = nowNanos;
    }
  }

  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
    health.recordProgress(nowNanos);
  }
}
