package io.cedarleaf.tx.storage.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The memory that clients can make a node hold. A charge must leave headroom in proportion to the
 * size of its holder, so large holders are refused first and cannot starve small ones. Thread-safe.
 * See docs/flow-control.md.
 */
@SuppressWarnings("EnumOrdinal") // Indexes the counters.
public final class NodeMemoryBudget {
  public static final NodeMemoryBudget UNLIMITED = new NodeMemoryBudget(1L << 60);

  // mutation budget-headroom: replace `16` with `0`
  private static final int HEADROOM_FACTOR = 16;

  private static final int MAX_HEADROOM_DIVISOR = 3;

  /** One request may hold three charges at once, which must fit beside the headroom. */
  private static final int MAX_CHARGE_DIVISOR = 5;

  /** The copies of large data that exist while it is parsed, forwarded, logged or formatted. */
  private static final int COPY_COUNT = 4;

  /** Small requests spend an overload in a queue, where they exist once. */
  private static final int SINGLE_COPY_BYTES = 16 << 10;

  /** Staging leaves the headroom of such a holder, so it is refused before saves are. */
  private static final int STAGING_HOLDER_BYTES = 256 << 10;

  /**
   * The leaders on a replica's other nodes reserve the same room at the same time, and cannot see
   * this node's reservations.
   */
  private static final int STAGING_RESERVATION_FACTOR = 4;

  /** Below the staged share, so that one request can reserve at its home and at a participant. */
  private static final int MAX_STAGING_RESERVATION_DIVISOR = 4;

  /** What a charge is for. */
  public enum Use {
    /** Requests from their first byte to their response. */
    REQUESTS(1),
    /** Responses until the socket has taken them. */
    RESPONSES(1),
    /** Values that a read has loaded. */
    LOADS(1),
    /** The staged values of running commits. */
    COMMITS(1),
    /** The flow-control windows of streams that the node has stopped reading. */
    PAUSED_INPUT(5),
    /** The open transactions and staged intents of all replicas, which may last for hours. */
    STAGED(3),
    /** Reservations for the staging requests in progress. They count toward the share of STAGED. */
    STAGING(3);

    /** This use may take at most the limit divided by this. */
    private final int shareDivisor;

    Use(int shareDivisor) {
      this.shareDivisor = shareDivisor;
    }
  }

  private final long limitBytes;
  private final AtomicLongArray usedBytes = new AtomicLongArray(Use.values().length);
  private final AtomicLong refusalCount = new AtomicLong();
  private final AtomicLong commitRefusalCount = new AtomicLong();

  public NodeMemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A charge may be in either kind of memory, so the smaller one decides. */
  public static NodeMemoryBudget createForProcess(long maxHeapBytes, long maxDirectBytes) {
    return new NodeMemoryBudget(Math.min(maxHeapBytes, maxDirectBytes) / 3);
  }

  /** Returns the charge for processing sizeBytes of data. */
  public long estimateCharge(long sizeBytes) {
    return capCharge(sizeBytes + (COPY_COUNT - 1) * Math.max(0, sizeBytes - SINGLE_COPY_BYTES));
  }

  /** Limits an estimate, so that an unused budget of any size grants every legal request. */
  public long capCharge(long estimateBytes) {
    return Math.min(estimateBytes, limitBytes / MAX_CHARGE_DIVISOR);
  }

  /**
   * Charges sizeBytes, or returns false.
   *
   * @param holderBytes all that the request or call holds, including sizeBytes
   */
  public boolean tryCharge(Use use, long sizeBytes, long holderBytes) {
    if (usedBytes.addAndGet(use.ordinal(), sizeBytes) > limitBytes / use.shareDivisor) {
      refusalCount.incrementAndGet();
    } else if (checkHeadroom(getFreeBytes(), holderBytes)) {
      return true;
    }
    release(use, sizeBytes);
    return false;
  }

  /** Returns the reservation for a staging request that adds sizeBytes to each replica. */
  public long estimateStagingReservation(long sizeBytes) {
    return Math.min(
        STAGING_RESERVATION_FACTOR * sizeBytes, limitBytes / MAX_STAGING_RESERVATION_DIVISOR);
  }

  /**
   * Charges sizeBytes to STAGING, or returns false. Replicas then charge the steps by force. The
   * only request in progress needs just some room, so that every legal size passes on an idle node.
   *
   * @param heldBytes what the same request has reserved on this node already
   */
  public boolean tryReserveStaging(long sizeBytes, long heldBytes) {
    if (!tryCharge(Use.STAGING, sizeBytes, STAGING_HOLDER_BYTES)) {
      return false;
    }
    long reservedBytes = getUsedBytes(Use.STAGING) - heldBytes;
    if (reservedBytes <= sizeBytes
        ? !isStagedShareFull()
        : getUsedBytes(Use.STAGED) + reservedBytes <= getStagedShareBytes()) {
      return true;
    }
    refusalCount.incrementAndGet();
    release(Use.STAGING, sizeBytes);
    return false;
  }

  /** Returns whether this node's replicas must get no further staged steps. */
  public boolean isStagedShareFull() {
    return getUsedBytes(Use.STAGED) >= getStagedShareBytes();
  }

  private long getStagedShareBytes() {
    return limitBytes / Use.STAGED.shareDivisor;
  }

  /** Returns whether a holder of holderBytes may leave only freeBytes; if not, counts a refusal. */
  public boolean checkHeadroom(long freeBytes, long holderBytes) {
    if (freeBytes >= Math.min(HEADROOM_FACTOR * holderBytes, limitBytes / MAX_HEADROOM_DIVISOR)) {
      return true;
    }
    refusalCount.incrementAndGet();
    return false;
  }

  /** Charges memory that has passed {@link #checkHeadroom}, or that cannot be refused. */
  public void forceCharge(Use use, long sizeBytes) {
    usedBytes.addAndGet(use.ordinal(), sizeBytes);
  }

  public void release(Use use, long sizeBytes) {
    usedBytes.addAndGet(use.ordinal(), -sizeBytes);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes(Use use) {
    return usedBytes.get(use.ordinal());
  }

  /**
   * May be negative after forced charges. Staged steps above their share take no room from other
   * uses, since only commits and aborts can free them.
   */
  public long getFreeBytes() {
    long freeBytes = limitBytes + Math.max(0, getUsedBytes(Use.STAGED) - getStagedShareBytes());
    for (int index = 0; index < usedBytes.length(); index++) {
      freeBytes -= usedBytes.get(index);
    }
    return freeBytes;
  }

  /** A change of this count means that the budget is contended. */
  public long getRefusalCount() {
    return refusalCount.get();
  }

  /** Counts a commit, with its home on this node, that found no memory here or at a participant. */
  public void recordCommitRefusal() {
    commitRefusalCount.incrementAndGet();
  }

  public long getCommitRefusalCount() {
    return commitRefusalCount.get();
  }

  /** Returns the message of a refusal of subject, such as "the request". */
  public String describeShortage(String subject) {
    return "the node's memory budget of %d bytes has no room for %s; retry later"
        .formatted(limitBytes, subject);
  }
}
