package io.cedarleaf.tx.client;

/** After a resume without a step count, a write may repeat one that an earlier resume staged. */
public final class AmbiguousResumeException extends CedartxException {
  private static final long serialVersionUID = 1;

  AmbiguousResumeException(String message) {
    super(message);
  }
}
