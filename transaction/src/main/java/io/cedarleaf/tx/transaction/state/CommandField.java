package io.cedarleaf.tx.transaction.state;

/**
 * The kinds of fields in the commands of a save. Each but RANDOM is written as the zigzag varint of
 * its difference from the previous field of its kind in the entry, or from 0.
 */
enum CommandField {
  /** Written as it is, in 8 bytes. */
  RANDOM(0, Long.BYTES),
  ID_HIGH(1, Long.BYTES),
  TERM(2, Long.BYTES),
  SEQUENCE(3, Long.BYTES),
  TIMESTAMP(4, Long.BYTES),
  LOG_INDEX(5, Long.BYTES),
  SHARD(6, Integer.BYTES),
  PARTICIPANT_COUNT(7, Short.BYTES),
  EFFECTS_LENGTH(8, Integer.BYTES);

  static final int COUNT = values().length;

  /** Below COUNT. No part of the format. */
  final int index;

  /** Its size in an entry of format 2, which has no varints. */
  final int fixedBytes;

  CommandField(int index, int fixedBytes) {
    this.index = index;
    this.fixedBytes = fixedBytes;
  }
}
