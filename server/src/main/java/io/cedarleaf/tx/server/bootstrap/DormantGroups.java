package io.cedarleaf.tx.server.bootstrap;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * The groups in which a node has neither voted nor known a leader since an old copy or an empty
 * directory took over its outside counter at baseValue. The directory that had reached baseValue is
 * still current for them. This follows the counter in the witness file.
 */
record DormantGroups(long baseValue, BitSet groups) {
  static final DormantGroups NONE = new DormantGroups(0, new BitSet());

  /** Returns whether a directory whose lowest counter has value is current for group. */
  boolean isCurrent(int group, long value) {
    // mutation rollback-dormant-base: delete `value >= baseValue &&`
    return value >= baseValue && groups.get(group);
  }

  DormantGroups retainGroups(IntPredicate isDormant) {
    var retained = new BitSet();
    groups.stream().filter(isDormant).forEach(retained::set);
    return new DormantGroups(baseValue, retained);
  }

  /** Appends this to counterBytes. The checksum covers those, so a later counter cancels it. */
  byte[] appendTo(byte[] counterBytes) {
    if (groups.isEmpty()) {
      return counterBytes;
    }
    byte[] bits = groups.toByteArray();
    // A CRC over bytes that end with their own CRC is a constant, so this one omits the counter's.
    // mutation rollback-dormant-checksum: delete `- Integer.BYTES`
    int coveredLength = counterBytes.length - Integer.BYTES;
    byte[] checkedBytes =
        DataDirectory.appendChecksum(
            Bytes.concat(
                Arrays.copyOf(counterBytes, coveredLength),
                Longs.toByteArray(baseValue),
                Shorts.toByteArray((short) bits.length),
                bits));
    return Bytes.concat(
        counterBytes, Arrays.copyOfRange(checkedBytes, coveredLength, checkedBytes.length));
  }

  /** Returns NONE unless fileBytes start with a result of appendTo for counterBytes. */
  static DormantGroups decode(byte[] counterBytes, byte[] fileBytes) {
    int bitsOffset = counterBytes.length + Long.BYTES + Short.BYTES;
    if (fileBytes.length < bitsOffset) {
      return NONE;
    }
    ByteBuffer fields = ByteBuffer.wrap(fileBytes).position(counterBytes.length);
    long baseValue = fields.getLong();
    int endOffset = bitsOffset + Short.toUnsignedInt(fields.getShort());
    var stored =
        new DormantGroups(
            baseValue, BitSet.valueOf(Arrays.copyOfRange(fileBytes, bitsOffset, endOffset)));
    return Bytes.indexOf(fileBytes, stored.appendTo(counterBytes)) == 0 ? stored : NONE;
  }
}
