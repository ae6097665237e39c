import com.sun.nio.file.ExtendedOpenOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;

/**
 * Measures the parts of the roofline in journal/roofline.md. Usage, with JDK 25: {@code java
 * -XX:+UseTransparentHugePages -Xmx6g Roofline.java DIRECTORY}, on the disk to measure.
 */
public final class Roofline {
  private static final int NOTE_BYTES = 2 << 10;
  private static final long MEASURED_NANOS = 1_000_000_000;
  private static final SplittableRandom random = new SplittableRandom(1);

  /** Keeps the compiler from removing the measured work. */
  private static long checksum;

  private interface Operation {
    void run() throws Exception;
  }

  private Roofline() {}

  public static void main(String[] arguments) throws Exception {
    measureMemory();
    for (int sizeBytes : new int[] {64, 32 << 10}) {
      measureLoopback(sizeBytes);
    }
    for (int sizeBytes : new int[] {4 << 10, 64 << 10}) {
      measureSync(Path.of(arguments[0]), sizeBytes);
    }
    System.err.println("checksum=" + checksum);
  }

  private static void measureMemory() throws Exception {
    var words = new long[1 << 29];
    MemorySegment memory = MemorySegment.ofArray(words).fill((byte) 1);
    var note = new byte[NOTE_BYTES];
    MemorySegment noteSegment = MemorySegment.ofArray(note);
    long maxOffset = memory.byteSize() - NOTE_BYTES;
    measureOperation(
        "dependent cache miss",
        1_000,
        () -> checksum += words[(int) (checksum + random.nextInt()) & (words.length - 1)]);
    measureOperation(
        "copy 2 KiB from cold memory",
        1_000,
        () -> MemorySegment.copy(memory, random.nextLong(maxOffset), noteSegment, 0, NOTE_BYTES));
    measureOperation(
        "copy 2 KiB to cold memory",
        1_000,
        () -> MemorySegment.copy(noteSegment, 0, memory, random.nextLong(maxOffset), NOTE_BYTES));
    var crc = new CRC32C();
    measureOperation("CRC-32C of 2 KiB", 1_000, () -> crc.update(note));
    var sha = MessageDigest.getInstance("SHA-256");
    measureOperation("SHA-256 of 2 KiB", 1_000, () -> checksum += sha.digest(note)[0]);
    checksum += crc.getValue() + noteSegment.get(ValueLayout.JAVA_BYTE, 0);
  }

  private static void measureLoopback(int sizeBytes) throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var echoThread = Executors.newSingleThreadExecutor();
        var server = ServerSocketChannel.open().bind(address);
        var client = SocketChannel.open(server.getLocalAddress())) {
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      var _ =
          echoThread.submit(
              () -> {
                try (SocketChannel peer = server.accept()) {
                  peer.setOption(StandardSocketOptions.TCP_NODELAY, true);
                  for (var echo = ByteBuffer.allocateDirect(sizeBytes); readMessage(peer, echo); ) {
                    peer.write(echo.flip());
                  }
                }
                return null;
              });
      var message = ByteBuffer.allocateDirect(sizeBytes);
      measureOperation(
          "TCP round trip of two frames of %d bytes".formatted(sizeBytes),
          10,
          () -> {
            client.write(message.clear());
            readMessage(client, message);
          });
    }
  }

  /** Returns false at the end of the stream. */
  private static boolean readMessage(SocketChannel channel, ByteBuffer message) throws Exception {
    for (message.clear(); message.hasRemaining(); ) {
      if (channel.read(message) < 0) {
        return false;
      }
    }
    return true;
  }

  private static void measureSync(Path directory, int sizeBytes) throws Exception {
    Path file = Files.createTempFile(directory, "roofline", null);
    try (var arena = Arena.ofConfined();
        var channel = FileChannel.open(file, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)) {
      ByteBuffer blocks = arena.allocate(sizeBytes, 4 << 10).asByteBuffer();
      measureOperation(
          "direct write and sync of %d bytes in a reused file".formatted(sizeBytes),
          10,
          () -> {
            channel.write(blocks.clear(), (long) random.nextInt(256) * sizeBytes);
            channel.force(false);
          });
    } finally {
      Files.delete(file);
    }
  }

  /** Prints the last of three periods. The clock is read once per batchSize operations. */
  private static void measureOperation(String name, int batchSize, Operation operation)
      throws Exception {
    String result = "";
    for (int period = 0; period < 3; period++) {
      long startNanos = System.nanoTime();
      long startCpuNanos = getProcessCpuNanos();
      long count = 0;
      for (; System.nanoTime() - startNanos < MEASURED_NANOS; count += batchSize) {
        for (int index = 0; index < batchSize; index++) {
          operation.run();
        }
      }
      result =
          "%s: %.3f us, %.3f us of CPU"
              .formatted(
                  name,
                  (System.nanoTime() - startNanos) / 1e3 / count,
                  (getProcessCpuNanos() - startCpuNanos) / 1e3 / count);
    }
    System.out.println(result);
  }

  private static long getProcessCpuNanos() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
        .getProcessCpuTime();
  }
}
