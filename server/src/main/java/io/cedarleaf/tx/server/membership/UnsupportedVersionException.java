package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.server.config.ConfigurationException;

/** The release of a node does not support the cluster version of its cluster or its data. */
public final class UnsupportedVersionException extends ConfigurationException {
  private static final long serialVersionUID = 1;

  public UnsupportedVersionException(String reason) {
    super("this node cannot run: " + reason + ". See docs/upgrades.md");
  }
}
