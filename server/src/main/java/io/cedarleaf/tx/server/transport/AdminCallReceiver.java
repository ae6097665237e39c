package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.proto.AdminCall;
import io.cedarleaf.tx.server.proto.AdminResult;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The accepting end of an {@link AdminCallSender}'s connection, after its hello. */
final class AdminCallReceiver extends MessageChannel {
  /** Ends the call of a sender whose machine has failed. Any other sender closes the connection. */
  private static final int TIMEOUT_MINUTES = 10;

  private final int callBytes;
  private final Function<AdminCall, CompletableFuture<AdminResult>> handler;
  private @Nullable CompletableFuture<AdminResult> result;

  AdminCallReceiver(int callBytes, Function<AdminCall, CompletableFuture<AdminResult>> handler) {
    this.callBytes = callBytes;
    this.handler = handler;
  }

  /** Answers the hello. This handler must be in the pipeline. */
  void acceptCall() {
    writeMessage(HelloReply.getDefaultInstance());
    Runnable timeOut = () -> closeChannel(new IOException("the admin call timed out"));
    Future<?> timeout = getChannel().eventLoop().schedule(timeOut, TIMEOUT_MINUTES, MINUTES);
    var _ = getChannel().closeFuture().addListener(_ -> timeout.cancel(false));
  }

  @Override
  int getMaxMessageBytes() {
    return callBytes;
  }

  @Override
  void onMessage(ByteBuf message) throws IOException {
    if (result != null) {
      throw new IOException("a second message arrived on the connection of an admin call");
    }
    Hello callMessage =
        HandshakeChecksums.decodeHello(message.skipBytes(FrameLayout.PREFIX_BYTES).nioBuffer());
    result = handler.apply(callMessage.getAdminCall());
    var _ = result.thenAcceptAsync(this::sendResult, getChannel().eventLoop());
  }

  @Override
  void onClosed(Throwable cause) {
    if (result != null) {
      result.cancel(false);
    }
  }

  private void sendResult(AdminResult value) {
    writeMessage(
        HelloReply.newBuilder()
            .setDescription(PeerDescription.newBuilder().setAdminResult(value))
            .build());
  }
}
