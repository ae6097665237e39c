package io.cedarleaf.tx.server.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one peer connection, to the first address of a name that accepts it. The handler must tell
 * {@link AddressOrder} of a useful answer.
 */
record Connector(
    EventLoop eventLoop,
    PeerSecurity security,
    LinkTimeouts timeouts,
    ChannelHandler handler,
    Consumer<Throwable> onFailure) {
  /** Bounds the time of one connect. The next one continues with the other addresses. */
  private static final int MAX_ADDRESS_COUNT = 4;

  /** Connects to HOST:PORT with handler as the pipeline, or calls onFailure on eventLoop. */
  void connect(String address) {
    HostAndPort target;
    try {
      target = HostAndPort.fromString(address);
      checkArgument(target.hasPort(), "the address %s has no port", address);
    } catch (IllegalArgumentException e) {
      // A cluster map of release 0.4.0 or earlier may hold any address.
      // mutation port-malformed-address: replace statement with `throw e;`
      reportFailure(e);
      // mutation port-malformed-address: delete statement
      return;
    }
    // Name resolution blocks, so it must not run on the event loop.
    Thread.startVirtualThread(
        () -> {
          try {
            List<InetSocketAddress> addresses = AddressOrder.resolveAddresses(target);
            connectFirst(
                target, addresses.subList(0, Math.min(addresses.size(), MAX_ADDRESS_COUNT)), null);
          } catch (UnknownHostException e) {
            reportFailure(e);
          }
        });
  }

  /** Returns whether failure says that no process listens at any address that was tried. */
  static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
  }

  private void connectFirst(
      HostAndPort target, List<InetSocketAddress> addresses, @Nullable Throwable earlierFailure) {
    if (eventLoop.isShuttingDown()) {
      return;
    }
    AddressOrder.recordAttempt(addresses.getFirst());
    new Bootstrap()
        .group(eventLoop)
        .channel(Sockets.getChannelType())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeouts.responseMillis())
        .handler(
            // A handler can be in only one pipeline, so it waits for the attempt that succeeds.
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                security.secureOutgoing(context.channel(), target);
                context.pipeline().addLast(handler);
                context.fireChannelActive();
                context.pipeline().remove(this);
              }
            })
        .connect(addresses.getFirst())
        .addListener(
            future -> {
              if (future.isSuccess()) {
                return;
              }
              Throwable failure =
                  earlierFailure == null || isRefusal(earlierFailure)
                      ? future.cause()
                      : earlierFailure;
              if (addresses.size() > 1) {
                connectFirst(target, addresses.subList(1, addresses.size()), failure);
              } else {
                reportFailure(failure);
              }
            });
  }

  private void reportFailure(Throwable failure) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(() -> onFailure.accept(failure));
    }
  }
}
