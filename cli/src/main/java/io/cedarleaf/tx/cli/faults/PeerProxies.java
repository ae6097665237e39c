package io.cedarleaf.tx.cli.faults;

import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.server.proto.Frame;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP proxy on loopback in front of each node's peer port. A one-way partition stalls the
 * frames of one direction, on the connections of both ends. Stalled data is delivered when the
 * partition ends, as TCP would retransmit it.
 */
final class PeerProxies implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeerProxies.class);
  private static final int MAX_HELLO_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BACKLOG = 1_024;

  private final List<ServerSocket> listeners = new ArrayList<>();
  private BiPredicate<Integer, Integer> blockedLinks = (_, _) -> false;
  private volatile @Nullable Predicate<TransactionMessage> dropFilter;

  /** Starts a proxy on a free port for each of targetAddresses, which are indexed by node ID. */
  PeerProxies(List<String> targetAddresses) throws IOException {
    for (String address : targetAddresses) {
      int targetId = listeners.size();
      var listener = new ServerSocket(0, BACKLOG, InetAddress.ofLiteral("127.0.0.1"));
      listeners.add(listener);
      startThread(() -> acceptConnections(listener, targetId, HostAndPort.fromString(address)));
    }
  }

  List<String> getAddresses() {
    return listeners.stream().map(listener -> "127.0.0.1:" + listener.getLocalPort()).toList();
  }

  /** Replaces the partition. links takes a source node ID and a target node ID. */
  synchronized void blockLinks(BiPredicate<Integer, Integer> links) {
    blockedLinks = links;
    notifyAll();
  }

  /** Loses the messages that match filter on every link, or none if filter is null. */
  void dropMessages(@Nullable Predicate<TransactionMessage> filter) {
    dropFilter = filter;
  }

  void healPartition() {
    blockLinks((_, _) -> false);
  }

  /** Stops listening. Open connections end with their nodes. */
  @Override
  public void close() throws IOException {
    healPartition();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void acceptConnections(ServerSocket listener, int targetId, HostAndPort address)
      throws IOException {
    while (!listener.isClosed()) {
      Socket source = listener.accept();
      startThread(() -> relayConnection(source, targetId, address));
    }
  }

  private void relayConnection(Socket source, int targetId, HostAndPort address)
      throws IOException, InterruptedException {
    try (source) {
      var input = new DataInputStream(source.getInputStream());
      byte[] helloBytes = input.readNBytes(Math.clamp(input.readInt(), 0, MAX_HELLO_BYTES));
      Hello hello = Hello.parseFrom(helloBytes);
      // A node that has no cluster map yet does not name itself, and is never blocked.
      int sourceId = hello.getClusterId().isEmpty() ? -1 : hello.getSourceNodeId();
      if (waitWhileBlocked(sourceId, targetId)) {
        return; // On a real network this connection would not have been established.
      }
      try (var target = new Socket(address.getHost(), address.getPort())) {
        source.setTcpNoDelay(true);
        target.setTcpNoDelay(true);
        var output = new DataOutputStream(target.getOutputStream());
        output.writeInt(helloBytes.length);
        output.write(helloBytes);
        startThread(() -> relayReplies(target.getInputStream(), source, sourceId, targetId));
        relayMessages(input, target, sourceId, targetId);
      }
    }
  }

  /** Passes the reply to the hello in any case, so that the open direction keeps a connection. */
  private void relayReplies(InputStream target, Socket source, int sourceId, int targetId)
      throws IOException, InterruptedException {
    try (source) {
      var input = new DataInputStream(target);
      var output = new DataOutputStream(source.getOutputStream());
      byte[] helloReply = input.readNBytes(input.readInt());
      output.writeInt(helloReply.length);
      output.write(helloReply);
      relayMessages(target, source, /* sourceId= */ targetId, /* targetId= */ sourceId);
    }
  }

  private void relayMessages(InputStream source, Socket target, int sourceId, int targetId)
      throws IOException, InterruptedException {
    try (target) {
      var input = new DataInputStream(new BufferedInputStream(source, BUFFER_BYTES));
      var output =
          new DataOutputStream(new BufferedOutputStream(target.getOutputStream(), BUFFER_BYTES));
      while (true) {
        byte[] message = new byte[input.readInt()];
        input.readFully(message);
        waitWhileBlocked(sourceId, targetId);
        byte[] filtered = filterFrame(message);
        output.writeInt(filtered.length);
        output.write(filtered);
        output.flush();
      }
    }
  }

  /** A message that is no frame has no transaction messages, and passes unchanged. */
  private byte[] filterFrame(byte[] message) {
    Predicate<TransactionMessage> filter = dropFilter;
    if (filter == null) {
      return message;
    }
    try {
      Frame frame = Frame.parseFrom(message);
      return frame.getTransactionMessagesList().stream().noneMatch(filter)
          ? message
          : frame.toBuilder()
              .clearTransactionMessages()
              .addAllTransactionMessages(
                  frame.getTransactionMessagesList().stream().filter(filter.negate()).toList())
              .build()
              .toByteArray();
    } catch (InvalidProtocolBufferException e) {
      return message;
    }
  }

  /** Returns true if it had to wait. */
  private synchronized boolean waitWhileBlocked(int sourceId, int targetId)
      throws InterruptedException {
    boolean waited = false;
    while (sourceId >= 0 && targetId >= 0 && blockedLinks.test(sourceId, targetId)) {
      wait();
      waited = true;
    }
    return waited;
  }

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  private static void startThread(SocketTask task) {
    Thread.ofPlatform()
        .daemon()
        .name("peer-proxy")
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException e) {
                logger.debug("A proxy socket closed: {}", e.toString());
              }
            });
  }
}
