package io.cedarleaf.tx.transaction.maintenance;

import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.FeedCall;
import io.cedarleaf.tx.transaction.proto.FeedCommand;
import io.cedarleaf.tx.transaction.proto.FeedRange;
import io.cedarleaf.tx.transaction.proto.FeedRecord;
import io.cedarleaf.tx.transaction.proto.FeedReply;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.CallReservations;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ObservedTimestamps;
import io.cedarleaf.tx.transaction.runtime.ResultPacer;
import io.cedarleaf.tx.transaction.state.ChangeCompactor;
import io.cedarleaf.tx.transaction.state.ChangeDecoder;
import io.cedarleaf.tx.transaction.state.FeedTable;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's handling of the calls for change feeds. */
public final class FeedHandler {
  /** A load from the store reports its work later, so its start counts as this much. */
  private static final int STORE_LOAD_WORK_BYTES = 16 << 10;

  private final Leadership leadership;
  private final FeedTable table;
  private final FeedExpirer expirer;

  /** This replica has applied everything that will ever commit or abort up to this timestamp. */
  private long resolvedTimestamp;

  public FeedHandler(Leadership leadership, FeedExpirer expirer) {
    this.leadership = leadership;
    this.table = leadership.state.feeds;
    this.expirer = expirer;
  }

  public void handleCall(FeedCall call, Responder responder) {
    new Execution(call, responder).start();
  }

  /** Raises resolvedTimestamp to oracleTimestamp, or to below the oldest intent. */
  private void resolveChanges(long oracleTimestamp, Runnable callback) {
    // mutation feed-floor: delete statement
    leadership.raiseFloor(oracleTimestamp);
    Runnable completion =
        () -> {
          // An intent counts until its resolution is applied, whatever its home has answered.
          // mutation feed-intents: replace
          // `leadership.state.validatedIntents.findMinCommitTimestamp()` with `Long.MAX_VALUE`
          long intentTimestamp = leadership.state.validatedIntents.findMinCommitTimestamp();
          resolvedTimestamp =
              Math.max(resolvedTimestamp, Math.min(oracleTimestamp, intentTimestamp - 1));
          callback.run();
        };
    // mutation feed-proposed-records: replace condition with `true`
    if (leadership.proposals.isEmpty()) {
      // mutation feed-confirmation: replace statement with `completion.run();`
      leadership.confirmLeadership(completion);
    } else {
      // This command follows every intent and final record that can be at or below the floor. Like
      // a confirmation, it also keeps later leaders above oracleTimestamp.
      leadership.proposals.propose(
          Command.newBuilder().setRaiseReadCeiling(oracleTimestamp), _ -> completion.run());
    }
  }

  /** One call, from its arrival to its reply. */
  private final class Execution {
    private final FeedCall call;
    private final Responder responder;
    private final long deadlineNanos;

    Execution(FeedCall call, Responder responder) {
      this.call = call;
      this.responder = responder;
      this.deadlineNanos = leadership.context.getDeadlineNanos(call.getTimeoutMillis());
    }

    void start() {
      var command = FeedCommand.newBuilder().setName(call.getName());
      switch (call.getBodyCase()) {
        case CREATE -> fetchTimestamp(oracleTimestamp -> createFeed(command, oracleTimestamp));
        case DELETE -> proposeChange(command.setDelete(true), this::sendSurvivingFeed);
        case ACKNOWLEDGE -> acknowledgePosition(command.setAcknowledge(call.getAcknowledge()));
        case RESOLVE ->
            fetchTimestamp(oracleTimestamp -> resolveChanges(oracleTimestamp, this::sendFeed));
        case READ_CHANGES ->
            resolveUpTo(call.getReadChanges().getMaxTimestamp(), this::enqueueLoad);
        case READ_SNAPSHOT -> resolveUpTo(getSnapshot(), this::loadSnapshotPage);
        case EXPIRE -> adoptExpiries();
        case BODY_NOT_SET ->
            fetchTimestamp(
                _ ->
                    leadership.confirmLeadership(
                        () -> sendReply(FeedReply.newBuilder().addAllFeeds(table.listFeeds()))));
      }
    }

    /** The caller repeats the call until a reply shows the expiries. */
    private void adoptExpiries() {
      expirer.adoptExpiries(call.getExpire());
      sendReply(FeedReply.newBuilder().addAllFeeds(table.listFeeds()));
    }

    private void fetchTimestamp(LongConsumer callback) {
      leadership.timestampClient.fetchTimestamp(
          () -> leadership.isActiveBefore(deadlineNanos), callback);
    }

