package io.cedarleaf.tx.storage.wal;

import java.io.IOException;

/** The log of a group's only replica is damaged, so no peer can repair it. */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(String message) {
    super(message);
  }
}
