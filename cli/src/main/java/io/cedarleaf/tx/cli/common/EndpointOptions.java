package io.cedarleaf.tx.cli.common;

import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.Credentials;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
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

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:CEDARTX_CREDENTIALS}",
      showDefaultValue = Visibility.NEVER,
      description =
          "Connect with TLS, using the files ca.crt and token in DIRECTORY. Default: the environment variable CEDARTX_CREDENTIALS.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description =
          "Use only nodes of this cluster. Default: the cluster to which most endpoints belong.")
  private @Nullable String clusterId;

  public List<String> getEndpoints() {
    return endpoints;
  }

  public Credentials loadCredentials() {
    return credentialsDirectory == null || credentialsDirectory.toString().isEmpty()
        ? Credentials.NONE
        : Credentials.load(credentialsDirectory);
  }

  public ClientOptions createClientOptions() {
    return ClientOptions.create(endpoints)
        .withCredentials(loadCredentials())
        .withClusterId(clusterId);
  }

  /**
   * Returns the options with which another command reaches the same cluster, quoted for a shell.
   */
  public String formatOptions() {
    String options = "--endpoints " + quoteArgument(String.join(",", endpoints));
    if (credentialsDirectory != null) {
      options += " --credentials " + quoteArgument(credentialsDirectory.toString());
    }
    return clusterId == null ? options : options + " --cluster-id " + quoteArgument(clusterId);
  }

  private static String quoteArgument(String argument) {
    return argument.matches("[\\w./:,@=+-]+")
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }

  public @Nullable String getClusterId() {
    return clusterId;
  }
}
