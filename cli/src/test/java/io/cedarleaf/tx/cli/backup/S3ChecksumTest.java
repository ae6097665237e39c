package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.Server;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mock store that demands a checksum for each upload, as a bucket with Object Lock does. */
class S3ChecksumTest {
  private static final String ROLE_KEY_ID = "role-key";

  @TempDir Path directory;
  private final Properties previousProperties = (Properties) System.getProperties().clone();
  private final Queue<AggregatedHttpRequest> uploads = new ConcurrentLinkedQueue<>();
  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .maxRequestLength(0)
          .requestTimeoutMillis(0)
          .serviceUnder(
              "/",
              (_, request) -> HttpResponse.of(request.aggregate().thenApply(this::createResponse)))
          .build();
  private URI endpoint;

  @BeforeEach
  void startServer() {
    server.start().join();
    endpoint = URI.create("http://127.0.0.1:" + server.activeLocalPort());
  }

  @AfterEach
  void stopServer() {
    System.setProperties(previousProperties);
    var _ = server.closeAsync();
  }

  @Test
  void uploadsToStoreThatDemandsChecksum() throws IOException {
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    Target target = S3Target.openTarget("s3://bucket/backup", endpoint, "us-east-1");

    target.writeFile("file", "content");
    target.writeFileIfAbsent("new", "content");
    target.writeFile("large", "x".repeat(17 << 20));

    assertThat(uploads).hasSize(4);

    new TargetOptions().openLocation(target.formatLocation()).writeFile("other", "content");
    assertThat(uploads).hasSize(5);
  }

  @Test
  void uploadBuffersOneCopyOfAPart() throws IOException {
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    Target target = S3Target.openTarget("s3://bucket/backup", endpoint, "us-east-1");
    target.writeFile("first", "loads the classes");
    byte[] frame = new byte[100_000];
    int frameCount = 160;
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    try (Target.PendingFile file = target.createFile("file")) {
      for (int count = 0; count < frameCount; count++) {
        file.write(frame);
      }
      file.publishFile();
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(3L * frameCount * frame.length / 2);
  }

  @Test
  void uploadsWithTheRoleOfAProfile() throws IOException {
    assumeTrue(System.getenv("AWS_ACCESS_KEY_ID") == null, "the variable overrides any profile");
    String profiles =
        """
        [profile base]
        aws_access_key_id = test
        aws_secret_access_key = test
        [profile backup]
        role_arn = arn:aws:iam::123456789012:role/backup
        source_profile = base
        region = us-east-1
        """;
    System.setProperty(
        "aws.configFile", Files.writeString(directory.resolve("config"), profiles).toString());
    System.setProperty("aws.sharedCredentialsFile", directory.resolve("absent").toString());
    System.setProperty("aws.profile", "backup");
    // With these two, the SDK contacts only the mock.
    System.setProperty("aws.endpointUrlSts", endpoint.toString());
    System.setProperty("aws.disableEc2Metadata", "true");

    S3Target.openTarget("s3://bucket/backup", endpoint, "us-east-1").writeFile("file", "content");

    assertThat(uploads)
        .singleElement()
        .matches(upload -> upload.headers().get("authorization", "").contains(ROLE_KEY_ID));
  }

  private HttpResponse createResponse(AggregatedHttpRequest request) {
    if (request.contentUtf8().startsWith("Action=AssumeRole")) {
      return createXml(
          HttpStatus.OK,
          """
          <AssumeRoleResponse><AssumeRoleResult><Credentials>
          <AccessKeyId>%s</AccessKeyId><SecretAccessKey>test</SecretAccessKey>
          <SessionToken>test</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
          </Credentials><AssumedRoleUser>
          <Arn>arn:aws:sts::123456789012:assumed-role/backup/test</Arn>
          </AssumedRoleUser></AssumeRoleResult></AssumeRoleResponse>"""
              .formatted(ROLE_KEY_ID));
    }
    if (request.method() != HttpMethod.PUT) {
      return createXml(HttpStatus.OK, "<Result><UploadId>upload</UploadId></Result>");
    }
    if (!request.headers().contains("content-md5")) {
      return createXml(
          HttpStatus.BAD_REQUEST,
          "<Error><Code>InvalidRequest</Code><Message>no checksum</Message></Error>");
    }
    uploads.add(request);
    return HttpResponse.of(HttpStatus.OK);
  }

  private static HttpResponse createXml(HttpStatus status, String body) {
    return HttpResponse.of(status, MediaType.APPLICATION_XML_UTF_8, body);
  }
}
