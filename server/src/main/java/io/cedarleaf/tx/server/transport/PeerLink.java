package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.server.proto.Frame;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends frames from one event loop to one node, on a connection that opens on demand and closes
 * when idle. sendFrame must be called on that event loop.
 *
 * <p>After a silent partition, TCP's retransmission backoff would keep a connection stalled long
 * after the network has healed. So the receiver acknowledges data, and the link replaces a
 * connection whose data stays unacknowledged.
 */
public final class PeerLink {
  private static final Logger logger = LoggerFactory.getLogger(PeerLink.class);
  private static final int MAX_QUEUED_BYTES = 64 << 20;

  private final EventLoop eventLoop;
  private final String address;
  private final PeerSecurity security;
  private final Hello hello;
  private final Supplier<LinkTimeouts> timeouts;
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
      Supplier<LinkTimeouts> timeouts) {
    this.timeouts = timeouts;
    this.security = security;
    this.eventLoop = eventLoop;
    this.address = address;
    this.hello = hello.toBuilder().setWireVersion(MessageChannel.WIRE_VERSION).build();
  }

  public boolean isConnected() {
    return connected;
  }

  /** Returns false if frame was dropped. A frame that was accepted may still be lost. */
  public boolean sendFrame(Frame frame) {
    if (frame.getSerializedSize() > MessageChannel.MAX_FRAME_BYTES) {
      logger.error(
          "Dropped a frame of {} bytes; the limit is {}",
          frame.getSerializedSize(),
          MessageChannel.MAX_FRAME_BYTES);
      return false;
    }
    if (connection == null) {
      if (System.nanoTime() - nextConnectNanos < 0) {
        return false;
      }
      connection = new Connection();
      Sockets.connect(
          eventLoop, address, security, timeouts.get(), connection, connection::onClosed);
    }
    return connection.sendFrame(frame);
  }

  private final class Connection extends MessageChannel {
    private final List<Frame> framesBeforeHandshake = new ArrayList<>();
    private long bytesBeforeHandshake;
    private boolean established;
    private boolean acknowledgmentExpected;
    private boolean checkScheduled;
    private int unacknowledgedFrameCount;

    /** Checks are counted, so that a pause of this process is not taken for a silent peer. */
    private int silentCheckCount;

    private boolean usedSinceIdleCheck;
    private @Nullable Future<?> idleCheck;

    boolean sendFrame(Frame frame) {
      if (established) {
        boolean queued = queueFrame(frame);
        getChannel().flush();
        return queued;
      }
      if (bytesBeforeHandshake > MAX_QUEUED_BYTES) {
        return false;
      }
      framesBeforeHandshake.add(frame);
      bytesBeforeHandshake += frame.getSerializedSize();
      return true;
    }

    private boolean queueFrame(Frame frame) {
      usedSinceIdleCheck = true;
      // The receiver counts from an earlier moment, so it reaches this count no later.
      if (++unacknowledgedFrameCount >= PeerServer.FRAMES_PER_ACKNOWLEDGMENT) {
        expectAcknowledgment();
      }
      if (!getChannel().isWritable()) {
        return false;
      }
      queueMessage(frame);
      return true;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      getChannel()
          .config()
          .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
      writeMessage(hello);
      expectAcknowledgment();
    }

    @Override
    int getMaxMessageBytes() {
      return PeerServer.MAX_HELLO_BYTES;
    }

    @Override
    void onMessage(CodedInputStream message, int sizeBytes) throws IOException {
      acknowledgmentExpected = false;
      silentCheckCount = 0;
      unacknowledgedFrameCount = 0;
      if (established) {
        return;
      }
      String refusal = HelloReply.parseFrom(message).getRefusal();
      if (!refusal.isEmpty()) {
        throw new IOException(refusal);
      }
      established = true;
      connected = true;
      int idleMillis = timeouts.get().idleMillis();
      idleCheck =
          eventLoop.scheduleWithFixedDelay(this::closeIfIdle, idleMillis, idleMillis, MILLISECONDS);
      if (failureLogged) {
        logger.info("Connected to node {} at {}", hello.getTargetNodeId(), address);
        failureLogged = false;
      }
      framesBeforeHandshake.forEach(this::queueFrame);
      getChannel().flush();
      framesBeforeHandshake.clear();
    }

    @Override
    void onClosed(Throwable cause) {
      if (!equals(connection)) {
        return;
      }
      detachFromLink();
      nextConnectNanos = System.nanoTime() + MILLISECONDS.toNanos(timeouts.get().reconnectMillis());
      if (!failureLogged && !eventLoop.isShuttingDown()) {
        logger.warn(
            "No connection to node {} at {}: {}",
            hello.getTargetNodeId(),
            address,
            cause.toString());
        failureLogged = true;
      }
    }

    private void closeIfIdle() {
      if (!usedSinceIdleCheck) {
        detachFromLink();
        var _ = getChannel().close();
      }
      usedSinceIdleCheck = false;
    }

    private void detachFromLink() {
      connection = null;
      connected = false;
      if (idleCheck != null) {
        idleCheck.cancel(false);
      }
    }

    private void expectAcknowledgment() {
      acknowledgmentExpected = true;
      if (!checkScheduled) {
        checkScheduled = true;
        var _ =
            eventLoop.schedule(
                this::checkSilence, PeerServer.ACKNOWLEDGMENT_DELAY_MILLIS, MILLISECONDS);
      }
    }

    private void checkSilence() {
      checkScheduled = false;
      if (!acknowledgmentExpected || !getChannel().isOpen()) {
        return;
      }
      if (++silentCheckCount
          > timeouts.get().responseMillis() / PeerServer.ACKNOWLEDGMENT_DELAY_MILLIS) {
        closeChannel(new IOException("sent data was not acknowledged"));
      } else {
        expectAcknowledgment();
      }
    }
  }
}
