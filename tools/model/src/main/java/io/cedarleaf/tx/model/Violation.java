package io.cedarleaf.tx.model;

/** Thrown by a transition that violates an invariant. */
final class Violation extends RuntimeException {
  Violation(String invariant, String format, Object... arguments) {
    super(invariant + ": " + format.formatted(arguments), null, false, false);
  }
}
