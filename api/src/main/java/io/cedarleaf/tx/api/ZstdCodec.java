package io.cedarleaf.tx.api;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Pooled zstd contexts. They work on direct buffers, since a native call on an array blocks the
 * garbage collector, and with it the application's other threads.
 */
final class ZstdCodec implements AutoCloseable {
  static final int MAX_PLAIN_BYTES = 256 << 10;

  /**
   * Has as many codecs as were ever in use at once. A thread-local one for each virtual thread
   * would exhaust the native memory.
   */
  private static final Deque<ZstdCodec> IDLE_CODECS = new ConcurrentLinkedDeque<>();

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final ByteBuffer plain = ByteBuffer.allocateDirect(MAX_PLAIN_BYTES);
  private final ByteBuffer compressed =
      ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_PLAIN_BYTES));

  private ZstdCodec() {}

  /** Loads the native library, which needs a directory that permits writing and execution. */
  static boolean tryLoadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError error) {
      return false;
    }
  }

  static ZstdCodec acquireCodec() {
    ZstdCodec idle = IDLE_CODECS.pollFirst();
    return idle == null ? new ZstdCodec() : idle;
  }

  /** Returns the compressed bytes, which are valid until the next call. */
  ByteBuffer compressValue(ByteString value) {
    value.copyTo(plain.clear());
    int length =
        compressor.compressDirectByteBuffer(
            compressed.clear(), 0, compressed.capacity(), plain, 0, value.size());
    return compressed.limit(length);
  }

  /**
   * Returns the plain bytes, which are valid until the next call. Throws {@link
   * InvalidRequestException} unless they number plainSize. Both sizes are at most MAX_PLAIN_BYTES.
   */
  ByteBuffer decompressValue(byte[] array, int offset, int length, int plainSize) {
    compressed.clear().put(array, offset, length);
    int actualSize;
    try {
      actualSize =
          decompressor.decompressDirectByteBuffer(
              plain.clear(), 0, plainSize, compressed, 0, length);
    } catch (ZstdException exception) {
      throw createInvalid("a compressed value is malformed: " + exception.getMessage());
    }
    if (actualSize != plainSize) {
      throw createInvalid(
          "a compressed value has %d bytes; its header names %d".formatted(actualSize, plainSize));
    }
    return plain.limit(plainSize);
  }

  /** Returns this codec to the pool. */
  @Override
  public void close() {
    IDLE_CODECS.addFirst(this);
  }
}
