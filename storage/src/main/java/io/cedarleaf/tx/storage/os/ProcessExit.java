package io.cedarleaf.tx.storage.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;

/** Ends the process without shutdown hooks and without the exit handlers of native libraries. */
public final class ProcessExit {
  private ProcessExit() {}

  /**
   * Runtime.halt runs RocksDB's exit handler, which joins its threads. That never returns if one of
   * them is calling back into the stopped JVM.
   */
  public static void exitImmediately(int exitCode) {
    try {
      // mutation halt-exit-handlers: insert `Runtime.getRuntime().halt(exitCode);`
      CLibrary.linkFunction("_exit", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(exitCode);
    } catch (Throwable linkFailure) {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
