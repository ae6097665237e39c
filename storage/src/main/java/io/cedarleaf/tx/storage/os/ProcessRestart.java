package io.cedarleaf.tx.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces this JVM with a new one that has the same process ID and command line. Like {@link
 * ProcessExit}, that ends all threads at once and runs no exit handler.
 */
public final class ProcessRestart {
  private static final int FIRST_PRIVATE_DESCRIPTOR = 3;
  private static final int LAST_DESCRIPTOR = -1;

  /** CLOSE_RANGE_UNSHARE and CLOSE_RANGE_CLOEXEC, so that no other thread can add a descriptor. */
  private static final int CLOSE_RANGE_FLAGS = 2 | 4;

  private ProcessRestart() {}

  /**
   * Adds jvmOption unless the command line has it. The new JVM inherits the cores and the
   * scheduling class of the calling thread. Needs Linux 5.11 and glibc 2.34.
   *
   * @throws IOException whenever it returns control. The caller must then end the process
   */
  public static void restartJvm(String jvmOption) throws IOException {
    String executable = Files.readSymbolicLink(Path.of("/proc/self/exe")).toString();
    // This charset preserves all bytes. Each argument ends with a zero byte.
    String commandLine = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
    List<String> arguments = new ArrayList<>(Splitter.on('\0').splitToList(commandLine));
    arguments.removeLast();
    if (!arguments.contains(jvmOption)) {
      arguments.add(1, jvmOption);
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment vector = arena.allocate(ADDRESS, arguments.size() + 1L);
      for (int index = 0; index < arguments.size(); index++) {
        vector.setAtIndex(ADDRESS, index, arena.allocateFrom(arguments.get(index), ISO_8859_1));
      }
      MethodHandle closeRange =
          CLibrary.linkFunction(
              "close_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      MethodHandle execute =
          CLibrary.linkFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
      if ((int) closeRange.invokeExact(FIRST_PRIVATE_DESCRIPTOR, LAST_DESCRIPTOR, CLOSE_RANGE_FLAGS)
          == 0) {
        var _ = (int) execute.invokeExact(arena.allocateFrom(executable), vector);
      }
    } catch (Throwable error) {
      throw new IOException("cannot call close_range or execv: " + error, error);
    }
    throw new IOException("close_range or execv has failed for executable=" + executable);
  }
}
