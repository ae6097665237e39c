package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks TCP ports on loopback. */
public final class Ports {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_PORT = 20_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private Ports() {}

  /** Returns the first of portCount consecutive ports that are free now. */
  public static int findFreeRange(int portCount) {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPT_COUNT, MIN_PORT, MAX_PORT - portCount)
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
