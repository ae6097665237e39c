package io.cedarleaf.tx.server.monitoring;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import java.util.List;

/** The routes of the read-only status page. Its static files hold no data, and need no token. */
final class StatusPage {
  private static final String CHART_LIBRARY = "META-INF/resources/webjars/uplot/1.6.30/dist";

  /** With Trusted Types, the browser refuses to parse any string, such as a key, as HTML. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final ResponseHeaders DATA_HEADERS =
      ResponseHeaders.builder(HttpStatus.OK)
          .contentType(MediaType.JSON_UTF_8)
          .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
          .set(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
          .build();

  private static final HttpHeaders FILE_HEADERS =
      HttpHeaders.of(
          HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY,
          HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff",
          HttpHeaderNames.CACHE_CONTROL, "no-cache");

  private StatusPage() {}

  static void registerRoutes(ServerBuilder builder, ClusterReporter reporter) {
    HttpService redirect = (_, _) -> HttpResponse.ofRedirect("/status/");
    // mutation port-static-file-cache: replace `new StaticFiles(List.of("status", CHART_LIBRARY),
    // FILE_HEADERS)` with
    // `com.linecorp.armeria.server.file.FileService.builder(StatusPage.class.getClassLoader(),
    // CHART_LIBRARY).addHeaders(FILE_HEADERS).build()`
    builder
        .service("/", redirect)
        .service("/status", redirect)
        .serviceUnder("/status/", new StaticFiles(List.of("status", CHART_LIBRARY), FILE_HEADERS))
        .route()
        .get("/status.json")
        .build(
            (_, _) ->
                HttpResponse.of(
                    reporter
                        .getReportJson()
                        .thenApply(json -> HttpResponse.of(DATA_HEADERS, HttpData.ofUtf8(json)))));
  }
}
