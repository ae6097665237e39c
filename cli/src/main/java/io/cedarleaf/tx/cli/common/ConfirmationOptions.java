package io.cedarleaf.tx.cli.common;

import java.io.Console;
import picocli.CommandLine.Option;

/** The mixin for commands whose effect cannot be undone. */
public final class ConfirmationOptions {
  @Option(names = "--yes", description = "Do not ask for confirmation.")
  private boolean confirmed;

  /**
   * Throws unless --yes was given, or the user confirms on a terminal. Piped input does not count.
   */
  @SuppressWarnings("SystemConsoleNull") // Unlike JDK 22 to 24, JDK 25 can return null.
  public void requireConfirmation() {
    if (confirmed) {
      return;
    }
    Console console = System.console();
    if (console == null
        || !console.isTerminal()
        || !"yes".equals(console.readLine("Type 'yes' to continue: "))) {
      throw new CommandException("not confirmed, and nothing changed; pass --yes to confirm");
    }
  }
}
