package io.cedarleaf.tx.storage;

import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.ShardStore.Head;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The kind and version of the keys whose heads one loop has loaded, counters excepted, in a
 * set-associative table without an object per key. A hit spares a seek through every sorted run.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer owns its whole array.
final class HeadCache {
  // The fields of a slot. A key length of 0 marks a free slot.
  private static final int VERSION = 0;
  private static final int KIND = 8;
  private static final int KEY_LENGTH = 9;
  private static final int KEY = 10;
  private static final int SLOT_BYTES = 64;

  /** The kind of a slot that awaits the load whose number is in its version field. */
  private static final byte LOADING = -1;

  private static final int WAY_COUNT = 4;
  private static final int SET_BYTES = WAY_COUNT * SLOT_BYTES;

  /** Segments are allocated on first use, so that no single allocation delays the loop. */
  private static final int SEGMENT_COUNT = 256;

  private record Slot(ByteBuffer segment, int offset) {
    byte getKind() {
      return segment.get(offset + KIND);
    }

    long getVersion() {
      return segment.getLong(offset + VERSION);
    }

    void setState(int kind, long version) {
      segment.put(offset + KIND, (byte) kind).putLong(offset + VERSION, version);
    }

    void free() {
      segment.put(offset + KEY_LENGTH, (byte) 0);
    }
  }

  private final LongSupplier capacityBytes;
  private final @Nullable ByteBuffer[] segments = new ByteBuffer[SEGMENT_COUNT];
  private long loadCount;

  HeadCache(LongSupplier capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Nullable Head findHead(RecordKey key) {
    Slot slot = findSlot(key.getStart());
    return slot == null || slot.getKind() == LOADING
        ? null
        : new Head(RecordKind.forNumber(slot.getKind()), slot.getVersion(), 0, 0, List.of());
  }

  /** Returns the receiver of the load's result, which ignores it if key was written meanwhile. */
  Consumer<Head> startLoad(RecordKey key) {
    byte[] bytes = key.getStart();
    long loadNumber = ++loadCount;
    if (bytes.length <= SLOT_BYTES - KEY) {
      Slot slot = findSlot(bytes);
      (slot != null ? slot : allocateSlot(bytes)).setState(LOADING, loadNumber);
    }
    return head -> {
      Slot slot = findSlot(bytes);
      if (slot != null && slot.getKind() == LOADING && slot.getVersion() == loadNumber) {
        if (head.kind() == RecordKind.COUNTER) {
          slot.free();
        } else {
          slot.setState(head.kind().getNumber(), head.version());
        }
      }
    };
  }

  /** Appends, and writes that are replayed, can be older than the head. */
  void applyWrite(RecordKey key, RecordKind kind, long timestamp) {
    Slot slot = findSlot(key.getStart());
    if (slot == null) {
      return;
    }
    if (slot.getKind() == LOADING || kind == RecordKind.COUNTER) {
      slot.free();
    } else if (timestamp >= slot.getVersion()) {
      slot.setState(kind.getNumber(), timestamp);
    }
  }

  void clear() {
    Arrays.fill(segments, null);
  }

  private @Nullable Slot findSlot(byte[] key) {
    long hash = hashKey(key);
    ByteBuffer segment = segments[getSegmentIndex(hash)];
    if (segment == null) {
      return null;
    }
    int setOffset = getSetOffset(hash, segment);
    for (int offset = setOffset; offset < setOffset + SET_BYTES; offset += SLOT_BYTES) {
      int keyEnd = offset + KEY + segment.get(offset + KEY_LENGTH);
      if (Arrays.equals(segment.array(), offset + KEY, keyEnd, key, 0, key.length)) {
        return new Slot(segment, offset);
      }
    }
    return null;
  }

  /** Takes a free slot of the key's set, or else evicts an arbitrary one. */
  private Slot allocateSlot(byte[] key) {
    long hash = hashKey(key);
    ByteBuffer segment = segments[getSegmentIndex(hash)];
    if (segment == null) {
      int setCount = Math.toIntExact(capacityBytes.getAsLong() / SEGMENT_COUNT / SET_BYTES);
      segment = ByteBuffer.allocate(Math.max(1, setCount) * SET_BYTES);
      segments[getSegmentIndex(hash)] = segment;
    }
    int setOffset = getSetOffset(hash, segment);
    int selected = setOffset + (int) (loadCount % WAY_COUNT) * SLOT_BYTES;
    for (int offset = setOffset; offset < setOffset + SET_BYTES; offset += SLOT_BYTES) {
      if (segment.get(offset + KEY_LENGTH) == 0) {
        selected = offset;
      }
    }
    segment.put(selected + KEY_LENGTH, (byte) key.length).put(selected + KEY, key);
    return new Slot(segment, selected);
  }

  private static long hashKey(byte[] key) {
    return (Arrays.hashCode(key) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
  }

  private static int getSegmentIndex(long hash) {
    return (int) (hash % SEGMENT_COUNT);
  }

  private static int getSetOffset(long hash, ByteBuffer segment) {
    return (int) (hash / SEGMENT_COUNT) % (segment.capacity() / SET_BYTES) * SET_BYTES;
  }
}
