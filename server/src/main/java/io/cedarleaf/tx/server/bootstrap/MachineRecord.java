package io.cedarleaf.tx.server.bootstrap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The hardware addresses of the machine on which a data directory has last started. A snapshot of a
 * whole machine includes the outside counter, but a new instance from it has other addresses.
 */
final class MachineRecord {
  static final Path INTERFACE_DIRECTORY = Path.of("/sys/class/net");

  private static final String FILE_NAME = "counter.machine";

  /** The addr_assign_type of an address that neither the kernel nor a program has chosen. */
  private static final String PERMANENT_ADDRESS_TYPE = "0";

  private final Path file;
  private final List<String> addresses;
  private final List<String> storedAddresses;

  MachineRecord(Path dataDirectory, Path interfaceDirectory) throws IOException {
    file = dataDirectory.resolve(FILE_NAME);
    addresses = listAddresses(interfaceDirectory);
    List<String> lines = new String(DataDirectory.readFileIfPresent(file), UTF_8).lines().toList();
    List<String> stored = lines.subList(0, Math.max(0, lines.size() - 1));
    storedAddresses = lines.equals(appendChecksum(stored)) ? stored : List.of();
  }

  /** Returns false if either machine has no such address, as in a container. */
  boolean hasMachineChanged() {
    return !addresses.isEmpty()
        && !storedAddresses.isEmpty()
        && Collections.disjoint(addresses, storedAddresses);
  }

  /** The marks for a changed machine must be durable first. */
  void storeAddresses() throws IOException {
    if (!addresses.isEmpty() && !addresses.equals(storedAddresses)) {
      DataDirectory.replaceLines(file, appendChecksum(addresses));
    }
  }

  /** A damaged file is no evidence of a move. */
  private static List<String> appendChecksum(List<String> lines) {
    return Stream.concat(lines.stream(), Stream.of(Integer.toHexString(lines.hashCode()))).toList();
  }

  private static List<String> listAddresses(Path interfaceDirectory) {
    try (Stream<Path> interfaces = Files.list(interfaceDirectory)) {
      return interfaces
          .filter(path -> Files.exists(path.resolve("device")))
          .filter(path -> readAttribute(path, "addr_assign_type").equals(PERMANENT_ADDRESS_TYPE))
          .map(path -> readAttribute(path, "address"))
          .filter(address -> !address.isEmpty())
          .sorted()
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  private static String readAttribute(Path networkInterface, String name) {
    try {
      return Files.readString(networkInterface.resolve(name)).strip();
    } catch (IOException e) {
      return "";
    }
  }
}
