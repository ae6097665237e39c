package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.file.IoBudget;
import org.jspecify.annotations.Nullable;

/** Suspends the pacing of an {@link IoBudget} while one kind of work is behind. Thread-safe. */
public final class BacklogSuspension {
  private final IoBudget budget;
  private IoBudget.@Nullable Suspension suspension;

  public BacklogSuspension(IoBudget budget) {
    this.budget = budget;
  }

  public synchronized void setBehind(boolean isBehind) {
    if (isBehind && suspension == null) {
      suspension = budget.suspendPacing();
    } else if (!isBehind && suspension != null) {
      suspension.close();
      suspension = null;
    }
  }
}
