package io.cedarleaf.tx.cli;

import java.util.List;
import picocli.CommandLine.Option;

/** The mixin for commands that connect to a cluster. */
public final class EndpointOptions {
  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "127.0.0.1:7400",
      description = "Client addresses of one or more nodes.")
  private List<String> endpoints;

  public List<String> getEndpoints() {
    return endpoints;
  }
}
