package io.cedarleaf.tx.server.loop.snapshot;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.context.SharedRate;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.server.proto.SnapshotOffer;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Streams the snapshots of one loop, a few at a time. A transfer has a window of unacknowledged
 * messages. Without progress it polls the receiver, and resends a chunk that is missing there.
 */
public final class SnapshotSender implements LoopComponent {
  static final int WINDOW_SIZE = 8;

  /** Either side abandons a transfer after this long without a message from the other. */
  static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** A chunk can be one large row, and a receiver with a slow disk buffers the whole window. */
  // mutation bound-snapshot-window: replace `4 << 20` with `Integer.MAX_VALUE`
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int MAX_TRANSFER_COUNT = 4;
  private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long PROGRESS_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** A transfer that has not waited for the pacer for this long is limited by something else. */
  private static final long PACED_NANOS = Duration.ofMillis(500).toNanos();

  private static final int MIN_CHUNKS_PER_SECOND = 4;

  private record Request(ReplicaDriver replica, int targetId, long term) {
    boolean isCurrent() {
      // mutation scrub-quarantine-snapshot: replace `!replica.isQuarantined()` with `true`
      return replica.getRaft().isLeader()
          && replica.getTerm() == term
          && !replica.isClosed()
          && !replica.isDamaged()
          && !replica.isQuarantined();
    }

    boolean canExportRows() {
      return replica.isRunning() && replica.getSalvager().mayReplaceRows(targetId);
    }

    /** Returns false if the group's commits wait for the target. */
    boolean yieldsToSaves() {
      return isThrottled() || replica.getRaft().isOutsideFastestQuorum(targetId);
    }

    /** The move rate applies to no voter: its group lacks a replica until it has caught up. */
    boolean isThrottled() {
      return replica.isLearner(targetId);
    }

    void recordProgress() {
      replica.getPeerReports().recordSnapshotProgress(targetId);
    }

    void recordSenderDelay(long delayNanos) {
      if (replica.isLearner(targetId)) {
        // mutation membership-stall-sender-delay: delete statement
        replica.getPeerReports().addSenderDelay(targetId, delayNanos);
      }
    }

    void reportResult(boolean installed) {
      replica.getRaft().reportSnapshotSent(targetId, term, installed);
      replica.markRaftChanged();
    }
  }

  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  // Raft has at most one current request per group and follower.
  private final List<Request> queuedRequests = new ArrayList<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private long lastTickNanos;

  public SnapshotSender(LoopContext context, FrameBatcher frameBatcher) {
    this.context = context;
    this.frameBatcher = frameBatcher;
    lastTickNanos = context.getNowNanos();
  }

  /** Queues a transfer, which starts at a later tick. */
  public void addRequest(ReplicaDriver replica, int targetId, long term) {
    replica.getSalvager().restartPass(targetId);
    queuedRequests.add(new Request(replica, targetId, term));
  }

  /** Returns false for a queued request, which a new leader can repeat at no cost. */
  public boolean isSending(ReplicaDriver replica) {
    return transfers.stream().anyMatch(transfer -> transfer.request.replica() == replica);
  }

