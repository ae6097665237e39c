package io.cedarleaf.tx.server.security;

import io.cedarleaf.tx.api.proto.Request;
import java.util.Locale;

/** What a token permits. Each right includes those before it. */
public enum Permission {
  /** Metrics only, which hold no data and no key names. */
  MONITOR,
  READ,
  WRITE,
  ADMIN;

  /** A request type that is not listed needs ADMIN, so that a new one is never open by mistake. */
  static Permission getRequiredPermission(Request.BodyCase requestType) {
    return switch (requestType) {
      case READ, SCAN, INSPECT, GET_CLUSTER_MAP, LIST_FEEDS, READ_FEED -> READ;
      // A status query aborts a transaction that has no outcome yet.
      case COMMIT, STAGE, GET_STATUS, ABORT, ACKNOWLEDGE_FEED -> WRITE;
      default -> ADMIN;
    };
  }

  boolean includes(Permission other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
