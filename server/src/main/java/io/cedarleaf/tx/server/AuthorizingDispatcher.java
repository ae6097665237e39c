package io.cedarleaf.tx.server;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.server.RequestDispatcher.ResponseSink;
import io.cedarleaf.tx.server.security.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Passes on the requests of one gRPC call that its token permits, and refuses the others. */
record AuthorizingDispatcher(Grant grant, RequestDispatcher dispatcher)
    implements BiConsumer<List<Request>, ResponseSink> {
  /** Returns the dispatcher for the current call, which has no check if the node has no tokens. */
  static BiConsumer<List<Request>, ResponseSink> createForCall(RequestDispatcher dispatcher) {
    Grant grant = Grant.findGrant(ServiceRequestContext.current());
    return grant == null ? dispatcher::executeBatch : new AuthorizingDispatcher(grant, dispatcher);
  }

  @Override
  public void accept(List<Request> requests, ResponseSink sink) {
    List<Request> permitted = new ArrayList<>(requests.size());
    for (Request request : requests) {
      if (grant.permitsRequest(request)) {
        permitted.add(request);
      } else {
        dispatcher.refuseRequests(
            List.of(request), sink, RefusalCode.PERMISSION_DENIED, grant.describeDenial(request));
      }
    }
    dispatcher.executeBatch(permitted, sink);
  }
}
