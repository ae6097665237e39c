package io.cedarleaf.tx.client;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;

/**
 * The daemon threads that serve the connections of all clients in a process. They start on demand.
 *
 * <p>gRPC's default of two threads per core leaves each of them idle, so that nearly every write
 * costs the client's thread a wake-up. See journal/load-generator.md.
 */
final class NetworkThreads {
  /** Three threads for eight cores. */
  private static final int THREAD_COUNT = (3 * Runtime.getRuntime().availableProcessors() + 7) / 8;

  /** Loaded only where epoll is available. */
  private static final class EpollHolder {
    static final EventLoopGroup GROUP =
        new EpollEventLoopGroup(THREAD_COUNT, new DefaultThreadFactory("cedartx-network", true));
  }

  private NetworkThreads() {}

  /** Makes builder use these threads. Without epoll, it keeps gRPC's. */
  static NettyChannelBuilder assignThreads(NettyChannelBuilder builder) {
    return Epoll.isAvailable()
        ? builder.eventLoopGroup(EpollHolder.GROUP).channelType(EpollSocketChannel.class)
        : builder;
  }
}
