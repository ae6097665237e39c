package io.cedarleaf.tx.cli.operator;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;

/** A round-robin TCP proxy on loopback, without health checks. */
final class LoadBalancer implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.ofLiteral(Ports.HOST));
  private volatile List<Integer> targetPorts = List.of();

  LoadBalancer() throws IOException {
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void setTargetPorts(List<Integer> ports) {
    targetPorts = List.copyOf(ports);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      for (int index = 0; ; index++) {
        Socket source = listener.accept();
        List<Integer> ports = targetPorts;
        int port = ports.get(index % ports.size());
        Thread.startVirtualThread(() -> forwardConnection(source, port));
      }
    } catch (IOException e) {
      // The listener has closed.
    }
  }

  private static void forwardConnection(Socket source, int port) {
    try (source;
        var target = new Socket(InetAddress.ofLiteral(Ports.HOST), port)) {
      Thread.startVirtualThread(() -> copyBytes(source, target));
      copyBytes(target, source);
    } catch (IOException e) {
      // The target is down, so the source's connection closes.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (target) {
      target.setTcpNoDelay(true);
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException e) {
      // One end has closed.
    }
  }
}
