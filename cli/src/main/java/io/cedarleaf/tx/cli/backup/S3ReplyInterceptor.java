package io.cedarleaf.tx.cli.backup;

import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.Arrays;
import java.util.Optional;
import javax.net.ssl.SSLException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Marks each failure of a transmitted request as an invalid reply, except the store's refusal and a
 * failure of TLS. The SDK reports those with many types, and uses some of them for a wrong
 * configuration too.
 */
final class S3ReplyInterceptor implements ExecutionInterceptor {
  private static final ExecutionAttribute<Boolean> IS_TRANSMITTED =
      new ExecutionAttribute<>("cedartx.isTransmitted");

  /** Exceeds the size of a store's error message. */
  private static final int MAX_ERROR_BYTES = 64 << 10;

  /** A suppressed exception, because an interceptor may not change the class of a failure. */
  private static final class InvalidReplyMark extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Returns whether failure is due to a missing, truncated or malformed reply. */
  static boolean isInvalidReply(Throwable failure) {
    return Arrays.stream(failure.getSuppressed()).anyMatch(InvalidReplyMark.class::isInstance);
  }

  @Override
  public void beforeTransmission(
      Context.BeforeTransmission context, ExecutionAttributes attributes) {
    attributes.putAttribute(IS_TRANSMITTED, true);
  }

  /**
   * The HTTP client takes a reply that ends within its header for one with an empty body. The SDK
   * ignores the truncation of an error's body, which alone tells a missing file from a refusal.
   */
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    SdkHttpResponse reply = context.httpResponse();
    boolean isNotFound = reply.statusCode() == HttpURLConnection.HTTP_NOT_FOUND;
    boolean hasLength =
        reply.firstMatchingHeader("Content-Length").orElse("").matches("\\d+")
            || reply
                .firstMatchingHeader("Transfer-Encoding")
                .orElse("")
                .equalsIgnoreCase("chunked");
    if (context.httpRequest().method() != SdkHttpMethod.GET
        || (!isNotFound && (hasLength || !reply.isSuccessful()))) {
      return context.responseBody();
    }
    InputStream body = context.responseBody().orElse(InputStream.nullInputStream());
    try {
      byte[] prefix = body.readNBytes(isNotFound ? MAX_ERROR_BYTES : 1);
      if (prefix.length == 0 && !hasLength) {
        body.close();
        throw new EOFException("the reply has neither a length nor a body");
      }
      return Optional.of(new SequenceInputStream(new ByteArrayInputStream(prefix), body));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void onExecutionFailure(Context.FailedExecution context, ExecutionAttributes attributes) {
    Throwable failure = context.exception();
    boolean isRefusal =
        failure instanceof S3Exception refusal && refusal.statusCode() >= HttpURLConnection.HTTP_OK;
    if (attributes.getOptionalAttribute(IS_TRANSMITTED).isPresent()
        && !isRefusal
        && Throwables.getCausalChain(failure).stream().noneMatch(SSLException.class::isInstance)) {
      failure.addSuppressed(new InvalidReplyMark());
    }
  }
}
