package io.cedarleaf.tx.cli.security;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.security.SecurityStore.NodeHosts;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.security.Permission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that edit a SecurityStore. They contact no node and print no secret. */
@Command(
    name = "security",
    description = "Create certificates and tokens.",
    subcommands = {
      SecurityCommand.Init.class,
      SecurityCommand.AddNode.class,
      SecurityCommand.AddToken.class,
      SecurityCommand.RevokeToken.class,
      SecurityCommand.ListTokens.class
    })
public final class SecurityCommand {
  private static final String COPY_TOKENS_ADVICE =
      "It takes effect on each node once its directory under nodes/ is copied there again.";

  abstract static class StoreCommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        paramLabel = "DIRECTORY",
        required = true,
        description = "Holds the certificate authority, nodes/ and clients/.")
    private Path directory;

    @Mixin OutputOptions output;

    abstract void execute(SecurityStore store) throws IOException;

    @Override
    public final Integer call() throws IOException {
      execute(new SecurityStore(directory.toAbsolutePath()));
      return 0;
    }
  }

  abstract static class CertificateCommand extends StoreCommand {
    private static final int MAX_VALIDITY_DAYS = 3_650;

    @Parameters(
        paramLabel = "[NAME=]HOST[,HOST...]",
        arity = "1..*",
        description =
            "One for each node: the hosts in its client and peer addresses. NAME defaults to the"
                + " first host. Without NAME=, a renewal keeps the hosts of the current certificate.")
    private List<String> arguments;

    @Option(names = "--days", paramLabel = "COUNT", description = "Validity of the certificates.")
    private int validityDays = SecurityStore.DEFAULT_VALIDITY_DAYS;

    List<NodeHosts> parseNodes(SecurityStore store) throws IOException {
      NodeConfig.validateCount("--days", validityDays, MAX_VALIDITY_DAYS);
      List<NodeHosts> nodes = new ArrayList<>();
      for (String argument : arguments) {
        NodeHosts node = parseNode(argument);
        // Only NAME=HOSTS removes a host, so that a renewal cannot do it by omission.
        nodes.add(argument.contains("=") ? node : store.addCurrentHosts(node));
      }
      return nodes;
    }

    /** Returns the directories of nodes. */
    List<String> issueCertificates(SecurityStore store, List<NodeHosts> nodes) throws IOException {
      List<String> directories = new ArrayList<>();
      for (NodeHosts node : nodes) {
        store.issueCertificate(node, Duration.ofDays(validityDays));
        directories.add(store.getNodeDirectory(node.name()).toString());
      }
      return directories;
    }

    static String formatNodes(List<String> directories) {
      return "Copy each of these to its node, as its --security-directory:\n  "
          + String.join("\n  ", directories);
    }

    private static NodeHosts parseNode(String argument) {
      int separatorIndex = argument.indexOf('=');
      List<String> hosts = Splitter.on(',').splitToList(argument.substring(separatorIndex + 1));
      if (separatorIndex < 0 && hosts.getFirst().contains(":")) {
        // An IPv6 address is not a valid name, and HOST:PORT must be reported as a wrong host.
        return new NodeHosts("node" + hosts.getFirst().replace(':', '-'), hosts);
      }
      return new NodeHosts(
          separatorIndex < 0 ? hosts.getFirst() : argument.substring(0, separatorIndex), hosts);
    }
  }

  @Command(
      name = "init",
      description = "Create a certificate authority, node certificates and an admin token.")
  static final class Init extends CertificateCommand {
    private record Result(List<String> nodeDirectories, String credentials) {}

    @Override
    void execute(SecurityStore store) throws IOException {
      List<NodeHosts> nodes = parseNodes(store);
      store.initialize();
      var result =
          new Result(
              issueCertificates(store, nodes),
              store.getClientDirectory(SecurityStore.ADMIN_TOKEN_NAME).toString());
      output.printResult(
          result,
          "%s\nRun commands with --credentials %s\nKeep ca.key off the nodes."
              .formatted(formatNodes(result.nodeDirectories()), result.credentials()));
    }
  }

  @Command(name = "add-node", description = "Create or renew the certificates of nodes.")
  static final class AddNode extends CertificateCommand {
    @Override
    void execute(SecurityStore store) throws IOException {
      List<String> directories = issueCertificates(store, parseNodes(store));
      output.printResult(Map.of("node_directories", directories), formatNodes(directories));
    }
  }

  @Command(name = "add-token", description = "Create a token, in clients/NAME/.")
  static final class AddToken extends StoreCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Option(
        names = "--right",
        paramLabel = "RIGHT",
        required = true,
        description =
            "monitor (only /metrics), read, write or admin. Each includes those before it.")
    private Permission right;

    @Override
    void execute(SecurityStore store) throws IOException {
      store.addToken(name, right);
      String credentials = store.getClientDirectory(name).toString();
      output.printResult(
          Map.of("credentials", credentials),
          "Created the token in %s\n%s".formatted(credentials, COPY_TOKENS_ADVICE));
    }
  }

  @Command(name = "revoke-token", description = "Revoke a token.")
  static final class RevokeToken extends StoreCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    void execute(SecurityStore store) throws IOException {
      store.revokeToken(name);
      output.printResult(
          Map.of("revoked", name), "Revoked the token %s.\n%s".formatted(name, COPY_TOKENS_ADVICE));
    }
  }

  @Command(name = "list-tokens", description = "List the names and rights of the tokens.")
  static final class ListTokens extends StoreCommand {
    private record Token(String name, String right) {}

    @Override
    void execute(SecurityStore store) throws IOException {
      List<Token> tokens =
          store.readTokens().stream()
              .map(e -> new Token(e.name(), e.permission().toString()))
              .toList();
      output.printResult(
          Map.of("tokens", tokens),
          tokens.stream().map(t -> "%-5s  %s".formatted(t.right, t.name)).collect(joining("\n")));
    }
  }
}
