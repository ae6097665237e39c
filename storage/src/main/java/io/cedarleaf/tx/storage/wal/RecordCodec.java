package io.cedarleaf.tx.storage.wal;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.EntryChecksum;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.StoredRecord.Integrity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The byte layout of records; see docs/storage.md. A header has its own checksum, so a damaged body
 * has a known group, index and term. That checksum also covers the record's segment and position,
 * so old content of a recycled file fails it. An instance belongs to one thread.
 */
final class RecordCodec {
  static final int HEADER_BYTES = 33;

  private static final int FIELD_BYTES = HEADER_BYTES - Integer.BYTES;
  private static final List<RecordType> TYPES = List.of(RecordType.values());

  /** Before format 5, a record is a length, a checksum and a LogRecord. */
  private static final int LEGACY_PREFIX_BYTES = 2 * Integer.BYTES;

  private record Header(
      int bodyBytes, int group, RecordType type, long index, long term, int recordChecksum) {}

  private final EntryChecksum recordChecksum = new EntryChecksum();
  private final CRC32C headerChecksum = new CRC32C();

  /** The fields of a header, and then its segment's sequence and salt, and its position. */
  private final ByteBuffer checkedBytes = ByteBuffer.allocate(FIELD_BYTES + 3 * Long.BYTES);

  int computeStateChecksum(DirectBuffer body) {
    return recordChecksum.computeChecksum(0, 0, RecordType.STATE.kind, body);
  }

  /** Appends all of a header but its checksum, which {@link #appendHeaderChecksum} adds. */
  static void appendHeaderFields(
      ByteBuffer buffer,
      int bodyBytes,
      int group,
      RecordType type,
      long index,
      long term,
      int recordChecksum) {
    buffer.putInt(bodyBytes).putInt(group).put((byte) TYPES.indexOf(type));
    buffer.putLong(index).putLong(term).putInt(recordChecksum);
  }

  /** Completes the header of a record that starts at position in segment. */
  void appendHeaderChecksum(ByteBuffer buffer, Segment segment, long position) {
    buffer.putInt(
        computeHeaderChecksum(buffer, buffer.position() - FIELD_BYTES, segment, position));
  }

  /**
   * Decodes the record at offset in bytes, which was read from position in segment. Returns null if
   * its group is unknown. May correct a byte of bytes.
   */
  @Nullable StoredRecord decodeRecord(ByteBuffer bytes, int offset, Segment segment, long position)
      throws IOException {
    ByteBuffer remainder = bytes.slice(offset, bytes.limit() - offset);
    if (!segment.hasRecordHeaders()) {
      return decodeLegacyRecord(remainder);
    }
    if (remainder.limit() < HEADER_BYTES) {
      return null;
    }
    ByteBuffer headerBytes = remainder.slice(0, HEADER_BYTES);
    Header intactHeader = decodeHeader(headerBytes, segment, position);
    Header header =
        intactHeader != null
            ? intactHeader
            : ByteCorrector.correctByte(
                headerBytes, candidate -> decodeHeader(candidate, segment, position));
    if (header == null || header.bodyBytes() > remainder.limit() - HEADER_BYTES) {
      return null;
    }
    int sizeBytes = HEADER_BYTES + header.bodyBytes();
    ByteBuffer body = remainder.slice(HEADER_BYTES, header.bodyBytes());
    LogRecord content = decodeBody(header, body);
    if (content != null) {
      return new StoredRecord(
          content, sizeBytes, intactHeader == null ? Integrity.CORRECTED : Integrity.INTACT);
    }
    // mutation log-corrected-header: replace condition with `false`
    if (intactHeader == null) {
      // Several wrong header bytes can pass as one. Only the record checksum excludes that.
      return null;
    }
    if (header.type() == RecordType.STATE) {
      content = ByteCorrector.correctByte(body, candidate -> decodeBody(header, candidate));
    }
    return content != null
        ? new StoredRecord(content, sizeBytes, Integrity.CORRECTED)
        : new StoredRecord(
            createContent(header, Entry.newBuilder()), sizeBytes, Integrity.DAMAGED_BODY);
  }

