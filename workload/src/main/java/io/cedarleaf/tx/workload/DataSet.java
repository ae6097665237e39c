package io.cedarleaf.tx.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * The keys and values of one generator. The item of every key is the run ID, so a run starts from
 * absent records. A user index is local to the generator; generators have disjoint accounts.
 *
 * <p>A value is its account and save index (two big-endian 32-bit integers) followed by
 * pseudorandom bytes or English text derived from them, so the value itself says what it should
 * contain.
 */
final class DataSet {
  static final int ACCOUNT_COUNT = 30_000_000;

  /** The save index of a preloaded note. */
  static final int PRELOAD_SAVE_INDEX = -1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int LOG_ENTRY_BYTES = 100;

  private final WorkloadOptions options;
  private final long valueSeed;

  DataSet(WorkloadOptions options) {
    this.options = options;
    valueSeed = new SplittableRandom(options.seed).nextLong();
  }

  static Key getCounterKey(String runId, int counterIndex) {
    return Steps.key(getCounterPartition(counterIndex), runId);
  }

  static String getCounterPartition(int counterIndex) {
    return "citation/" + counterIndex;
  }

  /** Returns the save index in the header of value, or PRELOAD_SAVE_INDEX if there is none. */
  static int parseSaveIndex(ByteString value) {
    return value.size() < HEADER_BYTES
        ? PRELOAD_SAVE_INDEX
        : value.substring(Integer.BYTES, HEADER_BYTES).asReadOnlyByteBuffer().getInt();
  }

  int getUserCount() {
    return Math.ceilDiv(options.userCount - options.generatorIndex, options.generatorCount);
  }

  Key getNoteKey(int userIndex) {
    return Steps.key(getNotePartition(userIndex), options.runId);
  }

  String getNotePartition(int userIndex) {
    return "note/" + getAccount(userIndex);
  }

  Key getLogKey(int userIndex) {
    return Steps.key("progress/" + getAccount(userIndex), options.runId);
  }

  Key getCounterKey(int counterIndex) {
    return getCounterKey(options.runId, counterIndex);
  }

  ByteString generateNote(int userIndex, int saveIndex) {
    var random = new SplittableRandom(getValueSeed(userIndex, saveIndex));
    int sizeBytes =
        options.noteBytes > 0 ? options.noteBytes : options.profile.sampleNoteBytes(random);
    return generateValue(
        userIndex, saveIndex, sizeBytes, options.profile == Profile.CEDARLEAF_TEXT, random);
  }

  ByteString generateLogEntry(int userIndex, int saveIndex) {
    var random = new SplittableRandom(~getValueSeed(userIndex, saveIndex));
    return generateValue(userIndex, saveIndex, LOG_ENTRY_BYTES, /* isText= */ false, random);
  }

  private int getAccount(int userIndex) {
    int activeUserIndex = userIndex * options.generatorCount + options.generatorIndex;
    return activeUserIndex * (ACCOUNT_COUNT / options.userCount);
  }

  private long getValueSeed(int userIndex, int saveIndex) {
    return valueSeed + ((long) getAccount(userIndex) << Integer.SIZE) + saveIndex;
  }

  private ByteString generateValue(
      int userIndex, int saveIndex, int sizeBytes, boolean isText, SplittableRandom random) {
    ByteBuffer buffer = ByteBuffer.allocate(Math.ceilDiv(sizeBytes, Long.BYTES) * Long.BYTES);
    buffer.putInt(getAccount(userIndex)).putInt(saveIndex);
    if (isText) {
      EnglishText.fillBuffer(buffer, random);
    }
    while (buffer.hasRemaining()) {
      buffer.putLong(random.nextLong());
    }
    return UnsafeByteOperations.unsafeWrap(buffer.array(), 0, sizeBytes);
  }
}
