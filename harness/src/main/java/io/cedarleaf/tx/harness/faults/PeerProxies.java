package io.cedarleaf.tx.harness.faults;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.transport.FrameChecksums;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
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
  /** The address to which a twin must resolve the host of its peers, which identifies it. */
  static final String TWIN_HOST = "127.0.0.2";

  private static final Logger logger = LoggerFactory.getLogger(PeerProxies.class);
  private static final int MAX_HELLO_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BACKLOG = 1_024;
  private static final ThreadFactory THREAD_FACTORY =
      Thread.ofPlatform().daemon().name("peer-proxy").factory();

  /** A second process under nodeId, which listens on address. */
  private record Twin(int nodeId, String address) {}

  private record Delay(BiPredicate<Integer, Integer> links, Duration duration) {}

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<String> targetAddresses = new CopyOnWriteArrayList<>();
  private final List<ServerSocket> twinListeners = new ArrayList<>();

  /** Sockets that do not listen, and keep the ports of closed listeners from other use. */
  private final Map<Integer, Socket> reservedPortsByNodeId = new HashMap<>();

  private @Nullable Twin twin;
  private BiPredicate<Integer, Integer> blockedLinks = (_, _) -> false;
  private volatile @Nullable Predicate<TransactionMessage> dropFilter;
  private volatile Delay delay = new Delay((_, _) -> false, Duration.ZERO);

  /** Starts a proxy on a free port for each of targetAddresses, which are indexed by node ID. */
  PeerProxies(List<String> targetAddresses) throws IOException {
    for (String address : targetAddresses) {
      addTarget(address);
    }
  }

  /** Starts a proxy for the next node ID. */
  void addTarget(String address) throws IOException {
    targetAddresses.add(address);
    listeners.add(startListener("127.0.0.1", 0, listeners.size()));
  }

  /**
   * Sends new connections for nodeId to address, unless the link to that twin is blocked. Returns
   * the ID that stands for the twin in {@link #blockLinks}.
   */
  int addTwin(int nodeId, String address) throws IOException {
    for (int targetId = 0; targetId < listeners.size(); targetId++) {
      twinListeners.add(startListener(TWIN_HOST, listeners.get(targetId).getLocalPort(), targetId));
    }
    twin = new Twin(nodeId, address);
    return getTwinId();
  }

  /** Refuses connections for nodeId, as a machine does whose node has exited. */
  void stopListening(int nodeId) throws IOException {
    ServerSocket listener = listeners.get(nodeId);
    var reservation = new Socket();
    reservedPortsByNodeId.put(nodeId, reservation);
    reservation.setOption(StandardSocketOptions.SO_REUSEPORT, true);
    reservation.bind(listener.getLocalSocketAddress());
    listener.close();
  }

  /** Undoes {@link #stopListening} for all nodes. */
  void resumeListening() throws IOException {
    for (var entry : reservedPortsByNodeId.entrySet()) {
      try (Socket reservation = entry.getValue()) {
        int nodeId = entry.getKey();
        listeners.set(nodeId, startListener("127.0.0.1", reservation.getLocalPort(), nodeId));
      }
    }
    reservedPortsByNodeId.clear();
  }

  List<String> getAddresses() {
    return listeners.stream().map(listener -> "127.0.0.1:" + listener.getLocalPort()).toList();
  }

  /** Replaces the partition. links takes a source node ID and a target node ID. */
  synchronized void blockLinks(BiPredicate<Integer, Integer> links) {
    blockedLinks = links;
    notifyAll();
  }

  /** Replaces the delay: each message on links arrives duration later. */
  void delayLinks(BiPredicate<Integer, Integer> links, Duration duration) {
    delay = new Delay(links, duration);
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
    for (Closeable socket :
        Iterables.concat(listeners, twinListeners, reservedPortsByNodeId.values())) {
      socket.close();
    }
  }

  private int getTwinId() {
    return targetAddresses.size();
  }

  private ServerSocket startListener(String host, int port, int targetId) throws IOException {
    var listener = new ServerSocket();
    // Before a bind to port 0, the option would let the kernel choose the port of another proxy.
    listener.setOption(StandardSocketOptions.SO_REUSEPORT, port != 0);
    listener.bind(new InetSocketAddress(InetAddress.ofLiteral(host), port), BACKLOG);
    listener.setOption(StandardSocketOptions.SO_REUSEPORT, true);
    startThread(() -> acceptConnections(listener, targetId));
    return listener;
  }

  private void acceptConnections(ServerSocket listener, int targetId) throws IOException {
    while (!listener.isClosed()) {
      Socket source = listener.accept();
      startThread(() -> relayConnection(source, targetId));
    }
  }

  private void relayConnection(Socket source, int nodeId) throws IOException, InterruptedException {
    try (source) {
      var input = new DataInputStream(source.getInputStream());
      byte[] helloBytes = input.readNBytes(Math.clamp(input.readInt(), 0, MAX_HELLO_BYTES));
      Hello hello = Hello.parseFrom(helloBytes);
      int sourceId = getSourceId(source, hello);
      String twinAddress = findTwinAddress(sourceId, nodeId);
      int targetId = twinAddress == null ? nodeId : getTwinId();
      var address =
          HostAndPort.fromString(requireNonNullElse(twinAddress, targetAddresses.get(nodeId)));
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

  private int getSourceId(Socket source, Hello hello) {
    if (source.getLocalAddress().getHostAddress().equals(TWIN_HOST)) {
      return getTwinId();
    }
    // A node that has no cluster map yet does not name itself, and is never blocked.
    return hello.getClusterId().isEmpty() ? -1 : hello.getSourceNodeId();
  }

  private synchronized @Nullable String findTwinAddress(int sourceId, int nodeId) {
    return twin != null && twin.nodeId() == nodeId && !blockedLinks.test(sourceId, getTwinId())
        ? twin.address()
        : null;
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
    // The thread starts with the first delayed message.
    try (target;
        ExecutorService delayedWriter = Executors.newSingleThreadExecutor(THREAD_FACTORY)) {
      var input = new DataInputStream(new BufferedInputStream(source, BUFFER_BYTES));
      var output =
          new DataOutputStream(new BufferedOutputStream(target.getOutputStream(), BUFFER_BYTES));
      Future<?> lastDelayedWrite = Futures.immediateVoidFuture();
      while (true) {
        byte[] message = new byte[input.readInt()];
        input.readFully(message);
        waitWhileBlocked(sourceId, targetId);
        byte[] filtered = sourceId < 0 || targetId < 0 ? message : filterFrame(message);
        Delay current = delay;
        long delayNanos =
            current.links().test(sourceId, targetId) ? current.duration().toNanos() : 0;
        long dueNanos = System.nanoTime() + delayNanos;
        if (delayNanos == 0 && lastDelayedWrite.isDone()) {
          writeMessage(output, filtered);
        } else {
          lastDelayedWrite =
              delayedWriter.submit(
                  () -> {
                    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                    writeMessage(output, filtered);
                    return null;
                  });
        }
      }
    }
  }

  private static void writeMessage(DataOutputStream output, byte[] message) throws IOException {
    output.writeInt(message.length);
    output.write(message);
    output.flush();
  }

  /** An empty message only acknowledges data. */
  private byte[] filterFrame(byte[] message) throws IOException {
    Predicate<TransactionMessage> filter = dropFilter;
    if (filter == null || message.length == 0) {
      return message;
    }
    ByteBuf bytes = Unpooled.buffer().writeInt(message.length).writeBytes(message);
    var checksums = new FrameChecksums();
    checksums.removeChecksums(bytes);
    FrameCopy frame =
        FrameCopy.decodeFrame(bytes)
            .filterRecords(
                record ->
                    record.kind() != RecordKind.TRANSACTION
                        || !filter.test(new TransactionMessage().wrap(record.copyBody())));
    if (frame.records().isEmpty()) {
      return new byte[0];
    }
    ByteBuf filtered =
        checksums.addChecksums(
            frame.encodeFrame(new UnpooledByteBufAllocator(/* preferDirect= */ false)));
    return ByteBufUtil.getBytes(filtered.skipBytes(Integer.BYTES));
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
    THREAD_FACTORY
        .newThread(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException e) {
                logger.debug("A proxy socket closed: {}", e.toString());
              }
            })
        .start();
  }
}
