package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runCommand;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.cli.backup.BackupFixture.Result;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.IdExpiredException;
import io.cedarleaf.tx.client.RequestInterceptor;
import io.cedarleaf.tx.server.json.JsonRecords;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** import, export and retention on one real node. Each test uses its own partitions. */
class ImportExportTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = createCluster(directory.resolve("cluster"), 1, 3);
    cluster.start(LocalCluster.START_TIMEOUT);
  }

  @AfterAll
  static void killCluster() throws Exception {
    cluster.kill();
  }

  @Test
  void exportReturnsWhatWasImportedAndRerunChangesNothing() throws IOException {
    List<String> lines =
        List.of(
            "{'partition':'trip','item':'a','kind':'value','value':'caf\u00e9'}",
            "{'partition':'trip','item':'b','kind':'value','value_base64':'/wA='}",
            "{'partition':'trip','item':'c','kind':'counter','value':'-9223372036854775808'}",
            "{'partition':'trip','item':'d','kind':'counter','value':'0'}",
            formatLog("trip", "e", 12_000));
    Path file = writeFile(String.join("\n", lines));
    assertCounts(runOn(cluster, "import", file), 5, 0, 0);
    assertCounts(runOn(cluster, "import", file), 0, 5, 0);

    Path export = directory.resolve("export.jsonl");
    runOn(cluster, "export", export).parseJson();
    assertThat(
            Files.readAllLines(export).stream()
                .filter(line -> line.contains("\"trip\""))
                .map(
                    line ->
                        line.replaceAll(
                            ",\"(version|commit_timestamp|transaction_id|step_index)\":[^,}]+", ""))
                .map(line -> line.replace('"', '\'')))
        .containsExactlyElementsOf(lines);
    assertThat(runOn(cluster, "import", export).parseJson().get("written_count").asLong()).isZero();
    runOn(cluster, "export", export).assertFailure("already exists");
  }

  @Test
  void logThatWasTrimmedToEmptySurvivesExportAndImport() throws IOException {
    runOn(cluster, "append", "trimmed", "--value", "x").parseJson();
    runOn(cluster, "trim", "trimmed", "--keep-newest", "0").parseJson();
    Path export = directory.resolve("trimmed.jsonl");
    runOn(cluster, "export", export).parseJson();
    List<String> lines =
        Files.readAllLines(export).stream().filter(line -> line.contains("\"trimmed\"")).toList();
    assertThat(lines).singleElement().asString().contains("\"entries\":[]");

    Path file = writeFile(lines.getFirst().replace("trimmed", "copy"));
    assertCounts(runOn(cluster, "import", file), 1, 0, 0);
    assertCounts(runOn(cluster, "import", file), 0, 1, 0);
    runOn(cluster, "append", "copy", "--value", "y").parseJson();
    assertCounts(runOn(cluster, "import", file, "--if-different=overwrite"), 1, 0, 0);

    JsonNode copy = runOn(cluster, "get", "copy").parseJson().at("/records/0");
    assertThat(copy.get("kind").asString()).isEqualTo("log");
    assertThat(copy.get("entries")).isEmpty();
  }

  @Test
  void importKeepsTimeOfExpiry() throws IOException {
    runOn(cluster, "put", "expiring", "--value=x", "--expected-version=any", "--ttl=1d")
        .parseJson();
    JsonNode original = runOn(cluster, "get", "expiring").parseJson().at("/records/0");
    Path file = writeFile(original.toString().replace("expiring", "imported"));
    assertCounts(runOn(cluster, "import", file), 1, 0, 0);
    assertCounts(runOn(cluster, "import", file), 0, 1, 0);

    JsonNode copy = runOn(cluster, "get", "imported").parseJson().at("/records/0");
    assertThat(copy.get("ttl_seconds").asLong()).isBetween(86_000L, 86_410L);
  }

  @Test
  void readsEveryGzipMemberAndRefusesOtherTrailingBytes() throws IOException {
    byte[] line = "{\"partition\":\"member\",\"value\":\"x\"}\n".getBytes(UTF_8);
    var member = new ByteArrayOutputStream();
    try (var compressor = new GZIPOutputStream(member)) {
      compressor.write(line);
    }
    Path file = directory.resolve("members.gz");

    Files.write(file, Bytes.concat(member.toByteArray(), member.toByteArray()));
    assertThat(runOn(cluster, "import", file, "--dry-run").parseJson().get("record_count").asLong())
        .isEqualTo(2);
    Files.write(file, Bytes.concat(member.toByteArray(), line));
    runOn(cluster, "import", file, "--dry-run").assertFailure("after a valid .gz stream");
    Files.write(file, Bytes.concat(member.toByteArray(), Arrays.copyOf(member.toByteArray(), 5)));
    runOn(cluster, "import", file, "--dry-run").assertFailure("is truncated");
  }

  /** P662. The file exceeds the parser's buffer, so its end is reached after the first record. */
  @Test
  void reportsALargeGzipFileAsTruncated() throws IOException {
    var member = new ByteArrayOutputStream();
    try (var compressor = new GZIPOutputStream(member)) {
      compressor.write("{\"partition\":\"cut\",\"value\":\"x\"}\n".repeat(10_000).getBytes(UTF_8));
    }
    Path file = directory.resolve("truncated.gz");
    Files.write(file, Arrays.copyOf(member.toByteArray(), member.size() / 2));

    runOn(cluster, "import", file, "--dry-run").assertFailure("is truncated");
  }

  @Test
  void refusesAUnixTimeAsExpiry() throws IOException {
    long epochSeconds = Instant.now().plus(Duration.ofDays(30)).getEpochSecond();
    for (long factor : List.of(1L, 1_000L, 1_000_000L)) {
      Path file = writeValueLine("unix", "x", epochSeconds * factor);
      runOn(cluster, "import", file).assertFailure("not a Unix time");
    }
    runOn(cluster, "import", writeValueLine("unix", "x", Long.MAX_VALUE))
        .assertFailure("not a Unix time");
  }

  @Test
  void expiredLineIsCountedAndReplacesNothing() throws IOException {
    runOn(cluster, "put", "outdated", "--value=live", "--expected-version=any").parseJson();
    long timestamp = runOn(cluster, "get", "outdated").parseJson().get("snapshot").asLong();

    Result result =
        runOn(
            cluster,
            "import",
            writeValueLine("outdated", "x", timestamp),
            "--if-different=overwrite");

    assertCounts(result, 0, 0, 0);
    assertThat(result.parseJson().get("expired_count").asLong()).isOne();
    assertThat(readValue("outdated")).isEqualTo("live");
  }

  @Test
  void anotherTimeOfExpiryIsOtherContent() throws IOException {
    runOn(cluster, "put", "shortened", "--value=x", "--expected-version=any", "--ttl=30d")
        .parseJson();
    Path file =
        writeFile(runOn(cluster, "get", "shortened").parseJson().at("/records/0").toString());
    runOn(cluster, "put", "shortened", "--value=x", "--expected-version=any", "--ttl=1h")
        .parseJson();

    runOn(cluster, "import", file).assertFailure("other content");
    assertCounts(runOn(cluster, "import", file, "--if-different=overwrite"), 1, 0, 0);

    JsonNode repaired = runOn(cluster, "get", "shortened").parseJson().at("/records/0");
    assertThat(repaired.get("ttl_seconds").asLong()).isGreaterThan(Duration.ofDays(29).toSeconds());
  }

  @Test
  void failureEscapesTheControlCharactersOfAKey() throws IOException {
    String partition = "escape\\u001b[2J\\nforged";
    Path file =
        writeFile(
            "{'partition':'%1$s','value':'x'}\n{'partition':'%1$s','value':'y'}"
                .formatted(partition));

    runOn(cluster, "import", file).assertFailure(partition);
  }

  @Test
  void differentContentIsReplacedOnlyOnRequest() throws IOException {
    runOn(cluster, "add", "different", "--delta", "1").parseJson();
    Path file =
        writeFile(
            "{'partition':'different','item':'new','value':'x'}\n{'partition':'different','value':'y'}");

    runOn(cluster, "import", file).assertFailure("line 2: partition \"different\"");
    assertCounts(runOn(cluster, "import", file, "--if-different=skip"), 1, 0, 1);
    assertThat(readValue("different")).isEqualTo("1");
    assertCounts(runOn(cluster, "import", file, "--if-different=overwrite"), 1, 1, 0);
    assertThat(readValue("different")).isEqualTo("y");
  }

  @Test
  void secondLineOfOneKeyDoesNotOverwriteTheFirst() throws IOException {
    Path file = writeFile("{'partition':'twice','value':'x'}\n{'partition':'twice','value':'y'}");

    runOn(cluster, "import", file).assertFailure("line 2");
    assertThat(readValue("twice")).isEqualTo("x");
  }

  @Test
  void interruptedLongLogIsCompleted() throws IOException {
    assertCounts(runOn(cluster, "import", writeFile(formatLog("long", "", 5_000))), 1, 0, 0);
    Path file = writeFile(formatLog("long", "", 11_000));

    assertCounts(runOn(cluster, "import", file), 1, 0, 0);
    assertCounts(runOn(cluster, "import", file), 0, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void acceptsByteOrderMarkCrlfAndBlankLines(String encoding) throws IOException {
    String text =
        "\uFEFF\r\n{\r\n \"partition\": \"%s\",\r\n \"value\": \"\u00e9\"\r\n}\r\n\r\n"
            .formatted(encoding);
    Path file = Files.writeString(directory.resolve(encoding), text, Charset.forName(encoding));

    assertCounts(runOn(cluster, "import", file), 1, 0, 0);
    assertThat(readValue(encoding)).isEqualTo("\u00e9");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'partition':'p','vaule':'x'}                     | line 3: vaule is an unknown field
          {'value':'x'}                                     | line 3: partition is required
          {'partition':'p'}                                 | line 3: value or value_base64 is required
          {'partition':'p','value':7}                       | line 3: value is a number
          {'partition':'p','kind':'counter','value':1.5}    | line 3: value is "1.5"
          {'partition':'p','kind':'absent'}                 | line 3: kind is "absent"
          {'partition':'p','entries':[{'value':'x'},{}]}    | line 3: entries[1].value or value_base64
          {'partition':'p','kind':'log'}                    | line 3: entries is missing
          {'partition':'p','value':'x'                      | line 3 is not valid JSON
          [{'partition':'p','value':'x'}]                   | line 3: the record is an array
          """)
  void namesLineAndFieldOfBadInput(String line, String expectedMessage) throws IOException {
    Path file = writeFile("{'partition':'p','value':'x'}\n\n" + line + "\n");

    runCommand("import", "--dry-run", file).assertFailure(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-16LE, 3dd8",
    "UTF-16BE, dc00",
    "UTF-8, c0af",
    "UTF-8, eda0bdedb880",
    "UTF-8, e9",
    "UTF-32BE, 00110000"
  })
  void refusesMalformedText(Charset charset, String malformedHex) throws IOException {
    String validLine = "{\"partition\":\"p\",\"value\":\"x\"}\n";
    byte[] content =
        Bytes.concat(
            ("\uFEFF" + validLine.repeat(2) + "{\"partition\":\"p\",\"value\":\"")
                .getBytes(charset),
            HexFormat.of().parseHex(malformedHex),
            ("100 mg\"}\n" + validLine).getBytes(charset));

    runCommand("import", "--dry-run", Files.write(directory.resolve("malformed"), content))
        .assertFailure("line 3 is not valid JSON in UTF-8 or UTF-16: it has a zero byte, or text");
  }

  @Test
  void importsALogWithoutEntries() throws IOException {
    Path file = writeFile("{'partition':'trimmed','entries':[]}");
    runOn(cluster, "import", file).parseJson();
    runOn(cluster, "import", file).parseJson();

    JsonNode record = runOn(cluster, "get", "trimmed").parseJson().at("/records/0");
    assertThat(record.get("kind").asString()).isEqualTo("log");
    assertThat(record.get("entries")).isEmpty();
  }

  @Test
  void refusesEmptyInput() throws IOException {
    runOn(cluster, "import", writeFile("\n")).assertFailure("has no records");
  }

  @Test
  void expiredIdReachesCommandLineClientAndHttp() throws Exception {
    String id = "00000000-0001-7000-8000-000000000000";
    runOn(cluster, "add", "expired", "--delta", "1", "--id", id).parseJson();
    runOn(cluster, "retention", "--set=59s").assertFailure("expected 60 to");
    runOn(cluster, "retention", "--set=60s", "--yes").parseJson();
    // The outcome is kept for the retention period after its commit.
    Thread.sleep(60_000);

    Result resend;
    int attemptCount = 0;
    do {
      Thread.sleep(100);
      resend = runOn(cluster, "add", "expired", "--delta", "1", "--id", id);
    } while (resend.exitCode() == 0 && ++attemptCount < 600);
    assertThat(resend.exitCode()).isEqualTo(4);
    assertThat(resend.output()).contains("\"error\":\"EXPIRED\"");
    assertThat(readValue("expired")).isEqualTo("1");
    assertThat(
            runOn(cluster, "retention", "--set=30d", "--yes")
                .parseJson()
                .get("retention_seconds")
                .asLong())
        .isEqualTo(30 * 86_400);

    try (var client = CedartxClient.connect(cluster.createClientOptions());
        var http = HttpClient.newHttpClient()) {
      assertThatThrownBy(() -> client.asBlocking().getStatus(TransactionIds.parseId(id)))
          .isInstanceOf(IdExpiredException.class);
      URI uri =
          URI.create("http://" + cluster.getEndpoints().getFirst() + "/v1/transactions/" + id);
      assertThat(
              http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.discarding())
                  .statusCode())
          .isEqualTo(410);
    }
  }

  @Test
  @DetectsMutation(
      name = "import-blind-overwrite",
      rule = "An import overwrites a key without a version condition.")
  void overwritesACounterThatChangesBeforeEachRequest() throws Exception {
    Key key = Steps.key("busy", "");
    try (var writer = CedartxClient.connect(cluster.createClientOptions())) {
      ClientOptions options =
          cluster
              .createClientOptions()
              .withInterceptor(
                  (request, next) -> {
                    writer.commit(writer.generateId("busy"), List.of(Steps.add(key, 1))).join();
                    return next.apply(request);
                  });
      try (var connection = new ClusterConnection(options, Duration.ofSeconds(20), 1);
          var progress = new Progress(new PrintWriter(Writer.nullWriter()), "import", 0)) {
        var batch =
            new ImportBatch(
                connection,
                new ImportClock(connection),
                ImportBatch.Action.OVERWRITE,
                new ImportBatch.Counts(),
                1 << 20);
        var content = KeyRecord.newBuilder().setKey(key).setKind(RecordKind.COUNTER).setCounter(-7);
        assertThat(batch.tryAddLine(new JsonRecords.Line(1, content.build()))).isTrue();
        assertThatCode(() -> batch.commitLines(progress)).doesNotThrowAnyException();
      }
    }
    assertThat(readValue("busy")).isEqualTo("-7");
  }

  /** An application changes two of the three values between the delayed commit and the next. */
  @ParameterizedTest
  @EnumSource(ImportBatch.Action.class)
  void shortensTheTimeToLiveOfUnchangedValuesAfterADelayedCommit(ImportBatch.Action action)
      throws Exception {
    String partition = "delayed-" + action;
    List<Key> keys =
        Stream.of("unchanged", "deleted", "replaced")
            .map(item -> Steps.key(partition, item))
            .toList();
    List<Step> changes =
        List.of(
            Steps.delete(keys.get(1), Versions.ANY),
            Steps.put(keys.get(2), ByteString.copyFromUtf8("new"), Versions.ANY));
    var commitCount = new AtomicInteger();
    try (var writer = CedartxClient.connect(cluster.createClientOptions())) {
      RequestInterceptor interceptor =
          (request, next) -> {
            int commitIndex = request.hasCommit() ? commitCount.getAndIncrement() : -1;
            if (commitIndex == 0) {
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
            } else if (commitIndex > 0 && request.getCommit().getStepsCount() == 2 * keys.size()) {
              writer.commit(writer.generateId(partition), changes).join();
            }
            return next.apply(request);
          };
      ClientOptions options = cluster.createClientOptions().withInterceptor(interceptor);
      try (var connection = new ClusterConnection(options, Duration.ofSeconds(60), 1);
          var progress = new Progress(new PrintWriter(Writer.nullWriter()), "import", 0)) {
        var counts = new ImportBatch.Counts();
        var batch =
            new ImportBatch(connection, new ImportClock(connection), action, counts, 1 << 20);
        long expiresAt = connection.fetchTimestamp() + Timestamps.toInterval(Duration.ofHours(1));
        for (Key key : keys) {
          var content =
              KeyRecord.newBuilder().setKey(key).setKind(RecordKind.VALUE).setExpiresAt(expiresAt);
          assertThat(batch.tryAddLine(new JsonRecords.Line(1, content.build()))).isTrue();
        }

        batch.commitLines(progress);

        var read = Request.newBuilder().setRead(ReadRequest.newBuilder().addAllKeys(keys));
        List<KeyRecord> stored = connection.execute(read.build()).getReadResult().getRecordsList();
        assertThat(stored.get(0).getExpiresAt() - stored.get(0).getVersion().getTimestamp())
            .isPositive()
            .isLessThan(Timestamps.toInterval(Duration.ofHours(1).minusSeconds(4)));
        assertThat(stored.get(1).getKind()).isEqualTo(RecordKind.ABSENT);
        assertThat(stored.get(2).getValue().toStringUtf8()).isEqualTo("new");
        assertThat(counts.written.sum()).isEqualTo(keys.size());
      }
    }
  }

  private static Path writeFile(String text) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "import", ".jsonl"), text.replace('\'', '"'));
  }

  private static Path writeValueLine(String partition, String value, long expiresAt)
      throws IOException {
    return writeFile(
        "{'partition':'%s','value':'%s','expires_at':%d}".formatted(partition, value, expiresAt));
  }

  private static String formatLog(String partition, String item, int entryCount) {
    return IntStream.range(0, entryCount)
        .mapToObj("{'value':'entry %d'}"::formatted)
        .collect(
            Collectors.joining(
                ",",
                "{'partition':'%s','item':'%s','kind':'log','entries':[".formatted(partition, item),
                "]}"));
  }

  private static String readValue(String partition) {
    return runOn(cluster, "get", partition).parseJson().at("/records/0/value").asString();
  }

  private static void assertCounts(
      Result result, long writtenCount, long unchangedCount, long skippedCount) {
    JsonNode report = result.parseJson();
    assertThat(List.of("written_count", "unchanged_count", "skipped_count"))
        .map(name -> report.get(name).asLong())
        .containsExactly(writtenCount, unchangedCount, skippedCount);
  }
}
