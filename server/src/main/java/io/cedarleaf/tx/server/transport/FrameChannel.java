package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection that carries frames in both directions once its handshake is over. A
 * reply then carries TCP's acknowledgment of its request, which would otherwise be another packet.
 *
 * <p>After a silent partition, TCP's retransmission backoff would keep a connection stalled long
 * after the network has healed. So each end answers data, with an empty frame if it has no other,
 * and closes a connection on which its data gets no answer.
 */
public abstract class FrameChannel extends MessageChannel {
  static final int MAX_QUEUED_BYTES = 64 << 20;
  private static final int CHECK_INTERVAL_MILLIS = 250;

  /** Every queue may hold this much, so that slow peers displace no heartbeat to another. */
  private static final int MAX_UNCHARGED_BYTES = 2 << 20;

  /** Fewer frames need no answer, which would double the packets of sparse traffic. */
  static final int FRAMES_PER_ANSWER = 4;

  private final LinkTimeouts timeouts;
  private final FrameReader validator = new FrameReader();
  private final FrameChecksums checksums = new FrameChecksums();
  private final RetransmissionMeter retransmissions = new RetransmissionMeter();

  /** That of the link which sends on this channel. Without one, it sends only empty answers. */
  NodeMemoryBudget budget = NodeMemoryBudget.UNLIMITED;

  private @Nullable FrameListener receiver;
  private boolean answerDue;
  private boolean answerExpected;
  private boolean checkScheduled;
  private int framesSentSinceInput;
  private int framesReceivedSinceOutput;
  private boolean used;

  /** Checks are counted, so that a pause of this process is not taken for a silent peer. */
  private int silentCheckCount;

  /** Takes the frames that arrive on a channel. */
  public interface FrameListener {

    /** Called whenever the machine of nodeId answers that nothing listens on the peer port. */
    default void reportNodeDown(int nodeId) {}

    /** frame is valid during the call only. */
    void receiveFrame(ByteBuf frame);
  }

  FrameChannel(LinkTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  abstract void onHandshakeMessage(ByteBuffer message) throws IOException;

  /** Ends the handshake. Must be called on the event loop that owns the channel from now on. */
  final void startFrames(FrameListener frameReceiver) {
    receiver = frameReceiver;
    answerExpected = false;
    silentCheckCount = 0;
    getChannel()
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
  }

  final boolean isEstablished() {
    return receiver != null && getChannel().isActive();
  }

  /** Takes ownership of frame. Returns false if it was dropped because the queue is full. */
  final boolean writeFrame(ByteBuf frame) {
    boolean queued = queueFrame(frame);
    getChannel().flush();
    return queued;
  }

  /** Like {@link #writeFrame}, without the flush. */
  final boolean queueFrame(ByteBuf frame) {
    used = true;
    if (!queueIfWritable(frame)) {
      // Few large frames can fill the queue of a dead peer. A drop alone gives no cause to answer.
      if (getChannel().bytesBeforeUnwritable() < MAX_QUEUED_BYTES) {
        countSentFrame();
      }
      return false;
    }
    countSentFrame();
    return true;
  }

  private void countSentFrame() {
    // The other end counts from an earlier moment, so it reaches this count no later.
    if (++framesSentSinceInput >= FRAMES_PER_ANSWER) {
      expectAnswer();
    }
  }

  /** Returns whether a frame was sent or received since the last call. */
  final boolean pollUsed() {
    boolean wasUsed = used;
    used = false;
    return wasUsed;
  }

  /** Returns false without epoll, which alone exposes TCP_INFO. */
  final boolean pollPacketLoss() {
    if (!isEstablished() || !(getChannel() instanceof EpollSocketChannel socket)) {
      return false;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      return retransmissions.pollLoss((int) info.totalRetrans(), info.sndMss());
    } catch (ChannelException e) {
      // A sandbox may not implement TCP_INFO. Probes still see heavy loss.
      return false;
    }
  }

  final void expectAnswer() {
    answerExpected = true;
    scheduleCheck();
  }

  @Override
  int getMaxMessageBytes() {
    return receiver == null ? PeerServer.MAX_HELLO_BYTES : MAX_FRAME_BYTES;
  }

  @Override
  final void onMessage(ByteBuf message) throws IOException {
    if (receiver == null) {
      onHandshakeMessage(message.skipBytes(FrameLayout.PREFIX_BYTES).nioBuffer());
    } else if (message.readableBytes() > FrameLayout.PREFIX_BYTES) {
      used = true;
      answerDue |= ++framesReceivedSinceOutput >= FRAMES_PER_ANSWER;
      checksums.removeChecksums(message);
      // An exception closes the connection here, but would stop the node in the receiver.
      validator.validateFrame(message);
      receiver.receiveFrame(message);
    }
  }

  @Override
  final void onPartialMessage(ByteBuf message) throws IOException {
    if (receiver != null) {
      // mutation transport-partial-frame-checksum: delete statement
      checksums.verifyArrivedRecords(message);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (receiver != null) {
      answerExpected = false;
      silentCheckCount = 0;
      framesSentSinceInput = 0;
      // A large frame can take long on a slow network.
      answerDue |= hasPartialMessage();
      if (answerDue) {
        scheduleCheck();
      }
    }
  }

  private boolean queueIfWritable(ByteBuf frame) {
    long queuedBytes = MAX_QUEUED_BYTES - getChannel().bytesBeforeUnwritable();
    int sizeBytes = frame.readableBytes();
    int chargeBytes = getChargeBytes(sizeBytes, queuedBytes);
    if (!getChannel().isWritable() || !tryCharge(chargeBytes, queuedBytes)) {
      frame.release();
      return false;
    }
    answerDue = false;
    framesReceivedSinceOutput = 0;
    retransmissions.countFrame(sizeBytes);
    if (chargeBytes == 0) {
      queueMessage(frame);
    } else {
      var _ =
          getChannel()
              .write(frame)
              .addListener(_ -> releaseCharge(chargeBytes))
              .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
    return true;
  }

  /** Returns the charge for a frame of sizeBytes that waits behind queuedBytes. */
  static int getChargeBytes(int sizeBytes, long queuedBytes) {
    return queuedBytes + sizeBytes <= MAX_UNCHARGED_BYTES ? 0 : sizeBytes;
  }

  /** The whole queue is the holder, so the longest ones are refused first. */
  final boolean tryCharge(int chargeBytes, long queuedBytes) {
    // mutation bound-send-queues: replace `chargeBytes == 0` with `true`
    return chargeBytes == 0
        || budget.tryCharge(Use.SENT_FRAMES, chargeBytes, queuedBytes + chargeBytes);
  }

  final void releaseCharge(long chargeBytes) {
    budget.release(Use.SENT_FRAMES, chargeBytes);
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      var _ =
          getChannel()
              .eventLoop()
              .schedule(this::checkAnswers, CHECK_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void checkAnswers() {
    checkScheduled = false;
    if (!getChannel().isOpen()) {
      return;
    }
    if (answerDue && queueIfWritable(Unpooled.copyInt(0))) {
      getChannel().flush();
    }
    if (answerExpected && ++silentCheckCount > timeouts.responseMillis() / CHECK_INTERVAL_MILLIS) {
      closeChannel(new IOException("sent data was not acknowledged"));
    } else if (answerExpected) {
      scheduleCheck();
    }
  }
}
