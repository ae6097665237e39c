package io.cedarleaf.tx.storage.wal;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file only as far as the page cache holds it, with Linux's preadv2 and RWF_NOWAIT. Where
 * that is unavailable, or on any error, it reads nothing, and an ordinary read takes over.
 */
final class PageCacheReader {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int RWF_NOWAIT = 8;
  private static final int IOVEC_BYTES = 2 * Long.BYTES;

  private static final @Nullable MethodHandle OPEN =
      linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final @Nullable MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);
  private static final @Nullable MethodHandle PREADV2 =
      linkFunction("preadv2", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);

  private final UnsafeBuffer vector = new UnsafeBuffer(ByteBuffer.allocateDirect(IOVEC_BYTES));

  /** Negative if the file is not open. */
  private int descriptor = -1;

  PageCacheReader(Path file) {
    if (PREADV2 != null) {
      try (var arena = Arena.ofConfined()) {
        MemorySegment name = arena.allocateFrom(file.toString());
        descriptor = (int) requireNonNull(OPEN).invokeExact(name, O_RDONLY_CLOEXEC);
      } catch (Throwable error) {
        throw new IllegalStateException("cannot call open for file=" + file, error);
      }
    }
  }

  /** Fills the remainder of target, a direct buffer. Returns false unless all of it is cached. */
  synchronized boolean readBytes(long position, ByteBuffer target) {
    if (descriptor < 0) {
      return false;
    }
    vector.putLong(0, BufferUtil.address(target) + target.position());
    vector.putLong(Long.BYTES, target.remaining());
    try {
      long byteCount =
          (long)
              requireNonNull(PREADV2)
                  .invokeExact(descriptor, vector.addressOffset(), 1, position, RWF_NOWAIT);
      if (byteCount != target.remaining()) {
        return false;
      }
      target.position(target.limit());
      return true;
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call preadv2 at position=" + position, error);
    }
  }

  void close() {
    int openDescriptor;
    synchronized (this) {
      openDescriptor = descriptor;
      descriptor = -1;
    }
    if (openDescriptor >= 0) {
      try {
        var _ = (int) requireNonNull(CLOSE).invokeExact(openDescriptor);
      } catch (Throwable error) {
        throw new IllegalStateException(
            "cannot call close for descriptor=" + openDescriptor, error);
      }
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access, which RocksDB needs too.
  private static @Nullable MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    if (!"Linux".equals(System.getProperty("os.name")) || ADDRESS.byteSize() != Long.BYTES) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, FunctionDescriptor.of(result, parameters)))
        .orElse(null);
  }
}
