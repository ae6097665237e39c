package io.cedarleaf.tx.server.json;

import com.google.common.collect.ImmutableList;
import com.linecorp.armeria.common.HttpMethod;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The endpoints, each with its method, path and query parameters. */
public enum Route {
  COMMIT(HttpMethod.POST, "/v1/transactions/{id}/commit"),
  STAGE(
      HttpMethod.PUT, "/v1/transactions/{id}/steps/{index}", "lifetime_seconds", "index_inferred"),
  STAGE_STEPS(HttpMethod.POST, "/v1/transactions/{id}/stage", "lifetime_seconds", "index_inferred"),
  GET_STATUS(HttpMethod.POST, "/v1/transactions/{id}/status"),
  ABORT(HttpMethod.POST, "/v1/transactions/{id}/abort"),
  INSPECT(HttpMethod.GET, "/v1/transactions/{id}", "include_steps"),
  READ(HttpMethod.POST, "/v1/read"),
  SCAN(HttpMethod.POST, "/v1/scan"),
  LIST_FEEDS(HttpMethod.GET, "/v1/feeds"),
  CREATE_FEED(HttpMethod.POST, "/v1/feeds/{name}/create"),
  READ_FEED(HttpMethod.POST, "/v1/feeds/{name}/read"),
  ACKNOWLEDGE_FEED(HttpMethod.POST, "/v1/feeds/{name}/acknowledge"),
  DELETE_FEED(HttpMethod.POST, "/v1/feeds/{name}/delete"),
  GET_CLUSTER_MAP(HttpMethod.GET, "/v1/cluster");

  private static final ImmutableList<Route> ROUTES = ImmutableList.copyOf(values());

  public final HttpMethod method;
  public final String path;
  final ImmutableList<String> parameterNames;
  private final ImmutableList<String> segments;

  Route(HttpMethod method, String path, String... parameterNames) {
    this.method = method;
    this.path = path;
    this.parameterNames =
        ImmutableList.<String>builder().add("timeout_millis").add(parameterNames).build();
    this.segments = ImmutableList.copyOf(path.split("/", -1));
  }

  public static @Nullable Route findRoute(List<String> pathSegments) {
    for (Route route : ROUTES) {
      if (route.matchesPath(pathSegments)) {
        return route;
      }
    }
    return null;
  }

  static String describeRoutes() {
    return Arrays.stream(values())
        .map(route -> route.method + " " + route.path)
        .collect(Collectors.joining(", "));
  }

  private boolean matchesPath(List<String> pathSegments) {
    if (pathSegments.size() != segments.size()) {
      return false;
    }
    for (int index = 0; index < segments.size(); index++) {
      String segment = segments.get(index);
      if (!segment.startsWith("{") && !segment.equals(pathSegments.get(index))) {
        return false;
      }
    }
    return true;
  }
}
