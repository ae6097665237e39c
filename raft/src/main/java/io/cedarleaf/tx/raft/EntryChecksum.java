package io.cedarleaf.tx.raft;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/**
 * Computes the CRC-32C of an entry's index, term, kind and body. The leader's result accompanies
 * the entry in memory, in append requests and in each replica's log, so it is part of the log's
 * format. An instance belongs to one thread.
 */
public final class EntryChecksum {
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + Byte.BYTES);

  /** body must wrap an array or a ByteBuffer, unless it is empty. An array costs no allocation. */
  public int computeChecksum(long index, long term, EntryKind kind, DirectBuffer body) {
    fields.clear().putLong(index).putLong(term).put((byte) kind.value());
    checksum.reset();
    checksum.update(fields.flip());
    int offset = body.wrapAdjustment();
    if (body.byteArray() != null) {
      checksum.update(body.byteArray(), offset, body.capacity());
    } else if (body.capacity() > 0) {
      checksum.update(requireNonNull(body.byteBuffer()).slice(offset, body.capacity()));
    }
    return (int) checksum.getValue();
  }
}
