package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;

import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.FrameRecord;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.simulation.ScaleReport.MessageType;
import io.cedarleaf.tx.simulation.ScaleReport.Traffic;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts the frames between nodes, by node and by the types of their messages. */
final class TrafficMeter implements SimulatedNetwork.FrameObserver {
  private static final class TypeCounts {
    long messageCount;
    double frameShare;
    long exclusiveFrameCount;
    long byteCount;
  }

  private final Map<String, TypeCounts> countsByType = new TreeMap<>();
  private final long[] nodeFrameCounts;
  private final long[] timestampRequestCounts;
  private long frameCount;
  private long byteCount;

  TrafficMeter(int nodeCount) {
    nodeFrameCounts = new long[nodeCount];
    timestampRequestCounts = new long[nodeCount];
  }

  @Override
  public void recordFrame(int targetId, FrameCopy frame) {
    frameCount++;
    byteCount += frame.computeSizeBytes();
    nodeFrameCounts[frame.sourceNodeId()]++;
    nodeFrameCounts[targetId]++;
    Set<TypeCounts> frameTypes = new LinkedHashSet<>();
    for (FrameRecord record : frame.records()) {
      Object message = Envelope.decodeRecord(record);
      TypeCounts counts = countsByType.computeIfAbsent(getTypeName(message), _ -> new TypeCounts());
      counts.messageCount++;
      counts.byteCount += record.body().size();
      frameTypes.add(counts);
      if (message instanceof TransactionMessage transaction
          && transaction.getType() == GET_TIMESTAMP) {
        timestampRequestCounts[targetId]++;
      }
    }
    for (TypeCounts counts : frameTypes) {
      counts.frameShare += 1.0 / frameTypes.size();
      counts.exclusiveFrameCount += frameTypes.size() == 1 ? 1 : 0;
    }
  }

  /** duration is the time over which frames were recorded. */
  Traffic createReport(Duration duration, List<Integer> oracleNodeIds) {
    double seconds = duration.toNanos() / 1e9;
    double nodeSeconds = nodeFrameCounts.length * seconds;
    return new Traffic(
        duration.toMillis(),
        frameCount,
        frameCount / nodeSeconds,
        byteCount / nodeSeconds,
        Arrays.stream(nodeFrameCounts).max().orElseThrow() / seconds,
        oracleNodeIds.stream().mapToLong(id -> nodeFrameCounts[id]).max().orElseThrow() / seconds,
        Arrays.stream(timestampRequestCounts).max().orElseThrow() / seconds,
        countsByType.entrySet().stream()
            .map(entry -> createMessageType(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingDouble(MessageType::frameShare).reversed())
            .toList());
  }

  private static MessageType createMessageType(String name, TypeCounts counts) {
    return new MessageType(
        name.toLowerCase(Locale.ROOT),
        counts.messageCount,
        counts.frameShare,
        counts.exclusiveFrameCount,
        counts.byteCount);
  }

  private static String getTypeName(Object message) {
    return switch (message) {
      case RaftMessage raft
          when raft.hasAppendRequest() && raft.getAppendRequest().entries().count() == 0 ->
          "raft append without entries";
      case RaftMessage raft when raft.hasAppendRequest() -> "raft append_request";
      case RaftMessage raft when raft.hasAppendResponse() -> "raft append_response";
      case RaftMessage raft -> "raft " + raft.getControl().getBodyCase();
      case TransactionMessage transaction -> transaction.getTypeName();
      case MembershipMessage membership -> "membership " + membership.getBodyCase();
      default -> message.getClass().getSimpleName();
    };
  }
}
