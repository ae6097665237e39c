package io.cedarleaf.tx.server.http;

import com.linecorp.armeria.common.FlagsProvider;

/**
 * Turns off Armeria's caches that are keyed by the request path. A path holds a transaction ID, so
 * each request would miss, insert, evict and wake a maintenance thread. Armeria loads this class as
 * a service.
 */
public final class ArmeriaFlags implements FlagsProvider {
  private static final String OFF = "off";

  /** Above Armeria's defaults and below its system properties. */
  @Override
  public int priority() {
    return 0;
  }

  @Override
  public String routeCacheSpec() {
    return OFF;
  }

  @Override
  public String routeDecoratorCacheSpec() {
    return OFF;
  }

  @Override
  public String parsedPathCacheSpec() {
    return OFF;
  }
}
