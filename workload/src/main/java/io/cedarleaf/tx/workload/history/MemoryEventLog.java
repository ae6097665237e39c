package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Keeps a history on the heap. */
final class MemoryEventLog implements EventLog {
  private final List<Call> answeredCalls = new ArrayList<>();
  private final Map<Long, Call> pendingCalls = new LinkedHashMap<>();

  @Override
  public void appendRequest(long startNanos, Request request) {
    pendingCalls.put(startNanos, Call.createUnanswered(startNanos, request));
  }

  @Override
  public void appendResponse(long startNanos, long endNanos, Response response) {
    Call call = Objects.requireNonNull(pendingCalls.remove(startNanos), "call is not pending");
    answeredCalls.add(call.complete(endNanos, response));
  }

  @Override
  public void forEachCall(Consumer<Call> visitor) {
    answeredCalls.forEach(visitor);
    pendingCalls.values().forEach(visitor);
  }

  @Override
  public void close() {}
}
