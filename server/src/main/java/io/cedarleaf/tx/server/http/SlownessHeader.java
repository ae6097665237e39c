package io.cedarleaf.tx.server.http;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.proto.Slowness;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Marks the responses of a slow node, so that clients that do not route to leaders can avoid it.
 *
 * @param slownessSupplier returns null unless the node is slow
 */
public record SlownessHeader(Supplier<@Nullable Slowness> slownessSupplier)
    implements DecoratingHttpServiceFunction {
  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    Slowness slowness = slownessSupplier.get();
    if (slowness != null) {
      context.setAdditionalResponseHeader(
          Headers.SLOW_RESOURCE, slowness.getResource().name().toLowerCase(Locale.ROOT));
    }
    return delegate.serve(context, request);
  }
}
