package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.IndexedAbort;
import io.cedarleaf.tx.storage.shard.ShardStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The keys of one group in the metadata and final-record tables. All start with the group. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer owns its whole array.
record GroupKeys(int group) {
  private static final int CHECKPOINT = 1 << 24;
  private static final int STATE_ROW = 2 << 24;
  private static final int GARBAGE_LIST = 3 << 24;
  private static final int STAGED_STEP = 4 << 24;
  private static final int FINAL_RECORD_FILTER = 5 << 24;
  private static final int TOMBSTONE_LIST = 6 << 24;
  private static final int ABORT_INDEX = 7 << 24;
  private static final int LOST_VALUE = 8 << 24;
  private static final int EXPIRY = 20 << 24;
  static final int CHANGE_ROW = 21 << 24;
  private static final int CLEANED_MODULUS = 40 << 24;
  private static final int ID_BYTES = 2 * Long.BYTES;

  /** Returns the lower bound of the group's rows in every table. */
  byte[] createStart() {
    return Ints.toByteArray(group);
  }

  byte[] createEnd() {
    return Ints.toByteArray(group + 1);
  }

  byte[] createCheckpointKey() {
    return allocateKey(CHECKPOINT, 0).array();
  }

  /** Its value is the modulus of the slots outside which this replica has deleted all rows. */
  byte[] createCleanedModulusKey() {
    return allocateKey(CLEANED_MODULUS, 0).array();
  }

  /** Returns the slot to which a row belongs, or NO_SLOT if both halves of a split need it. */
  static int getSlot(Table table, byte[] key) {
    ByteBuffer buffer = ByteBuffer.wrap(key);
    int slotMask = Sharding.SLOT_COUNT - 1;
    int timedOffset = Table.PREFIX_BYTES + Long.BYTES;
    return switch (table) {
      case DATA -> buffer.getInt(Integer.BYTES) & slotMask;
      case FINAL_RECORDS -> getIdSlot(buffer, Integer.BYTES);
      case METADATA ->
          switch (getType(key)) {
            case EXPIRY -> buffer.getInt(timedOffset) & slotMask;
            case ABORT_INDEX -> getIdSlot(buffer, timedOffset);
            default -> Sharding.NO_SLOT;
          };
    };
  }

  /** A flush may delete a final record's key that is shorter than any row's. */
  private static int getIdSlot(ByteBuffer key, int offset) {
    return key.capacity() < offset + ID_BYTES
        ? 0
        : Sharding.getSlot(key.getLong(offset), key.getLong(offset + Long.BYTES));
  }

  /** Returns false for the rows that a new shard gets in another way, or keeps for itself. */
  static boolean isCopied(Table table, byte[] key) {
    return table != Table.METADATA
        || switch (getType(key)) {
          case CHECKPOINT, STATE_ROW, FINAL_RECORD_FILTER, LOST_VALUE, CLEANED_MODULUS -> false;
          default -> true;
        };
  }

  /** Returns whether the value of a row is a GarbageList. */
  static boolean isGarbageList(Table table, byte[] key) {
    return table == Table.METADATA
        && (getType(key) == GARBAGE_LIST || getType(key) == TOMBSTONE_LIST);
  }

  /** Returns the key that a row of any group has in this one. */
  byte[] adoptKey(ByteString key) {
    return ByteBuffer.wrap(key.toByteArray()).putInt(group).array();
  }

  private static int getType(byte[] metadataKey) {
    return metadataKey[Integer.BYTES] << 24;
  }

  byte[] createFilterKey() {
    return allocateKey(FINAL_RECORD_FILTER, 0).array();
  }

  byte[] createStateKey(int table, ByteString key) {
    ByteBuffer buffer = allocateKey(STATE_ROW, 1 + key.size()).put((byte) table);
    key.copyTo(buffer);
    return buffer.array();
  }

  static boolean isStateKey(byte[] metadataKey) {
    return metadataKey[Integer.BYTES] << 24 == STATE_ROW;
  }

  static ShardStore.StateRow decodeStateRow(byte[] key, ByteString value) {
    int start = Table.PREFIX_BYTES + 1;
    return new ShardStore.StateRow(
        key[Table.PREFIX_BYTES], ByteString.copyFrom(key, start, key.length - start), value);
  }

  byte[] createGarbageKey(long timestamp, long checkpointIndex, int listIndex) {
    ByteBuffer buffer = allocateKey(GARBAGE_LIST, 2 * Long.BYTES + Integer.BYTES);
    return buffer.putLong(timestamp).putLong(checkpointIndex).putInt(listIndex).array();
  }

  /** Returns the key that lists the retained tombstones of the list at garbageKey. */
  byte[] createTombstoneListKey(byte[] garbageKey) {
    int suffixBytes = garbageKey.length - Table.PREFIX_BYTES;
    return allocateKey(TOMBSTONE_LIST, suffixBytes)
        .put(garbageKey, Table.PREFIX_BYTES, suffixBytes)
        .array();
  }

