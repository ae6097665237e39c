package io.cedarleaf.tx.raft;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.AppendRequestEncoder;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An entry in memory. Its replica reuses both the object and the body, so a caller that is shown
 * one must copy what it keeps.
 */
public final class LogEntry {
  private static final int HEADER_BYTES =
      AppendRequestEncoder.EntriesEncoder.sbeBlockLength()
          + AppendRequestEncoder.EntriesEncoder.bodyHeaderLength();
  private static final UnsafeBuffer NO_BODY = BufferViews.createView();

  /** For {@link EntryCache}: the total size of all entries that it received before this one. */
  long startOffset;

  private UnsafeBuffer body = NO_BODY;
  private long index;
  private long term;
  private EntryKind kind = EntryKind.EMPTY;
  private int checksum;

  LogEntry() {}

  /** Returns a copy of stored that belongs to no pool. */
  public static LogEntry fromProto(Entry stored) {
    EntryKind kind =
        switch (stored.getBodyCase()) {
          case DATA -> EntryKind.DATA;
          case MEMBERSHIP -> EntryKind.MEMBERSHIP;
          case BODY_NOT_SET -> EntryKind.EMPTY;
        };
    byte[] bytes =
        stored.hasMembership()
            ? stored.getMembership().toByteArray()
            : stored.getData().toByteArray();
    var body = new UnsafeBuffer(bytes);
    int checksum =
        stored.hasData() && stored.hasDataChecksum()
            ? stored.getDataChecksum()
            : new EntryChecksum().computeChecksum(stored.getIndex(), stored.getTerm(), kind, body);
    return new LogEntry().setContent(stored.getIndex(), stored.getTerm(), kind, checksum, body);
  }

  public long getIndex() {
    return index;
  }

  public long getTerm() {
    return term;
  }

  public boolean hasData() {
    return kind == EntryKind.DATA;
  }

  public boolean hasMembership() {
    return kind == EntryKind.MEMBERSHIP;
  }

  /** Returns the proposed data, if {@link #hasData}. */
  public DirectBuffer getBody() {
    return body;
  }

  public Membership parseMembership() {
    return ProtoBuffers.parseMessage(Membership.parser(), body);
  }

  /** Returns an immutable copy. */
  public Entry toProto() {
    Entry.Builder entry = Entry.newBuilder().setIndex(index).setTerm(term);
    if (hasData()) {
      entry.setData(ByteString.copyFrom(body.byteArray(), 0, body.capacity()));
      entry.setDataChecksum(checksum);
    } else if (hasMembership()) {
      entry.setMembership(parseMembership());
    }
    return entry.build();
  }

  /** Returns the {@link EntryChecksum} that the entry's leader has computed. */
  public int getChecksum() {
    return checksum;
  }

  public EntryKind getKind() {
    return kind;
  }

  /** Returns the size in an append request. */
  int getSizeBytes() {
    return HEADER_BYTES + body.capacity();
  }

  /** newBody must be at the start of its array. */
  LogEntry setContent(
      long newIndex, long newTerm, EntryKind newKind, int newChecksum, UnsafeBuffer newBody) {
    index = newIndex;
    term = newTerm;
    kind = newKind;
    checksum = newChecksum;
    body = newBody;
    return this;
  }

  /** Empties this entry, and returns what was its body. */
  UnsafeBuffer takeBody() {
    UnsafeBuffer taken = body;
    index = RaftMessage.NO_INDEX;
    body = NO_BODY;
    return taken;
  }
}
