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
 * socket's buffer, unless it spans several reads.
 */
abstract class MessageChannel extends SimpleChannelInboundHandler<ByteBuf> {
  static final int WIRE_VERSION = 8;

  /** A larger record travels in chunks. */
  static final int MAX_FRAME_BYTES = 2 << 20;

  /** Of a description, a report or the result of an admin call. */
  static final int MAX_REPLY_BYTES = Limits.MAX_MESSAGE_BYTES + (16 << 20);

  private static final Logger logger = LoggerFactory.getLogger(MessageChannel.class);

  private @Nullable ByteBuf partialMessage;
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
    return partialMessage != null;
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
      if (partialMessage == null && input.isReadable(getRequiredBytes(input))) {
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
    onClosed(failure != null ? failure : new IOException("the peer closed the connection"));
  }

  private void extendPartialMessage(ByteBuf input) throws IOException {
    if (partialMessage == null) {
      partialMessage = getChannel().alloc().ioBuffer(getRequiredBytes(input));
    }
    ByteBuf message = partialMessage;
    int missingBytes = getRequiredBytes(message) - message.readableBytes();
    // Growth by ensureWritable would round the capacity up.
    if (message.writableBytes() < missingBytes) {
      message.capacity(message.writerIndex() + missingBytes);
    }
    message.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
    if (message.readableBytes() == getRequiredBytes(message)) {
      partialMessage = null;
      try {
        onMessage(message);
      } finally {
        message.release();
      }
    } else {
      onPartialMessage(message);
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
