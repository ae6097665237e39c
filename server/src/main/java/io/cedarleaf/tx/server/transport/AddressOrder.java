package io.cedarleaf.tx.server.transport;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Orders the addresses of a name for the whole process. An address goes last with each attempt, and
 * returns with a useful answer. So one rule passes over an address that refuses, drops packets,
 * stays silent, or belongs to a node that cannot help. Thread-safe.
 */
final class AddressOrder {
  private static final int MAX_ADDRESS_COUNT = 4_096;
  private static final AtomicLong attemptCount = new AtomicLong();

  /** The number of the last attempt at each address that has not answered since. */
  private static final Cache<SocketAddress, Long> unansweredAttempts =
      CacheBuilder.newBuilder().maximumSize(MAX_ADDRESS_COUNT).build();

  private AddressOrder() {}

  /** Blocks. */
  static List<InetSocketAddress> resolveAddresses(HostAndPort target) throws UnknownHostException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    // A copy, since the order must not change during the sort.
    Map<InetSocketAddress, Long> attemptNumbers = new HashMap<>();
    for (InetAddress host : InetAddress.getAllByName(target.getHost())) {
      var address = new InetSocketAddress(host, target.getPort());
      addresses.add(address);
      attemptNumbers.put(address, unansweredAttempts.asMap().getOrDefault(address, 0L));
    }
    addresses.sort(Comparator.comparingLong(address -> attemptNumbers.getOrDefault(address, 0L)));
    return addresses;
  }

  static void recordAttempt(SocketAddress address) {
    unansweredAttempts.put(address, attemptCount.incrementAndGet());
  }

  static void recordAnswer(SocketAddress address) {
    unansweredAttempts.invalidate(address);
  }
}