  static long getGarbageTimestamp(byte[] key) {
    return ByteBuffer.wrap(key).getLong(Table.PREFIX_BYTES);
  }

  /** The slot in the Bloom filter's prefix keeps a load away from most other transactions' rows. */
  byte[] createStagedKey(TransactionId id, int stepIndex, ByteString digest) {
    ByteBuffer buffer =
        allocateKey(STAGED_STEP | Sharding.getSlot(id), ID_BYTES + Integer.BYTES + digest.size());
    digest.copyTo(buffer.putLong(id.getHigh()).putLong(id.getLow()).putInt(stepIndex));
    return buffer.array();
  }

  static boolean haveSameTransaction(byte[] stagedKey, byte[] otherKey) {
    int length = Table.PREFIX_BYTES + ID_BYTES;
    return Arrays.equals(stagedKey, 0, length, otherKey, 0, length);
  }

  static int getStagedIndex(byte[] key) {
    return ByteBuffer.wrap(key).getInt(Table.PREFIX_BYTES + ID_BYTES);
  }

  static ByteString getStagedDigest(byte[] key) {
    int start = Table.PREFIX_BYTES + ID_BYTES + Integer.BYTES;
    return ByteString.copyFrom(key, start, key.length - start);
  }

  /** Returns whether all replicas have this metadata row after a checkpoint at the same index. */
  static boolean isReplicated(byte[] metadataKey) {
    int type = getType(metadataKey);
    return type == STATE_ROW
        || type == EXPIRY
        || type == STAGED_STEP
        || type == FINAL_RECORD_FILTER;
  }

  byte[] createAbortIndexKey(long timestamp, TransactionId id) {
    ByteBuffer buffer = allocateKey(ABORT_INDEX, Long.BYTES + ID_BYTES).putLong(timestamp);
    return buffer.putLong(id.getHigh()).putLong(id.getLow()).array();
  }

  static IndexedAbort.Builder decodeAbortIndexKey(byte[] key) {
    ByteBuffer buffer = ByteBuffer.wrap(key).position(Table.PREFIX_BYTES);
    return IndexedAbort.newBuilder()
        .setTimestamp(buffer.getLong())
        .setId(TransactionIds.createId(buffer.getLong(), buffer.getLong()));
  }

  /** {@link RowKeyEncoder#encodeTimedKey} builds the same key without allocation. */
  byte[] createChangeKey(EntryPosition position) {
    TransactionId id = position.getTransactionId();
    ByteBuffer buffer =
        allocateKey(CHANGE_ROW, Long.BYTES + ID_BYTES).putLong(position.getCommitTimestamp());
    return buffer.putLong(id.getHigh()).putLong(id.getLow()).array();
  }

  static EntryPosition decodeChangeKey(byte[] key) {
    ByteBuffer buffer = ByteBuffer.wrap(key).position(Table.PREFIX_BYTES);
    return EntryPositions.of(
        buffer.getLong(), TransactionIds.createId(buffer.getLong(), buffer.getLong()), 0);
  }

  /** Returns the lower bound of the metadata rows whose type follows that of metadataKey. */
  byte[] createNextTypeBound(byte[] metadataKey) {
    return allocateKey((metadataKey[Integer.BYTES] + 1) << 24, 0).array();
  }

  /** Returns the prefix of each type of metadata row that is ordered by time. */
  List<byte[]> listTimedPrefixes() {
    return IntStream.of(GARBAGE_LIST, TOMBSTONE_LIST, ABORT_INDEX, EXPIRY, CHANGE_ROW)
        .mapToObj(type -> allocateKey(type, 0).array())
        .toList();
  }

  byte[] createExpiryKey(long expiresAt, ByteString encodedKey) {
    ByteBuffer buffer = allocateKey(EXPIRY, Long.BYTES + encodedKey.size()).putLong(expiresAt);
    encodedKey.copyTo(buffer);
    return buffer.array();
  }

  static ShardStore.Expiry decodeExpiry(byte[] key, long version) {
    ByteBuffer buffer = ByteBuffer.wrap(key).position(Table.PREFIX_BYTES);
    long expiresAt = buffer.getLong();
    return new ShardStore.Expiry(
        EncodedKey.parseBytes(ByteString.copyFrom(buffer)), version, expiresAt);
  }

  byte[] createLostValueKey(byte[] dataKey) {
    return allocateKey(LOST_VALUE, dataKey.length).put(dataKey).array();
  }

  static byte[] decodeLostValueKey(byte[] key) {
    return Arrays.copyOfRange(key, Table.PREFIX_BYTES, key.length);
  }

  byte[] createFinalKey(TransactionId id) {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + ID_BYTES).putInt(group);
    return buffer.putLong(id.getHigh()).putLong(id.getLow()).array();
  }

  private ByteBuffer allocateKey(int type, int suffixBytes) {
    return ByteBuffer.allocate(Table.PREFIX_BYTES + suffixBytes).putInt(group).putInt(type);
  }
}
