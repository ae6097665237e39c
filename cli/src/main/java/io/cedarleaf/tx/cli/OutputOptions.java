package io.cedarleaf.tx.cli;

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
            JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build()
                .writeValueAsString(value));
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
