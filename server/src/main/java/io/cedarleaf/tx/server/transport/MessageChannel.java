package io.cedarleaf.tx.server.transport;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a peer connection, which carries length-prefixed messages. A message is read in the
 * socket's buffer, unless it spans several reads. A large one is skipped if the {@link
 * PartialFrameLimit} has no room for it, which its sender treats like any other loss.
 */
abstract class MessageChannel extends SimpleChannelInboundHandler<ByteBuf> {
  static final int WIRE_VERSION = 8;

  /** Leaves room for the envelope of a message of the largest size. */
  static final int MAX_FRAME_BYTES = Limits.MAX_MESSAGE_BYTES + (16 << 20);

  private static final Logger logger = LoggerFactory.getLogger(MessageChannel.class);

  private @Nullable ByteBuf partialMessage;
  private int reservedBytes;
  private int remainingSkipBytes;
  private @Nullable Channel channel;
  private @Nullable Throwable failure;

  /** Returns the largest length that the next message may have. */
  abstract int getMaxMessageBytes();

  /** message starts with its length at index 0, and is valid during the call only. */
  abstract void onMessage(ByteBuf message) throws IOException;

  /** Called whenever message, which starts like that of onMessage, has grown and is incomplete. */
  void onPartialMessage(ByteBuf message) throws IOException {}

  abstract void onClosed(Throwable cause);

  final Channel getChannel() {
    return requireNonNull(channel);
  }

  final boolean hasPartialMessage() {
    return partialMessage != null || remainingSkipBytes > 0;
  }

  /** Returns whether the partial message takes room that other connections may need. */
  final boolean hasReservation() {
    return reservedBytes > 0;
  }

  final void writeMessage(Hello hello) {
    writeHandshakeBytes(HandshakeChecksums.encodeHello(hello));
  }

  final void writeMessage(HelloReply reply) {
    writeHandshakeBytes(HandshakeChecksums.encodeReply(reply));
  }

  private void writeHandshakeBytes(byte[] bytes) {
    queueMessage(getChannel().alloc().ioBuffer().writeInt(bytes.length).writeBytes(bytes));
    getChannel().flush();
  }

  /** Queues message, which starts with its length, until the next flush, and then releases it. */
  final void queueMessage(ByteBuf message) {
    // The void promise reports a failure to exceptionCaught.
    var _ = getChannel().write(message, getChannel().voidPromise());
  }

  final void closeChannel(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
    var _ = getChannel().close();
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64 << 10, 64 << 10, 1 << 20));
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input)
      throws IOException {
    while (input.isReadable() && failure == null && context.channel().isOpen()) {
      if (remainingSkipBytes > 0) {
        int skipBytes = Math.min(remainingSkipBytes, input.readableBytes());
        input.skipBytes(skipBytes);
        remainingSkipBytes -= skipBytes;
      } else if (partialMessage == null && input.isReadable(getRequiredBytes(input))) {
        onMessage(input.readSlice(getRequiredBytes(input)));
      } else {
        extendPartialMessage(input);
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof ChecksumException) {
      logger.warn(
          "Closed the connection with {}, whose data was altered in transit: {}",
          context.channel().remoteAddress(),
          cause.getMessage());
    }
    closeChannel(cause);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    if (partialMessage != null) {
      partialMessage.release();
      partialMessage = null;
    }
    releaseReservation();
    onClosed(failure != null ? failure : new IOException("the peer closed the connection"));
  }

  private void extendPartialMessage(ByteBuf input) throws IOException {
    if (partialMessage == null) {
      int sizeBytes = getRequiredBytes(input);
      partialMessage =
          getChannel()
              .alloc()
              .ioBuffer(
                  PartialFrameLimit.isCounted(sizeBytes) ? FrameLayout.PREFIX_BYTES : sizeBytes);
    }
    ByteBuf message = partialMessage;
    int missingBytes = getRequiredBytes(message) - message.readableBytes();
    if (!tryReserve(getRequiredBytes(message))) {
      remainingSkipBytes = missingBytes;
      partialMessage = null;
      message.release();
      return;
    }
    // Growth by ensureWritable would round the capacity up.
    if (message.writableBytes() < missingBytes) {
      message.capacity(message.writerIndex() + missingBytes);
    }
    message.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
    if (message.readableBytes() == getRequiredBytes(message)) {
      partialMessage = null;
      releaseReservation();
      try {
        onMessage(message);
      } finally {
        message.release();
      }
    } else {
      onPartialMessage(message);
    }
  }

  private boolean tryReserve(int sizeBytes) {
    if (hasReservation() || !PartialFrameLimit.isCounted(sizeBytes)) {
      return true;
    }
    reservedBytes = PartialFrameLimit.getForCurrentThread().tryReserve(sizeBytes) ? sizeBytes : 0;
    return hasReservation();
  }

  private void releaseReservation() {
    if (hasReservation()) {
      PartialFrameLimit.getForCurrentThread().release(reservedBytes);
      reservedBytes = 0;
    }
  }

  /** Returns the size of the next message in bytes, or of its prefix while that is incomplete. */
  private int getRequiredBytes(ByteBuf bytes) throws IOException {
    int length = bytes.isReadable(FrameLayout.PREFIX_BYTES) ? bytes.getInt(bytes.readerIndex()) : 0;
    if (length < 0 || length > getMaxMessageBytes()) {
      throw new IOException(
          "message length is %d; the limit is %d".formatted(length, getMaxMessageBytes()));
    }
    return FrameLayout.PREFIX_BYTES + length;
  }
}
