package io.cedarleaf.tx.server.loop.snapshot;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.StoreState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.server.proto.SnapshotOffer;
import io.cedarleaf.tx.server.proto.SnapshotStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Installs the snapshots that one loop receives, a few at a time. A chunk is acknowledged once the
 * store has accepted it, so a slow store slows the sender down. The final, empty chunk is
 * acknowledged only by the status INSTALLED, which the sender obtains again by polling.
 */
public final class SnapshotReceiver implements LoopComponent {
  private static final int MAX_INSTALL_COUNT = 8;

  private record Result(long transferId, SnapshotStatus status) {}

  private final LoopContext context;
  private final LoopDisk disk;
  private final FrameBatcher frameBatcher;
  private final ReplicaExporter exporter;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final Map<Integer, Install> installsByGroup = new TreeMap<>();
  private final Map<Integer, Result> lastResultsByGroup = new HashMap<>();

  public SnapshotReceiver(
      LoopContext context,
      LoopDisk disk,
      FrameBatcher frameBatcher,
      ReplicaExporter exporter,
      Map<Integer, ReplicaDriver> replicasByGroup) {
    this.context = context;
    this.disk = disk;
    this.frameBatcher = frameBatcher;
    this.exporter = exporter;
    this.replicasByGroup = replicasByGroup;
  }

  /** Processes any message but a status. */
  private void receive(ReplicaDriver replica, int sourceId, SnapshotMessage message) {
    if (!replica.acceptsRecord(message.getSerializedSize())
        || replica.getSalvager().tryReceive(sourceId, message)) {
      return;
    }
    int group = replica.getGroup();
    long transferId = message.getTransferId();
    Install install = installsByGroup.get(group);
    Result result = lastResultsByGroup.get(group);
    if (install != null && install.transferId == transferId) {
      install.receive(message);
    } else if (result != null && result.transferId() == transferId) {
      sendStatus(group, sourceId, transferId, 0, result.status());
    } else if (install == null
        && message.hasOffer()
        && (!replica.getVersion().acceptsSnapshot(message.getOffer().getMetadata())
            || awaitsExport(replica, message.getOffer()))) {
      sendStatus(group, sourceId, transferId, 0, SnapshotStatus.REFUSED);
    } else if (install == null
        && message.hasOffer()
        && needsVerification(replica, message.getOffer())) {
      sendStatus(group, sourceId, transferId, 0, SnapshotStatus.VERIFICATION_REQUIRED);
    } else if (install == null && message.hasOffer() && acceptOffer(replica, sourceId, message)) {
      install = new Install(replica, sourceId, transferId, message.getOffer());
      installsByGroup.put(group, install);
      replica.eraseStore(install::reportErased);
      install.receive(message);
    } else {
      sendStatus(group, sourceId, transferId, 0, SnapshotStatus.REFUSED);
    }
  }

