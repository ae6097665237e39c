package io.cedarleaf.tx.api;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;

/** Describes the root causes of exceptions in error messages. */
public final class RootCauses {
  private RootCauses() {}

  /** Returns the root cause's message, or its class name if it has none, as a closed channel's. */
  public static String describeRootCause(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }
}
