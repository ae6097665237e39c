package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Longs;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/** CRC-32C checksums and content hashes of byte ranges. Thread-safe. */
public final class Checksums {
  /** Stands for a content hash that was never computed. */
  public static final long NO_CONTENT_HASH = 0;

  private static final ThreadLocal<Checksums> INSTANCES = ThreadLocal.withInitial(Checksums::new);

  private interface ByteSink {
    void addBytes(byte[] bytes, int offset, int length);
  }

  private final CRC32C crc = new CRC32C();
  private final MessageDigest sha256 = createSha256();
  private final ByteSink crcSink = crc::update;
  private final ByteSink sha256Sink = sha256::update;
  private final byte[] scratch = new byte[2 << 10];

  private Checksums() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("every Java platform must provide SHA-256", error);
    }
  }

  public static int computeChecksum(DirectBuffer buffer, int offset, int length) {
    Checksums instance = INSTANCES.get();
    instance.crc.reset();
    instance.passBytes(buffer, offset, length, instance.crcSink);
    return (int) instance.crc.getValue();
  }

  /** Returns 64 bits of the SHA-256 digest, and never NO_CONTENT_HASH. */
  public static long computeContentHash(DirectBuffer buffer, int offset, int length) {
    Checksums instance = INSTANCES.get();
    instance.passBytes(buffer, offset, length, instance.sha256Sink);
    try {
      instance.sha256.digest(instance.scratch, 0, instance.scratch.length);
    } catch (DigestException error) {
      throw new IllegalStateException("a SHA-256 digest exceeds the scratch array", error);
    }
    long hash = Longs.fromByteArray(instance.scratch);
    return hash == NO_CONTENT_HASH ? 1 : hash;
  }

  private void passBytes(DirectBuffer buffer, int offset, int length, ByteSink sink) {
    buffer.boundsCheck(offset, length);
    byte[] array = buffer.byteArray();
    if (array != null) {
      sink.addBytes(array, buffer.wrapAdjustment() + offset, length);
      return;
    }
    for (int start = 0; start < length; start += scratch.length) {
      int pieceBytes = Math.min(scratch.length, length - start);
      buffer.getBytes(offset + start, scratch, 0, pieceBytes);
      sink.addBytes(scratch, 0, pieceBytes);
    }
  }
}
