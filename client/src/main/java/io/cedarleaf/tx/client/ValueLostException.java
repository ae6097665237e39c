package io.cedarleaf.tx.client;

/** A read has reached a value that was damaged beyond repair. Overwrite or delete its key. */
public final class ValueLostException extends CedartxException {
  private static final long serialVersionUID = 1;

  ValueLostException(String message) {
    super(message);
  }
}
