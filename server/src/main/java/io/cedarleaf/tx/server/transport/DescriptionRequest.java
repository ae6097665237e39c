package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A connection that sends one hello, and closes after the description that answers it. */
final class DescriptionRequest extends MessageChannel {
  private final CompletableFuture<PeerDescription> result;
  private final Hello hello;
  private final LinkTimeouts timeouts;

  DescriptionRequest(
      Hello.Builder hello, LinkTimeouts timeouts, CompletableFuture<PeerDescription> result) {
    this.hello = hello.setWireVersion(WIRE_VERSION).build();
    this.timeouts = timeouts;
    this.result = result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeMessage(hello);
    Runnable timeOut = () -> closeChannel(new IOException("the handshake timed out"));
    var _ = context.executor().schedule(timeOut, timeouts.getHandshakeMillis(), MILLISECONDS);
  }

  @Override
  int getMaxMessageBytes() {
    return MAX_REPLY_BYTES;
  }

  @Override
  void onMessage(ByteBuf message) throws IOException {
    HelloReply reply =
        HandshakeChecksums.decodeReply(message.skipBytes(FrameLayout.PREFIX_BYTES).nioBuffer());
    if (!reply.hasDescription()) {
      throw new IOException(reply.getRefusal());
    }
    // A name for all members may also resolve to nodes that are joining, this one included.
    if (reply.getDescription().hasClusterMap()
        || hello.getOmitsMap()
        || hello.getRequestsReport()) {
      AddressOrder.recordAnswer(getChannel().remoteAddress());
    }
    result.complete(reply.getDescription());
    var _ = getChannel().close();
  }

  @Override
  void onClosed(Throwable cause) {
    result.completeExceptionally(cause);
  }
}
