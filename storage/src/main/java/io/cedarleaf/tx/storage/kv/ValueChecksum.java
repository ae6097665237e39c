package io.cedarleaf.tx.storage.kv;

import java.util.zip.CRC32C;

/** The length and CRC-32C of a value. */
public record ValueChecksum(int length, int checksum) {
  static ValueChecksum computeChecksum(byte[] value) {
    var checksum = new CRC32C();
    checksum.update(value);
    return new ValueChecksum(value.length, (int) checksum.getValue());
  }
}
