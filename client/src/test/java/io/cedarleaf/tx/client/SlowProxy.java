package io.cedarleaf.tx.client;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A TCP proxy on loopback that passes at most 200 KB/s in each direction of a connection. */
final class SlowProxy implements AutoCloseable {
  private static final int CHUNK_BYTES = 2_000;
  private static final int CHUNK_INTERVAL_MILLIS = 10;

  private final InetAddress address = InetAddress.getLoopbackAddress();
  private final ServerSocket listener = new ServerSocket(0, 0, address);

  SlowProxy(int targetPort) throws IOException {
    startThread(() -> acceptConnections(targetPort));
  }

  String getEndpoint() {
    return HostAndPort.fromParts(address.getHostAddress(), listener.getLocalPort()).toString();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        var target = new Socket(address, targetPort);
        startThread(() -> copyBytes(client, target));
        startThread(() -> copyBytes(target, client));
      }
    } catch (IOException exception) {
      // The proxy or its target is closed.
    }
  }

  private static void copyBytes(Socket source, Socket destination) {
    byte[] chunk = new byte[CHUNK_BYTES];
    try (source;
        destination) {
      for (int length; (length = source.getInputStream().read(chunk)) >= 0; ) {
        destination.getOutputStream().write(chunk, 0, length);
        Thread.sleep(CHUNK_INTERVAL_MILLIS);
      }
    } catch (IOException | InterruptedException exception) {
      // One side has closed the connection.
    }
  }

  private static void startThread(Runnable task) {
    var thread = new Thread(task, "slow-proxy");
    thread.setDaemon(true);
    thread.start();
  }
}