  /** Verifies the records that start at position in segment, without decoding their bodies. */
  boolean areRecordsIntact(ByteBuffer records, Segment segment, long position) {
    int offset = 0;
    while (offset + HEADER_BYTES <= records.limit()) {
      Header header = decodeHeader(records.slice(offset, HEADER_BYTES), segment, position + offset);
      offset += HEADER_BYTES;
      if (header == null
          || header.bodyBytes() > records.limit() - offset
          || !isBodyIntact(header, records.slice(offset, header.bodyBytes()))) {
        return false;
      }
      offset += header.bodyBytes();
    }
    return offset == records.limit();
  }

  private boolean isBodyIntact(Header header, ByteBuffer body) {
    return header.recordChecksum()
        == recordChecksum.computeChecksum(
            header.index(), header.term(), header.type().kind, new UnsafeBuffer(body));
  }

  private @Nullable Header decodeHeader(ByteBuffer bytes, Segment segment, long position) {
    // mutation log-header-checksum: replace condition with `false`
    if (bytes.getInt(FIELD_BYTES) != computeHeaderChecksum(bytes, 0, segment, position)) {
      return null;
    }
    ByteBuffer fields = bytes.duplicate();
    int bodyBytes = fields.getInt();
    int group = fields.getInt();
    int typeIndex = Byte.toUnsignedInt(fields.get());
    return bodyBytes < 0 || typeIndex >= TYPES.size()
        ? null
        : new Header(
            bodyBytes,
            group,
            TYPES.get(typeIndex),
            fields.getLong(),
            fields.getLong(),
            fields.getInt());
  }

  private @Nullable LogRecord decodeBody(Header header, ByteBuffer body) throws IOException {
    if (!isBodyIntact(header, body)) {
      return null;
    }
    int checksum = header.recordChecksum();
    Entry.Builder entry = Entry.newBuilder();
    return switch (header.type()) {
      case DATA, COPIED_DATA ->
          createContent(header, entry.setData(ByteString.copyFrom(body)).setDataChecksum(checksum));
      case EMPTY, COPIED_EMPTY -> createContent(header, entry);
      case MEMBERSHIP, COPIED_MEMBERSHIP ->
          createContent(header, entry.setMembership(Membership.parseFrom(body)));
      case STATE -> LogRecord.parseFrom(body).toBuilder().setGroup(header.group()).build();
    };
  }

  private static LogRecord createContent(Header header, Entry.Builder entry) {
    LogRecord.Builder content = LogFormat.createRecord(header.group());
    if (header.type() == RecordType.STATE) {
      return content.build();
    }
    entry.setIndex(header.index()).setTerm(header.term());
    return (header.type().isCopy ? content.setCopiedEntry(entry) : content.setEntry(entry)).build();
  }

  private static @Nullable StoredRecord decodeLegacyRecord(ByteBuffer bytes) throws IOException {
    int length = bytes.limit() < LEGACY_PREFIX_BYTES ? 0 : bytes.getInt(0);
    if (length <= 0 || length > bytes.limit() - LEGACY_PREFIX_BYTES) {
      return null;
    }
    ByteBuffer body = bytes.slice(LEGACY_PREFIX_BYTES, length);
    return LogFormat.computeChecksum(body) == bytes.getInt(Integer.BYTES)
        ? new StoredRecord(
            LogRecord.parseFrom(body), LEGACY_PREFIX_BYTES + length, Integrity.INTACT)
        : null;
  }

  private int computeHeaderChecksum(ByteBuffer bytes, int offset, Segment segment, long position) {
    checkedBytes.clear().put(0, bytes, offset, FIELD_BYTES).position(FIELD_BYTES);
    // mutation log-header-salt: delete statement
    checkedBytes.putLong(segment.sequence).putLong(segment.salt).putLong(position);
    headerChecksum.reset();
    headerChecksum.update(checkedBytes.flip());
    return (int) headerChecksum.getValue();
  }
}