    private void proposeCommand(FeedCommand.Builder command, Runnable callback) {
      leadership.proposals.propose(Command.newBuilder().setFeed(command), _ -> callback.run());
    }

    private void proposeChange(FeedCommand.Builder command, Runnable callback) {
      boolean needsTimestamp = leadership.log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2;
      if (needsTimestamp != (call.getObservedTimestamp() != 0)) {
        refuseCall(RefusalCode.UNAVAILABLE, ObservedTimestamps.UPGRADE_MESSAGE);
        return;
      }
      expirer.beginFeedChange();
      leadership.proposals.propose(
          Command.newBuilder().setFeed(command).setObservedTimestamp(call.getObservedTimestamp()),
          _ -> {
            expirer.endFeedChange();
            callback.run();
          });
    }

    private void acknowledgePosition(FeedCommand.Builder command) {
      if (call.getAcknowledge().getExpectedDurableTimestamp() == 0) {
        proposeCommand(command, this::sendFeed);
        return;
      }
      Runnable proposal =
          () -> {
            command.getAcknowledgeBuilder().setResolvedTimestamp(resolvedTimestamp);
            proposeCommand(command, this::sendFeed);
          };
      fetchTimestamp(oracleTimestamp -> resolveChanges(oracleTimestamp, proposal));
    }

    private void createFeed(FeedCommand.Builder command, long oracleTimestamp) {
      // No abort that precedes the command is above this. The command itself covers the commits.
      long startTimestamp =
          Math.max(
              leadership.getFloor() + 1,
              Math.max(oracleTimestamp, leadership.timestampClient.getNewestTimestamp()));
      command.getCreateBuilder().setOptions(call.getCreate()).setStartTimestamp(startTimestamp);
      proposeChange(command, this::sendCreatedFeed);
    }

    /** The reply has the feed if it precedes the deletion, and a later creation has kept it. */
    private void sendSurvivingFeed() {
      FeedRecord feed = table.findFeed(call.getName());
      var reply = FeedReply.newBuilder();
      // mutation feed-superseded-deletion: replace condition with `false`
      if (feed != null && feed.getStartTimestamp() <= call.getObservedTimestamp()) {
        reply.addFeeds(feed);
      }
      sendReply(reply);
    }

    private void sendCreatedFeed() {
      FeedRecord feed = table.findFeed(call.getName());
      if (feed == null && !table.isFull()) {
        refuseCall(
            RefusalCode.FEED_NOT_FOUND,
            "the feed \"%s\" was deleted after observed_timestamp=%d; repeat the creation with a new one"
                .formatted(call.getName(), call.getObservedTimestamp()));
      } else if (feed == null) {
        refuseCall(
            RefusalCode.LIMIT_EXCEEDED,
            "the cluster has its limit of %d feeds; delete one".formatted(Limits.MAX_FEED_COUNT));
      } else if (!feed.getOptions().equals(call.getCreate())) {
        CreateFeedRequest options = feed.getOptions();
        refuseCall(
            RefusalCode.INVALID_ARGUMENT,
            "the feed \"%s\" exists with max_lag_seconds=%d, part_count=%d and include_snapshot=%b; pass those, or delete it"
                .formatted(
                    call.getName(),
                    options.getMaxLagSeconds(),
                    options.getPartCount(),
                    options.getIncludeSnapshot()));
      } else {
        sendFeed();
      }
    }

    private void sendFeed() {
      FeedRecord feed = findActiveFeed();
      if (feed != null) {
        sendReply(
            FeedReply.newBuilder()
                .addFeeds(feed)
                .setLossTimestamp(table.getLossTimestamp())
                .setResolvedTimestamp(resolvedTimestamp)
                .setNewestChangeTimestamp(table.getNewestChangeTimestamp()));
      }
    }

    /** resolvedTimestamp may still be below timestamp when callback runs. */
    private void resolveUpTo(long timestamp, Runnable callback) {
      if (timestamp <= resolvedTimestamp) {
        callback.run();
      } else {
        fetchTimestamp(oracleTimestamp -> resolveChanges(oracleTimestamp, callback));
      }
    }

    private void enqueueLoad() {
      CallReservations runningCalls = leadership.rpcClient.messenger.callReservations;
      // The reply to an earlier send of this call answers this one too. Its size is charged later.
      // mutation feed-joined-resend: delete `runningCalls.isHeld(responder) ||`
      if (runningCalls.isHeld(responder)
          || !runningCalls.tryReserve(responder, Use.LOADS, /* sizeBytes= */ 0, deadlineNanos)) {
        return;
      }
      leadership.context.bulkWork.runTask(
          () -> {
            if (leadership.isActiveBefore(deadlineNanos)) {
              loadChanges();
            }
          });
    }

