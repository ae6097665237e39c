package io.cedarleaf.tx.storage.wal;

import java.io.IOException;

/** Durable log content is damaged or missing. The replicas must be rebuilt from their peers. */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptLogException(String message) {
    super(message);
  }
}
