package io.cedarleaf.tx.server.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the accepted connections of a port. At the limit, a new connection replaces an idle one,
 * so idle connections can neither exhaust the descriptors nor lock others out. Thread-safe.
 */
public final class ConnectionLimit {
  /** Connections that have sent nothing are closed first while they exceed this part of all. */
  private static final int SILENT_SHARE_DIVISOR = 8;

  private static final int DEFAULT_DESCRIPTOR_LIMIT = 65_536;

  private final int maxCount;

  /** In the order of acceptance. */
  private final SequencedSet<Connection> silentConnections = new LinkedHashSet<>();

  private final SequencedSet<Connection> usedConnections = new LinkedHashSet<>();

  public ConnectionLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns the number of file descriptors that this process may open. */
  public static int getDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? Math.clamp(unix.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE)
        : DEFAULT_DESCRIPTOR_LIMIT;
  }

  /** Counts channel until it is closed or exempted. Must be called on its thread. */
  public void addChannel(Channel channel) {
    var connection = new Connection();
    channel.pipeline().addFirst(connection);
    Connection replaced = addConnection(connection);
    // mutation budget-connections: replace `null` with `null && maxCount < 0`
    if (replaced != null) {
      // From the head of the pipeline, no handler delays the close.
      var _ = replaced.context.close();
    }
  }

  /** Stops counting channel, which will then never be replaced. */
  void exemptChannel(Channel channel) {
    channel.pipeline().remove(Connection.class);
  }

  private synchronized @Nullable Connection addConnection(Connection connection) {
    Connection replaced = null;
    if (silentConnections.size() + usedConnections.size() >= maxCount) {
      replaced =
          silentConnections.size() > maxCount / SILENT_SHARE_DIVISOR
              ? silentConnections.getFirst()
              : Collections.min(usedConnections, Comparator.comparingLong(c -> c.lastReadNanos));
      removeConnection(replaced);
    }
    silentConnections.add(connection);
    return replaced;
  }

  private synchronized void markUsed(Connection connection) {
    if (silentConnections.remove(connection)) {
      usedConnections.add(connection);
    }
  }

  private synchronized void removeConnection(Connection connection) {
    silentConnections.remove(connection);
    usedConnections.remove(connection);
  }

  private final class Connection extends ChannelInboundHandlerAdapter {
    @SuppressWarnings("NullAway.Init") // Set by handlerAdded.
    private ChannelHandlerContext context;

    private volatile long lastReadNanos;
    private boolean used;

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
      context = addedContext;
    }

    /** Netty also calls this after the channel has closed. */
    @Override
    public void handlerRemoved(ChannelHandlerContext removedContext) {
      removeConnection(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object message) {
      lastReadNanos = System.nanoTime();
      if (!used) {
        used = true;
        markUsed(this);
      }
      readContext.fireChannelRead(message);
    }
  }
}
