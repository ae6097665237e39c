package io.cedarleaf.tx.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.os.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Linux's fallocate, which the JDK does not offer. */
final class SpaceAllocator {
  private static final int O_WRONLY_CLOEXEC = 0x80001;

  private static final @Nullable MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
  private static final @Nullable MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final @Nullable MethodHandle FALLOCATE =
      linkFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);

  private SpaceAllocator() {}

  /** Extends file to sizeBytes. Where that is unsupported or fails, later writes extend it. */
  static void allocateBytes(Path file, long sizeBytes) {
    if (FALLOCATE == null) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      var name = arena.allocateFrom(file.toString());
      int descriptor = (int) requireNonNull(OPEN).invokeExact(name, O_WRONLY_CLOEXEC);
      if (descriptor >= 0) {
        var _ = (int) FALLOCATE.invokeExact(descriptor, /* mode */ 0, /* offset */ 0L, sizeBytes);
        var _ = (int) requireNonNull(CLOSE).invokeExact(descriptor);
      }
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call fallocate for file=" + file, error);
    }
  }

  private static @Nullable MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    return CLibrary.IS_LINUX_64
        ? CLibrary.linkFunction(name, FunctionDescriptor.of(JAVA_INT, parameters))
        : null;
  }
}
