package io.cedarleaf.tx.storage.mvcc;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.EntryChecksum;
import io.cedarleaf.tx.raft.LogEntry;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import org.agrona.DirectBuffer;

/** Creates and appends entries with the checksum that their leader would compute. */
public final class LogEntries {
  private LogEntries() {}

  public static Entry createEntry(long index, long term, byte[] data) {
    var entry = Entry.newBuilder().setIndex(index).setTerm(term).setData(ByteString.copyFrom(data));
    return LogEntry.fromProto(entry.build()).toProto();
  }

  public static void appendData(
      WriteAheadLog log, int group, long index, long term, DirectBuffer data) {
    int checksum = new EntryChecksum().computeChecksum(index, term, EntryKind.DATA, data);
    log.appendEntry(group, index, term, checksum, data);
  }
}
