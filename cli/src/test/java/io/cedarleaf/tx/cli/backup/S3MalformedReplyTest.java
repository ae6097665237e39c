package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Properties;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mock store that sends the same bytes after each request, and then closes the connection. */
class S3MalformedReplyTest {
  private static final String SUCCESS_PREFIX = "HTTP/1.1 200 OK\r\nConnection: close\r\n";

  private final Properties previousProperties = (Properties) System.getProperties().clone();
  private ServerSocket listener;
  private Target target;
  private volatile String reply = "";

  @BeforeEach
  void startStore() throws IOException {
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    System.setProperty("aws.maxAttempts", "1");
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::acceptConnections);
    URI endpoint = URI.create("http://127.0.0.1:" + listener.getLocalPort());
    target = S3Target.openTarget("s3://bucket/backup", endpoint, "us-east-1");
  }

  @AfterEach
  void stopStore() throws IOException {
    System.setProperties(previousProperties);
    listener.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "garbage\r\n\r\n",
        "HTTP/1.1",
        "HTTP/1.1 20",
        "HTTP/1.1 abc OK\r\n\r\n",
        "HTTP/1.1 -5 OK\r\n\r\n"
      })
  void malformedStatusLineIsAnOutageOfEveryRequest(String text) {
    reply = text;

    assertOutageOfDownloads();
    assertOutage(() -> target.hasFile("file"));
    assertOutage(() -> target.writeFile("file", "content"));
    assertOutage(() -> target.deleteFile("file"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "Content-Le",
        "Transfer-Encoding: chu",
        "Content-Length: -3\r\n\r\n",
        "Content-Length: 100\r\n\r\n<a>",
        "Last-Modified: x\r\nContent-Length: 3\r\n\r\n<a>",
        "Transfer-Encoding: chunked\r\n\r\nzz\r\n",
        "Transfer-Encoding: chunked\r\n\r\n10\r\n<a>"
      })
  void truncatedOrMalformedSuccessIsAnOutageAndNoEmptyResult(String text) {
    reply = SUCCESS_PREFIX + text;

    assertOutageOfDownloads();
  }

  @Test
  void onlyATruncatedNotFoundIsAnOutage() throws IOException {
    String prefix = "HTTP/1.1 404 Not Found\r\nConnection: close\r\n";
    String body = "<Error><Code>NoSuchKey</Code></Error>";
    String header = prefix + "Content-Length: " + body.length() + "\r\n\r\n";
    reply = prefix + "Content-Le";
    assertOutageOfDownloads();
    reply = header + "<Error><Co";
    assertOutageOfDownloads();

    reply = header + body;
    assertThat(target.readFile("file", 100)).isNull();
    reply = prefix + "Content-Length: 0\r\n\r\n";
    assertThatThrownBy(target::listFiles).isNotInstanceOf(S3Target.OutageException.class);
  }

  @Test
  void listingWithoutAKeyIsAnIoError() {
    reply = SUCCESS_PREFIX + "\r\n<a><Contents><b/></Contents></a>";

    assertThatThrownBy(target::listFiles).isInstanceOf(IOException.class);
  }

  @Test
  void readsEmptyFilesAndBodiesThatEndWithTheConnection() throws IOException {
    reply = SUCCESS_PREFIX + "Content-Length: 0\r\n\r\n";
    assertThat(target.readFile("file", 100)).isEmpty();
    reply = SUCCESS_PREFIX + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
    assertThat(target.readFile("file", 100)).isEmpty();
    reply = SUCCESS_PREFIX + "\r\ncontent";
    assertThat(target.readFile("file", 100)).asString(ISO_8859_1).isEqualTo("content");
  }

  @Test
  void refusalIsNoOutage() {
    reply = "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

    assertThatThrownBy(() -> target.deleteFile("file"))
        .isNotInstanceOf(S3Target.OutageException.class)
        .matches(failure -> failure instanceof IOException cause && target.isWriteDenied(cause));
  }

  private void assertOutageOfDownloads() {
    assertOutage(() -> target.readFile("file", 100));
    assertOutage(target::listFiles);
  }

  private static void assertOutage(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOf(S3Target.OutageException.class)
        .hasMessageContaining("s3://bucket/backup");
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofVirtual().start(() -> answerRequest(socket));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private void answerRequest(Socket socket) {
    try (socket;
        var input =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))) {
      String line;
      do {
        line = input.readLine();
      } while (line != null && !line.isEmpty());
      socket.getOutputStream().write(reply.getBytes(ISO_8859_1));
      socket.shutdownOutput();
      // Closing a socket with unread bytes would reset the connection.
      input.transferTo(Writer.nullWriter());
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }
}
