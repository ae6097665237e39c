package io.cedarleaf.tx.storage.index;

import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.Checksums;
import java.security.DigestException;
import java.security.MessageDigest;
import org.agrona.ExpandableArrayBuffer;

/** The first 128 bits of the SHA-256 digest of one key at a time. Allocates nothing. */
final class KeyDigest {
  private static final int DIGEST_BYTES = 32;

  /** One for all shards of a loop stays in the processor's cache. */
  private static final ThreadLocal<Hasher> HASHERS =
      ThreadLocal.withInitial(
          () -> new Hasher(Checksums.createSha256(), new ExpandableArrayBuffer()));

  private record Hasher(MessageDigest digester, ExpandableArrayBuffer bytes) {}

  private long high;
  private long low;

  void computeDigest(EncodedKey key) {
    Hasher hasher = HASHERS.get();
    MessageDigest digester = hasher.digester;
    ExpandableArrayBuffer bytes = hasher.bytes;
    bytes.putBytes(0, key.getBuffer(), key.getOffset(), key.getLength());
    digester.update(bytes.byteArray(), 0, key.getLength());
    try {
      digester.digest(bytes.byteArray(), 0, DIGEST_BYTES);
    } catch (DigestException error) {
      throw new IllegalStateException(
          "a SHA-256 digest exceeds DIGEST_BYTES=" + DIGEST_BYTES, error);
    }
    high = bytes.getLong(0);
    low = bytes.getLong(Long.BYTES);
  }

  long getHigh() {
    return high;
  }

  long getLow() {
    return low;
  }
}
