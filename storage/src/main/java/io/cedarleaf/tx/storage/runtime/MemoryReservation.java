package io.cedarleaf.tx.storage.runtime;

import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one holder has charged to the memory budget. One thread at a time. */
public final class MemoryReservation {
  /** The reservations of one owner, such as a leadership, which all end with it. */
  public static final class Group {
    private final NodeMemoryBudget budget;

    /** Those that are not empty. */
    private final Set<MemoryReservation> reservations = new HashSet<>();

    private boolean closed;

    public Group(NodeMemoryBudget budget) {
      this.budget = budget;
    }

    /** Returns an empty reservation. */
    public MemoryReservation createReservation(Use use) {
      return new MemoryReservation(budget, use, this);
    }

    /** Releases all reservations, which then stay empty. */
    public void close() {
      List.copyOf(reservations).forEach(MemoryReservation::release);
      closed = true;
    }
  }

  private final NodeMemoryBudget budget;
  private final @Nullable Group group;
  private Use use;
  private long sizeBytes;

  /** Creates an empty reservation, which its holder must release. */
  public MemoryReservation(NodeMemoryBudget budget, Use use) {
    this(budget, use, null);
  }

  private MemoryReservation(NodeMemoryBudget budget, Use use, @Nullable Group group) {
    this.budget = budget;
    this.use = use;
    this.group = group;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns by how much all reservations of this use together may grow. */
  public long getFreeBytes() {
    return Math.max(0, budget.getFreeBytes(use));
  }

  /** Returns the size that all reservations of this use together may have. */
  public long getAvailableBytes() {
    return budget.getAvailableBytes(use);
  }

  /** Returns false, and changes nothing, if there is no room. A decrease always succeeds. */
  public boolean tryResize(long newBytes) {
    return tryResize(newBytes, newBytes);
  }

  /** Like tryResize, with the headroom of a holder of holderBytes. */
  boolean tryResize(long newBytes, long holderBytes) {
    if (newBytes <= sizeBytes) {
      forceResize(newBytes);
    } else if (!isClosed() && budget.tryCharge(use, newBytes - sizeBytes, holderBytes)) {
      setSize(newBytes);
    }
    return sizeBytes == newBytes;
  }

  /** For memory that cannot be refused. */
  public void forceResize(long newBytes) {
    if (newBytes != sizeBytes && !isClosed()) {
      budget.forceCharge(use, newBytes - sizeBytes);
      setSize(newBytes);
    }
  }

  public void release() {
    forceResize(0);
  }

  /** Moves the charge to newUse, which must be in the same share. */
  public void changeUse(Use newUse) {
    budget.release(use, sizeBytes);
    use = newUse;
    budget.forceCharge(use, sizeBytes);
  }

  private boolean isClosed() {
    return group != null && group.closed;
  }

  private void setSize(long newBytes) {
    if (group != null && newBytes == 0) {
      group.reservations.remove(this);
    } else if (group != null && sizeBytes == 0) {
      group.reservations.add(this);
    }
    sizeBytes = newBytes;
  }
}
