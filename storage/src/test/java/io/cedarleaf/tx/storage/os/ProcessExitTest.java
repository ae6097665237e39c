package io.cedarleaf.tx.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProcessExitTest {
  private static final int EXIT_CODE = 70;

  @Test
  @DetectsMutation(
      name = "halt-exit-handlers",
      rule = "A halt runs no exit handler of a native library.")
  void exitsAlthoughAnExitHandlerBlocks() throws Exception {
    Process child =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ProcessExitTest.class.getName())
            .start();
    try {
      assertThat(child.waitFor(30, TimeUnit.SECONDS)).as("exited").isTrue();
      assertThat(child.exitValue()).isEqualTo(EXIT_CODE);
    } finally {
      child.destroyForcibly();
    }
  }

  /** Runs in the child process, and registers pause(2) as an exit handler. */
  public static void main(String[] arguments) throws Throwable {
    MemorySegment handler = Linker.nativeLinker().defaultLookup().findOrThrow("pause");
    var descriptor = FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS);
    int result =
        (int)
            CLibrary.linkFunction("__cxa_atexit", descriptor)
                .invokeExact(handler, MemorySegment.NULL, MemorySegment.NULL);
    ProcessExit.exitImmediately(result == 0 ? EXIT_CODE : 1);
  }
}
