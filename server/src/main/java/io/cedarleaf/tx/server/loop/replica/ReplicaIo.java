package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.EntryFetch;
import io.cedarleaf.tx.raft.LogWrite;
import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.raft.RaftEffects;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.sbe.BodyType;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.FetchQueue;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.disk.CatchUpPacer;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayQueue;

/** Performs the sends, log writes and log reads that one Raft replica requests. */
final class ReplicaIo implements RaftEffects {
  private final ReplicaDriver replica;
  private final RaftReplica raft;
  private final int group;
  private final LoopContext context;
  private final LoopDisk disk;
  private final ReplicaDriver.Host host;
  private final Runnable finishWriteTask = this::finishWrite;

  // For each write that awaits its sync: its ID, and its last index or 0.
  private final LongArrayQueue pendingWriteIds = new LongArrayQueue();
  private final LongArrayQueue pendingWriteIndexes = new LongArrayQueue();

  private long durableIndex;

  ReplicaIo(ReplicaDriver replica, LoopContext context, LoopDisk disk, ReplicaDriver.Host host) {
    this.replica = replica;
    this.context = context;
    this.disk = disk;
    this.host = host;
    raft = replica.getRaft();
    group = replica.getGroup();
    durableIndex = raft.getLastIndex();
  }

  /** Returns the highest index that a write or a snapshot has made durable. */
  long getDurableIndex() {
    return durableIndex;
  }

  void reportSnapshotInstalled(long index) {
    durableIndex = index;
  }

  @Override
  public void sendMessage(RaftMessage message) {
    DirectBuffer bytes = message.getBuffer();
    if (message.getControl().hasSupersededNotice()) {
      host.getFrameBatcher().sendToEachProcess(message.getTargetId(), group, bytes);
    } else {
      reserveMessage(message.getTargetId(), BodyType.CONTROL, bytes.capacity())
          .putBytes(0, bytes, 0, bytes.capacity());
    }
  }

  @Override
  public MutableDirectBuffer reserveMessage(int targetId, BodyType bodyType, int length) {
    boolean canWait = bodyType == BodyType.APPEND_REQUEST && isOutsideQuorum(targetId);
    Urgency urgency = canWait ? Urgency.NORMAL : Urgency.IMMEDIATE;
    return host.getFrameBatcher().reserveRecord(targetId, RecordKind.RAFT, group, length, urgency);
  }

  @Override
  public boolean isSending(int targetId) {
    return host.getFrameBatcher().getChunkSender().isSending(targetId, RecordKind.RAFT, group);
  }

  @Override
  public void writeLog(LogWrite write) {
    pendingWriteIds.addLong(write.id());
    pendingWriteIndexes.addLong(
        write.entries().isEmpty() ? 0 : write.entries().getLast().getIndex());
    disk.writeLog(group, write, finishWriteTask);
  }

  @Override
  public void fetchEntries(EntryFetch fetch) {
    CatchUpPacer pacer = disk.getCatchUpPacer();
    FetchQueue queue = context.getEntryMemory().getFetchQueue(isApplyFetch(fetch));
    if (pacer.isActive() && raft.isOutsideFastestQuorum(fetch.consumerId())) {
      // The delay precedes the read, so that it holds no memory.
      var read = new LogRead(fetch, Math.min(fetch.maxBytes(), CatchUpPacer.MAX_FETCH_BYTES));
      pacer.scheduleSend(read.measureBytes(), () -> queue.addFetch(read));
    } else {
      queue.addFetch(new LogRead(fetch, fetch.maxBytes()));
    }
  }

  @Override
  public void sendSnapshot(int targetId, long term) {
    host.sendSnapshot(replica, targetId, term);
  }

  /**
   * A slow follower may have the highest match index now, and still be last with the next entry.
   */
  private boolean isOutsideQuorum(int nodeId) {
    int slowId = replica.getPeerReports().getSlowNodeId();
    return (slowId == Memberships.NO_NODE || slowId == nodeId)
        && raft.isOutsideFastestQuorum(nodeId);
  }

  private boolean isApplyFetch(EntryFetch fetch) {
    return fetch.consumerId() == context.getNodeId();
  }

  private void finishFetch(EntryFetch fetch, List<Entry> entries) {
    raft.reportFetched(fetch, entries);
    if (entries.isEmpty()) {
      handleDamagedEntry(fetch.firstIndex());
    }
    replica.markRaftChanged();
  }

  private void finishWrite() {
    long writeId = pendingWriteIds.removeLong();
    long lastIndex = pendingWriteIndexes.removeLong();
    durableIndex = Math.max(durableIndex, lastIndex);
    raft.reportDurable(writeId);
    replica.markRaftChanged();
  }

  /** Raft sends a snapshot in place of an applied entry. Any other needs a snapshot from a peer. */
  private void handleDamagedEntry(long index) {
    String problem = "the log entry at index=%d of group=%d is damaged".formatted(index, group);
    disk.reportLogDamage(problem);
    if (index > raft.getAppliedIndex()) {
      replica.getHealth().reportDamage(problem);
    }
  }

  private final class LogRead implements FetchQueue.Fetch {
    private final EntryFetch fetch;
    private final int maxBytes;

    LogRead(EntryFetch fetch, int maxBytes) {
      this.fetch = fetch;
      this.maxBytes = maxBytes;
    }

    @Override
    public boolean confirmFetch() {
      if (replica.isClosed()) {
        return false;
      }
      boolean confirmed = raft.confirmFetch(fetch);
      if (!confirmed) {
        replica.markDirty();
      }
      return confirmed;
    }

    @Override
    public boolean isForLeader() {
      return raft.isLeader();
    }

    @Override
    public long measureBytes() {
      return disk.getLog().measureEntries(group, fetch.firstIndex(), fetch.lastIndex(), maxBytes);
    }

    @Override
    public void startRead(Runnable callback) {
      context.countEvent(LoopEvent.LOG_FETCH);
      disk.getLog()
          .readEntries(
              group,
              fetch.firstIndex(),
              fetch.lastIndex(),
              maxBytes,
              entries -> {
                callback.run();
                finishFetch(fetch, entries);
              });
    }
  }
}
