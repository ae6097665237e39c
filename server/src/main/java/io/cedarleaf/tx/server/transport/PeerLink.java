package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges frames between one event loop and one node, on a connection that opens on demand and
 * closes when idle. If both ends have connected, they use the lower node ID's connection. Except
 * for isConnected, all methods must be called on that event loop.
 */
public final class PeerLink {
  private static final Logger logger = LoggerFactory.getLogger(PeerLink.class);

  private final EventLoop eventLoop;
  private final String address;
  private final PeerSecurity security;
  private final Hello hello;
  private final Supplier<LinkTimeouts> timeouts;
  private final FrameChannel.FrameListener receiver;
  private final NodeMemoryBudget linkBudget;
  private final FrameChecksums checksums = new FrameChecksums();
  private @Nullable FrameChannel acceptedChannel;
  private @Nullable Connection connection;
  private volatile boolean connected;
  private long nextConnectNanos = System.nanoTime();
  private boolean failureLogged;

  /** hello identifies both ends; the link sets its wire version. */
  public PeerLink(
      EventLoop eventLoop,
      String address,
      PeerSecurity security,
      Hello hello,
      Supplier<LinkTimeouts> timeouts,
      NodeMemoryBudget budget,
      FrameChannel.FrameListener receiver) {
    this.linkBudget = budget;
    this.receiver = receiver;
    this.timeouts = timeouts;
    this.security = security;
    this.eventLoop = eventLoop;
    this.address = address;
    this.hello = hello.toBuilder().setWireVersion(MessageChannel.WIRE_VERSION).build();
  }

  /** Lets the link send on a connection that the other end has opened. */
  public void adoptChannel(FrameChannel channel) {
    channel.budget = linkBudget;
    acceptedChannel = channel;
  }

  /** Returns whether this end has opened a connection. */
  public boolean isConnected() {
    return connected;
  }

  /**
   * Takes ownership of frame. Returns false if it was dropped. A frame that was accepted may still
   * be lost.
   */
  public boolean sendFrame(ByteBuf frame) {
    return sendWithChecksums(checksums.addChecksums(frame));
  }

  private boolean sendWithChecksums(ByteBuf frame) {
    if (frame.readableBytes() > MessageChannel.MAX_FRAME_BYTES) {
      logger.error(
          "Dropped a frame of {} bytes; the limit is {}",
          frame.readableBytes(),
          MessageChannel.MAX_FRAME_BYTES);
      frame.release();
      return false;
    }
    if (acceptedChannel != null && acceptedChannel.isEstablished()) {
      if (frame.getBoolean(FrameLayout.TO_EACH_PROCESS_OFFSET) && connected) {
        acceptedChannel.writeFrame(frame.copy());
      } else if (prefersAcceptedChannel()) {
        return acceptedChannel.writeFrame(frame);
      }
    }
    if (connection == null) {
      if (System.nanoTime() - nextConnectNanos < 0) {
        frame.release();
        return false;
      }
      connection = new Connection();
      new Connector(eventLoop, security, timeouts.get(), connection, connection::onClosed)
          .connect(address);
    }
    return connection.sendFrame(frame);
  }

  /** Returns whether the connection in use loses over 1% of the packets that this end sends. */
  public boolean pollPacketLoss() {
    FrameChannel channel =
        acceptedChannel != null && acceptedChannel.isEstablished() && prefersAcceptedChannel()
            ? acceptedChannel
            : connection;
    return channel != null && channel.pollPacketLoss();
  }

  private boolean prefersAcceptedChannel() {
    return hello.getTargetNodeId() < hello.getSourceNodeId() || !connected;
  }

  private final class Connection extends FrameChannel {
    private final List<ByteBuf> framesBeforeHandshake = new ArrayList<>();
    private long bytesBeforeHandshake;
    private long reservedBytesBeforeHandshake;
    private @Nullable Future<?> idleCheck;

    Connection() {
      super(timeouts.get());
      budget = linkBudget;
    }

    boolean sendFrame(ByteBuf frame) {
      if (isEstablished()) {
        return writeFrame(frame);
      }
      int reservedBytes = getChargeBytes(frame.readableBytes(), bytesBeforeHandshake);
      if (bytesBeforeHandshake > MAX_QUEUED_BYTES
          || !tryCharge(reservedBytes, bytesBeforeHandshake)) {
        frame.release();
        return false;
      }
      reservedBytesBeforeHandshake += reservedBytes;
      framesBeforeHandshake.add(frame);
      bytesBeforeHandshake += frame.readableBytes();
      return true;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      writeMessage(hello);
      expectAnswer();
    }

    @Override
    void onHandshakeMessage(ByteBuffer message) throws IOException {
      String refusal = HelloReply.parseFrom(message).getRefusal();
      if (!refusal.isEmpty()) {
        throw new IOException(refusal);
      }
      AddressOrder.recordAnswer(getChannel().remoteAddress());
      startFrames(receiver);
      connected = true;
      int idleMillis = timeouts.get().idleMillis();
      idleCheck =
          eventLoop.scheduleWithFixedDelay(this::closeIfIdle, idleMillis, idleMillis, MILLISECONDS);
      if (failureLogged) {
        logger.info("Connected to node {} at {}", hello.getTargetNodeId(), address);
        failureLogged = false;
      }
      releaseReservedBytes();
      framesBeforeHandshake.forEach(this::queueFrame);
      framesBeforeHandshake.clear();
      getChannel().flush();
    }

    @Override
    void onClosed(Throwable cause) {
      releaseReservedBytes();
      framesBeforeHandshake.forEach(ByteBuf::release);
      framesBeforeHandshake.clear();
      if (!equals(connection)) {
        return;
      }
      int delayMillis = connected ? 0 : timeouts.get().reconnectMillis();
      nextConnectNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
      detachFromLink();
      if (Connector.isRefusal(cause)) {
        receiver.reportNodeDown(hello.getTargetNodeId());
      }
      if (!failureLogged && !eventLoop.isShuttingDown()) {
        logger.warn(
            "No connection to node {} at {}: {}",
            hello.getTargetNodeId(),
            address,
            cause.toString());
        failureLogged = true;
      }
    }

    private void releaseReservedBytes() {
      releaseCharge(reservedBytesBeforeHandshake);
      reservedBytesBeforeHandshake = 0;
    }

    private void closeIfIdle() {
      if (!pollUsed()) {
        detachFromLink();
        var _ = getChannel().close();
      }
    }

    private void detachFromLink() {
      connection = null;
      connected = false;
      if (idleCheck != null) {
        idleCheck.cancel(false);
      }
    }
  }
}
