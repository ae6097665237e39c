package io.cedarleaf.tx.cli.common;

import java.util.List;

/** A {@link java.util.ServiceLoader} service that adds subcommands to cedartx. */
public interface CommandProvider {
  /** Returns classes with the picocli annotation Command. */
  List<Class<?>> listCommands();
}
