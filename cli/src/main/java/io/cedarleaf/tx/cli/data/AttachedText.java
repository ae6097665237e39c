package io.cedarleaf.tx.cli.data;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/**
 * As an option's preprocessor and converter, accepts any TEXT in --option=TEXT. picocli refuses a
 * TEXT that names an option. Its setting allowOptionsAsOptionParameters would also accept "--value
 * --json", in which the value is missing.
 */
public final class AttachedText implements IParameterPreprocessor, ITypeConverter<String> {
  /** No argument of a process contains this. */
  public static final String ESCAPE_PREFIX = "\0";

  @Override
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
    if (command.parser().separator().equals(info.get("separator"))) {
      arguments.push(ESCAPE_PREFIX + arguments.pop());
    }
    return false;
  }

  @Override
  public String convert(String text) {
    return text.startsWith(ESCAPE_PREFIX) ? text.substring(ESCAPE_PREFIX.length()) : text;
  }
}
