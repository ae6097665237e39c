package io.cedarleaf.tx.client;

/** The base of all failures except {@link io.cedarleaf.tx.api.InvalidRequestException}. */
public abstract class CedartxException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CedartxException(String message) {
    // The stack trace would show only the client's thread, and makes shedding load expensive.
    super(message, null, /* enableSuppression= */ true, /* writableStackTrace= */ false);
  }
}
