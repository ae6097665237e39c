package io.cedarleaf.tx.workload.history;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.MessageLite;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Writes a history to a memory-mapped file, so that a request is in the page cache before it is
 * sent, without a system call. The file of a killed client therefore lists every request it sent.
 *
 * <p>Format, big-endian: MAGIC and FORMAT_VERSION, then events. An event is its int32 size, int64
 * startNanos, int64 endNanos, and a Request (if endNanos is {@link Call#UNANSWERED}) or a Response.
 * The size is written last. A size of 0 or an incomplete event ends the history.
 */
final class FileEventLog implements EventLog {
  private static final int MAGIC = 0x43545848; // "CTXH"
  private static final int FORMAT_VERSION = 1;
  private static final int EVENT_HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final int MAPPING_BYTES = 16 << 20;

  private final Path path;
  private final FileChannel channel;
  private Arena arena = Arena.ofShared();
  private ByteBuffer mapping = ByteBuffer.allocate(0);
  private long mappingOffset;

  FileEventLog(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE);
    reserveSpace(2 * Integer.BYTES);
    mapping.putInt(MAGIC).putInt(FORMAT_VERSION);
  }

  @Override
  public void appendRequest(long startNanos, Request request) {
    appendEvent(startNanos, Call.UNANSWERED, request);
  }

  @Override
  public void appendResponse(long startNanos, long endNanos, Response response) {
    appendEvent(startNanos, endNanos, response);
  }

  @Override
  public void forEachCall(Consumer<Call> visitor) {
    readCalls(path, visitor);
  }

  @Override
  public void close() {
    try (channel) {
      arena.close();
      channel.truncate(mappingOffset + mapping.position());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close history file " + path, e);
    }
  }

  private void appendEvent(long startNanos, long endNanos, MessageLite message) {
    byte[] payload = message.toByteArray();
    int sizeBytes = EVENT_HEADER_BYTES + payload.length;
    reserveSpace(sizeBytes);
    int sizeOffset = mapping.position();
    mapping.putInt(0).putLong(startNanos).putLong(endNanos).put(payload);
    VarHandle.storeStoreFence();
    mapping.putInt(sizeOffset, sizeBytes);
  }

  @SuppressWarnings("MustBeClosedChecker") // The next call or close() closes the arena.
  private void reserveSpace(int sizeBytes) {
    if (mapping.remaining() >= sizeBytes) {
      return;
    }
    mappingOffset += mapping.position();
    arena.close();
    arena = Arena.ofShared();
    try {
      int mappingBytes = Math.max(sizeBytes, MAPPING_BYTES);
      mapping =
          channel
              .map(FileChannel.MapMode.READ_WRITE, mappingOffset, mappingBytes, arena)
              .asByteBuffer();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot extend history file " + path, e);
    }
  }

  static void readCalls(Path path, Consumer<Call> visitor) {
    Map<Long, Call> pendingCalls = new LinkedHashMap<>();
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), 1 << 16))) {
      ByteBuffer header = ByteBuffer.wrap(input.readNBytes(2 * Integer.BYTES));
      if (header.remaining() < 2 * Integer.BYTES || header.getInt() != MAGIC) {
        throw new IOException("not a history file");
      }
      int version = header.getInt();
      if (version != FORMAT_VERSION) {
        throw new IOException("format version is " + version + "; expected " + FORMAT_VERSION);
      }
      readEvents(input, pendingCalls, visitor);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read history file " + path + ": " + e, e);
    }
    pendingCalls.values().forEach(visitor);
  }

  private static void readEvents(
      DataInputStream input, Map<Long, Call> pendingCalls, Consumer<Call> visitor)
      throws IOException {
    try {
      for (int sizeBytes = input.readInt(); sizeBytes != 0; sizeBytes = input.readInt()) {
        if (sizeBytes < EVENT_HEADER_BYTES || sizeBytes > 2 * Limits.MAX_MESSAGE_BYTES) {
          throw new IOException("corrupt event with sizeBytes=" + sizeBytes);
        }
        long startNanos = input.readLong();
        long endNanos = input.readLong();
        byte[] payload = new byte[sizeBytes - EVENT_HEADER_BYTES];
        input.readFully(payload);
        if (endNanos == Call.UNANSWERED) {
          pendingCalls.put(
              startNanos, Call.createUnanswered(startNanos, Request.parseFrom(payload)));
          continue;
        }
        Call call = pendingCalls.remove(startNanos);
        if (call == null) {
          throw new IOException("response without a request at startNanos=" + startNanos);
        }
        visitor.accept(call.complete(endNanos, Response.parseFrom(payload)));
      }
    } catch (EOFException endOfHistory) {
      // A closed file ends between two events, and a truncated one within an event.
    }
  }
}
