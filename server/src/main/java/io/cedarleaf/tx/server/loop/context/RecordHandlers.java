package io.cedarleaf.tx.server.loop.context;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Parser;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.RecordKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The handler of each kind of record that one loop receives. */
public final class RecordHandlers {
  /** Receives a Protocol Buffers message that the node originId has sent to group. */
  public interface MessageListener<T> {
    void receiveMessage(int originId, int group, T message);
  }

  private final Map<RecordKind, RecordHandler> handlersByKind = new EnumMap<>(RecordKind.class);

  public void addHandler(RecordKind kind, RecordHandler handler) {
    checkState(handlersByKind.putIfAbsent(kind, handler) == null, "kind=%s has two handlers", kind);
  }

  /** A kind may have several listeners with the same parser. Each receives every message. */
  @SuppressWarnings("unchecked") // Equal parsers have the same message type.
  public <T> void addListener(RecordKind kind, Parser<T> parser, MessageListener<T> listener) {
    if (handlersByKind.get(kind) instanceof MessageHandler<?> handler
        && handler.parser.equals(parser)) {
      ((MessageHandler<T>) handler).listeners.add(listener);
    } else {
      addHandler(kind, new MessageHandler<>(parser, listener));
    }
  }

  /** Throws unless every known kind has a handler. */
  public void checkComplete() {
    for (RecordKind kind : RecordKind.values()) {
      checkState(
          kind == RecordKind.UNKNOWN || handlersByKind.containsKey(kind),
          "kind=%s has no handler",
          kind);
    }
  }

  public RecordHandler getHandler(RecordKind kind) {
    return requireNonNull(handlersByKind.get(kind));
  }

  private static final class MessageHandler<T> implements RecordHandler {
    final Parser<T> parser;
    final List<MessageListener<T>> listeners = new ArrayList<>();
    private @Nullable T checkedMessage;

    MessageHandler(Parser<T> parser, MessageListener<T> listener) {
      this.parser = parser;
      listeners.add(listener);
    }

    @Override
    public void checkRecord(FrameReader record) {
      checkedMessage = ProtoBuffers.parseMessage(parser, record.getBody());
    }

    @Override
    public void handleRecord(FrameReader record) {
      T message = requireNonNull(checkedMessage);
      checkedMessage = null;
      for (MessageListener<T> listener : listeners) {
        listener.receiveMessage(record.getOriginNodeId(), record.getTarget(), message);
      }
    }
  }
}
