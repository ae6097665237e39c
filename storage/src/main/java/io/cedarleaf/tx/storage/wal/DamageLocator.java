package io.cedarleaf.tx.storage.wal;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.proto.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Determines what damaged bytes of the log held, so that the damage costs few groups. */
final class DamageLocator {
  /** Covers any header, any record without an entry, and an entry's group, index and term. */
  private static final int CORRECTED_PREFIX_BYTES = 48;

  /** Of 2^32 checksums, so other damage passes as one wrong byte in about 1 of 1,024 cases. */
  // mutation repair-log-large-record: replace `1 << 22` with `1L << 32`
  private static final long MAX_ERROR_PATTERN_COUNT = 1 << 22;

  private static final int REFLECTED_CRC32C_POLYNOMIAL = 0x82F63B78;
  private static final int SECTOR_BYTES = 512;
  private static final int MIN_DISTINCTIVE_BYTES = 64;

  /** Returns null if bytes fail their checksum. */
  interface Decoder<T> {
    @Nullable T decodeBytes(ByteBuffer bytes) throws IOException;
  }

  private record ByteError(int index, int mask) {}

  private DamageLocator() {}

  /** Changes one leading byte of the remainder so that decoder accepts it, or returns false. */
  static boolean correctPrefix(ByteBuffer bytes, Decoder<?> decoder) throws IOException {
    int end = Math.min(bytes.limit(), bytes.position() + CORRECTED_PREFIX_BYTES);
    for (int index = bytes.position(); index < end; index++) {
      byte original = bytes.get(index);
      for (int mask = 1; mask <= 0xFF; mask++) {
        if (decoder.decodeBytes(bytes.put(index, (byte) (original ^ mask)).duplicate()) != null) {
          return true;
        }
      }
      bytes.put(index, original);
    }
    return false;
  }

  /**
   * Returns whether one wrong byte, which no torn write explains, is why payload lacks
   * expectedChecksum.
   */
  static boolean hasSingleByteError(ByteBuffer payload, long filePosition, int expectedChecksum)
      throws IOException {
    ByteError error = findSingleByteError(payload, expectedChecksum);
    // mutation repair-last-frame: replace `isSectorWritten(payload, filePosition, error.index())`
    // with `false`
    // mutation repair-log-unwritten-sector: replace `isSectorWritten(payload, filePosition,
    // error.index())` with `true`
    return error != null
        && isSectorWritten(payload, filePosition, error.index())
        && hasValidRecords(payload, error.index(), error.mask());
  }

  /** Returns whether one wrong byte explains the checksum of record, which includes its header. */
  static boolean hasSingleByteErrorInRecord(ByteBuffer record) {
    int bodyBytes = record.limit() - LogFormat.RECORD_HEADER_BYTES;
    ByteBuffer body = record.slice(LogFormat.RECORD_HEADER_BYTES, bodyBytes);
    return findSingleByteError(body, record.getInt(Integer.BYTES)) != null;
  }

  /**
   * Returns the one wrong byte that explains why bytes lack expectedChecksum, or null. Above 16 KiB
   * only one wrong bit counts, and above 512 KiB nothing does.
   */
  private static @Nullable ByteError findSingleByteError(ByteBuffer bytes, int expectedChecksum) {
    long length = bytes.remaining();
    boolean acceptsAnyByte = 0xFF * length <= MAX_ERROR_PATTERN_COUNT;
    if (Byte.SIZE * length > MAX_ERROR_PATTERN_COUNT) {
      return null;
    }
    // A CRC is linear, so running its register backward from the difference yields the error.
    int register = LogFormat.computeChecksum(bytes) ^ expectedChecksum;
    for (int index = bytes.limit() - 1; index >= 0; index--) {
      register = rewindRegister(register);
      if (register >>> Byte.SIZE == 0 && (acceptsAnyByte || Integer.bitCount(register) == 1)) {
        return new ByteError(index, register);
      }
    }
    return null;
  }

  /** Runs a CRC register backward by one byte. */
  private static int rewindRegister(int register) {
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      register = register < 0 ? ((register ^ REFLECTED_CRC32C_POLYNOMIAL) << 1) | 1 : register << 1;
    }
    return register;
  }

  /** A torn frame's checksum can match one wrong byte by chance, but its records' then do not. */
  private static boolean hasValidRecords(ByteBuffer payload, int errorIndex, int errorMask)
      throws IOException {
    ByteBuffer corrected = ByteBuffer.allocate(payload.limit()).put(payload.duplicate()).flip();
    corrected.put(errorIndex, (byte) (corrected.get(errorIndex) ^ errorMask));
    while (corrected.hasRemaining()) {
      if (LogFormat.decodeRecord(corrected) == null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Consumes a record that fails its checksum, and returns its unverified group, index and term.
   * Returns null unless its tags and its two lengths are those of an entry.
   */
  static @Nullable LogRecord decodeEntryPrefix(ByteBuffer bytes) {
    int length = bytes.remaining() < LogFormat.RECORD_HEADER_BYTES ? 0 : bytes.getInt();
    int start = bytes.position() + Integer.BYTES;
    if (length <= 0 || length > bytes.limit() - start) {
      return null;
    }
    bytes.position(start + length);
    var input = CodedInputStream.newInstance(bytes.slice(start, length));
    var record = LogRecord.newBuilder();
    try {
      int fieldNumber = readFieldNumber(input);
      if (fieldNumber == LogRecord.GROUP_FIELD_NUMBER) {
        record.setGroup(input.readInt32());
        fieldNumber = readFieldNumber(input);
      }
      boolean isCopy = fieldNumber == LogRecord.COPIED_ENTRY_FIELD_NUMBER;
      if ((fieldNumber != LogRecord.ENTRY_FIELD_NUMBER && !isCopy)
          || input.readInt32() != length - input.getTotalBytesRead()
          || readFieldNumber(input) != Entry.INDEX_FIELD_NUMBER) {
        return null;
      }
      Entry.Builder entry = Entry.newBuilder().setIndex(input.readInt64());
      if (readFieldNumber(input) != Entry.TERM_FIELD_NUMBER) {
        return null;
      }
      entry.setTerm(input.readInt64());
      return (isCopy ? record.setCopiedEntry(entry) : record.setEntry(entry)).build();
    } catch (IOException malformedField) {
      return null;
    }
  }

  /** An unwritten sector that holds zeros, or little of the payload, may differ by one byte too. */
  private static boolean isSectorWritten(ByteBuffer payload, long filePosition, int index) {
    int start = index - Math.floorMod(filePosition + index, SECTOR_BYTES);
    int end = Math.min(payload.limit(), start + SECTOR_BYTES);
    boolean holdsValidHeader = start < 0;
    return holdsValidHeader
        || (end - start >= MIN_DISTINCTIVE_BYTES
            && IntStream.range(start, end).anyMatch(other -> payload.get(other) != 0));
  }

  private static int readFieldNumber(CodedInputStream input) throws IOException {
    return WireFormat.getTagFieldNumber(input.readTag());
  }
}
