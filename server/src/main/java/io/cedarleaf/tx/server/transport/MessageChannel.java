package io.cedarleaf.tx.server.transport;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a peer connection, which carries length-prefixed Protocol Buffers messages. A message
 * is copied once from the socket buffer into its own array, which its byte fields then alias.
 */
abstract class MessageChannel extends SimpleChannelInboundHandler<ByteBuf> {
  static final int WIRE_VERSION = 2;

  /** Leaves room for the envelope of a message of the largest size. */
  static final int MAX_FRAME_BYTES = Limits.MAX_MESSAGE_BYTES + (16 << 20);

  private final ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES);
  private @Nullable ByteBuffer body;
  private @Nullable Channel channel;
  private @Nullable Throwable failure;

  /** Returns the largest length that the next message may have. */
  abstract int getMaxMessageBytes();

  abstract void onMessage(CodedInputStream message, int sizeBytes) throws IOException;

  abstract void onClosed(Throwable cause);

  final Channel getChannel() {
    return requireNonNull(channel);
  }

  final boolean hasPartialMessage() {
    return body != null;
  }

  final void writeMessage(MessageLite message) {
    queueMessage(message);
    getChannel().flush();
  }

  /** Queues message until the channel's next flush. */
  final void queueMessage(MessageLite message) {
    int length = message.getSerializedSize();
    ByteBuf buffer = getChannel().alloc().ioBuffer(Integer.BYTES + length).writeInt(length);
    try {
      var output = CodedOutputStream.newInstance(buffer.internalNioBuffer(Integer.BYTES, length));
      message.writeTo(output);
      output.flush();
    } catch (IOException e) {
      buffer.release();
      throw new UncheckedIOException(e);
    }
    // The void promise reports a failure to exceptionCaught.
    var _ =
        getChannel().write(buffer.writerIndex(Integer.BYTES + length), getChannel().voidPromise());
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
    channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 8192, 1 << 20));
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input)
      throws IOException {
    while (input.isReadable() && failure == null && context.channel().isOpen()) {
      if (body == null) {
        if (!fillBuffer(prefix, input)) {
          return;
        }
        int length = prefix.getInt(0);
        prefix.clear();
        if (length < 0 || length > getMaxMessageBytes()) {
          throw new IOException(
              "message length is %d; the limit is %d".formatted(length, getMaxMessageBytes()));
        }
        body = ByteBuffer.allocate(length);
      }
      if (fillBuffer(body, input)) {
        int length = body.capacity();
        CodedInputStream message = UnsafeByteOperations.unsafeWrap(body.array()).newCodedInput();
        message.enableAliasing(true);
        body = null;
        onMessage(message, length);
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeChannel(cause);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    onClosed(failure != null ? failure : new IOException("the peer closed the connection"));
  }

  /** Returns whether target is full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
    int length = Math.min(target.remaining(), input.readableBytes());
    input.readBytes(target.array(), target.arrayOffset() + target.position(), length);
    target.position(target.position() + length);
    return !target.hasRemaining();
  }
}
