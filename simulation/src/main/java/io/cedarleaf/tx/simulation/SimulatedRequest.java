package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.loop.RequestInbox;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.gateway.ResponseSink;
import java.util.Arrays;
import java.util.function.Consumer;

/** Takes a client's request to an event loop, as the network threads of a server do. */
final class SimulatedRequest implements RequestInbox.Batch, ResponseSink {
  private final RequestView view;
  private final SimulatedCpu cpu;
  private final Consumer<Response> callback;
  private final long arrivalNanos;

  SimulatedRequest(RequestView view, SimulatedCpu cpu, Consumer<Response> callback) {
    this.view = view;
    this.cpu = cpu;
    this.callback = callback;
    this.arrivalNanos = cpu.getNowNanos();
  }

  void sendTo(NodeLoop loop) {
    cpu.submitRequestTask(
        view.getBodyCase() == Request.BodyCase.GET_CLUSTER_MAP
            ? () -> submitNextRequest(loop)
            : () -> loop.enqueueRequests(this));
  }

  @Override
  public boolean submitNextRequest(NodeLoop loop) {
    cpu.chargeRequest();
    loop.submit(view, this);
    // Exposes a later use of the bytes, which a server reuses.
    Arrays.fill(view.getBytes().getArray(), (byte) 0xDB);
    return false;
  }

  @Override
  public long getQueuedNanos() {
    return cpu.getNowNanos() - arrivalNanos;
  }

  @Override
  public void acceptResponse(ClientResponse response) {
    cpu.chargeNanos(SimulatedCpu.RESPONSE_NANOS);
    callback.accept(response.decode());
  }
}
