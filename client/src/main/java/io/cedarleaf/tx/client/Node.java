package io.cedarleaf.tx.client;

import io.cedarleaf.tx.client.Transport.SerializedRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the client knows about one endpoint. */
final class Node {
  final String endpoint;
  final Connection main = new Connection(this, Connection.Kind.MAIN);
  private final Connection upload = new Connection(this, Connection.Kind.UPLOAD);
  private final Connection download = new Connection(this, Connection.Kind.DOWNLOAD);

  /** Requests to send on main at the end of the current scheduler task. */
  final List<SerializedRequest> unsentRequests = new ArrayList<>();

  /** The node's ID, once a cluster map has listed it. */
  int id;

  /** The least time between two batches that the node has asked for. */
  long batchDelayNanos;

  /** When the node last answered a call, and so named its delay. */
  long batchDelayTimeNanos;

  long batchSentNanos;

  /** Until when calls for other leaders bypass this node. Null if they never did. */
  @Nullable Long bypassEndNanos;

  /** Whether the node has shown that it belongs to the cluster. */
  boolean verified;

  /** Whether the last connection failed because of the credentials. */
  boolean accessDenied;

  private final OverloadWindow commitWindow = new OverloadWindow();

  /** A node has separate credits for reads, and a hot counter's can exhaust those alone. */
  private final OverloadWindow readWindow = new OverloadWindow();

  /** A node at its staging limit refuses stagings, and still serves all other calls. */
  private final OverloadWindow stagingWindow = new OverloadWindow();

  Node(String endpoint) {
    this.endpoint = endpoint;
  }

  Connection getConnection(Connection.Kind kind) {
    return switch (kind) {
      case MAIN -> main;
      case UPLOAD -> upload;
      case DOWNLOAD -> download;
    };
  }

  /** Returns whether the node may receive calls. */
  boolean isAvailable() {
    return verified && main.health.isResponding();
  }

  /** Returns whether the node is available, and reports no fault. */
  boolean isServing() {
    return verified && main.isServing();
  }

  OverloadWindow getWindow(Call call) {
    // mutation client-staging-window: delete statement
    if (call.stagesSteps) {
      return stagingWindow;
    }
    // mutation client-read-window: replace `readWindow` with `commitWindow`
    return call.decidesOutcome ? commitWindow : readWindow;
  }
}
