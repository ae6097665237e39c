package io.cedarleaf.tx.storage.kv;

import static io.cedarleaf.tx.storage.kv.Checksums.NO_CONTENT_HASH;

import java.util.zip.CRC32C;

/**
 * The length and CRC-32C of a value.
 *
 * @param contentHash see {@link Checksums#computeContentHash}. NO_CONTENT_HASH for a value that is
 *     no blob, or a blob from before store format 8 that has not been rewritten since.
 */
public record ValueChecksum(int length, int checksum, long contentHash) {
  /** Describes the first length bytes of value. */
  public static ValueChecksum computeChecksum(byte[] value, int length) {
    var checksum = new CRC32C();
    checksum.update(value, 0, length);
    return new ValueChecksum(length, (int) checksum.getValue(), NO_CONTENT_HASH);
  }
}
