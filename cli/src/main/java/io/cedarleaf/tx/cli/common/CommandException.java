package io.cedarleaf.tx.cli.common;

/** An expected failure of a command. The message names the cause and, if known, the remedy. */
public class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
