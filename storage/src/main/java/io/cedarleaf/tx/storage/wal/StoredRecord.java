package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.proto.LogRecord;

/** A decoded record. Every field of content is verified. sizeBytes includes the header. */
record StoredRecord(LogRecord content, int sizeBytes, Integrity integrity) {
  enum Integrity {
    INTACT,
    /** One stored byte is wrong, but content is complete. */
    CORRECTED,
    /** The body is lost. content has only the group, and the index and term of an entry. */
    DAMAGED_BODY
  }

  boolean hasDamagedBody() {
    return integrity == Integrity.DAMAGED_BODY;
  }

  Entry getEntry() {
    return content.hasCopiedEntry() ? content.getCopiedEntry() : content.getEntry();
  }
}
