package io.cedarleaf.tx.simulation;

/** A violated guarantee, an unexpected error on a node, or a missed liveness deadline. */
public final class SimulationFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  SimulationFailure(String message) {
    super(message);
  }

  SimulationFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
