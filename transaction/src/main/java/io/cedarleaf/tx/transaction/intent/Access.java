package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.storage.proto.Mutation;

/** How a transaction uses a key. */
public enum Access {
  CHECK,
  ADD,
  APPEND,
  EXCLUSIVE;

  /** Only accesses that commute may be validated on one key at the same time. */
  public boolean isCompatible(Access other) {
    return this == other && this != EXCLUSIVE;
  }

  public static Access of(Operation operation) {
    return switch (operation) {
      case CHECK -> CHECK;
      case ADD -> ADD;
      case APPEND -> APPEND;
      default -> EXCLUSIVE;
    };
  }

  static Access of(Mutation mutation) {
    if (mutation.getClears()) {
      return EXCLUSIVE;
    }
    return switch (mutation.getKind()) {
      case COUNTER -> ADD;
      case LOG -> APPEND;
      default -> EXCLUSIVE;
    };
  }
}
