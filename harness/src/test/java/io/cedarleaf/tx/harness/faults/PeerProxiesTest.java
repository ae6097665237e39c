package io.cedarleaf.tx.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.cedarleaf.tx.server.proto.Hello;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerProxiesTest {
  @Test
  @Timeout(30)
  void stallsOnlyTheBlockedSourceUntilThePartitionHeals() throws IOException {
    try (var node = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        var proxies = new PeerProxies(List.of("127.0.0.1:" + node.getLocalPort()));
        Socket blockedSource = connectAs(1, proxies);
        Socket blockedTarget = acceptHello(node);
        Socket openSource = connectAs(2, proxies);
        Socket openTarget = acceptHello(node)) {
      proxies.blockLinks((source, _) -> source == 1);
      blockedSource.getOutputStream().write(new byte[] {0, 0, 0, 1, 11});
      openSource.getOutputStream().write(new byte[] {0, 0, 0, 1, 22});

      assertThat(openTarget.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 22);
      blockedTarget.setSoTimeout(200);
      assertThatThrownBy(() -> blockedTarget.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      proxies.healPartition();
      blockedTarget.setSoTimeout(0);
      assertThat(blockedTarget.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 11);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(30)
  void stallsOnlyTheBlockedDirectionOfAConnection(boolean blocksAcceptor) throws IOException {
    try (var node = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        var proxies = new PeerProxies(List.of("127.0.0.1:" + node.getLocalPort()));
        Socket connector = connectAs(1, proxies);
        Socket acceptor = acceptHello(node)) {
      int blockedId = blocksAcceptor ? 0 : 1;
      Socket blocked = blocksAcceptor ? acceptor : connector;
      Socket open = blocksAcceptor ? connector : acceptor;
      proxies.blockLinks((source, _) -> source == blockedId);
      new DataOutputStream(acceptor.getOutputStream()).writeInt(0);
      assertThat(new DataInputStream(connector.getInputStream()).readInt())
          .as("length of the hello reply")
          .isZero();
      blocked.getOutputStream().write(new byte[] {0, 0, 0, 1, 11});
      open.getOutputStream().write(new byte[] {0, 0, 0, 1, 22});

      assertThat(blocked.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 22);
      open.setSoTimeout(200);
      assertThatThrownBy(() -> open.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      proxies.healPartition();
      open.setSoTimeout(0);
      assertThat(open.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 11);
    }
  }

  private static Socket connectAs(int sourceId, PeerProxies proxies) throws IOException {
    HostAndPort address = HostAndPort.fromString(proxies.getAddresses().getFirst());
    var socket = new Socket(address.getHost(), address.getPort());
    Hello hello = Hello.newBuilder().setClusterId("test").setSourceNodeId(sourceId).build();
    new DataOutputStream(socket.getOutputStream()).writeInt(hello.getSerializedSize());
    hello.writeTo(socket.getOutputStream());
    return socket;
  }

  private static Socket acceptHello(ServerSocket node) throws IOException {
    Socket socket = node.accept();
    var input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(input.readInt());
    return socket;
  }
}
