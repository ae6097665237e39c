package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.sbe.EntryKind;

/** What the body of a record holds. The ordinals are part of the log's format. */
enum RecordType {
  DATA(EntryKind.DATA, /* isCopy= */ false),
  EMPTY(EntryKind.EMPTY, /* isCopy= */ false),
  MEMBERSHIP(EntryKind.MEMBERSHIP, /* isCopy= */ false),
  COPIED_DATA(EntryKind.DATA, /* isCopy= */ true),
  COPIED_EMPTY(EntryKind.EMPTY, /* isCopy= */ true),
  COPIED_MEMBERSHIP(EntryKind.MEMBERSHIP, /* isCopy= */ true),

  /** Any other change, as a LogRecord. It is checksummed like data with index and term 0. */
  STATE(EntryKind.DATA, /* isCopy= */ false);

  final EntryKind kind;
  final boolean isCopy;

  RecordType(EntryKind kind, boolean isCopy) {
    this.kind = kind;
    this.isCopy = isCopy;
  }

  static RecordType getEntryType(EntryKind kind, boolean isCopy) {
    return switch (kind) {
      case DATA -> isCopy ? COPIED_DATA : DATA;
      case EMPTY -> isCopy ? COPIED_EMPTY : EMPTY;
      case MEMBERSHIP -> isCopy ? COPIED_MEMBERSHIP : MEMBERSHIP;
      case NULL_VAL -> throw new IllegalArgumentException("no record type has kind=" + kind);
    };
  }
}
