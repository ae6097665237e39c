package io.cedarleaf.tx.storage.index;

import static io.cedarleaf.tx.storage.os.CLibrary.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.agrona.BitUtil;

/**
 * Memory from calloc. The JDK's allocators write every page at once, and count it toward the limit
 * of the network's direct buffers.
 */
@SuppressWarnings("restricted") // The launcher enables native access, which RocksDB needs too.
final class NativeMemory {
  private static final MethodHandle CALLOC =
      linkFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final int MADV_HUGEPAGE = 14;
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  private NativeMemory() {}

  /** The result is freed once it is unreachable. */
  static MemorySegment allocateZeros(long sizeBytes) {
    MemorySegment memory;
    try {
      memory = (MemorySegment) CALLOC.invokeExact(sizeBytes, 1L);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call calloc for sizeBytes=" + sizeBytes, error);
    }
    if (memory.address() == 0) {
      throw new OutOfMemoryError("calloc failed for sizeBytes=" + sizeBytes);
    }
    requestHugePages(memory.address(), sizeBytes);
    return memory.reinterpret(sizeBytes, Arena.ofAuto(), NativeMemory::freeMemory);
  }

  /**
   * A killed process closes its sockets only after it has freed its pages, so small pages delay a
   * failover; see journal/save-latency.md. The kernel may refuse this advice.
   */
  private static void requestHugePages(long address, long sizeBytes) {
    long start = BitUtil.align(address, HUGE_PAGE_BYTES);
    try {
      var _ =
          (int) MADVISE.invokeExact(start, Math.max(0, address + sizeBytes - start), MADV_HUGEPAGE);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call madvise for sizeBytes=" + sizeBytes, error);
    }
  }

  private static void freeMemory(MemorySegment memory) {
    try {
      FREE.invokeExact(memory);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call free for address=" + memory.address(), error);
    }
  }
}
