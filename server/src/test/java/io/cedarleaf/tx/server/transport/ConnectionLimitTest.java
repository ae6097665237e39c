package io.cedarleaf.tx.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private static final int MAX_COUNT = 16;

  private final ConnectionLimit limit = new ConnectionLimit(MAX_COUNT);

  @Test
  @DetectsMutation(
      name = "budget-connections",
      rule = "A new connection replaces an idle one at the limit.")
  void replacesOldestSilentConnectionsBeforeUsedOnes() {
    List<EmbeddedChannel> used = openUsedChannels(8);
    List<EmbeddedChannel> silent = Stream.generate(this::openChannel).limit(100).toList();

    assertThat(used).allMatch(Channel::isOpen);
    assertThat(silent.subList(0, 92)).noneMatch(Channel::isOpen);
    assertThat(silent.subList(92, 100)).allMatch(Channel::isOpen);
  }

  @Test
  void replacesLongestIdleConnectionAndNotTheNewOnes() {
    List<EmbeddedChannel> used = openUsedChannels(MAX_COUNT);
    used.getFirst().writeInbound("request");

    assertThat(List.of(openChannel(), openChannel())).allMatch(Channel::isOpen);
    assertThat(used.stream().filter(channel -> !channel.isOpen()))
        .containsExactly(used.get(1), used.get(2));
  }

  @Test
  void countsNeitherClosedNorExemptedConnections() {
    List<EmbeddedChannel> used = openUsedChannels(MAX_COUNT);
    limit.exemptChannel(used.getFirst());
    used.getLast().close().syncUninterruptibly();

    openUsedChannels(2);
    assertThat(used.subList(0, MAX_COUNT - 1)).allMatch(Channel::isOpen);
  }

  private List<EmbeddedChannel> openUsedChannels(int count) {
    List<EmbeddedChannel> channels = Stream.generate(this::openChannel).limit(count).toList();
    channels.forEach(channel -> channel.writeInbound("request"));
    return channels;
  }

  private EmbeddedChannel openChannel() {
    var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    limit.addChannel(channel);
    return channel;
  }
}
