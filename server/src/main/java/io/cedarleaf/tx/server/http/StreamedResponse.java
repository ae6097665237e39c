package io.cedarleaf.tx.server.http;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingOutputStream;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.json.JsonResponses;
import io.cedarleaf.tx.server.request.CallMemory;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Formats a large response only as fast as its client reads it. Escapes can make the JSON six times
 * the size of the response, and Armeria would hold a second copy of it.
 */
final class StreamedResponse extends OutputStream {
  private static final int CHUNK_BYTES = 32 << 10;

  private final HttpResponseWriter output = HttpResponse.streaming();
  private final CallMemory memory;

  private StreamedResponse(CallMemory memory) {
    this.memory = memory;
  }

  /** Blocks to compute the content length. */
  static HttpResponse startResponse(
      ResponseHeadersBuilder headers, Response response, String clusterId, CallMemory memory) {
    var counter = new CountingOutputStream(ByteStreams.nullOutputStream());
    JsonResponses.writeResponse(counter, response, clusterId);
    var stream = new StreamedResponse(memory);
    var _ = stream.output.tryWrite(headers.contentLength(counter.getCount()).build());
    Thread.startVirtualThread(() -> stream.writeBody(response, clusterId));
    return stream.output;
  }

  private void writeBody(Response response, String clusterId) {
    try {
      var buffered = new BufferedOutputStream(this, CHUNK_BYTES);
      JsonResponses.writeResponse(buffered, response, clusterId);
      buffered.flush();
      output.close();
    } catch (IOException | RuntimeException e) {
      output.abort(e);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /**
   * Blocks until Armeria has taken the bytes, which it does once the socket has the earlier ones.
   */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int start = 0; start < length; start += CHUNK_BYTES) {
      int chunkBytes = Math.min(CHUNK_BYTES, length - start);
      if (!output.tryWrite(HttpData.copyOf(bytes, offset + start, chunkBytes))) {
        throw new IOException("the call has ended");
      }
      output.whenConsumed().join();
      memory.recordOutput(chunkBytes);
    }
  }
}
