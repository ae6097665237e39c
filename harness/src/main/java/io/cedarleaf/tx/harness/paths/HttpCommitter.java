package io.cedarleaf.tx.harness.paths;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Verify;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Step;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Commits over HTTP/1.1 as a client without routing would, to a random node. The newer HttpClient
 * needs so much CPU time that it limits the rate.
 */
final class HttpCommitter {
  private static final int MAX_SEND_COUNT = 3;

  private final JsonMapper mapper = new JsonMapper();
  private final List<String> endpoints;

  private record Reply(int statusCode, String body) {}

  HttpCommitter(List<String> endpoints, int clientCount) {
    this.endpoints = endpoints;
    // By default, only 5 idle connections to an endpoint stay open.
    System.setProperty("http.maxConnections", Integer.toString(clientCount));
  }

  /** Returns the commit timestamp. */
  long commitSteps(String id, List<Step> steps) throws IOException {
    ObjectNode body = mapper.createObjectNode();
    ArrayNode array = body.putArray("steps");
    for (Step step : steps) {
      ObjectNode node =
          array
              .addObject()
              .put("op", step.getOperation().name().toLowerCase(Locale.ROOT))
              .put("partition", step.getKey().getPartition())
              .put("item", step.getKey().getItem());
      if (step.getDelta() != 0) {
        node.put("delta", step.getDelta());
      } else {
        node.put("value", step.getValue().toStringUtf8());
      }
      if (step.hasExpectedVersion()) {
        node.put("expected_version", Versions.formatVersion(step.getExpectedVersion()));
      }
    }
    int index = ThreadLocalRandom.current().nextInt(endpoints.size());
    String url = "http://" + endpoints.get(index) + "/v1/transactions/" + id;
    byte[] content = mapper.writeValueAsBytes(body);
    Reply reply;
    int sendCount = 0;
    do {
      reply = postContent(url + "/commit", content);
    } while (reply.statusCode() == 503 && ++sendCount < MAX_SEND_COUNT);
    Verify.verify(reply.statusCode() == 200, "the commit failed: %s", reply.body());
    return Long.parseLong(mapper.readTree(reply.body()).get("commit_timestamp").asString());
  }

  private static Reply postContent(String url, byte[] content) throws IOException {
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(content);
    }
    int statusCode = connection.getResponseCode();
    try (InputStream input =
        statusCode == 200 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Reply(statusCode, new String(input.readAllBytes(), UTF_8));
    }
  }
}
