package io.cedarleaf.tx.simulation;

import com.google.protobuf.Message;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.FrameWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Carries frames between nodes, and requests and responses between clients and nodes. Without
 * faults each link delivers in order. A message reaches whichever process runs when it arrives.
 */
public final class SimulatedNetwork {
  /**
   * The probabilities of faults per packet.
   *
   * @param reordering of a delay of up to 50 ms that lets later packets pass
   * @param lateness of such a delay of up to 10 s
   */
  public record Conditions(double loss, double duplication, double reordering, double lateness) {
    public static final Conditions RELIABLE = new Conditions(0, 0, 0, 0);
  }

  /** The hosts behind the network. */
  interface Hosts {
    /** packet is a FrameCopy, a Request or a Response. */
    void deliverPacket(int sourceId, int targetId, Object packet);

    /**
     * Returns a second request that the client did not send, as a proxy's retry would be. No client
     * can know whether such a copy took effect, so it must count as a call of its own.
     */
    Request duplicateRequest(Request request);
  }

  /** Sees every frame that a node sends, also one that is then lost. */
  interface FrameObserver {
    void recordFrame(int targetId, FrameCopy frame);
  }

  static final int MAX_CLIENT_COUNT = 64;

  private static final long MAX_REORDERING_NANOS = Duration.ofMillis(50).toNanos();
  private static final long RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_LATENESS_NANOS = Duration.ofSeconds(10).toNanos();

  private final EventQueue events;
  private final RandomGenerator random;
  private final long latencyNanos;
  private long minLatencyNanos;
  private final Hosts hosts;
  private final List<MessageRule> rules = new ArrayList<>();
  private final long[][] lastArrivalNanos;
  private final int[][] blockCounts;
  private final long[][] extraDelayNanos;
  private final double[] retransmissionProbabilities;
  private FrameObserver frameObserver = (_, _) -> {};
  private Conditions conditions = Conditions.RELIABLE;

  SimulatedNetwork(
      EventQueue events, RandomGenerator random, Duration latency, int nodeCount, Hosts hosts) {
    this.events = events;
    this.random = random;
    this.latencyNanos = latency.toNanos();
    this.minLatencyNanos = latencyNanos / 10;
    this.hosts = hosts;
    int hostCount = nodeCount + MAX_CLIENT_COUNT;
    lastArrivalNanos = new long[hostCount][hostCount];
    blockCounts = new int[hostCount][hostCount];
    retransmissionProbabilities = new double[hostCount];
    extraDelayNanos = new long[hostCount][hostCount];
  }

  /** Gives every later packet the longest delay instead of a random one, for measurements. */
  public void disableJitter() {
    minLatencyNanos = latencyNanos - 1;
  }

  public void setConditions(Conditions replacement) {
    conditions = replacement;
  }

  /** Adds delay to what sourceId sends to targetId from now on, in place of any earlier one. */
  public void setExtraDelay(int sourceId, int targetId, Duration delay) {
    extraDelayNanos[sourceId][targetId] = delay.toNanos();
  }

  /**
   * Makes each packet of hostId wait with this probability for TCP's shortest retransmission
   * timeout. Later packets of its link wait behind it.
   */
  public void setRetransmissionProbability(int hostId, double probability) {
    retransmissionProbabilities[hostId] = probability;
  }

  /** Loses what sourceId sends to targetId, until each such call has been undone. */
  public void blockLink(int sourceId, int targetId) {
    blockCounts[sourceId][targetId]++;
  }

  public void unblockLink(int sourceId, int targetId) {
    blockCounts[sourceId][targetId] = Math.max(0, blockCounts[sourceId][targetId] - 1);
  }

  /** Blocks the links between the two sides in both directions. */
  public void partition(List<Integer> leftIds, List<Integer> rightIds) {
    for (int leftId : leftIds) {
      for (int rightId : rightIds) {
        blockLink(leftId, rightId);
        blockLink(rightId, leftId);
      }
    }
  }

  /** Blocks the links in filter among the first hostCount hosts. Returns what unblocks them. */
  Runnable blockLinks(int hostCount, BiPredicate<Integer, Integer> filter) {
    List<Runnable> unblockActions = new ArrayList<>();
    for (int sourceId = 0; sourceId < hostCount; sourceId++) {
      for (int targetId = 0; targetId < hostCount; targetId++) {
        if (filter.test(sourceId, targetId)) {
          unblockActions.add(blockLinkTemporarily(sourceId, targetId));
        }
      }
    }
    return () -> unblockActions.forEach(Runnable::run);
  }

  /** Blocks the link between two hosts in both directions. Returns what unblocks it. */
  Runnable cutLink(int firstId, int secondId) {
    Runnable unblockForward = blockLinkTemporarily(firstId, secondId);
    Runnable unblockBackward = blockLinkTemporarily(secondId, firstId);
    return () -> {
      unblockForward.run();
      unblockBackward.run();
    };
  }

