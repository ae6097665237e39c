package io.cedarleaf.tx.client;

/** The cluster did not serve the request by its deadline. If it was a commit, it did not apply. */
public final class UnavailableException extends CedartxException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    super(message);
  }
}
