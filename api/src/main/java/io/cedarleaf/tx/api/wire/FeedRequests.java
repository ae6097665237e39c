package io.cedarleaf.tx.api.wire;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;
import static io.cedarleaf.tx.api.Limits.checkLimit;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkKnownFields;
import static java.lang.Integer.toUnsignedLong;

import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.util.regex.Pattern;

/** Validates and routes the requests that concern change feeds. */
public final class FeedRequests {
  /** Ends the refusal of a deletion that a concurrent creation has superseded. Clients match it. */
  public static final String SUPERSEDED_DELETION_SUFFIX =
      "repeat the deletion with a new observed_timestamp";

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** The names that a continuous backup gives its feed. */
  private static final Pattern BACKUP_NAME_PATTERN = Pattern.compile("backup-[0-9a-f]{8}");

  private FeedRequests() {}

  public static boolean isBackupFeed(String name) {
    return BACKUP_NAME_PATTERN.matcher(name).matches();
  }

  /** Returns whether response refuses a deletion that needs a new observed_timestamp. */
  public static boolean isSupersededDeletion(Response response) {
    return response.getRefusal().getCode() == RefusalCode.INVALID_ARGUMENT
        && response.getRefusal().getMessage().endsWith(SUPERSEDED_DELETION_SUFFIX);
  }

  /** Returns the observed_timestamp of a creation or deletion, or else 0. */
  public static long getObservedTimestamp(Request request) {
    return request.hasCreateFeed()
        ? request.getCreateFeed().getObservedTimestamp()
        : request.getDeleteFeed().getObservedTimestamp();
  }

  public static boolean isFeedRequest(Request.BodyCase type) {
    return switch (type) {
      case CREATE_FEED, DELETE_FEED, LIST_FEEDS, READ_FEED, ACKNOWLEDGE_FEED -> true;
      default -> false;
    };
  }

  /**
   * Any node can serve request. A read goes to a slot of its own part, and the parts of a feed go
   * to consecutive slots, so that their pages are merged on different loops. So are the intervals
   * of one part.
   */
  public static int getSlot(Request request) {
    ReadFeedRequest read = request.getReadFeed();
    String suffix = read.getMaxTimestamp() == 0 ? "" : "/" + read.getMaxTimestamp();
    int slot = Sharding.getSlot(read.getName() + suffix) / 2;
    if (FeedPosition.isSymbolic(read.getPosition())) {
      return slot;
    }
    try {
      FeedPosition position = FeedPosition.decodePosition(read.getPosition());
      return slot - slot % position.partCount() + position.part();
    } catch (InvalidRequestException exception) {
      return slot; // The node refuses the request.
    }
  }

  /** Returns false for a symbolic or malformed position. */
  public static boolean isInSnapshot(String position) {
    try {
      return !FeedPosition.isSymbolic(position)
          && FeedPosition.decodePosition(position).snapshot() != null;
    } catch (InvalidRequestException exception) {
      return false;
    }
  }

  static void validateRequest(Request request) {
    RequestValidator.checkNotNegative("observed_timestamp", getObservedTimestamp(request));
    if (request.hasCreateFeed()) {
      validateCreation(request.getCreateFeed());
    } else if (request.hasDeleteFeed()) {
      checkKnownFields("delete_feed", request.getDeleteFeed());
      validateName(request.getDeleteFeed().getName());
    } else if (request.hasReadFeed()) {
      ReadFeedRequest read = request.getReadFeed();
      checkKnownFields("read_feed", read);
      validateName(read.getName());
      checkLimit("part", toUnsignedLong(read.getPart()), Limits.MAX_FEED_PART_COUNT - 1);
      checkLimit("size_bytes", toUnsignedLong(read.getSizeBytes()), Limits.MAX_FEED_PAGE_BYTES);
      validateInterval(read);
    } else if (request.hasAcknowledgeFeed()) {
      checkKnownFields("acknowledge_feed", request.getAcknowledgeFeed());
      validateName(request.getAcknowledgeFeed().getName());
      RequestValidator.checkPresent(
          "position", !request.getAcknowledgeFeed().getPosition().isEmpty());
      RequestValidator.checkNotNegative(
          "expected_durable_timestamp", request.getAcknowledgeFeed().getExpectedDurableTimestamp());
    } else {
      checkKnownFields("list_feeds", request.getListFeeds());
    }
  }

  private static void validateInterval(ReadFeedRequest read) {
    if (read.getAfterTimestamp() == 0 && read.getMaxTimestamp() == 0 && !read.getResolveOnly()) {
      return;
    }
    RequestValidator.checkNotNegative("after_timestamp", read.getAfterTimestamp());
    RequestValidator.checkNotNegative("max_timestamp", read.getMaxTimestamp());
    checkLimit("max_timestamp", read.getMaxTimestamp(), Long.MAX_VALUE - 1);
    if (read.getResolveOnly()
        ? read.getAfterTimestamp() != 0 || read.getMaxTimestamp() != 0
        : read.getAfterTimestamp() >= read.getMaxTimestamp()) {
      throw createInvalid(
          "after_timestamp is %d and max_timestamp is %d; expected a lower after_timestamp, or neither with resolve_only"
              .formatted(read.getAfterTimestamp(), read.getMaxTimestamp()));
    }
    if (FeedPosition.isSymbolic(read.getPosition()) || isInSnapshot(read.getPosition())) {
      throw createInvalid(
          "max_timestamp and resolve_only need the position of a page or transaction after the snapshot");
    }
  }

  private static void validateCreation(CreateFeedRequest creation) {
    checkKnownFields("create_feed", creation);
    validateName(creation.getName());
    checkLimit("part_count", toUnsignedLong(creation.getPartCount()), Limits.MAX_FEED_PART_COUNT);
    long lagSeconds = toUnsignedLong(creation.getMaxLagSeconds());
    checkLimit("max_lag_seconds", lagSeconds, Limits.MAX_FEED_LAG_SECONDS);
    if (lagSeconds != 0 && lagSeconds < Limits.MIN_FEED_LAG_SECONDS) {
      throw createInvalid(
          "max_lag_seconds is %d; the minimum is %d"
              .formatted(lagSeconds, Limits.MIN_FEED_LAG_SECONDS));
    }
  }

  private static void validateName(String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw createInvalid(
          "name is \"%.80s\"; expected 1 to 64 ASCII letters, digits, \".\", \"_\" or \"-\", starting with a letter or a digit"
              .formatted(name));
    }
  }
}
