package io.cedarleaf.tx.storage.kv;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Append-only bytes in reusable chunks, so that buffered values cost no garbage collection. */
final class ByteArena {
  private static final int CHUNK_BYTES = 64 << 10;

  private final List<byte[]> chunks = new ArrayList<>();
  private int sizeBytes;

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the offset of the copy. */
  int appendBytes(ByteString bytes) {
    int offset = sizeBytes;
    for (int copiedBytes = 0; copiedBytes < bytes.size(); ) {
      if (sizeBytes / CHUNK_BYTES == chunks.size()) {
        chunks.add(new byte[CHUNK_BYTES]);
      }
      int length = Math.min(bytes.size() - copiedBytes, CHUNK_BYTES - sizeBytes % CHUNK_BYTES);
      bytes
          .substring(copiedBytes, copiedBytes + length)
          .copyTo(chunks.get(sizeBytes / CHUNK_BYTES), sizeBytes % CHUNK_BYTES);
      copiedBytes += length;
      sizeBytes = Math.addExact(sizeBytes, length);
    }
    return offset;
  }

  /** Returns a view that is valid until clear. */
  ByteString getBytes(int offset, int length) {
    ByteString bytes = ByteString.EMPTY;
    while (bytes.size() < length) {
      int position = offset + bytes.size();
      int start = position % CHUNK_BYTES;
      int sliceBytes = Math.min(length - bytes.size(), CHUNK_BYTES - start);
      bytes = bytes.concat(unsafeWrap(chunks.get(position / CHUNK_BYTES), start, sliceBytes));
    }
    return bytes;
  }

  /** Keeps up to retainedBytes of chunks for reuse. */
  void clear(long retainedBytes) {
    sizeBytes = 0;
    while ((long) chunks.size() * CHUNK_BYTES > Math.max(retainedBytes, CHUNK_BYTES)) {
      chunks.removeLast();
    }
  }
}
