package io.cedarleaf.tx.server.config;

/** A node cannot start with the given options or data directory. The message names the cause. */
public class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }
}
