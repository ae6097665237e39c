package io.cedarleaf.tx.server.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Creates Netty's event loops and sockets, with epoll where it is available. */
public final class Sockets {

  private Sockets() {}

  /** Returns a group with a single thread. */
  public static EventLoopGroup createEventLoop(String threadName) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(threadName, /* daemon= */ true), createIoHandlerFactory());
  }

  public static TurnEventLoop createTurnEventLoop(String threadName) {
    var group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(threadName, /* daemon= */ true), createIoHandlerFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory factory, Object... arguments) {
            return new TurnEventLoop(this, executor, factory);
          }
        };
    return (TurnEventLoop) group.next();
  }

  private static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Connects to HOST:PORT with handler as the pipeline, or calls onFailure on eventLoop. */
  static void connect(
      EventLoop eventLoop,
      String address,
      PeerSecurity security,
      LinkTimeouts timeouts,
      ChannelHandler handler,
      Consumer<Throwable> onFailure) {
    HostAndPort target;
    try {
      target = HostAndPort.fromString(address);
      checkArgument(target.hasPort(), "the address %s has no port", address);
    } catch (IllegalArgumentException e) {
      // A cluster map of release 0.4.0 or earlier may hold any address.
      // mutation port-malformed-address: replace statement with `throw e;`
      eventLoop.execute(() -> onFailure.accept(e));
      // mutation port-malformed-address: delete statement
      return;
    }
    Class<? extends Channel> channelType =
        Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    // Name resolution blocks, so it must not run on the event loop.
    Thread.startVirtualThread(
        () -> {
          var resolved = new InetSocketAddress(target.getHost(), target.getPort());
          if (eventLoop.isShuttingDown()) {
            return;
          }
          if (resolved.isUnresolved()) {
            eventLoop.execute(() -> onFailure.accept(new UnknownHostException(target.getHost())));
            return;
          }
          new Bootstrap()
              .group(eventLoop)
              .channel(channelType)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeouts.responseMillis())
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      security.secureOutgoing(channel, target);
                      channel.pipeline().addLast(handler);
                    }
                  })
              .connect(resolved)
              .addListener(
                  future -> {
                    if (!future.isSuccess() && !eventLoop.isShuttingDown()) {
                      eventLoop.execute(() -> onFailure.accept(future.cause()));
                    }
                  });
        });
  }
}
