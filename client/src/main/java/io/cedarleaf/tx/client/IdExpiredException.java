package io.cedarleaf.tx.client;

/**
 * The ID is older than the outcome retention period. It will not be applied, but it may have been
 * applied earlier, so a rerun under a new ID can apply it twice.
 */
public final class IdExpiredException extends CedartxException {
  private static final long serialVersionUID = 1;

  IdExpiredException(String message) {
    super(message);
  }
}