  public boolean isInstalling(int group) {
    return installsByGroup.containsKey(group);
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.SNAPSHOT,
        SnapshotMessage.parser(),
        (originId, group, message) -> {
          ReplicaDriver replica = replicasByGroup.get(group);
          if (replica != null && !message.hasStatus()) {
            receive(replica, originId, message);
          }
        });
  }

  @Override
  public void tick(long tickNumber) {
    List.copyOf(installsByGroup.values()).forEach(Install::tick);
  }

  /**
   * Must be called in each turn before entries are applied. Replicas with unapplied entries refill
   * the store's backlog in the turn in which it shrinks, so an install goes first once per tick.
   */
  public void resumeInstalls() {
    if (!installsByGroup.isEmpty()) {
      List.copyOf(installsByGroup.values()).forEach(Install::resumeInstall);
    }
  }

  private boolean awaitsExport(ReplicaDriver replica, SnapshotOffer offer) {
    // The term alone also suggests a loss after every 16th recovery without one.
    // mutation recovery-export-only-after-loss: replace `offer.hasLossTerm()` with `false`
    long lossTerm = offer.hasLossTerm() ? offer.getLossTerm() : offer.getTerm();
    // mutation recovery-export-before-install: delete statement
    exporter.requestExport(replica, lossTerm);
    return exporter.isPending(replica.getGroup());
  }

  /** A sender that finds damage halfway would otherwise have cost the group a second copy. */
  private static boolean needsVerification(ReplicaDriver replica, SnapshotOffer offer) {
    // mutation repair-verified-snapshot: replace `!offer.hasVerifiedBytes()` with `false`
    return !offer.hasVerifiedBytes()
        && (replica.isDamaged()
            || replica.getRaft().getStoreState() instanceof StoreState.Diverged
            || replica.getCompletedIndex() > 0);
  }

  private boolean acceptOffer(ReplicaDriver replica, int sourceId, SnapshotMessage message) {
    if (replica.isRestoring() || installsByGroup.size() >= MAX_INSTALL_COUNT) {
      return false;
    }
    SnapshotOffer offer = message.getOffer();
    boolean accepted =
        replica.getRaft().beginSnapshotInstall(sourceId, offer.getTerm(), offer.getMetadata());
    replica.markRaftChanged();
    return accepted;
  }

  private void sendStatus(
      int group, int targetId, long transferId, long sequence, SnapshotStatus status) {
    frameBatcher.send(
        targetId,
        SnapshotMessage.newBuilder()
            .setGroup(group)
            .setTransferId(transferId)
            .setSequence(sequence)
            .setStatus(status)
            .build());
  }

  private final class Install {
    private final ReplicaDriver replica;
    private final int sourceId;
    private final long transferId;
    private final SnapshotMetadata metadata;
    private final long sizeBytes;
    private final Map<Long, ByteString> chunksBySequence = new HashMap<>();
    private long nextSequence = 1;
    private long lastMessageNanos;
    private boolean erased;
    private boolean hasSpace;
    private boolean finishing;
    private boolean hasPriority;

    Install(ReplicaDriver replica, int sourceId, long transferId, SnapshotOffer offer) {
      this.replica = replica;
      this.sourceId = sourceId;
      this.transferId = transferId;
      metadata = offer.getMetadata();
      sizeBytes = offer.getVerifiedBytes();
    }

    void receive(SnapshotMessage message) {
      lastMessageNanos = context.getNowNanos();
      long offset = message.getSequence() - nextSequence;
      if (message.hasChunk() && offset >= 0 && offset < SnapshotSender.WINDOW_SIZE) {
        chunksBySequence.put(message.getSequence(), message.getChunk());
      }
      installChunks();
      boolean isMissing =
          message.getPoll()
              && message.getSequence() == nextSequence
              && !finishing
              && !chunksBySequence.containsKey(nextSequence);
      reportStatus(isMissing ? SnapshotStatus.CHUNK_MISSING : SnapshotStatus.RECEIVING);
    }

    void reportErased() {
      erased = true;
      disk.getInstallSpace().reportErasure();
    }

    void resumeInstall() {
      if (hasPriority && installChunks()) {
        hasPriority = false;
        reportStatus(SnapshotStatus.RECEIVING);
      }
    }

    void tick() {
      hasPriority = true;
      if (installChunks()) {
        reportStatus(SnapshotStatus.RECEIVING);
      } else if (!finishing
          && context.getNowNanos() - lastMessageNanos > SnapshotSender.SILENCE_TIMEOUT_NANOS) {
        replica.getRaft().abortSnapshotInstall();
        replica.markRaftChanged();
        finishInstall(SnapshotStatus.REFUSED, LoopEvent.SNAPSHOT_INSTALL_ABORTED);
      }
    }

    /** Returns whether nextSequence has advanced. */
    private boolean installChunks() {
      long firstSequence = nextSequence;
      hasSpace =
          hasSpace
              || (erased && disk.getInstallSpace().tryReserveSpace(replica.getGroup(), sizeBytes));
      while (hasSpace && !finishing && !disk.isStoreBacklogFull()) {
        ByteString chunk = chunksBySequence.get(nextSequence);
        if (chunk == null || !hasRoom(chunk)) {
          break;
        }
        chunksBySequence.remove(nextSequence);
        if (chunk.isEmpty()) {
          finishing = true;
          replica.getStore().finishInstall(metadata, this::finishInstall);
        } else if (replica.getStore().installChunk(chunk)) {
          // An altered chunk counts as lost, so the sender repeats it or abandons the transfer.
          nextSequence++;
        }
      }
      return nextSequence > firstSequence;
    }

    private boolean hasRoom(ByteString chunk) {
      // mutation disk-move-floor: replace `!replica.isMoveTarget()` with `true`
      return !replica.isMoveTarget() || disk.getInstallSpace().tryAcceptMovedChunk(chunk.size());
    }

    private void finishInstall() {
      replica.finishInstall(metadata);
      finishInstall(SnapshotStatus.INSTALLED, LoopEvent.SNAPSHOT_INSTALLED);
    }

    private void finishInstall(SnapshotStatus status, LoopEvent event) {
      installsByGroup.remove(replica.getGroup());
      disk.getInstallSpace().releaseSpace(replica.getGroup());
      lastResultsByGroup.put(replica.getGroup(), new Result(transferId, status));
      context.countEvent(event);
      reportStatus(status);
    }

    private void reportStatus(SnapshotStatus status) {
      sendStatus(replica.getGroup(), sourceId, transferId, nextSequence, status);
    }
  }
}
