package io.cedarleaf.tx.cli.backup;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A target in an S3-compatible object store.
 *
 * @param prefix empty, or ending with a slash
 */
record S3Target(S3Client client, String bucket, String prefix) implements Target {
  static final String SCHEME = "s3://";

  /** An object has at most 10,000 parts, and so 156 GiB. */
  private static final int PART_BYTES = 16 << 20;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Exceeds the client's timeout of 30 s for each read, which bounds all other requests. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(45);

  private static final List<Integer> UNSUPPORTED_CONDITION_STATUSES = List.of(400, 501);

  /** The store is unreachable or overloaded, or has failed. The request itself may be right. */
  static final class OutageException extends IOException {
    private static final long serialVersionUID = 1;

    OutageException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** Parses s3://BUCKET/PREFIX. */
  static Target openTarget(String url, URI endpoint, String region) {
    List<String> segments =
        Splitter.on('/').omitEmptyStrings().splitToList(url.substring(SCHEME.length()));
    if (segments.isEmpty()) {
      throw new CommandException(
          "\"%s\" names no bucket; expected s3://BUCKET/PREFIX".formatted(url));
    }
    S3Client client =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .overrideConfiguration(
                overrides -> overrides.addExecutionInterceptor(new S3ReplyInterceptor()))
            .endpointOverride(endpoint)
            .region(Region.of(region))
            .forcePathStyle(true)
            .credentialsProvider(
                AwsCredentialsProviderChain.of(
                    SystemPropertyCredentialsProvider.create(),
                    EnvironmentVariableCredentialsProvider.create(),
                    ProfileCredentialsProvider.create()))
            // Many stores lack the SDK's checksums, so each upload has a Content-MD5 instead.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .build();
    return new S3Target(
        client,
        segments.getFirst(),
        segments.stream().skip(1).map(segment -> segment + "/").collect(Collectors.joining()));
  }

  @Override
  public Target resolveDirectory(String name) {
    return new S3Target(client, bucket, prefix + CharMatcher.is('/').trimTrailingFrom(name) + "/");
  }

  @Override
  public List<String> listFilesAfter(String startAfter) throws IOException {
    return callStore("", () -> streamNames(startAfter).sorted().toList());
  }

