package io.cedarleaf.tx.cli.common;

import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The mixin for commands that print results. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  /** Returns standard output, which carries only results. */
  public PrintWriter getOut() {
    return command.commandLine().getOut();
  }

  /** Returns standard error, which carries progress and errors. */
  public PrintWriter getErr() {
    return command.commandLine().getErr();
  }

  /** Prints value (a record, map or JSON tree) as one line, with snake_case property names. */
  public void printJson(Object value) {
    getOut()
        .println(
            TerminalText.escapeJson(
                JsonMapper.builder()
                    .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .build()
                    .writeValueAsString(value)));
  }

  /** Returns whether a write to standard output has failed, and prints an error if so. */
  public boolean reportWriteError() {
    // The writer wraps System.out, which records an error instead of throwing it.
    boolean hasFailed = getOut().checkError() || System.out.checkError();
    if (hasFailed) {
      getErr().println("error: cannot write to standard output");
    }
    return hasFailed;
  }

  /** Prints value with --json, and otherwise text. */
  public void printResult(Object value, String text) {
    if (json) {
      printJson(value);
    } else {
      getOut().println(text);
    }
  }
}
