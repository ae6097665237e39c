package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Delivers messages in order and at once, except those that a test holds. */
final class TestNetwork {
  record Envelope(int sourceId, int targetId, TransactionMessage message) {}

  /** Collects the matching messages that are sent while it is installed. */
  final class Filter {
    private final Predicate<Envelope> predicate;
    private final boolean holds;
    private final List<Envelope> envelopes = new ArrayList<>();

    private Filter(Predicate<Envelope> predicate, boolean holds) {
      this.predicate = predicate;
      this.holds = holds;
      sendReservedMessage();
      filters.add(this);
    }

    int getMessageCount() {
      return envelopes.size();
    }

    /** Lets later messages pass. The collected ones are lost, unless release is called. */
    void remove() {
      filters.remove(this);
    }

    /** Removes the filter and delivers the collected messages. */
    void release() {
      remove();
      inFlight.addAll(envelopes);
      runUntilIdle.run();
    }
  }

  private final List<Filter> filters = new ArrayList<>();
  private final ArrayDeque<Envelope> inFlight = new ArrayDeque<>();
  private final Runnable runUntilIdle;

  /** Like that of a frame, one view serves all messages. */
  private final UnsafeBuffer reservedBytes = BufferViews.createView();

  private Envelope reservedMessage;

  TestNetwork(Runnable runUntilIdle) {
    this.runUntilIdle = runUntilIdle;
  }

  static Predicate<Envelope> isCall(Enum<?> type, int targetGroup) {
    return envelope ->
        envelope.message.getGroup() == targetGroup
            && !envelope.message.isReply()
            && envelope.message.hasType(type);
  }

  static Predicate<Envelope> isReply(Enum<?> type, int sourceGroup) {
    return envelope ->
        envelope.message.getGroup() == sourceGroup
            && envelope.message.isReply()
            && envelope.message.hasType(type);
  }

  static Predicate<Envelope> isFrom(TestReplica replica) {
    return envelope -> envelope.sourceId == replica.node.getNodeId();
  }

  static Predicate<Envelope> isTo(TestReplica replica) {
    return envelope -> envelope.targetId == replica.node.getNodeId();
  }

  Filter hold(Predicate<Envelope> predicate) {
    return new Filter(predicate, true);
  }

  /** Matching messages pass, and release delivers them a second time. */
  Filter duplicate(Predicate<Envelope> predicate) {
    return new Filter(predicate, false);
  }

  /** Returns the buffer for a message, which passes the filters once the sender has filled it. */
  MutableDirectBuffer reserveMessage(int sourceId, int targetId, int length) {
    sendReservedMessage();
    var buffer = new UnsafeBuffer(new byte[length]);
    reservedMessage = new Envelope(sourceId, targetId, new TransactionMessage().wrap(buffer));
    reservedBytes.wrap(buffer);
    return reservedBytes;
  }

  private void sendReservedMessage() {
    if (reservedMessage == null) {
      return;
    }
    Envelope envelope = reservedMessage;
    reservedMessage = null;
    BufferViews.clearView(reservedBytes);
    for (Filter filter : filters) {
      if (filter.predicate.test(envelope)) {
        filter.envelopes.add(envelope);
        if (filter.holds) {
          return;
        }
      }
    }
    inFlight.add(envelope);
  }

  List<Envelope> takeMessages() {
    sendReservedMessage();
    List<Envelope> envelopes = List.copyOf(inFlight);
    inFlight.clear();
    return envelopes;
  }
}