  @Override
  public boolean isEmpty() throws IOException {
    return callStore("", () -> streamNames("").findAny().isEmpty());
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    try {
      callStore(
          name, () -> client.headObject(request -> request.bucket(bucket).key(prefix + name)));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return new Download(
        name,
        callStore(
            name, () -> client.getObject(request -> request.bucket(bucket).key(prefix + name))));
  }

  @Override
  public PendingFile createFile(String name) {
    return new Upload(name);
  }

  @Override
  public void writeFileIfAbsent(String name, String content) throws IOException {
    try {
      callStore(
          name,
          () ->
              client.putObject(
                  request ->
                      request
                          .bucket(bucket)
                          .key(prefix + name)
                          .ifNoneMatch("*")
                          .contentMD5(computeMd5(ByteString.copyFromUtf8(content))),
                  RequestBody.fromString(content)));
    } catch (IOException exception) {
      if (hasFile(name)) {
        return;
      }
      if (!(exception.getCause() instanceof S3Exception refusal)
          || !UNSUPPORTED_CONDITION_STATUSES.contains(refusal.statusCode())) {
        throw exception;
      }
      writeFile(name, content);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    callStore(
        name, () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public boolean isWriteDenied(IOException failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof S3Exception refusal
                    && refusal.statusCode() == HttpURLConnection.HTTP_FORBIDDEN);
  }

  /** Returns three lines: the URL, the endpoint and the region. */
  @Override
  public String formatLocation() {
    S3ServiceClientConfiguration configuration = client.serviceClientConfiguration();
    return String.join(
        "\n",
        toString(),
        configuration.endpointOverride().orElseThrow().toString(),
        configuration.region().id());
  }

  @Override
  public String toString() {
    return SCHEME + CharMatcher.is('/').trimTrailingFrom(bucket + "/" + prefix);
  }

  /** Omits the empty objects with which some tools mark a directory. */
  private Stream<String> streamNames(String startAfter) {
    return client
        .listObjectsV2Paginator(
            request ->
                request
                    .bucket(bucket)
                    .prefix(prefix)
                    .startAfter(startAfter.isEmpty() ? null : prefix + startAfter))
        .contents()
        .stream()
        .filter(object -> !object.key().endsWith("/"))
        .map(object -> object.key().substring(prefix.length()));
  }

  private <T> T callStore(String name, Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(formatPath(name));
    } catch (RuntimeException exception) {
      String message = formatPath(name) + ": " + exception.getMessage();
      throw isOutage(exception)
          ? new OutageException(message, exception)
          : new IOException(message, exception);
    }
  }

  /** A bucket with Object Lock refuses an upload without a checksum. */
  private static String computeMd5(ByteString content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      content.asReadOnlyByteBufferList().forEach(digest::update);
      return Base64.getEncoder().encodeToString(digest.digest());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static boolean isOutage(RuntimeException exception) {
    if (exception instanceof S3Exception refusal) {
      return refusal.statusCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
          || refusal.isThrottlingException()
          || S3ReplyInterceptor.isInvalidReply(refusal);
    }
    return Throwables.getCausalChain(exception).stream()
        .anyMatch(
            cause ->
                S3ReplyInterceptor.isInvalidReply(cause)
                    || cause instanceof SocketException
                    || cause instanceof SocketTimeoutException
                    || cause instanceof UnknownHostException);
  }

  /** Reports a body that ends early or is malformed as an outage. */
  private final class Download extends FilterInputStream {
    private final String name;

    Download(String name, InputStream body) {
      super(body);
      this.name = name;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return readNBytes(bytes, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      try {
        return super.read(bytes, offset, length);
      } catch (IOException | SdkException | UncheckedIOException exception) {
        throw new OutageException(formatPath(name) + ": " + exception.getMessage(), exception);
      }
    }
  }

  /** Sends a small file in one request, and a larger one in parts as it is written. */
  private final class Upload extends PendingFile {
    private final String name;
    private final List<CompletedPart> parts = new ArrayList<>();

    /** A rope of small arrays, so that a part takes only its own size of the heap. */
    private ByteString buffer = ByteString.EMPTY;

    /** Null unless an upload in parts is unfinished. */
    private @Nullable String uploadId;

    Upload(String name) {
      this.name = name;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      // Some stores require parts of equal size.
      for (int written = 0; written < length; ) {
        if (buffer.size() == PART_BYTES) {
          uploadPart();
        }
        int count = Ints.min(length - written, PART_BYTES - buffer.size(), MAX_CHUNK_BYTES);
        buffer = buffer.concat(ByteString.copyFrom(bytes, offset + written, count));
        written += count;
      }
    }

    @Override
    void publishFile() throws IOException {
      if (uploadId == null) {
        sendBuffer(
            (body, md5) ->
                client.putObject(
                    request -> request.bucket(bucket).key(prefix + name).contentMD5(md5), body));
        return;
      }
      uploadPart();
      callStore(
          name,
          () ->
              client.completeMultipartUpload(
                  request ->
                      request
                          .bucket(bucket)
                          .key(prefix + name)
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts))));
      uploadId = null;
    }

    @Override
    public void close() throws IOException {
      if (uploadId != null) {
        callStore(
            name,
            () ->
                client.abortMultipartUpload(
                    request -> request.bucket(bucket).key(prefix + name).uploadId(uploadId)));
        uploadId = null;
      }
    }

    private void uploadPart() throws IOException {
      if (uploadId == null) {
        uploadId =
            callStore(
                    name,
                    () ->
                        client.createMultipartUpload(
                            request -> request.bucket(bucket).key(prefix + name)))
                .uploadId();
      }
      int number = parts.size() + 1;
      String tag =
          sendBuffer(
                  (body, md5) ->
                      client.uploadPart(
                          request ->
                              request
                                  .bucket(bucket)
                                  .key(prefix + name)
                                  .uploadId(uploadId)
                                  .partNumber(number)
                                  .contentMD5(md5),
                          body))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
    }

    private <T> T sendBuffer(BiFunction<RequestBody, String, T> request) throws IOException {
      String md5 = computeMd5(buffer);
      var upload = new MonitoredUpload(buffer, STALL_TIMEOUT);
      RequestBody body =
          RequestBody.fromContentProvider(
              upload::openContent, buffer.size(), "application/octet-stream");
      buffer = ByteString.EMPTY;
      return upload.sendRequest(
          formatPath(name), () -> callStore(name, () -> request.apply(body, md5)));
    }
  }
}
