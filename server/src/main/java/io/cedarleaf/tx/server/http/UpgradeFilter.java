package io.cedarleaf.tx.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;

/**
 * Ignores the Upgrade header of a request that has a body or an Expect header. Armeria would send
 * 101 before it has sent 100 or read the body, and a client such as curl then stops its upload.
 */
public final class UpgradeFilter extends ChannelInboundHandlerAdapter {
  /** Its class is not public. */
  private static final String UPGRADE_HANDLER_NAME = "HttpServerUpgradeHandler#0";

  /** Armeria tells TLS, HTTP/2 and HTTP/1.1 apart by these first bytes. */
  private static final int DETECTION_BYTES = 5;

  private UpgradeFilter() {}

  /** Adds the filter once Armeria has detected plaintext HTTP/1.1, before it decodes a request. */
  public static void filterPipeline(ChannelPipeline pipeline) {
    pipeline.addFirst(new Installer());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request && announcesBody(request.headers())) {
      request.headers().remove(HttpHeaderNames.UPGRADE);
    }
    context.fireChannelRead(message);
  }

  private static boolean announcesBody(HttpHeaders headers) {
    // mutation port-upgrade-body: replace `!headers.get(HttpHeaderNames.CONTENT_LENGTH,
    // "0").equals("0")` with `headers.isEmpty()`
    return headers.contains(HttpHeaderNames.EXPECT)
        || headers.contains(HttpHeaderNames.TRANSFER_ENCODING)
        || !headers.get(HttpHeaderNames.CONTENT_LENGTH, "0").equals("0");
  }

  private static final class Installer extends ChannelInboundHandlerAdapter {
    private int remainingBytes = DETECTION_BYTES;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var input = (ByteBuf) message;
      int length = Math.min(remainingBytes, input.readableBytes());
      remainingBytes -= length;
      context.fireChannelRead(input.readBytes(length));
      ChannelPipeline pipeline = context.pipeline();
      if (remainingBytes == 0) {
        if (pipeline.context(UPGRADE_HANDLER_NAME) != null) {
          pipeline.addBefore(UPGRADE_HANDLER_NAME, null, new UpgradeFilter());
        }
        pipeline.remove(this);
      }
      context.fireChannelRead(input);
    }
  }
}
