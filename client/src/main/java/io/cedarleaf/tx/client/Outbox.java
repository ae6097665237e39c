package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Collects the serialized requests of one scheduler task into one batch for each node. */
final class Outbox {
  private final Transport transport;
  private final List<Node> nodesToFlush = new ArrayList<>();

  Outbox(Transport transport) {
    this.transport = transport;
  }

  void addRequest(Node node, ByteString request) {
    if (node.unsentRequests.isEmpty()) {
      nodesToFlush.add(node);
    }
    node.unsentRequests.add(request);
  }

  void flush() {
    for (Node node : nodesToFlush) {
      transport.sendSerialized(node.endpoint, List.copyOf(node.unsentRequests));
      node.unsentRequests.clear();
    }
    nodesToFlush.clear();
  }
}
