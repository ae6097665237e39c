package io.cedarleaf.tx.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Captures the messages that match a filter when they are sent. The oldest matching rule applies.
 */
public final class MessageRule {
  enum Action {
    HOLD,
    COPY,
    DROP
  }

  private final SimulatedNetwork network;
  private final Action action;
  private final Predicate<Envelope> filter;
  private final List<Envelope> heldMessages = new ArrayList<>();
  private int matchCount;
  private int maxMatchCount = Integer.MAX_VALUE;

  MessageRule(SimulatedNetwork network, Action action, Predicate<Envelope> filter) {
    this.network = network;
    this.action = action;
    this.filter = filter;
  }

  /** Lets all messages after the first count matches pass. Returns this rule. */
  public MessageRule limitTo(int count) {
    maxMatchCount = count;
    return this;
  }

  public int getMatchCount() {
    return matchCount;
  }

  public List<Envelope> getHeldMessages() {
    return List.copyOf(heldMessages);
  }

  /** Captures no more messages. Those that are held stay held. */
  public void stop() {
    network.removeRule(this);
  }

  /** Stops the rule, and sends the held messages in their order, whatever partition exists. */
  public void release() {
    stop();
    heldMessages.forEach(network::deliverSoon);
    heldMessages.clear();
  }

  Action getAction() {
    return action;
  }

  /** Returns whether envelope matches, and then holds it unless the action is DROP. */
  boolean captureMessage(Envelope envelope) {
    if (matchCount >= maxMatchCount || !filter.test(envelope)) {
      return false;
    }
    matchCount++;
    if (action == Action.HOLD) {
      heldMessages.add(envelope);
    } else if (action == Action.COPY) {
      heldMessages.add(
          new Envelope(
              envelope.sourceId(),
              envelope.targetId(),
              network.duplicatePacket(envelope.message()),
              envelope.record()));
    }
    return true;
  }
}
