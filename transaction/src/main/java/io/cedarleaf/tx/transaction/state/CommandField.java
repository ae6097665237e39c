package io.cedarleaf.tx.transaction.state;

/**
 * The kinds of fields in the commands of a save. Each but RANDOM is written as the zigzag varint of
 * its difference from the previous field of its kind in the entry, or from 0.
 */
enum CommandField {
  /** Written as it is, in 8 bytes. */
  RANDOM(Long.BYTES),
  ID_HIGH(Long.BYTES),
  TERM(Long.BYTES),
  SEQUENCE(Long.BYTES),
  TIMESTAMP(Long.BYTES),
  LOG_INDEX(Long.BYTES),
  SHARD(Integer.BYTES),
  PARTICIPANT_COUNT(Short.BYTES),
  EFFECTS_LENGTH(Integer.BYTES);

  static final int COUNT = values().length;

  /** Below COUNT. No part of the format. */
  final int index = ordinal();

  /** Its size in an entry of format 2, which has no varints. */
  final int fixedBytes;

  CommandField(int fixedBytes) {
    this.fixedBytes = fixedBytes;
  }
}
