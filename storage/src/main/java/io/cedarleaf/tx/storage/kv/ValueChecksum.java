package io.cedarleaf.tx.storage.kv;

import java.util.zip.CRC32C;

/** The length and CRC-32C of a value. */
public record ValueChecksum(int length, int checksum) {
  /** Describes the first length bytes of value. */
  public static ValueChecksum computeChecksum(byte[] value, int length) {
    var checksum = new CRC32C();
    checksum.update(value, 0, length);
    return new ValueChecksum(length, (int) checksum.getValue());
  }
}
