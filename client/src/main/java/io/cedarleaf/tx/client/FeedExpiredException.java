package io.cedarleaf.tx.client;

/** A change feed no longer retains the changes at a position. Start over with a new feed. */
public final class FeedExpiredException extends CedartxException {
  private static final long serialVersionUID = 1;

  FeedExpiredException(String message) {
    super(message);
  }
}
