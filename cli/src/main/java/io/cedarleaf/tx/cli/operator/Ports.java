package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds and checks TCP ports on loopback. */
public final class Ports {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final String DEFAULT_RANGE = "20000-31999";
  private static final String RANGE_VARIABLE = "CEDARTX_PORT_RANGE";
  private static final Pattern RANGE_PATTERN = Pattern.compile("(\\d{1,5})-(\\d{1,5})");
  private static final int MAX_ATTEMPT_COUNT = 100;

  private Ports() {}

  /**
   * Returns the first of portCount consecutive ports that are free now. The caller binds them
   * later, so concurrent processes need disjoint values of CEDARTX_PORT_RANGE.
   */
  public static int findFreeRange(int portCount) {
    String range = System.getenv().getOrDefault(RANGE_VARIABLE, DEFAULT_RANGE);
    Matcher bounds = RANGE_PATTERN.matcher(range);
    if (!bounds.matches()) {
      throw new CommandException(
          "%s is \"%s\"; expected FIRST-LAST".formatted(RANGE_VARIABLE, range));
    }
    int minPort = Integer.parseInt(bounds.group(1));
    int maxPort = Integer.parseInt(bounds.group(2));
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPT_COUNT, minPort, maxPort + 2 - portCount)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow(() -> new CommandException("found no " + portCount + " free ports in a row"));
  }

  static void checkFree(int port) {
    if (!isFree(port)) {
      throw new CommandException(
          "port %d is in use; stop the process that uses it, or choose another --base-port"
              .formatted(port));
    }
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
