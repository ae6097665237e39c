package io.cedarleaf.tx.client;

import io.cedarleaf.tx.client.Transport.SerializedRequest;
import java.util.ArrayList;
import java.util.List;

/** What the client knows about one endpoint. */
final class Node {
  final String endpoint;

  /** Requests to send at the end of the current scheduler task. */
  final List<SerializedRequest> unsentRequests = new ArrayList<>();

  /** The node's ID, once a cluster map has listed it. */
  int id;

  /** The least time between two batches that the node has asked for. */
  long batchDelayNanos;

  /** When the node last answered a call, and so named its delay. */
  long batchDelayTimeNanos;

  long batchSentNanos;

  /** Whether the node has shown that it belongs to the cluster. */
  boolean verified;

  /** Whether the node has answered since it last failed. Only then does it receive calls. */
  boolean available;

  /** Whether a probe has been sent, at silentSinceNanos, with no response of any kind since. */
  boolean silent;

  /** Whether the last connection failed because of the credentials. */
  boolean accessDenied;

  /** Whether a call has been sent to the node since its last connection broke. */
  boolean hasCalls;

  private final OverloadWindow window = new OverloadWindow();

  /** A node at its staging limit refuses stagings, and still serves all other calls. */
  private final OverloadWindow stagingWindow = new OverloadWindow();

  /** Set if a call has waited here while the node served none. It then forwards no new call. */
  boolean stalled;

  /** When stalled was set, or the connection was last replaced because of it. */
  long stalledSinceNanos;

  long lastServedNanos;
  long nextStallQueryNanos;

  /** When a part of a slowly arriving response last came. */
  long downloadNanos;

  /** When the first part of the arriving response came, or Long.MAX_VALUE if none is arriving. */
  long downloadStartNanos = Long.MAX_VALUE;

  /** When a read or scan was last seen waiting here. A download is then presumed to be for one. */
  long pendingReadNanos;

  /** When the node last answered a separate probe, while its main connection was silent. */
  long separateProbeNanos;

  /** When the node last reported that a slowly arriving request has advanced. */
  long uploadNanos;

  /** When the first call after lastResponseNanos was sent. That call may have timed out since. */
  long firstUnansweredSendNanos;

  long nextUploadProbeNanos;
  long silentSinceNanos;
  long nextProbeNanos;
  long lastResponseNanos;

  Node(String endpoint) {
    this.endpoint = endpoint;
  }

  /** Returns whether the answer to a new call would queue behind a long download. */
  boolean isBlockedByDownload() {
    return downloadNanos - Route.STALL_NANOS >= downloadStartNanos;
  }

  OverloadWindow getWindow(Call call) {
    // mutation client-staging-window: delete `call.stagesSteps ? stagingWindow :`
    return call.stagesSteps ? stagingWindow : window;
  }

  /** A window without outstanding calls is relaxed too, or it would outlive the overload. */
  void recordServedCall(Call call) {
    getWindow(call).recordServed(getWindow(call).callCount - 1);
    OverloadWindow otherWindow = call.stagesSteps ? window : stagingWindow;
    if (otherWindow.callCount == 0) {
      // mutation client-idle-overload-window: delete statement
      otherWindow.recordServed(0);
    }
  }
}
