package io.cedarleaf.tx.cli.common;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command lines of child processes. */
public final class JavaCommands {
  /** As in bin/cedartx. A class literal would make every command depend on all others. */
  private static final String MAIN_CLASS = "io.cedarleaf.tx.cli.Main";

  private JavaCommands() {}

  /** Returns a mutable command that runs this program in a new JVM, still without arguments. */
  public static List<String> createJavaCommand(List<String> jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    return command;
  }
}
