package io.cedarleaf.tx.server.cpu;

import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The cores on which one thread may run, and whether it has the idle scheduling class. */
record ThreadPlacement(BitSet cores, boolean isIdleClass) {
  // Linux keeps the first 15 characters of a thread's name.
  private static final Pattern LOOP_NAME = Pattern.compile("loop-(\\d+)");
  private static final Pattern IO_NAME = Pattern.compile("log-|store-|client-port");
  private static final Pattern BACKGROUND_NAME = Pattern.compile("disk-|rocksdb|C[12] Compiler");

  static boolean isLoop(String threadName) {
    return LOOP_NAME.matcher(threadName).lookingAt();
  }

  /**
   * Gives each loop one of the first nodeCores, and the log, store and client port threads the
   * others. Background threads get the idle time of those others: on a loop's core, one could be
   * preempted for hundreds of milliseconds while it holds a lock. The collector's threads keep all
   * cores, because the loops wait for them.
   */
  static ThreadPlacement choosePlacement(String threadName, BitSet nodeCores, int loopCount) {
    int[] coreIds = nodeCores.stream().toArray();
    var cores = (BitSet) nodeCores.clone();
    boolean isBackground = BACKGROUND_NAME.matcher(threadName).lookingAt();
    Matcher loopName = LOOP_NAME.matcher(threadName);
    if (loopName.lookingAt()) {
      cores.clear();
      cores.set(coreIds[Integer.parseInt(loopName.group(1)) % loopCount]);
    } else if (isBackground || IO_NAME.matcher(threadName).lookingAt()) {
      cores.clear(0, coreIds[loopCount]);
    }
    return new ThreadPlacement(cores, isBackground);
  }
}
