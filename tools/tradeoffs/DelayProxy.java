package io.cedarleaf.tx.workload;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** A TCP proxy on loopback that delays the bytes of each direction by DELAY_MILLIS. */
final class DelayProxy {
  private static final long DELAY_NANOS =
      1_000_000 * Long.parseLong(System.getenv().getOrDefault("DELAY_MILLIS", "1"));
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  /** An empty chunk ends the stream. */
  private record Chunk(long dueNanos, byte[] data) {}

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  private DelayProxy() {}

  static void startProxy(int port, int targetPort) throws IOException {
    var listener = new ServerSocket(port, 1_024, LOOPBACK);
    startThread(
        () -> {
          while (true) {
            Socket source = listener.accept();
            try {
              var target = new Socket(LOOPBACK, targetPort);
              relayBytes(source, target);
              relayBytes(target, source);
            } catch (IOException targetIsDown) {
              source.close();
            }
          }
        });
  }

  /** Returns the sorted durations of sampleCount round trips, 10 ms apart, through a new proxy. */
  static long[] measureRoundTrips(int port, int sampleCount)
      throws IOException, InterruptedException {
    long[] durations = new long[sampleCount];
    try (var echo = new ServerSocket(0, 1, LOOPBACK)) {
      startProxy(port, echo.getLocalPort());
      try (var client = new Socket(LOOPBACK, port);
          Socket server = echo.accept()) {
        startThread(() -> server.getInputStream().transferTo(server.getOutputStream()));
        for (int index = 0; index < sampleCount; index++) {
          long startNanos = System.nanoTime();
          client.getOutputStream().write(0);
          client.getInputStream().read();
          durations[index] = System.nanoTime() - startNanos;
          Thread.sleep(10);
        }
      }
    }
    Arrays.sort(durations);
    return durations;
  }

  private static void relayBytes(Socket source, Socket target) throws IOException {
    target.setTcpNoDelay(true);
    BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(1_024);
    startThread(
        () -> {
          byte[] buffer = new byte[64 << 10];
          try {
            for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
              chunks.put(new Chunk(System.nanoTime() + DELAY_NANOS, Arrays.copyOf(buffer, count)));
            }
          } finally {
            chunks.put(new Chunk(0, new byte[0]));
          }
        });
    startThread(
        () -> {
          try (source;
              target) {
            for (Chunk chunk; (chunk = chunks.take()).data().length > 0; ) {
              while (chunk.dueNanos() - System.nanoTime() > 0) {
                LockSupport.parkNanos(chunk.dueNanos() - System.nanoTime());
              }
              target.getOutputStream().write(chunk.data());
            }
          }
        });
  }

  private static void startThread(SocketTask task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException expected) {
                // A connection ends when its node is killed.
              }
            });
  }
}
