package io.cedarleaf.tx.server.http;

import static io.cedarleaf.tx.server.json.JsonReader.abbreviateText;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.server.json.HttpResponses;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests that a browser sends on behalf of another site. Bodies are accepted under any
 * content type, so without this check a plain HTML form could commit a transaction.
 */
final class CrossSiteGuard implements DecoratingHttpServiceFunction {
  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    String violation = findViolation(context, request.headers());
    return violation == null
        ? delegate.serve(context, request)
        : HttpResponses.createError(HttpStatus.FORBIDDEN, "FORBIDDEN", violation).toHttpResponse();
  }

  private static @Nullable String findViolation(
      ServiceRequestContext context, RequestHeaders headers) {
    String site = headers.get(HttpHeaderNames.SEC_FETCH_SITE);
    // The status page links to that of other nodes. Its HTML holds no data, and forbids frames.
    boolean isLinkToStatusPage =
        headers.method() == HttpMethod.GET
            && context.path().equals("/status/")
            && "navigate".equals(headers.get(HttpHeaderNames.SEC_FETCH_MODE));
    if (site != null
        && !site.equals("same-origin")
        && !site.equals("none")
        && !isLinkToStatusPage) {
      return "Sec-Fetch-Site is \"%s\"; requests from other sites are refused"
          .formatted(abbreviateText(site));
    }
    String authority = Objects.requireNonNullElse(headers.authority(), "");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !Ascii.equalsIgnoreCase(
            origin, (context.sessionProtocol().isTls() ? "https://" : "http://") + authority)) {
      return "Origin is \"%s\"; requests from other sites are refused"
          .formatted(abbreviateText(origin));
    }
    // After DNS rebinding, a site's own name resolves to loopback and its requests are same-origin.
    // No browser speaks cleartext HTTP/2, so a gRPC client may use any name.
    // With TLS, the certificate does not match the site's name.
    if (context.sessionProtocol() != SessionProtocol.H2C
        && !context.sessionProtocol().isTls()
        && context.localAddress().getAddress().isLoopbackAddress()
        && !isLocalhostOrAddress(authority)) {
      return "Host is \"%s\"; on loopback it must be localhost or an IP address"
          .formatted(abbreviateText(authority));
    }
    return null;
  }

  private static boolean isLocalhostOrAddress(String authority) {
    try {
      String host = HostAndPort.fromString(authority).getHost();
      return Ascii.equalsIgnoreCase(host, "localhost") || InetAddresses.isInetAddress(host);
    } catch (IllegalArgumentException exception) {
      return false;
    }
  }
}
