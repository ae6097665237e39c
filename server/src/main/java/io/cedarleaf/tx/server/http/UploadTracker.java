package io.cedarleaf.tx.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.server.request.CallMemory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells an HTTP client, on another connection, when the last bytes of its upload arrived. It holds
 * at most one entry for each open call, so the limit on open calls bounds its size.
 */
public final class UploadTracker implements DecoratingHttpServiceFunction {
  private final Map<String, ServiceRequestContext> callsByUploadId = new ConcurrentHashMap<>();

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    String uploadId = request.headers().get(Headers.UPLOAD_ID);
    if (uploadId != null && request.method() == HttpMethod.GET) {
      addIdleHeader(context, uploadId);
    } else if (uploadId != null) {
      callsByUploadId.put(uploadId, context);
      var _ = context.log().whenComplete().thenRun(() -> callsByUploadId.remove(uploadId, context));
    }
    return delegate.serve(context, request);
  }

  private void addIdleHeader(ServiceRequestContext context, String uploadId) {
    ServiceRequestContext upload = callsByUploadId.get(uploadId);
    CallMemory memory = upload == null ? null : CallMemory.findMemory(upload);
    if (memory != null) {
      context.setAdditionalResponseHeader(
          Headers.UPLOAD_IDLE_MILLIS, NANOSECONDS.toMillis(memory.getIdleNanos()));
    }
  }
}
