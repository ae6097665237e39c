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
  CHUNK,
  LOSS_HISTORY,

  /** Any kind that a later cluster version has added. It must remain the last constant. */
  UNKNOWN;

  /** No release assigns this code. */
  private static final byte UNKNOWN_CODE = FrameLayout.ROUTED_BIT - 1;

  private static final List<RecordKind> KINDS = List.of(values());

  static RecordKind fromCode(byte code) {
    checkArgument(code >= 0, "record kind=%s is negative", code);
    return KINDS.get(Math.min(code, KINDS.size() - 1));
  }

  @SuppressWarnings("EnumOrdinal")
  public byte getCode() {
    return this == UNKNOWN ? UNKNOWN_CODE : (byte) ordinal();
  }
}
