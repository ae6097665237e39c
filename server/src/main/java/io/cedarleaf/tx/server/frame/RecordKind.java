package io.cedarleaf.tx.server.frame;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The part of an event loop that a record of a frame is for. The order is part of the wire format.
 */
public enum RecordKind {
  RAFT,
  TRANSACTION,
  SNAPSHOT,
  REPLICA_REPORT,
  COMPARISON,
  HEALTH_PROBE,
  MEMBERSHIP,
  LINK,
  CHUNK;

  private static final List<RecordKind> KINDS = List.of(values());

  static RecordKind fromCode(byte code) {
    checkArgument(code >= 0 && code < KINDS.size(), "record kind=%s is unknown", code);
    return KINDS.get(code);
  }

  @SuppressWarnings("EnumOrdinal")
  byte getCode() {
    return (byte) ordinal();
  }
}
