package io.cedarleaf.tx.server.security;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.api.wire.RequestView;
import java.util.Locale;

/** What a token permits. Each right includes those before it. */
public enum Permission {
  /** Metrics only, which hold no data and no key names. */
  MONITOR,
  READ,
  WRITE,
  ADMIN;

  /** A longer maintenance request is refused without being decoded. */
  private static final int MAX_DESCRIPTION_BYTES = 256;

  /** A request type that is not listed needs ADMIN, so that a new one is never open by mistake. */
  static Permission getRequiredPermission(RequestView request) {
    return switch (request.getBodyCase()) {
      case READ, SCAN, INSPECT, GET_CLUSTER_MAP, LIST_FEEDS, READ_FEED -> READ;
      // A status query aborts a transaction that has no outcome yet.
      case COMMIT, STAGE, GET_STATUS, ABORT -> WRITE;
      case ACKNOWLEDGE_FEED -> canEndFeedOrBackup(request) ? ADMIN : WRITE;
      case MAINTENANCE -> isDescription(request) ? WRITE : ADMIN;
      default -> ADMIN;
    };
  }

  /** An acknowledgment for a continuous backup can release changes that its archive lacks. */
  private static boolean canEndFeedOrBackup(RequestView request) {
    try {
      AcknowledgeFeedRequest acknowledgment = request.decodeRequest().getAcknowledgeFeed();
      // mutation right-acknowledgment-fields: replace statement with `return false;`
      return acknowledgment.getExpectedDurableTimestamp() != 0
          || FeedRequests.isBackupFeed(acknowledgment.getName());
    } catch (InvalidRequestException e) {
      return true;
    }
  }

  /** An import needs the date from it. It changes nothing, and holds no data. */
  private static boolean isDescription(RequestView request) {
    try {
      return request.getBytes().getLength() <= MAX_DESCRIPTION_BYTES
          && request.decodeRequest().getMaintenance().hasDescribe();
    } catch (InvalidRequestException e) {
      return false;
    }
  }

  boolean includes(Permission other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
