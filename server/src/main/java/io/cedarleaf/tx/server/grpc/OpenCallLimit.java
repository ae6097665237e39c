package io.cedarleaf.tx.server.grpc;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseCompleteException;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.server.request.CallMemory;
import io.cedarleaf.tx.server.security.Grant;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.AttributeKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds what {@link CallMemory} does not: the state of open calls, and the unsent responses of all
 * routes but the data routes. A refusal would be one more unsent response, so at the limit the
 * connection that holds the most is closed. Must be the outermost decorator. Thread-safe.
 */
public final class OpenCallLimit implements DecoratingHttpServiceFunction {
  /** For all callers without a valid token together. */
  static final long ANONYMOUS_LIMIT_BYTES = 16 << 20;

  private static final Logger logger = LoggerFactory.getLogger(OpenCallLimit.class);
  private static final AttributeKey<Connection> CONNECTION =
      AttributeKey.valueOf(OpenCallLimit.class, "connection");
  private static final String ADMIN_PATH_PREFIX = "/" + CedartxAdminGrpc.SERVICE_NAME + "/";

  /** Armeria's context, log and streams of one call. */
  private static final int CALL_BYTES = 6 << 10;

  private static final int HEADER_OVERHEAD_BYTES = 64;

  /** An HTTP/2 stream, or a queued write, that may belong to no call. */
  private static final int FRAME_BYTES = 1 << 10;

  private final boolean requiresToken;
  private final Pool anonymousPool = new Pool(ANONYMOUS_LIMIT_BYTES);
  private final Pool authorizedPool;

  public OpenCallLimit(boolean requiresToken, long authorizedLimitBytes) {
    this.requiresToken = requiresToken;
    authorizedPool = new Pool(authorizedLimitBytes);
  }

  /** Must be called on the thread of channel, before its first read. */
  public void addChannel(Channel channel) {
    var connection = new Connection();
    channel.attr(CONNECTION).set(connection);
    channel.pipeline().addFirst(connection);
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) {
    Connection connection =
        requireNonNull(context.log().partial().channel()).attr(CONNECTION).get();
    if (connection.closed) {
      // Armeria still decodes the rest of the last read.
      request.abort(ResponseCompleteException.get());
      return HttpResponse.ofFailure(ResponseCompleteException.get());
    }
    HttpResponse response;
    try {
      response = delegate.serve(context, request);
    } catch (Exception e) {
      response = HttpResponse.ofFailure(e);
    }
    boolean authorized = !requiresToken || Grant.findGrant(context) != null;
    connection.authorized |= authorized;
    Pool pool = authorized ? authorizedPool : anonymousPool;
    var callBytes = new AtomicLong(CALL_BYTES + estimateHeaderBytes(request.headers()));
    if (!CallMemory.isOpen(context)) {
      if (authorized && context.path().startsWith(ADMIN_PATH_PREFIX)) {
        callBytes.addAndGet(context.maxRequestLength());
      } else {
        // No service reads this body, which Armeria would queue until the response is sent.
        request.abort(ResponseCompleteException.get());
      }
      response =
          response.peekData(
              data -> {
                if (!context.log().isComplete()) {
                  callBytes.addAndGet(data.length());
                  pool.addCharge(connection, data.length());
                }
              });
    }
    pool.addCharge(connection, callBytes.get());
    var _ =
        context.log().whenComplete().thenRun(() -> pool.addCharge(connection, -callBytes.get()));
    return response;
  }

  private static long estimateHeaderBytes(RequestHeaders headers) {
    long sizeBytes = 0;
    for (var header : headers) {
      sizeBytes += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }

  private static final class Pool {
    private final long limitBytes;
    private final Map<Connection, Long> chargedBytes = new HashMap<>();
    private long usedBytes;

    Pool(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    /** A negative sizeBytes releases a charge. */
    void addCharge(Connection connection, long sizeBytes) {
      Connection largest = sizeBytes == 0 ? null : updateCharge(connection, sizeBytes);
      if (largest != null) {
        logger.debug("Closing {}: open calls exceed {} bytes", largest.context, limitBytes);
        // From the head of the pipeline, no handler delays the close.
        var _ = largest.context.close();
      }
    }

    synchronized void releaseAll(Connection connection) {
      Long sizeBytes = chargedBytes.remove(connection);
      usedBytes -= sizeBytes == null ? 0 : sizeBytes;
    }

    /** Returns a connection to close, whose charge covers any excess, or null. */
    private synchronized @Nullable Connection updateCharge(Connection connection, long sizeBytes) {
      if (connection.closed) {
        return null;
      }
      chargedBytes.merge(connection, sizeBytes, Long::sum);
      usedBytes += sizeBytes;
      if (usedBytes <= limitBytes) {
        return null;
      }
      Connection largest =
          Collections.max(chargedBytes.entrySet(), Map.Entry.comparingByValue()).getKey();
      largest.closed = true;
      releaseAll(largest);
      return largest;
    }
  }

  /**
   * Charges the replies that Armeria and Netty write without a service, such as those to a
   * malformed request or a PING frame. Only a read causes them.
   */
  private final class Connection extends ChannelInboundHandlerAdapter {
    @SuppressWarnings("NullAway.Init") // Set by handlerAdded.
    private ChannelHandlerContext context;

    private volatile boolean closed;
    private boolean authorized;
    private Pool framePool = anonymousPool;
    private long frameBytes;
    private long inputBytes;
    private long queuedBytesBeforeInput;
    private long replyBytes;

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
      context = addedContext;
    }

    /** Netty also calls this after the channel has closed. */
    @Override
    public void handlerRemoved(ChannelHandlerContext removedContext) {
      closed = true;
      anonymousPool.releaseAll(this);
      authorizedPool.releaseAll(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object message) {
      if (inputBytes == 0) {
        queuedBytesBeforeInput = getQueuedBytes();
      }
      inputBytes += ((ByteBuf) message).readableBytes();
      readContext.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext readContext) {
      readContext.fireChannelReadComplete();
      ChannelOutboundBuffer output = context.channel().unsafe().outboundBuffer();
      // mutation port-queued-frames: replace `null` with `null || !closed`
      if (output == null) {
        return;
      }
      var http2 = context.pipeline().get(Http2ConnectionHandler.class);
      int count = output.size() + (http2 == null ? 0 : http2.connection().numActiveStreams());
      framePool.addCharge(this, -frameBytes);
      // The results of an authorized call are charged to the memory budget. A read can release
      // those from flow control, but its replies are no larger than the read itself.
      replyBytes += Math.clamp(getQueuedBytes() - queuedBytesBeforeInput, 0, inputBytes);
      replyBytes = Math.min(replyBytes, getQueuedBytes());
      inputBytes = 0;
      // mutation port-queued-replies: replace `replyBytes` with `0`
      frameBytes = (long) count * FRAME_BYTES + (authorized ? replyBytes : getQueuedBytes());
      framePool = authorized ? authorizedPool : anonymousPool;
      framePool.addCharge(this, frameBytes);
    }

    private long getQueuedBytes() {
      ChannelOutboundBuffer output = context.channel().unsafe().outboundBuffer();
      return output == null ? 0 : output.totalPendingWriteBytes();
    }
  }
}
