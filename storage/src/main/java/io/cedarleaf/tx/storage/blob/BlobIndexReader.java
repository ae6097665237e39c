package io.cedarleaf.tx.storage.blob;

import static io.cedarleaf.tx.storage.blob.BlobIndexWriter.FORMAT_VERSION;
import static io.cedarleaf.tx.storage.blob.BlobIndexWriter.TRAILER_BYTES;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Parses a BlobIndex without an object per blob. Reusable. */
final class BlobIndexReader {
  /** Its index has neither offsets nor checksums. */
  private static final int MIN_FORMAT_VERSION = 3;

  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private final IntArrayList keyStarts = new IntArrayList();
  private final IntArrayList keyLengths = new IntArrayList();
  private final IntArrayList offsets = new IntArrayList();
  private final IntArrayList lengths = new IntArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private final LongArrayList contentHashes = new LongArrayList();
  private byte[] bytes = {};
  private int fileNumber;
  private long readBytes;

  /** Replaces the previous index by that of file, with which source ends. */
  void readIndex(BlobFile file, LogFile source) throws IOException {
    fileNumber = file.number;
    long indexEnd = Math.max(0, source.getSize() - TRAILER_BYTES);
    ByteBuffer trailer = file.readBytes(source, indexEnd, ByteBuffer.allocate(TRAILER_BYTES));
    int length = trailer.getInt();
    if (length <= 0 || length > indexEnd) {
      throw new CorruptBlobException(file.number, "has an invalid index length=" + length);
    }
    readBytes += length;
    bytes = bytes.length < length ? new byte[length + length / 4] : bytes;
    ByteBuffer index = file.readBytes(source, indexEnd - length, ByteBuffer.wrap(bytes, 0, length));
    if (BlobReference.computeChecksum(index) != trailer.getInt()) {
      throw new CorruptBlobException(file.number, "has a checksum mismatch in its index");
    }
    int version = parseFields(CodedInputStream.newInstance(bytes, 0, length));
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          "blob file %s has format_version=%d; expected %d to %d"
              .formatted(
                  BlobFile.formatName(file.number), version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    for (int offset = 0; offsets.size() < getBlobCount(); offset += getLength(offsets.size() - 1)) {
      offsets.addInt(offset);
    }
  }

  /** Returns the size of the indexes that it has read since the previous call. */
  long pollReadBytes() {
    long sizeBytes = readBytes;
    readBytes = 0;
    return sizeBytes;
  }

  /** Drops the index if it is unusually large. */
  void releaseMemory() {
    if (bytes.length > MAX_RETAINED_BYTES) {
      bytes = new byte[0];
    }
  }

  int getBlobCount() {
    return lengths.size();
  }

  /** Returns whether a release before 0.8.0 has written these blobs. */
  boolean lacksContentHashes() {
    return getBlobCount() > 0 && contentHashes.isEmpty();
  }

  int getOffset(int blobIndex) {
    return offsets.getInt(blobIndex);
  }

  int getLength(int blobIndex) {
    return lengths.getInt(blobIndex);
  }

  /** Returns false if the index has no checksums. */
  boolean hasChecksum(int blobIndex, int checksum) {
    // mutation scrub-blob-checksum: delete `&& checksums.getInt(blobIndex) == checksum`
    return !checksums.isEmpty() && checksums.getInt(blobIndex) == checksum;
  }

  int getGroup(int blobIndex) {
    int start = keyStarts.getInt(blobIndex);
    return Ints.fromBytes(bytes[start], bytes[start + 1], bytes[start + 2], bytes[start + 3]);
  }

  ByteString copyKey(int blobIndex) {
    return ByteString.copyFrom(bytes, keyStarts.getInt(blobIndex), keyLengths.getInt(blobIndex));
  }

  IndexedBlob copyBlob(int blobIndex) {
    int checksum = checksums.isEmpty() ? 0 : checksums.getInt(blobIndex);
    long contentHash =
        contentHashes.isEmpty() ? Checksums.NO_CONTENT_HASH : contentHashes.getLong(blobIndex);
    return new IndexedBlob(
        copyKey(blobIndex),
        computeKeyChecksum(blobIndex),
        new BlobReference(
            fileNumber, getOffset(blobIndex), getLength(blobIndex), checksum, contentHash));
  }

  long computeGarbageMark(int blobIndex) {
    return GarbageMarks.computeMark(getOffset(blobIndex), computeKeyChecksum(blobIndex));
  }

  private int computeKeyChecksum(int blobIndex) {
    return GarbageMarks.computeKeyChecksum(
        bytes, keyStarts.getInt(blobIndex), keyLengths.getInt(blobIndex));
  }

  /** Returns the format version. */
  private int parseFields(CodedInputStream input) throws IOException {
    keyStarts.clear();
    keyLengths.clear();
    offsets.clear();
    lengths.clear();
    checksums.clear();
    contentHashes.clear();
    int version = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case BlobIndex.FORMAT_VERSION_FIELD_NUMBER -> version = input.readUInt32();
        case BlobIndex.ROW_KEYS_FIELD_NUMBER -> {
          int keyLength = input.readUInt32();
          keyStarts.addInt(input.getTotalBytesRead());
          keyLengths.addInt(keyLength);
          input.skipRawBytes(keyLength);
        }
        case BlobIndex.OFFSETS_FIELD_NUMBER -> offsets.addInt(input.readUInt32());
        case BlobIndex.LENGTHS_FIELD_NUMBER -> parseLengths(input, tag);
        case BlobIndex.CHECKSUMS_FIELD_NUMBER -> checksums.addInt(input.readFixed32());
        case BlobIndex.CONTENT_HASHES_FIELD_NUMBER -> contentHashes.addLong(input.readFixed64());
        default -> input.skipField(tag);
      }
    }
    return version;
  }

  /** Format version 3 packs all lengths into one field. */
  private void parseLengths(CodedInputStream input, int tag) throws IOException {
    boolean isPacked = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    int minEnd = (isPacked ? input.readUInt32() : 1) + input.getTotalBytesRead();
    while (input.getTotalBytesRead() < minEnd) {
      lengths.addInt(input.readUInt32());
    }
  }
}
