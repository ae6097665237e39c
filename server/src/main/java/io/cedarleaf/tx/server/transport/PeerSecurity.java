package io.cedarleaf.tx.server.transport;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;

/** Adds the first handlers to the pipeline of a peer connection. Thread-safe. */
public interface PeerSecurity {
  /** Neither encrypts nor authenticates. */
  PeerSecurity NONE =
      new PeerSecurity() {
        @Override
        public void secureAccepted(Channel channel) {}

        @Override
        public void secureOutgoing(Channel channel, HostAndPort target) {}
      };

  void secureAccepted(Channel channel);

  void secureOutgoing(Channel channel, HostAndPort target);
}
