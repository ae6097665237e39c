package io.cedarleaf.tx.server.http;

import com.linecorp.armeria.common.HttpRequest;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;

/**
 * Closes a connection that sends "OPTIONS *". Armeria would answer it with 200 without running any
 * decorator, so without authentication and outside every limit, and has no way to send an error.
 */
public final class AsteriskTargetGuard extends ChannelInboundHandlerAdapter {
  /** The handler that dispatches decoded requests. Its class is not public. */
  private static final String DISPATCHER_NAME = "HttpServerHandler#0";

  private AsteriskTargetGuard() {}

  /** Adds the guard to pipeline, or does so once Armeria has detected the protocol. */
  public static void guardPipeline(ChannelPipeline pipeline) {
    if (pipeline.context(DISPATCHER_NAME) != null) {
      pipeline.addBefore(DISPATCHER_NAME, null, new AsteriskTargetGuard());
      return;
    }
    // Each stage of the detection appends its handlers, and then forwards the bytes to this one.
    pipeline.addLast(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            guardPipeline(pipeline);
            // A removed handler's context still forwards to its former successor.
            pipeline.remove(this);
            context.fireChannelRead(message);
          }
        });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request && request.path().equals("*")) {
      request.abort();
      var _ = context.pipeline().firstContext().close();
    } else {
      context.fireChannelRead(message);
    }
  }
}