  /** Returns what unblocks the link. */
  Runnable blockLinkTemporarily(int sourceId, int targetId) {
    blockLink(sourceId, targetId);
    return () -> unblockLink(sourceId, targetId);
  }

  public void unblockAllLinks() {
    Arrays.stream(blockCounts).forEach(counts -> Arrays.fill(counts, 0));
  }

  /** Keeps the matching messages until the rule is released. */
  public MessageRule holdMessages(Predicate<Envelope> filter) {
    return addRule(MessageRule.Action.HOLD, filter);
  }

  /** Delivers the matching messages, and delivers them again when the rule is released. */
  public MessageRule copyMessages(Predicate<Envelope> filter) {
    return addRule(MessageRule.Action.COPY, filter);
  }

  /** Loses the matching messages until the rule is stopped. */
  public MessageRule dropMessages(Predicate<Envelope> filter) {
    return addRule(MessageRule.Action.DROP, filter);
  }

  /** Delivers envelope after the usual latency, bypassing all rules and faults. */
  public void deliverSoon(Envelope envelope) {
    int sourceId = envelope.sourceId();
    Object packet =
        envelope.record() == null
            ? envelope.message()
            : new FrameCopy(sourceId, FrameWriter.NO_INTERVAL, List.of(envelope.record()));
    scheduleDelivery(
        sourceId, envelope.targetId(), packet, drawDelay(sourceId, envelope.targetId()));
  }

  void setFrameObserver(FrameObserver observer) {
    frameObserver = observer;
  }

  void removeRule(MessageRule rule) {
    rules.remove(rule);
  }

  /** packet is a FrameCopy, a Request or a Response. */
  void sendPacket(int sourceId, int targetId, Object packet) {

    if (packet instanceof FrameCopy frame) {
      events.addToTrace(frame.computeSizeBytes());
      frameObserver.recordFrame(targetId, frame);
    } else {
      events.addToTrace(((Message) packet).getSerializedSize());
    }
    if (blockCounts[sourceId][targetId] > 0) {
      return;
    }
    if (rules.isEmpty()) {
      transmitPacket(sourceId, targetId, packet);
    } else if (packet instanceof FrameCopy frame) {
      FrameCopy remaining =
          frame.filterRecords(
              record -> {
                // The rules see a relayed record once, on its first hop.
                Envelope envelope = Envelope.createForRecord(sourceId, targetId, record);
                return envelope.sourceId() != sourceId || applyRules(envelope);
              });
      if (!remaining.records().isEmpty()) {
        transmitPacket(sourceId, targetId, remaining);
      }
    } else if (applyRules(new Envelope(sourceId, targetId, packet, null))) {
      transmitPacket(sourceId, targetId, packet);
    }
  }

  private MessageRule addRule(MessageRule.Action action, Predicate<Envelope> filter) {
    var rule = new MessageRule(this, action, filter);
    rules.add(rule);
    return rule;
  }

  /** Returns whether envelope passes. */
  private boolean applyRules(Envelope envelope) {
    for (MessageRule rule : rules) {
      if (rule.captureMessage(envelope)) {
        return rule.getAction() == MessageRule.Action.COPY;
      }
    }
    return true;
  }

  private void transmitPacket(int sourceId, int targetId, Object packet) {
    if (!drawEvent(conditions.loss())) {
      scheduleDelivery(sourceId, targetId, packet, drawFaultyDelay(sourceId, targetId));
    }
    if (drawEvent(conditions.duplication())) {
      long delayNanos = random.nextLong(drawEvent(0.5) ? MAX_REORDERING_NANOS : MAX_LATENESS_NANOS);
      scheduleDelivery(sourceId, targetId, duplicatePacket(packet), delayNanos);
    }
  }

  Object duplicatePacket(Object packet) {
    return packet instanceof Request request ? hosts.duplicateRequest(request) : packet;
  }

  private long drawFaultyDelay(int sourceId, int targetId) {
    if (drawEvent(conditions.lateness())) {
      return random.nextLong(MAX_LATENESS_NANOS);
    }
    return drawEvent(conditions.reordering())
        ? random.nextLong(MAX_REORDERING_NANOS)
        : drawDelay(sourceId, targetId);
  }

  /** Returns a delay that keeps the link's order. */
  private long drawDelay(int sourceId, int targetId) {
    long arrivalNanos =
        Math.max(
            lastArrivalNanos[sourceId][targetId],
            events.getNowNanos()
                + extraDelayNanos[sourceId][targetId]
                + (drawEvent(retransmissionProbabilities[sourceId]) ? RETRANSMISSION_NANOS : 0)
                + random.nextLong(minLatencyNanos, latencyNanos));
    lastArrivalNanos[sourceId][targetId] = arrivalNanos;
    return arrivalNanos - events.getNowNanos();
  }

  private void scheduleDelivery(int sourceId, int targetId, Object packet, long delayNanos) {
    events.schedule(delayNanos, () -> hosts.deliverPacket(sourceId, targetId, packet));
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }
}
