package io.cedarleaf.tx.server.json;

import com.google.common.net.PercentEscaper;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.grpc.Status;

/** Chooses the status code and headers of each reply. */
public final class HttpResponses {
  private static final PercentEscaper GRPC_MESSAGE_ESCAPER =
      new PercentEscaper(" -.,:;\"", /* plusForSpace= */ false);

  private HttpResponses() {}

  /** Returns the refusal of a whole call, in the protocol of request: JSON or gRPC. */
  public static HttpResponse refuseCall(HttpRequest request, RefusalCode code, String message) {
    return request.headers().get(HttpHeaderNames.CONTENT_TYPE, "").startsWith("application/grpc")
        ? HttpResponse.of(createGrpcError(code, message))
        : createError(getStatus(code), code.name(), message).toHttpResponse();
  }

  public static AggregatedHttpResponse createResponse(
      Route route, Response response, String clusterId) {
    byte[] body =
        route == Route.STAGE_STEPS && response.hasDigest()
            ? JsonResponses.formatDigests(response.getDigest())
            : JsonResponses.formatResponse(response, clusterId);
    return createJsonResponse(buildHeaders(route, response), body);
  }

  /** Returns the headers of response, without a content length. */
  public static ResponseHeadersBuilder buildHeaders(Route route, Response response) {
    HttpStatus status =
        switch (response.getBodyCase()) {
          case REFUSAL -> getStatus(response.getRefusal().getCode());
          case OUTCOME -> getStatus(route, response.getOutcome().getStatus());
          default -> HttpStatus.OK;
        };
    return buildHeaders(status);
  }

  public static AggregatedHttpResponse createError(HttpStatus status, String code, String message) {
    return createJsonResponse(buildHeaders(status), JsonResponses.formatError(code, message));
  }

  static ResponseHeaders createGrpcError(RefusalCode code, String message) {
    Status.Code status =
        switch (code) {
          case UNAUTHENTICATED -> Status.Code.UNAUTHENTICATED;
          case PERMISSION_DENIED -> Status.Code.PERMISSION_DENIED;
          case UNAVAILABLE -> Status.Code.UNAVAILABLE;
          default -> Status.Code.FAILED_PRECONDITION;
        };
    return ResponseHeaders.builder(HttpStatus.OK)
        .contentType(GrpcSerializationFormats.PROTO.mediaType())
        .addInt("grpc-status", status.value())
        .add("grpc-message", GRPC_MESSAGE_ESCAPER.escape(message))
        .endOfStream(true)
        .build();
  }

  public static AggregatedHttpResponse createMethodError(Route route, String method) {
    return createJsonResponse(
        buildHeaders(HttpStatus.METHOD_NOT_ALLOWED).set(HttpHeaderNames.ALLOW, route.method.name()),
        JsonResponses.formatError(
            "METHOD_NOT_ALLOWED",
            "method is %s; %s needs %s".formatted(method, route.path, route.method)));
  }

  public static AggregatedHttpResponse createRouteError(String path) {
    return createError(
        HttpStatus.NOT_FOUND,
        "UNKNOWN_ROUTE",
        "path %s is unknown; data routes: %s (percent-encode a \"/\" in an ID)"
            .formatted(JsonReader.abbreviateText(path), Route.describeRoutes()));
  }

  static HttpStatus getStatus(RefusalCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED -> HttpStatus.BAD_REQUEST;
      // Not 409, after which a client reruns the transaction under a new ID.
      case ID_REUSED, STEP_MISSING -> HttpStatus.UNPROCESSABLE_ENTITY;
      case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE;
      case DISK_FULL -> HttpStatus.INSUFFICIENT_STORAGE;
      case SNAPSHOT_EXPIRED, EXPIRED, VALUE_LOST, FEED_EXPIRED -> HttpStatus.GONE;
      case FEED_NOT_FOUND -> HttpStatus.NOT_FOUND;
      case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpStatus.FORBIDDEN;
      case WRONG_CLUSTER -> HttpStatus.PRECONDITION_FAILED;
      case REFUSAL_CODE_UNSPECIFIED, UNRECOGNIZED -> HttpStatus.INTERNAL_SERVER_ERROR;
    };
  }

  private static HttpStatus getStatus(Route route, TransactionStatus status) {
    if (status == TransactionStatus.UNKNOWN) {
      return HttpStatus.SERVICE_UNAVAILABLE;
    }
    // A stage request gets an outcome only if the transaction is final, so nothing was staged.
    boolean failed =
        route == Route.STAGE
            || route == Route.STAGE_STEPS
            || (route == Route.COMMIT && status != TransactionStatus.COMMITTED);
    return failed ? HttpStatus.CONFLICT : HttpStatus.OK;
  }

  private static ResponseHeadersBuilder buildHeaders(HttpStatus status) {
    ResponseHeadersBuilder headers =
        ResponseHeaders.builder(status)
            .contentType(MediaType.JSON_UTF_8)
            .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    if (status.equals(HttpStatus.TOO_MANY_REQUESTS)) {
      headers.setInt(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (status.equals(HttpStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return headers;
  }

  private static AggregatedHttpResponse createJsonResponse(
      ResponseHeadersBuilder headers, byte[] body) {
    return AggregatedHttpResponse.of(
        headers.contentLength(body.length).build(), HttpData.wrap(body));
  }
}
