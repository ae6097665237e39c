package io.cedarleaf.tx.server.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The charges of one gRPC call or HTTP request for the data that it is transferring. They end with
 * the call. While the budget is contended, a call whose client is stalled is aborted. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Indexes the counters.
public final class CallMemory {
  private static final long CHECK_INTERVAL_MILLIS = 2_000;

  /** Between two checks, a client must transfer the call's charge divided by this. */
  private static final int MIN_PROGRESS_DIVISOR = 16;

  private static final AttributeKey<CallMemory> ATTRIBUTE =
      AttributeKey.valueOf(CallMemory.class, "memory");

  private static final Use[] USES = Use.values();

  private final ServiceRequestContext context;
  private final NodeMemoryBudget budget;
  private final long[] chargedBytes = new long[USES.length];
  private final Future<?> checks;

  /** What the client must still transfer before the next check. */
  private long dueBytes;

  private long lastRefusalCount;
  private long lastTransferNanos = System.nanoTime();
  private boolean processing;
  private boolean aborted;
  private boolean ended;

  private CallMemory(ServiceRequestContext context, NodeMemoryBudget budget) {
    this.context = context;
    this.budget = budget;
    checks =
        context
            .eventLoop()
            .withoutContext()
            .scheduleWithFixedDelay(
                this::abortIfStalled, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, MILLISECONDS);
  }

  /** Must be called on the call's thread. */
  public static CallMemory open(ServiceRequestContext context, NodeMemoryBudget budget) {
    var memory = new CallMemory(context, budget);
    var _ = context.log().whenComplete().thenRun(memory::endCall);
    context.setAttr(ATTRIBUTE, memory);
    return memory;
  }

  /** Returns whether the service of a call charges the data that it transfers. */
  public static boolean isOpen(ServiceRequestContext context) {
    return context.hasAttr(ATTRIBUTE);
  }

  /** Returns null unless the call's service has opened its charges. */
  public static @Nullable CallMemory findMemory(ServiceRequestContext context) {
    return context.attr(ATTRIBUTE);
  }

  /** Returns the time since the call began or last transferred bytes. */
  public synchronized long getIdleNanos() {
    return System.nanoTime() - lastTransferNanos;
  }

  public NodeMemoryBudget getBudget() {
    return budget;
  }

  /** Returns false if the budget has no room, or if the call has ended. */
  public synchronized boolean tryCharge(Use use, long sizeBytes) {
    // A window is charged because the budget is short, so it has a share in place of headroom.
    long holderBytes = use == Use.PAUSED_INPUT ? 0 : getTransferBytes() + sizeBytes;
    if (ended || !budget.tryCharge(use, sizeBytes, holderBytes)) {
      return false;
    }
    chargedBytes[use.ordinal()] += sizeBytes;
    return true;
  }

  /** Like tryCharge, so that the charge for use is totalBytes. A decrease always succeeds. */
  public synchronized boolean trySetCharge(Use use, long totalBytes) {
    long addedBytes = totalBytes - chargedBytes[use.ordinal()];
    if (addedBytes > 0) {
      return tryCharge(use, addedBytes);
    }
    release(use, -addedBytes);
    return true;
  }

  public synchronized void forceCharge(Use use, long sizeBytes) {
    if (!ended) {
      budget.forceCharge(use, sizeBytes);
      chargedBytes[use.ordinal()] += sizeBytes;
    }
  }

  /** Releases sizeBytes, unless the end of the call has released them already. */
  public synchronized void release(Use use, long sizeBytes) {
    long releasedBytes = Math.min(sizeBytes, chargedBytes[use.ordinal()]);
    if (releasedBytes > 0) {
      chargedBytes[use.ordinal()] -= releasedBytes;
      budget.release(use, releasedBytes);
      dueBytes -= releasedBytes;
    }
  }

  public void releaseAll(Use use) {
    release(use, Long.MAX_VALUE);
  }

  /** Received bytes count as progress of the client, as released bytes do. */
  public synchronized void recordInput(long sizeBytes) {
    dueBytes -= sizeBytes;
    lastTransferNanos = System.nanoTime();
  }

  /** So do the sent bytes of a response whose charge stays until its end. */
  public void recordOutput(long sizeBytes) {
    recordInput(sizeBytes);
  }

  /** Until endProcessing, the call waits for the node: it is not aborted, and keeps its charges. */
  public synchronized void beginProcessing() {
    processing = true;
    dueBytes = 0;
  }

  public synchronized void endProcessing() {
    processing = false;
    releaseIfEnded();
  }

  private synchronized void endCall() {
    ended = true;
    checks.cancel(false);
    releaseIfEnded();
  }

  private void releaseIfEnded() {
    if (ended && !processing) {
      for (Use use : USES) {
        releaseAll(use);
      }
    }
  }

  private long getTransferBytes() {
    return chargedBytes[Use.REQUESTS.ordinal()] + chargedBytes[Use.RESPONSES.ordinal()];
  }

  private void abortIfStalled() {
    if (aborted) {
      // The reset is queued behind data that the client does not read. Closing at the head of the
      // pipeline skips HTTP/2's graceful shutdown, which would wait for the same data.
      ChannelHandlerContext head =
          requireNonNull(context.log().partial().channel()).pipeline().firstContext();
      if (head != null) {
        var _ = head.close();
      }
    } else if (finishInterval()) {
      aborted = true;
      context.timeoutNow();
    }
  }

  /** Returns whether the client was stalled while a charge was refused. */
  private synchronized boolean finishInterval() {
    long refusalCount = budget.getRefusalCount();
    boolean stalled = dueBytes > 0 && getTransferBytes() > 0 && refusalCount != lastRefusalCount;
    lastRefusalCount = refusalCount;
    dueBytes = processing ? 0 : getTransferBytes() / MIN_PROGRESS_DIVISOR;
    // mutation budget-stalled-calls: replace `stalled` with `false`
    return stalled;
  }
}
