package io.cedarleaf.tx.cli.paths;

import com.google.common.base.Verify;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Step;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Commits over HTTP/1.1 as a client without routing would: a random UUID, to a random node. */
final class HttpCommitter implements Saves.Committer, AutoCloseable {
  private static final int MAX_SEND_COUNT = 3;

  private final JsonMapper mapper = new JsonMapper();
  private final List<String> endpoints;

  /** One for each endpoint, because a client's single selector thread limits its throughput. */
  private final List<HttpClient> clients;

  HttpCommitter(List<String> endpoints) {
    this.endpoints = endpoints;
    clients =
        endpoints.stream()
            .map(_ -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build())
            .toList();
  }

  @Override
  public long commitSteps(List<Step> steps) throws IOException, InterruptedException {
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
    String url = "http://" + endpoints.get(index) + "/v1/transactions/" + UUID.randomUUID();
    var request =
        HttpRequest.newBuilder(URI.create(url + "/commit"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(mapper.writeValueAsBytes(body)));
    HttpResponse<String> response;
    int sendCount = 0;
    do {
      response = clients.get(index).send(request.build(), HttpResponse.BodyHandlers.ofString());
    } while (response.statusCode() == 503 && ++sendCount < MAX_SEND_COUNT);
    Verify.verify(response.statusCode() == 200, "the commit failed: %s", response.body());
    return Long.parseLong(mapper.readTree(response.body()).get("commit_timestamp").asString());
  }

  @Override
  public void close() {
    clients.forEach(HttpClient::close);
  }
}
