package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.transaction.sbe.EffectType;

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

  static Access of(EffectType effect) {
    return switch (effect) {
      case CHECK -> CHECK;
      case DELTA -> ADD;
      case LOG_ENTRY -> APPEND;
      default -> EXCLUSIVE;
    };
  }
}