    private void loadChanges() {
      FeedRange range = call.getReadChanges();
      // A resolution that overtakes the load must not raise this bound.
      long maxTimestamp = Math.min(range.getMaxTimestamp(), resolvedTimestamp);
      EntryPosition resolvedEnd = FeedPosition.createBoundAbove(resolvedTimestamp);
      ChangeRows recentRows =
          leadership.state.changeRecorder.findRecentRows(
              range.getStart(), maxTimestamp, range.getSizeBytes());
      if (recentRows != null) {
        loadValues(recentRows, /* hasValues= */ true, resolvedEnd);
        return;
      }
      leadership.context.countEvent(Event.FEED_STORE_READ);
      leadership.context.bulkWork.recordStoreWork(STORE_LOAD_WORK_BYTES);
      leadership.store.loadChangeRows(
          range.getStart(),
          maxTimestamp,
          range.getSizeBytes(),
          () -> leadership.isActiveBefore(deadlineNanos),
          leadership.guardCallback(rows -> loadValues(rows, /* hasValues= */ false, resolvedEnd)));
    }

    private void loadValues(ChangeRows rows, boolean hasValues, EntryPosition resolvedEnd) {
      EntryPosition end =
          EntryPositions.selectEarlier(
              Objects.requireNonNullElse(rows.next(), resolvedEnd), resolvedEnd);
      FeedRange range = call.getReadChanges();
      MemoryReservation reservation = leadership.reservations.createReservation(Use.FEED_ROWS);
      long rowBytes = rows.measureContentBytes();
      leadership.context.bulkWork.recordWork(rowBytes);
      boolean isLarge = rowBytes > Math.max(range.getSizeBytes(), ResultPacer.MIN_RESULT_BYTES);
      // mutation size-feed-rows: replace condition with `false`
      if (isLarge && !reservation.tryResize(rowBytes)) {
        // Unlike a refusal, the resend keeps the parts that other shards have returned.
        responder.abandonCall();
        return;
      }
      var decoder =
          new ChangeDecoder(
              leadership.store,
              leadership.state.splits.getSlots(),
              getPart(range),
              range.getIncludeOutcomes());
      rows.rows().forEach(row -> decoder.addRow(row, hasValues));
      boolean wasSalvaging = leadership.log.isSalvaging();
      Consumer<Response> completion =
          loaded -> {
            if (loaded.hasRefusal()) {
              responder.sendResponse(loaded);
            } else if (!refuseIfRecoverable(wasSalvaging, hasLostValue(loaded))) {
              leadership.context.bulkWork.recordStoreWork(loaded.getSerializedSize());
              List<FeedTransaction> transactions =
                  decoder.buildTransactions(loaded.getReadResult().getRecordsList());
              // mutation size-feed-deletes: replace condition with `false`
              if (leadership.log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2) {
                transactions =
                    transactions.stream()
                        .map(
                            transaction ->
                                ChangeCompactor.limitImpliedDeletes(
                                    transaction, leadership.context.shardMap.getShardCount()))
                        .toList();
              }
              sendPage(range, FeedReply.newBuilder().addAllTransactions(transactions).setEnd(end));
            }
            if (isLarge) {
              leadership.context.resultPacer.runAfterResults(reservation::release);
            }
          };
      loadMissingValues(decoder, completion);
    }

    /** Passes the values or a refusal to callback. What decoder holds is charged until then. */
    private void loadMissingValues(ChangeDecoder decoder, Consumer<Response> callback) {
      MemoryReservation reservation = leadership.reservations.createReservation(Use.LOADS);
      Consumer<Response> completion = callback.andThen(_ -> reservation.release());
      // mutation feed-page-charge: replace condition with `false`
      if (!reservation.tryResize(
          leadership.context.resultPacer.estimateCharge(decoder.getSizeBytes()))) {
        completion.accept(createShortage());
      } else if (decoder.getMissingValues().isEmpty()) {
        completion.accept(Response.getDefaultInstance());
      } else {
        leadership.store.loadWrittenValues(
            decoder.getMissingValues(),
            leadership.context.getRemainingMillis(deadlineNanos),
            leadership.guardCallback(completion));
      }
    }

    private Response createShortage() {
      return Messages.createRefusal(
          RefusalCode.OVERLOADED,
          leadership.context.environment.getMemoryBudget().describeShortage("the feed's page"));
    }

    private static boolean hasLostValue(Response loaded) {
      return loaded.getReadResult().getRecordsList().stream()
          .anyMatch(value -> value.getKind() == RecordKind.ABSENT);
    }

