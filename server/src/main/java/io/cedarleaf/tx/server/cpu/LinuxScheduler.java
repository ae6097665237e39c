package io.cedarleaf.tx.server.cpu;

import static io.cedarleaf.tx.storage.os.CLibrary.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** The scheduler's system calls for one thread. Each fails harmlessly if the thread has ended. */
final class LinuxScheduler {
  /** The ID that names the calling thread. */
  static final int CURRENT_THREAD_ID = 0;

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;

  /** For 8,192 cores, the most that Linux supports. */
  private static final int MASK_WORD_COUNT = 128;

  private static final FunctionDescriptor AFFINITY_DESCRIPTOR =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle GET_AFFINITY =
      linkFunction("sched_getaffinity", AFFINITY_DESCRIPTOR);
  private static final MethodHandle SET_AFFINITY =
      linkFunction("sched_setaffinity", AFFINITY_DESCRIPTOR);
  private static final MethodHandle SET_SCHEDULER =
      linkFunction(
          "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

  private LinuxScheduler() {}

  /** Returns no core if the call fails. */
  static BitSet getAffinity(int threadId) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      callFunction(GET_AFFINITY, threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  static void setAffinity(int threadId, BitSet cores) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORD_COUNT));
      callFunction(SET_AFFINITY, threadId, mask.byteSize(), mask);
    }
  }

  /** A thread of the idle class yields its core to any other at once. Returns false on failure. */
  static boolean setIdleClass(int threadId, boolean isIdle) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment priority = arena.allocateFrom(JAVA_INT, 0);
      return callFunction(SET_SCHEDULER, threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, priority);
    }
  }

  /** Leaving the idle class needs CAP_SYS_NICE, or an RLIMIT_NICE that permits the nice value. */
  static boolean canLeaveIdleClass() {
    return CompletableFuture.supplyAsync(
            () -> setIdleClass(CURRENT_THREAD_ID, true) && setIdleClass(CURRENT_THREAD_ID, false),
            task -> Thread.ofPlatform().daemon().name("idle-class-probe").start(task))
        .join();
  }

  private static boolean callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments) == 0;
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call function=" + function, error);
    }
  }
}
