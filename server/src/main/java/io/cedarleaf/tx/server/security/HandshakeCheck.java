package io.cedarleaf.tx.server.security;

import io.cedarleaf.tx.api.RootCauses;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a mutual TLS handshake in memory. That covers everything that peers and clients check: the
 * host name, the key's type, and the certificate's use as a server and as a client.
 */
final class HandshakeCheck {
  private HandshakeCheck() {}

  /** Throws unless connecting can reach accepting under the name host. */
  static void checkHandshake(SslContext connecting, SslContext accepting, String host)
      throws GeneralSecurityException {
    SslHandler clientHandler = connecting.newHandler(ByteBufAllocator.DEFAULT, host, 0);
    SslHandler serverHandler = accepting.newHandler(ByteBufAllocator.DEFAULT);
    List<Throwable> failures = new ArrayList<>();
    var server = new EmbeddedChannel(serverHandler, new FailureCollector(failures));
    var client = new EmbeddedChannel(clientHandler, new FailureCollector(failures));
    try {
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        transferRecords(client, server);
        transferRecords(server, client);
      }
      if (!clientHandler.handshakeFuture().isSuccess()
          || !serverHandler.handshakeFuture().isSuccess()) {
        throw new GeneralSecurityException(
            ("a TLS handshake for the host %s fails with the certificate in %s: %s. It must list the"
                    + " hosts of --client-address and --peer-address, permit server and client"
                    + " authentication, and have an RSA, P-256 or P-384 key")
                .formatted(
                    host,
                    NodeSecurity.NODE_FILE,
                    failures.isEmpty()
                        ? "it does not finish"
                        : RootCauses.describeRootCause(failures.getFirst())));
      }
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      if (target.isOpen()) {
        target.writeInbound(bytes);
      } else {
        ReferenceCountUtil.release(bytes);
      }
    }
  }

  private static final class FailureCollector extends ChannelInboundHandlerAdapter {
    private final List<Throwable> failures;

    FailureCollector(List<Throwable> failures) {
      this.failures = failures;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failures.add(cause);
    }
  }
}
