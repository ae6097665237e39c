package io.cedarleaf.tx.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.TextFormat;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real server with a fake executor, and a client that sends exactly the given bytes. */
final class HttpFixture implements AutoCloseable {
  record Reply(int status, String headers, String body) {
    JsonNode parseJson() {
      return JsonMapper.shared().readTree(body);
    }
  }

  static final String CLUSTER_ID = "id-a";

  /** The requests that passed validation. */
  final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();

  final NodeMemoryBudget budget = new NodeMemoryBudget(192 << 20);

  private final Server server;
  private volatile Consumer<Consumer<Response>> responder;

  HttpFixture() throws IOException {
    setResponse("outcome { status: COMMITTED commit_timestamp: 4096 }");
    ServerBuilder builder =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            // It would also disconnect a client that does not read.
            .idleTimeoutMillis(0)
            .service("/other", (_, _) -> HttpResponse.of("other"));
    HttpApi.registerRoutes(
        builder,
        (request, _, callback) -> executeRequest(request, callback),
        budget,
        () -> ClusterMap.newBuilder().setClusterId(CLUSTER_ID).build());
    builder.decorator(new ClusterIdGuard(() -> CLUSTER_ID));
    server = builder.build();
    server.start().join();
  }

  int getPort() {
    return server.activeLocalPort();
  }

  void setResponse(String textFormat) throws IOException {
    Response response = TextFormat.parse(textFormat, Response.class);
    setResponder(callback -> callback.accept(response));
  }

  void setResponder(Consumer<Consumer<Response>> responder) {
    this.responder = responder;
  }

  /** Sends the head of a request with contentLength and then body, and reads nothing. */
  Socket startRequest(String methodAndTarget, int contentLength, byte[] body) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(4 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), getPort()));
    String head =
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
            .formatted(methodAndTarget, contentLength);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    socket.getOutputStream().write(body);
    return socket;
  }

  /** Sends what curl -d sends. */
  Reply sendRequest(String methodAndTarget, String body) throws IOException {
    return sendRequest(methodAndTarget, body.getBytes(UTF_8));
  }

  Reply sendRequest(String methodAndTarget, byte[] body) throws IOException {
    return sendRawRequest(
        methodAndTarget,
        "Host: localhost\nContent-Type: application/x-www-form-urlencoded\nContent-Length: "
            + body.length,
        body);
  }

  Reply sendRequestWithClusterId(String methodAndTarget, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    return sendRawRequest(
        methodAndTarget,
        "Host: localhost\ncedartx-cluster-id: %s\nContent-Length: %d"
            .formatted(CLUSTER_ID, bytes.length),
        bytes);
  }

  Reply sendRawRequest(String methodAndTarget, String headers, byte[] body) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), getPort())) {
      socket.setSoTimeout(30_000);
      String head = methodAndTarget + " HTTP/1.1\n" + headers + "\nConnection: close\n\n";
      socket.getOutputStream().write(head.replace("\n", "\r\n").getBytes(UTF_8));
      socket.getOutputStream().write(body);
      return readReply(new BufferedInputStream(socket.getInputStream()));
    }
  }

  /** Stops at the content length, because Armeria closes the connection only after 3 s. */
  private static Reply readReply(InputStream input) throws IOException {
    var data = new DataInputStream(input);
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) data.readByte());
    }
    Matcher length = Pattern.compile("(?i)content-length: (\\d+)").matcher(head);
    byte[] body =
        length.find() ? data.readNBytes(Integer.parseInt(length.group(1))) : data.readAllBytes();
    return new Reply(
        Integer.parseInt(head.substring(9, 12)), head.toString().strip(), new String(body, UTF_8));
  }

  @Override
  public void close() {
    // Waiting would add Netty's quiet period of 2 s to every test.
    var _ = server.closeAsync();
  }

  private void executeRequest(Request request, Consumer<Response> callback) {
    try {
      RequestValidator.validateRequest(request);
    } catch (InvalidRequestException exception) {
      callback.accept(Response.newBuilder().setRefusal(exception.toRefusal()).build());
      return;
    }
    Consumer<Consumer<Response>> currentResponder = responder;
    requests.add(request);
    currentResponder.accept(callback);
  }
}