    /**
     * A consumer never reads a change again, so a loss must be final. wasSalvaging is from before
     * the load, since the salvage may have restored the value and ended meanwhile.
     */
    private boolean refuseIfRecoverable(boolean wasSalvaging, boolean hasLostValue) {
      // mutation feed-awaits-salvage: replace condition with `true`
      if (!wasSalvaging || !hasLostValue) {
        return false;
      }
      refuseCall(
          RefusalCode.UNAVAILABLE,
          "a value of shard %d is damaged, and a replica that may have a copy has not answered; start or replace its node"
              .formatted(leadership.shard));
      return true;
    }

    private long getSnapshot() {
      return getPart(call.getReadSnapshot()).getResolvedTimestamp();
    }

    private void loadSnapshotPage() {
      FeedRange range = call.getReadSnapshot();
      // mutation feed-snapshot-intents: replace condition with `false`
      if (resolvedTimestamp < getSnapshot()) {
        sendPage(range, FeedReply.newBuilder());
        return;
      }
      boolean wasSalvaging = leadership.log.isSalvaging();
      leadership.store.readRecordPage(
          getSnapshot(),
          range.getSnapshotCursor(),
          range.getSizeBytes(),
          leadership.guardCallback(
              loaded -> {
                BackupPage.Builder page = filterPage(loaded, getPart(range));
                if (!refuseIfRecoverable(wasSalvaging, page.getLostKeysCount() > 0)) {
                  sendPage(range, FeedReply.newBuilder().setSnapshotPage(page));
                }
              }));
    }

    private static BackupPage.Builder filterPage(BackupPage page, FeedPosition part) {
      Predicate<Key> isIncluded = key -> part.containsSlot(Sharding.getSlot(key.getPartition()));
      var result = BackupPage.newBuilder().setCursor(page.getCursor());
      page.getLostKeysList().stream().filter(isIncluded).forEach(result::addLostKeys);
      page.getRecordsList().stream()
          .filter(record -> isIncluded.test(record.getKey()))
          .forEach(record -> result.addRecords(record.toBuilder().clearCursor()));
      return result;
    }

    private static FeedPosition getPart(FeedRange range) {
      return new FeedPosition(range.getPartCount(), range.getPart(), range.getStart(), null);
    }

    /** Must be called after the last load, since garbage collection may overtake one. */
    private void sendPage(FeedRange range, FeedReply.Builder page) {
      FeedRecord feed = findActiveFeed();
      if (feed == null) {
        return;
      }
      // mutation feed-position-below-horizon: replace condition with `false`
      if (range.getStart().getCommitTimestamp()
          <= Math.max(leadership.state.getHorizon(), feed.getStartTimestamp())) {
        refuseCall(
            RefusalCode.FEED_EXPIRED,
            "position precedes the acknowledged position or the start of the feed \"%s\", and its changes are no longer retained"
                .formatted(call.getName()));
        return;
      }
      int sizeBytes = page.build().getSerializedSize();
      if (sizeBytes < ResultPacer.MIN_RESULT_BYTES) {
        sendReply(page);
        return;
      }
      // Unlike a page of changes, it has passed no charge yet.
      // mutation feed-snapshot-charge: replace condition with `false`
      if (page.hasSnapshotPage() && !leadership.context.resultPacer.hasRoom(sizeBytes)) {
        responder.sendResponse(createShortage());
        return;
      }
      leadership.context.resultPacer.addResult(
          sizeBytes,
          () -> {
            boolean isAwaited = leadership.isActiveBefore(deadlineNanos);
            if (isAwaited) {
              sendReply(page);
            }
            return isAwaited;
          });
    }

    /** Returns null after refusing the call. */
    private @Nullable FeedRecord findActiveFeed() {
      FeedRecord feed = table.findFeed(call.getName());
      if (feed == null) {
        refuseCall(
            RefusalCode.FEED_NOT_FOUND,
            "the feed \"%s\" does not exist on shard %d; create it"
                .formatted(call.getName(), leadership.shard));
      } else if (!feed.getExpiryReason().isEmpty()) {
        refuseCall(
            RefusalCode.FEED_EXPIRED,
            "the feed \"%s\" has expired on shard %d, because %s; delete it, and start over with a new one"
                .formatted(call.getName(), leadership.shard, feed.getExpiryReason()));
        return null;
      }
      return feed;
    }

    private void refuseCall(RefusalCode code, String message) {
      leadership.sendRefusal(responder, code, message);
    }

    private void sendReply(FeedReply.Builder reply) {
      reply.setOracleTimestamp(leadership.timestampClient.getNewestTimestamp());
      responder.sendReply(Reply.newBuilder().setFeed(reply));
    }
  }
}
