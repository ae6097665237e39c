package io.cedarleaf.tx.server.loop;

import java.nio.file.*;
import java.util.*;

/** For measurements only: switches that a benchmark changes while the node runs. */
public final class X {
  public static volatile long slice, follow, idle, early, spin, round;

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          Thread.sleep(100);
          var p = new Properties();
          p.load(new java.io.StringReader(Files.readString(Path.of("/tmp/x-flags"))));
          slice = Long.parseLong(p.getProperty("slice", "0")) * 1000;
          follow = Long.parseLong(p.getProperty("follow", "0"));
          idle = Long.parseLong(p.getProperty("idle", "0")) * 1000;
          early = Long.parseLong(p.getProperty("early", "0"));
          spin = Long.parseLong(p.getProperty("spin", "0"));
          round = Long.parseLong(p.getProperty("round", "0")) * 1000;
        } catch (Exception e) {
        }
      }
    });
  }
}
