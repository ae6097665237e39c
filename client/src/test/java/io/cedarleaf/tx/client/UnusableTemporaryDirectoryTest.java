package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client in a JVM of its own, since a JVM loads a native library only once. */
class UnusableTemporaryDirectoryTest {
  /** Commits 2 KiB of compressible text to a fake cluster. */
  static final class TextWriter {
    private TextWriter() {}

    public static void main(String[] arguments) {
      var cluster = new FakeCluster();
      cluster.handler = request -> FakeCluster.COMMITTED;
      var put =
          Steps.put(FakeCluster.NOTE, ByteString.copyFromUtf8("text".repeat(512)), Versions.ANY);
      var environment =
          new ClientEnvironment(new EnvelopeTransport(cluster), cluster, cluster, new Random(1));
      var client = new CedartxClient(ClientOptions.create(List.of("seed:1")), environment);
      cluster.getResult(client.commit(FakeCluster.ID, List.of(put)));
    }
  }

  /** Accepts compressed values, as GrpcTransport does. */
  private record EnvelopeTransport(FakeCluster cluster) implements Transport {
    @Override
    public boolean acceptsEnvelopes() {
      return true;
    }

    @Override
    public void start(Listener listener) {
      cluster.start(listener);
    }

    @Override
    public void send(String endpoint, List<Request> requests) {
      cluster.send(endpoint, requests);
    }

    @Override
    public void disconnect(String endpoint) {
      cluster.disconnect(endpoint);
    }
  }

  @Test
  void putsTextWithoutTemporaryDirectory(@TempDir Path directory) throws Exception {
    Path log = directory.resolve("output");
    Path unusableDirectory = Files.createFile(directory.resolve("file")).resolve("tmp");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + unusableDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                TextWriter.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }

    String output = Files.readString(log);
    assertThat(process.exitValue()).as("%s", output).isZero();
  }
}
