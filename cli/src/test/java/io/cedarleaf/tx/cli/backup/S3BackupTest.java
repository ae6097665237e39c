package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runCommand;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.cli.operator.Ports;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.testing.Conditions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;

/** Backs up to SeaweedFS, whose program weed must be in PATH, as it is under bin/test. */
class S3BackupTest {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final String URL = "s3://backups/cedar leaf/main";
  private static final Map<String, String> CREDENTIALS =
      Map.of("aws.accessKeyId", "test", "aws.secretAccessKey", "secret");

  @TempDir Path directory;
  private final List<LocalCluster> clusters = new ArrayList<>();
  private Process server;
  private URI endpoint;
  private String endpointOption;

  @BeforeEach
  void startServer() throws Exception {
    CREDENTIALS.forEach(System::setProperty);
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "secret"}], "actions": ["Admin"]}]}
        """);
    int firstPort = Ports.findFreeRange(8);
    var command =
        new ArrayList<>(
            List.of(
                "weed server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=128 -volume.minFreeSpace=0 -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
                    .split(" ")));
    int port = firstPort;
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(service, port++));
      command.add("-%s.port.grpc=%d".formatted(service, port++));
    }
    server =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    endpoint = URI.create("http://127.0.0.1:" + firstPort);
    endpointOption = "--s3-endpoint=" + endpoint;
    var target = (S3Target) S3Target.openTarget("s3://backups", endpoint, "us-east-1");
    Conditions.waitUntil(WAIT_TIMEOUT, () -> tryWriteFile(target));
  }

  @AfterEach
  void killProcesses() throws Exception {
    CREDENTIALS.keySet().forEach(System::clearProperty);
    for (LocalCluster cluster : clusters) {
      cluster.kill();
    }
    server.destroyForcibly().waitFor();
  }

  @Test
  void restoresAndFollowsTheNewestTimeOfAContinuousBackup() throws Exception {
    LocalCluster source = startCluster("source", 1);
    List<String> jvmOptions =
        CREDENTIALS.entrySet().stream().map(property -> "-D" + property).toList();
    byte[] value = new byte[6 << 20];
    new Random(1).nextBytes(value);
    try (var client = CedartxClient.connect(source.createClientOptions()).asBlocking()) {
      // The full backup's one file then needs an upload in parts.
      for (String item : List.of("a", "b", "c")) {
        client.commit(
            client.generateId("note"),
            List.of(Steps.put(Steps.key("note", item), ByteString.copyFrom(value), Versions.ANY)));
      }
    }
    LocalCluster standby = startCluster("standby", 2);
    try (var _ = new BackupProcess(source, jvmOptions, URL, endpointOption)) {
      waitUntilRestorable(0);
      try (var connection = new ClusterConnection(standby.createClientOptions(), WAIT_TIMEOUT, 1)) {
        Archive archive = Archive.openArchive(S3Target.openTarget(URL, endpoint, "us-east-1"));
        new Standby(connection, archive, new PrintWriter(Writer.nullWriter()))
            .loadShards(directory);
      }
      waitUntilRestorable(
          runOn(source, "add", "counter", "--delta=7")
              .parseJson()
              .get("commit_timestamp")
              .asLong());
    }
    runOn(source, "backup", URL, endpointOption).assertFailure("is not empty");
    runOn(source, "backup", "s3://absent/main", endpointOption).assertFailure("s3://absent/main");
    source.kill();

    runCommand("backup", "--verify", "--json", URL, endpointOption).parseJson();
    LocalCluster target = startCluster("target", 2);
    runOn(target, "restore", URL, endpointOption).parseJson();
    checkContent(target, value);
    runOn(standby, "standby", "promote", URL, endpointOption).parseJson();
    checkContent(standby, value);
  }

  private static void checkContent(LocalCluster cluster, byte[] value) {
    try (var client = CedartxClient.connect(cluster.createClientOptions()).asBlocking()) {
      ReadResult result = client.read(List.of(Steps.key("note", "c"), Steps.key("counter", "")));
      assertThat(result.getRecords(0).getValue().equals(ByteString.copyFrom(value))).isTrue();
      assertThat(result.getRecords(1).getCounter()).isEqualTo(7);
    }
  }

  private static boolean tryWriteFile(S3Target target) {
    try {
      if (target.client().listBuckets().buckets().isEmpty()) {
        target.client().createBucket(request -> request.bucket(target.bucket()));
      }
      target.writeFile("probe", "content");
      target.deleteFile("probe");
      return target.isEmpty();
    } catch (SdkException | IOException _) {
      return false;
    }
  }

  private void waitUntilRestorable(long timestamp) throws Exception {
    Conditions.waitUntil(
        WAIT_TIMEOUT,
        () -> {
          BackupFixture.Result status =
              runCommand("backup", "--status", "--json", URL, endpointOption);
          return status.exitCode() == 0
              && status.parseJson().at("/restorable_intervals/0/end_timestamp").asLong()
                  >= timestamp;
        });
  }

  private LocalCluster startCluster(String name, int shardCount) throws Exception {
    clusters.add(createCluster(directory.resolve(name), 1, shardCount));
    clusters.getLast().start(LocalCluster.START_TIMEOUT);
    return clusters.getLast();
  }
}
