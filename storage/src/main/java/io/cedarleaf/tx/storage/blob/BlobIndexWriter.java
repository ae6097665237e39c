package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.CodedOutputStream;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.io.ExpandableDirectBufferOutputStream;

/** Serializes a BlobIndex as its blobs are added, without an object per blob. Reusable. */
final class BlobIndexWriter {
  static final int FORMAT_VERSION = 5;

  /** The index's length and checksum. */
  static final int TRAILER_BYTES = 2 * Integer.BYTES;

  private final ExpandableDirectByteBuffer buffer = new ExpandableDirectByteBuffer();
  private final ExpandableDirectBufferOutputStream stream =
      new ExpandableDirectBufferOutputStream(buffer);
  private final CodedOutputStream output = CodedOutputStream.newInstance(stream);

  int getCapacityBytes() {
    return buffer.capacity();
  }

  /** The row key is the first keyLength bytes of key. */
  void addBlob(byte[] key, int keyLength, int offset, int length, int checksum, long contentHash) {
    try {
      output.writeByteArray(BlobIndex.ROW_KEYS_FIELD_NUMBER, key, 0, keyLength);
      output.writeUInt32(BlobIndex.OFFSETS_FIELD_NUMBER, offset);
      output.writeUInt32(BlobIndex.LENGTHS_FIELD_NUMBER, length);
      output.writeFixed32(BlobIndex.CHECKSUMS_FIELD_NUMBER, checksum);
      output.writeFixed64(BlobIndex.CONTENT_HASHES_FIELD_NUMBER, contentHash);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns the index and its trailer, which are valid until addBlob starts the next index. */
  ByteBuffer finishIndex() throws IOException {
    output.writeUInt32(BlobIndex.FORMAT_VERSION_FIELD_NUMBER, FORMAT_VERSION);
    output.flush();
    int length = stream.position();
    stream.wrap(buffer);
    buffer.checkLimit(length + TRAILER_BYTES);
    ByteBuffer bytes = buffer.byteBuffer().duplicate().clear();
    int checksum = BlobReference.computeChecksum(bytes.limit(length));
    return bytes.limit(length + TRAILER_BYTES).putInt(length).putInt(checksum).flip();
  }
}