  private void receiveStatus(SnapshotMessage message) {
    transfers.stream()
        .filter(transfer -> transfer.id == message.getTransferId())
        .findFirst()
        .ifPresent(transfer -> transfer.receiveStatus(message));
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.SNAPSHOT,
        SnapshotMessage.parser(),
        (_, _, message) -> {
          if (message.hasStatus()) {
            receiveStatus(message);
          }
        });
  }

  @Override
  public void tick(long tickNumber) {
    long elapsedNanos = context.getNowNanos() - lastTickNanos;
    lastTickNanos += elapsedNanos;
    List.copyOf(transfers).forEach(Transfer::checkTimeouts);
    for (Transfer transfer : transfers) {
      if (!transfer.isWaitingForReceiver()) {
        transfer.request.recordSenderDelay(elapsedNanos);
      }
    }
    transfers.forEach(Transfer::readNextChunk);
    for (var iterator = queuedRequests.iterator(); iterator.hasNext(); ) {
      Request request = iterator.next();
      if (!request.isCurrent()) {
        iterator.remove();
        request.reportResult(false);
      } else if (hasRoomForTransfer(request) && request.canExportRows()) {
        iterator.remove();
        transfers.add(new Transfer(request, OptionalLong.empty()));
      } else {
        request.recordSenderDelay(elapsedNanos);
      }
    }
  }

  /**
   * Transfers that share the pacer's rate would each take longer, and so retain and then send more
   * of the log and of the replaced values. So another one starts only once those of all loops have
   * left some of that rate.
   */
  private boolean hasRoomForTransfer(Request request) {
    // mutation repair-serial-transfers: replace `!request.yieldsToSaves()` with `true`
    return transfers.size() < MAX_TRANSFER_COUNT
        && (!request.yieldsToSaves() || context.getNodeResources().pacedTransferCount().get() == 0);
  }

  /** Releases the storage snapshots of running transfers. */
  @Override
  public void close() {
    transfers.forEach(Transfer::close);
  }

  private long getMoveRate() {
    return context.getMap().getMoveSettings().getBytesPerSecond();
  }

  private final class Transfer {
    private final Request request;
    private final long id = context.getRandom().nextLong();
    private final long startNanos = context.getNowNanos();
    private final long snapshotIndex;
    private final ReplicaStore.Export export;
    private final ArrayDeque<SnapshotMessage> unacknowledged = new ArrayDeque<>();
    private long nextSequence;
    private boolean reading;
    private boolean exhausted;
    private long lastStatusNanos = startNanos;
    private long lastProgressNanos = lastStatusNanos;
    private long lastResendNanos = lastStatusNanos;
    private long nextReadNanos = startNanos;
    private long readStartNanos;
    private long pacedEndNanos = startNanos;
    private boolean isPaced;
    private long readBytes;
    private ReplicaStore.@Nullable Verification verification;
    private boolean accepted;

    /** verifiedBytes is the size of the rows that an earlier transfer has verified. */
    Transfer(Request request, OptionalLong verifiedBytes) {
      this.request = request;
      ReplicaDriver replica = request.replica();
      replica.writeCheckpoint();
      export = replica.getStore().openExport();
      snapshotIndex = replica.getCheckpointIndex();
      holdLaterEntries();
      if (request.yieldsToSaves() && Double.isFinite(context.getBackgroundSpeed())) {
        markPaced(startNanos);
      }
      SnapshotOffer.Builder offer =
          SnapshotOffer.newBuilder()
              .setTerm(request.term())
              .setLossTerm(replica.getLastLoss().getTerm())
              .setMetadata(replica.getRaft().getAppliedMetadata());
      verifiedBytes.ifPresent(offer::setVerifiedBytes);
      send(SnapshotMessage.newBuilder().setOffer(offer));
    }

    void receiveStatus(SnapshotMessage message) {
      switch (message.getStatus()) {
        case RECEIVING -> handleAcknowledgment(message.getSequence());
        case CHUNK_MISSING -> {
          handleAcknowledgment(message.getSequence());
          SnapshotMessage oldest = unacknowledged.peek();
          if (oldest != null
              && oldest.getSequence() == message.getSequence()
              && !isSendingChunk()) {
            resendMessage(oldest);
          }
        }
        case VERIFICATION_REQUIRED -> startVerification();
        case INSTALLED -> finishTransfer(true);
        case REFUSED, UNRECOGNIZED -> finishTransfer(false);
      }
    }

    boolean isWaitingForReceiver() {
      return verification == null && !unacknowledged.isEmpty();
    }

    void checkTimeouts() {
      long nowNanos = context.getNowNanos();
      if (verification == null) {
        holdLaterEntries();
      }
      setPaced(nowNanos - pacedEndNanos < 0);
      SnapshotMessage oldest = unacknowledged.peek();
      if (nowNanos - nextReadNanos < 0) {
        lastProgressNanos = nowNanos;
      }
      if (!request.isCurrent()
          || nowNanos - lastStatusNanos > SILENCE_TIMEOUT_NANOS
          || nowNanos - lastProgressNanos > PROGRESS_TIMEOUT_NANOS) {
        finishTransfer(false);
      } else if (nowNanos - lastResendNanos > RESEND_INTERVAL_NANOS) {
        // mutation chunk-snapshot-poll: replace `!oldest.hasChunk()` with `true`
        if (oldest != null && !oldest.hasChunk()) {
          resendMessage(oldest);
        } else {
          pollReceiver(oldest);
        }
      }
    }

    /** Without an unacknowledged chunk, this only keeps both ends from timing out. */
    private void pollReceiver(@Nullable SnapshotMessage oldest) {
      lastResendNanos = context.getNowNanos();
      SnapshotMessage.Builder poll =
          SnapshotMessage.newBuilder().setPoll(oldest != null && !isSendingChunk());
      frameBatcher.send(
          request.targetId(), completeMessage(poll, oldest == null ? 0 : oldest.getSequence()));
    }

    private boolean isSendingChunk() {
      return frameBatcher
          .getChunkSender()
          .isSending(request.targetId(), RecordKind.SNAPSHOT, request.replica().getGroup());
    }

    private void resendMessage(SnapshotMessage message) {
      lastResendNanos = context.getNowNanos();
      context.countEvent(LoopEvent.SNAPSHOT_CHUNK_RESENT);
      frameBatcher.send(request.targetId(), message);
    }

    /** An export retains every replaced value, so none stays open during the verification. */
    private void startVerification() {
      lastStatusNanos = context.getNowNanos();
      if (verification == null && !accepted) {
        export.close();
        verification = request.replica().getStore().startVerification();
        readNextChunk();
      }
    }

    /** After the last step, a new transfer offers the current rows as verified. */
    private void finishVerificationStep(long sizeBytes) {
      if (!transfers.contains(this)) {
        return;
      }
      finishRead(sizeBytes);
      lastProgressNanos = context.getNowNanos();
      readBytes += sizeBytes;
      if (sizeBytes > 0) {
        readNextChunk();
      } else if (request.isCurrent() && request.canExportRows()) {
        transfers.set(transfers.indexOf(this), new Transfer(request, OptionalLong.of(readBytes)));
        close();
      } else {
        finishTransfer(false);
      }
    }

    /** After the transfer, the receiver gets twice its duration to catch up from the log. */
    private void holdLaterEntries() {
      long nowNanos = context.getNowNanos();
      long untilNanos = nowNanos + 2 * (nowNanos - startNanos) + SILENCE_TIMEOUT_NANOS;
      request.replica().getRetention().holdEntries(request.targetId(), snapshotIndex, untilNanos);
    }

    private void handleAcknowledgment(long sequence) {
      // The export is closed, so a late acceptance of the offer cannot be served.
      if (verification != null) {
        return;
      }
      accepted = true;
      lastStatusNanos = context.getNowNanos();
      while (!unacknowledged.isEmpty() && unacknowledged.getFirst().getSequence() < sequence) {
        if (unacknowledged.remove().hasChunk()) {
          request.recordProgress();
        }
        lastProgressNanos = lastStatusNanos;
        lastResendNanos = lastStatusNanos;
      }
      readNextChunk();
    }

    private void readNextChunk() {
      if (reading
          || context.getNowNanos() - nextReadNanos < 0
          || (verification == null && !isWindowOpen())) {
        return;
      }
      reading = true;
      readStartNanos = context.getNowNanos();
      long maxBytes = context.getOptions().snapshotChunkBytes();
      if (verification != null) {
        verification.verifyRows((int) maxBytes, this::finishVerificationStep);
        return;
      }
      if (request.isThrottled()) {
        maxBytes = Math.min(maxBytes, Math.max(1, getMoveRate() / MIN_CHUNKS_PER_SECOND));
      }
      export.readChunk((int) maxBytes, this::sendChunk);
    }

    private boolean isWindowOpen() {
      return accepted
          && !exhausted
          && unacknowledged.size() < WINDOW_SIZE
          && unacknowledged.stream().mapToLong(sent -> sent.getChunk().size()).sum() < WINDOW_BYTES;
    }

    /** Sets the time of the next read, after one for the verification or for the receiver. */
    private void finishRead(long sizeBytes) {
      // mutation membership-stall-read-progress: insert `request.recordProgress();`
      context.countEvent(LoopEvent.SNAPSHOT_CHUNK_READ);
      reading = false;
      nextReadNanos = readStartNanos;
      // mutation repair-verification-yields: insert `if (verification != null) { return; }`
      if (request.yieldsToSaves()) {
        nextReadNanos = context.getBackgroundPacer().addWork(sizeBytes, readStartNanos);
      }
      if (nextReadNanos - context.getNowNanos() > 0) {
        markPaced(nextReadNanos);
      }
      if (request.isThrottled() && verification == null) {
        SharedRate moveRate = context.getNodeResources().snapshotRate();
        long moveNanos = moveRate.addWork(sizeBytes, getMoveRate(), readStartNanos);
        nextReadNanos += Math.max(0, moveNanos - nextReadNanos);
      }
      if (nextReadNanos - context.getNowNanos() > 0) {
        context.countEvent(LoopEvent.SNAPSHOT_THROTTLED);
      }
    }

    private void markPaced(long timeNanos) {
      pacedEndNanos = timeNanos + PACED_NANOS;
      setPaced(true);
    }

    private void setPaced(boolean value) {
      if (isPaced != value) {
        isPaced = value;
        context.getNodeResources().pacedTransferCount().add(value ? 1 : -1);
      }
    }

    void close() {
      export.close();
      setPaced(false);
    }

    private void sendChunk(ByteString chunk) {
      exhausted = chunk.isEmpty();
      send(SnapshotMessage.newBuilder().setChunk(chunk));
      finishRead(chunk.size());
      readNextChunk();
    }

    private void send(SnapshotMessage.Builder builder) {
      SnapshotMessage message = completeMessage(builder, nextSequence++);
      unacknowledged.add(message);
      frameBatcher.send(request.targetId(), message);
    }

    private SnapshotMessage completeMessage(SnapshotMessage.Builder builder, long sequence) {
      return builder
          .setGroup(request.replica().getGroup())
          .setTransferId(id)
          .setSequence(sequence)
          .build();
    }

    private void finishTransfer(boolean installed) {
      transfers.remove(this);
      close();
      context.countEvent(installed ? LoopEvent.SNAPSHOT_SENT : LoopEvent.SNAPSHOT_SEND_FAILED);
      request.reportResult(installed);
    }
  }
}
