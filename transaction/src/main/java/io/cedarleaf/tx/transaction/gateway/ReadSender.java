package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.Router;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.timestamp.TickClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads of one loop turn to their shards. Equal reads share one call, so the leader of a
 * hot key gets one read per loop and turn. That is safe at a new snapshot too: the call leaves
 * after all of its readers have arrived.
 */
final class ReadSender {
  /** One client's read on one shard. */
  record Part(ClientRequest client, BooleanSupplier isActive, Consumer<Reply> callback) {}

  /** ReadRequest's own hash code is slow. */
  private record CallKey(int shard, ReadRequest read) {
    @Override
    public int hashCode() {
      Key key = read.getKeys(0);
      return 31 * (31 * key.getPartition().hashCode() + key.getItem().hashCode())
          + Long.hashCode(read.getSnapshot());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof CallKey key && read.equals(key.read);
    }
  }

  private final LoopContext context;
  private final Router router;
  private final TickClient ticks;
  private final Map<CallKey, List<Part>> waitingParts = new LinkedHashMap<>();

  ReadSender(LoopContext context, Router router, TickClient ticks) {
    this.context = context;
    this.router = router;
    this.ticks = ticks;
  }

  void sendRead(int shard, ReadRequest read, Part part) {
    waitingParts.computeIfAbsent(new CallKey(shard, read), _ -> new ArrayList<>(1)).add(part);
  }

  void finishTurn() {
    if (!waitingParts.isEmpty()) {
      waitingParts.forEach(this::sendCall);
      waitingParts.clear();
    }
  }

  private void sendCall(CallKey key, List<Part> parts) {
    Request request = Request.newBuilder().setRead(key.read).build();
    Part last =
        Collections.max(
            parts,
            (left, right) -> Long.signum(left.client.deadlineNanos - right.client.deadlineNanos));
    for (int count = 1; count < parts.size(); count++) {
      context.countEvent(Event.READ_SHARED);
    }
    router.call(
        key.shard,
        () -> last.client.createCall(request).setKnownTick(ticks.getNewestTick()).build(),
        () -> isAnyActive(parts),
        (reply, _) -> {
          for (Part part : parts) {
            if (part.isActive.getAsBoolean()) {
              part.callback.accept(reply);
            }
          }
        });
  }

  private static boolean isAnyActive(List<Part> parts) {
    for (Part part : parts) {
      if (part.isActive.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }
}
