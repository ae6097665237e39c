package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.testing.Conditions;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MonitoredUploadTest {
  private static final int CONTENT_BYTES = 64 << 20;

  @Test
  void uploadThatThePeerDoesNotReadFailsAndClosesItsSocket() throws Exception {
    var upload =
        new MonitoredUpload(ByteString.copyFrom(new byte[CONTENT_BYTES]), Duration.ofSeconds(1));
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
      assertThatThrownBy(
              () ->
                  upload.sendRequest(
                      "file", () -> upload.openContent().transferTo(socket.getOutputStream())))
          .hasMessage("file: the upload has made no progress for 1 s");
      Conditions.waitUntil(socket::isClosed);
    }
  }

  @Test
  void returnsTheResultOfACompleteUpload() throws Exception {
    var upload =
        new MonitoredUpload(ByteString.copyFrom(new byte[CONTENT_BYTES]), Duration.ofMinutes(2));

    assertThat(
            upload.sendRequest(
                "file", () -> upload.openContent().transferTo(OutputStream.nullOutputStream())))
        .isEqualTo(CONTENT_BYTES);
  }
}
