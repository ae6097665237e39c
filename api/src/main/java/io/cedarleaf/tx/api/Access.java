package io.cedarleaf.tx.api;

/** How a transaction uses a key. */
public enum Access {
  CHECK,
  ADD,
  APPEND,
  EXCLUSIVE;

  /** Only accesses that commute may be validated on one key at the same time. */
  public boolean isCompatible(Access other) {
    // mutation transaction-compatibility: replace `this == other` with `other != EXCLUSIVE`
    return this == other && this != EXCLUSIVE;
  }
}
