package io.cedarleaf.tx.raft;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.AppendRequestEncoder;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.util.Arrays;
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

  /** For {@link EntryCache}: the total size of all entries that it received before this one. */
  long startOffset;

  private final byte[] memory;
  private final UnsafeBuffer body = new UnsafeBuffer();
  private long index;
  private long term;
  private EntryKind kind = EntryKind.EMPTY;

  LogEntry(int capacityBytes) {
    memory = new byte[capacityBytes];
  }

  /** Returns a copy of stored that belongs to no pool. */
  static LogEntry fromProto(Entry stored) {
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
    return new LogEntry(bytes.length)
        .setContent(stored.getIndex(), stored.getTerm(), kind, new UnsafeBuffer(bytes));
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
      entry.setData(ByteString.copyFrom(memory, 0, body.capacity()));
    } else if (hasMembership()) {
      entry.setMembership(parseMembership());
    }
    return entry.build();
  }

  EntryKind getKind() {
    return kind;
  }

  /** Returns the size in an append request. */
  int getSizeBytes() {
    return HEADER_BYTES + body.capacity();
  }

  int getCapacityBytes() {
    return memory.length;
  }

  LogEntry setContent(long newIndex, long newTerm, EntryKind newKind, DirectBuffer newBody) {
    index = newIndex;
    term = newTerm;
    kind = newKind;
    newBody.getBytes(0, memory, 0, newBody.capacity());
    body.wrap(memory, 0, newBody.capacity());
    return this;
  }

  /** Empties the body, so that a read after the release fails its bounds check. */
  void clearContent() {
    index = RaftMessage.NO_INDEX;
    body.wrap(memory, 0, 0);
  }

  void poisonMemory() {
    Arrays.fill(memory, (byte) 0xA5);
  }
}
