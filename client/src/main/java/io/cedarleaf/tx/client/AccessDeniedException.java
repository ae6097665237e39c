package io.cedarleaf.tx.client;

/** The credentials are missing or not accepted, or the token lacks the right for the request. */
public final class AccessDeniedException extends CedartxException {
  private static final long serialVersionUID = 1;

  AccessDeniedException(String message) {
    super(message);
  }
}
