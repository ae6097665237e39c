package io.cedarleaf.tx.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends what a browser would send for another site to a node without authentication. */
class CrossSiteTest {
  private static final String TRUST_DISK = "/cedartx.v1.CedartxAdmin/TrustDisk";
  private static final String LOCAL_HOST = "Host: localhost";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory, 1, 1);
    cluster.start();
  }

  @AfterAll
  static void killCluster() throws Exception {
    cluster.processes.kill();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/transactions/a/abort",
        "/cedartx.v1.Cedartx/Execute",
        "/cedartx.v1.Cedartx/ExecuteStream",
        TRUST_DISK
      })
  void refusesOtherSitesOnEveryService(String path) throws IOException {
    for (String contentType : List.of("text/plain", "application/grpc", "application/grpc-web")) {
      for (String headers :
          List.of(
              LOCAL_HOST + "\r\nOrigin: http://site.example",
              LOCAL_HOST + "\r\nOrigin: null",
              LOCAL_HOST + "\r\nSec-Fetch-Site: cross-site",
              "Host: rebound.example\r\nOrigin: http://rebound.example")) {
        assertThat(sendPost(cluster.getEndpoint(0), path, headers, contentType))
            .as("%s, %s", headers, contentType)
            .startsWith("HTTP/1.1 403");
      }
    }
    assertThat(cluster.processes.getNode(0).getLogFile()).content().doesNotContain("operator");
  }

  @ParameterizedTest
  @ValueSource(strings = {"application/grpc-web", "application/grpc-web-text", "application/json"})
  void servesNoGrpcFormatForBrowsers(String contentType) throws IOException {
    assertThat(sendPost(cluster.getEndpoint(0), TRUST_DISK, LOCAL_HOST, contentType))
        .startsWith("HTTP/1.1 415");
  }

  @Test
  void peerPortClosesOnHttp() throws IOException {
    String address = cluster.processes.getPeerBindAddresses().getFirst();
    assertThat(sendPost(address, "/", LOCAL_HOST, "text/plain")).isEmpty();
  }

  /** Sends an empty gRPC message, and returns the version and status of the response. */
  private static String sendPost(String address, String path, String headers, String contentType)
      throws IOException {
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    try (var socket = new Socket(InetAddress.ofLiteral(Ports.HOST), port)) {
      socket.setSoTimeout(30_000);
      String request =
          "POST %s HTTP/1.1\r\n%s\r\nContent-Type: %s\r\n".formatted(path, headers, contentType)
              + "Content-Length: 5\r\nConnection: close\r\n\r\n\0\0\0\0\0";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
    }
  }
}
