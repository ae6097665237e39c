package io.cedarleaf.tx.server.transport;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.HelloReply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Ends a Hello, and a HelloReply with a description, with a CRC-32C of its preceding bytes. The
 * checksum is a field, so that a node of another wire version can parse the Hello and refuse it.
 */
final class HandshakeChecksums {
  private HandshakeChecksums() {}

  static byte[] encodeHello(Hello hello) {
    return fillChecksum(hello.toBuilder().setChecksum(0).build().toByteArray());
  }

  static byte[] encodeReply(HelloReply reply) {
    return reply.hasDescription()
        ? fillChecksum(reply.toBuilder().setChecksum(0).build().toByteArray())
        : reply.toByteArray();
  }

  /** Does not verify a Hello of another wire version, which the caller must refuse. */
  static Hello decodeHello(ByteBuffer message) throws IOException {
    Hello hello = Hello.parseFrom(message.duplicate());
    if (hello.getWireVersion() == MessageChannel.WIRE_VERSION) {
      // mutation transport-hello-checksum: delete statement
      verifyChecksum(message, hello.getChecksum());
    }
    return hello;
  }

  static HelloReply decodeReply(ByteBuffer message) throws IOException {
    HelloReply reply = HelloReply.parseFrom(message.duplicate());
    if (reply.hasDescription()) {
      // mutation transport-description-checksum: delete statement
      verifyChecksum(message, reply.getChecksum());
    }
    return reply;
  }

  private static byte[] fillChecksum(byte[] message) {
    ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putInt(message.length - Integer.BYTES, computeChecksum(bytes));
    return message;
  }

  private static void verifyChecksum(ByteBuffer message, int expectedChecksum)
      throws ChecksumException {
    if (message.remaining() < Integer.BYTES || computeChecksum(message) != expectedChecksum) {
      throw new ChecksumException(
          "a handshake message of length=%d does not match its checksum"
              .formatted(message.remaining()));
    }
  }

  private static int computeChecksum(ByteBuffer message) {
    ByteBuffer content = message.slice(message.position(), message.remaining() - Integer.BYTES);
    return Hashing.crc32c().hashBytes(content).asInt();
  }
}
