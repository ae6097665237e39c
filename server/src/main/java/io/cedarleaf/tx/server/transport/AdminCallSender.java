package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.proto.AdminCall;
import io.cedarleaf.tx.server.proto.AdminResult;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A connection that sends one AdminCall after its handshake, and closes once result is done. */
final class AdminCallSender extends MessageChannel {
  private final Hello hello;
  private final Hello callMessage;
  private final LinkTimeouts timeouts;
  private final CompletableFuture<AdminResult> result;
  private boolean accepted;

  AdminCallSender(
      Hello.Builder hello,
      AdminCall call,
      LinkTimeouts timeouts,
      CompletableFuture<AdminResult> result) {
    callMessage =
        Hello.newBuilder().setWireVersion(WIRE_VERSION).setAdminCall(call).setChecksum(0).build();
    this.hello =
        hello
            .setWireVersion(WIRE_VERSION)
            .setAdminCallBytes(callMessage.getSerializedSize())
            .build();
    this.timeouts = timeouts;
    this.result = result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeMessage(hello);
    var _ = result.handle((_, _) -> context.close().isDone());
    Runnable checkHandshake =
        () -> {
          if (!accepted) {
            closeChannel(new IOException("the handshake timed out"));
          }
        };
    var _ =
        context.executor().schedule(checkHandshake, timeouts.getHandshakeMillis(), MILLISECONDS);
  }

  @Override
  int getMaxMessageBytes() {
    return MAX_REPLY_BYTES;
  }

  @Override
  void onMessage(ByteBuf message) throws IOException {
    HelloReply reply =
        HandshakeChecksums.decodeReply(message.skipBytes(FrameLayout.PREFIX_BYTES).nioBuffer());
    if (!reply.getRefusal().isEmpty()) {
      throw new IOException(reply.getRefusal());
    } else if (reply.getDescription().hasAdminResult()) {
      result.complete(reply.getDescription().getAdminResult());
    } else if (!accepted) {
      accepted = true;
      AddressOrder.recordAnswer(getChannel().remoteAddress());
      writeMessage(callMessage);
    }
  }

  @Override
  void onClosed(Throwable cause) {
    result.completeExceptionally(cause);
  }
}
