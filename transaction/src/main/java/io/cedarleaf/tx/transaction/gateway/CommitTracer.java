package io.cedarleaf.tx.transaction.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TraceStage;
import io.cedarleaf.tx.transaction.rpc.EncodedCommit;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.TraceBuilder;
import io.cedarleaf.tx.transaction.runtime.TraceQuota;
import java.util.List;

/**
 * Adds this node's stages to those that a commit's home leader has reported. The trace goes to the
 * log if the commit was slow, and to the caller only if it has asked. See journal/slow-commits.md.
 */
final class CommitTracer {
  private static final int MAX_COMPLETE_TRACES_PER_SECOND = 5;
  private static final int MAX_PARTIAL_TRACES_PER_SECOND = 2;

  private final ProtocolContext context;
  private final TraceQuota completeQuota;

  /** Separate, so that the traces without a home's stages do not displace the others. */
  private final TraceQuota partialQuota;

  CommitTracer(ProtocolContext context) {
    this.context = context;
    completeQuota = new TraceQuota(context, MAX_COMPLETE_TRACES_PER_SECOND);
    partialQuota = new TraceQuota(context, MAX_PARTIAL_TRACES_PER_SECOND);
  }

  /** Allocates nothing for a fast commit whose caller has asked for no trace. */
  void finishCommit(ClientRequest client, ClientResponse response, int leaderId) {
    EncodedCommit commit = client.getCommit();
    long durationNanos = context.getNowNanos() - client.arrivalNanos + client.sink.getQueuedNanos();
    boolean hasHomeStages = response.getMessage().getOutcome().getTraceCount() > 0;
    boolean isLogged = false;
    if (durationNanos >= context.environment.getSlowCommitLog().getThresholdNanos()
        && response.hasOutcome()) {
      context.countEvent(Event.SLOW_COMMIT);
      // mutation bound-slow-commit-log: replace statement with `isLogged = true;`
      isLogged = (hasHomeStages ? completeQuota : partialQuota).tryAcquire();
    }
    if (!(isLogged || hasHomeStages || (commit.isTraced && response.hasOutcome()))) {
      return;
    }
    Outcome outcome = response.decodeOutcome();
    Outcome untraced = outcome.toBuilder().clearTrace().build();
    Outcome traced =
        untraced.toBuilder()
            .addAllTrace(listStages(client, outcome.getTraceList(), leaderId))
            .build();
    if (isLogged) {
      context
          .environment
          .getSlowCommitLog()
          .addCommit(TransactionIds.createId(commit.idHigh, commit.idLow), traced, durationNanos);
    }
    response.replaceOutcome(commit.isTraced ? traced : untraced);
  }

  /** homeStages is empty, or starts with a FORWARD_AND_HOME that has the home's total. */
  private List<TraceStage> listStages(
      ClientRequest client, List<TraceStage> homeStages, int leaderId) {
    int nodeId = context.environment.getNodeId();
    int shard = client.shards[0];
    long callMicros = NANOSECONDS.toMicros(context.getNowNanos() - client.startNanos);
    var trace =
        new TraceBuilder()
            .addStage(
                TraceStage.Type.QUEUE,
                nodeId,
                TraceBuilder.NONE,
                NANOSECONDS.toMicros(client.sink.getQueuedNanos()))
            .addStage(
                TraceStage.Type.ADMISSION,
                nodeId,
                TraceBuilder.NONE,
                NANOSECONDS.toMicros(client.startNanos - client.arrivalNanos));
    if (homeStages.isEmpty()) {
      return trace
          .addStage(TraceStage.Type.FORWARD_AND_HOME, leaderId, shard, callMicros)
          .getStages();
    }
    TraceStage home = homeStages.getFirst();
    trace.addStage(TraceStage.Type.FORWARD, home.getNodeId(), shard, callMicros - home.getMicros());
    List<TraceStage> stages = trace.getStages();
    stages.addAll(homeStages.subList(1, homeStages.size()));
    return stages;
  }
}
