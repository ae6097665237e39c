package io.cedarleaf.tx.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.AbstractSniHandler;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Measures and frees what the decoders of a pipeline keep between reads. Netty and Armeria have no
 * interface for that, so this class uses their private members, and fails to load if one is
 * missing. Its methods must be called on the thread of the pipeline.
 */
public final class DecoderState {
  /** The objects of one parsed header, without its text. */
  public static final int HEADER_OVERHEAD_BYTES = 128;

  private static final VarHandle INPUT = findField(ByteToMessageDecoder.class, "cumulation");
  private static final VarHandle INBOUND_HANDLER =
      findField(CombinedChannelDuplexHandler.class, "inboundHandler");
  private static final VarHandle NEXT_CONTEXT =
      findField(findClass("io.netty.channel.AbstractChannelHandlerContext"), "next");
  private static final VarHandle MESSAGE = findField(HttpObjectDecoder.class, "message");
  private static final VarHandle TRAILER = findField(HttpObjectDecoder.class, "trailer");
  private static final List<VarHandle> TIMERS =
      List.of(
          findField(AbstractSniHandler.class, "timeoutFuture"),
          findField(
              findClass(
                  "com.linecorp.armeria.server.HttpServerPipelineConfigurator$ProtocolDetectionHandler"),
              "timeoutFuture"));

  private static final Class<?> DISPATCHER =
      findClass("com.linecorp.armeria.server.HttpServerHandler");
  private static final Method ABORT_CALLS =
      findMethod(DISPATCHER, "cleanup0", Channel.class, boolean.class, CompletableFuture.class);

  private DecoderState() {}

  /**
   * Moves undecoded input to buffers of its own size, and returns the bytes that the decoders then
   * hold. One undecoded byte would otherwise keep a buffer that has grown to hold a whole burst.
   * Must not be called during a read.
   */
  public static long compactInput(ChannelPipeline pipeline) {
    long sizeBytes = 0;
    // This runs after each read, and the pipeline's iterator would copy it into a map.
    for (ChannelHandlerContext context = pipeline.firstContext();
        context != null;
        context = (ChannelHandlerContext) NEXT_CONTEXT.get(context)) {
      ByteToMessageDecoder decoder = findDecoder(context.handler());
      if (decoder == null) {
        continue;
      }
      var input = (ByteBuf) INPUT.get(decoder);
      if (input != null) {
        int length = input.readableBytes();
        INPUT.set(
            decoder,
            length == 0 ? null : pipeline.channel().alloc().ioBuffer(length).writeBytes(input));
        input.release();
        sizeBytes += length;
      }
      HttpHeaders headers = findPartialHeaders(decoder);
      sizeBytes += headers == null ? 0 : (long) headers.size() * HEADER_OVERHEAD_BYTES;
    }
    return sizeBytes;
  }

  /** Makes the HTTP decoders skip the rest of the current read, and all later input. */
  public static void stopDecoding(ChannelPipeline pipeline) {
    for (var entry : pipeline) {
      ByteToMessageDecoder decoder = findDecoder(entry.getValue());
      if (decoder instanceof HttpObjectDecoder || decoder instanceof Http2ConnectionHandler) {
        var input = (ByteBuf) INPUT.get(decoder);
        if (input != null) {
          input.skipBytes(input.readableBytes());
        }
        decoder.setCumulator(
            (_, cumulation, laterInput) -> {
              laterInput.release();
              return cumulation;
            });
      }
    }
  }

  /**
   * Frees now what the decoders of a closed channel would free in a later task. Must not be called
   * during a read.
   */
  public static void freeInput(ChannelPipeline pipeline) throws Http2Exception {
    for (var entry : pipeline) {
      ByteToMessageDecoder decoder = findDecoder(entry.getValue());
      if (decoder == null) {
        continue;
      }
      var input = (ByteBuf) INPUT.getAndSet(decoder, (ByteBuf) null);
      if (input != null) {
        input.release();
      }
      HttpHeaders headers = findPartialHeaders(decoder);
      if (headers != null) {
        headers.clear();
      }
      if (decoder instanceof Http2ConnectionHandler http2) {
        // Netty fails if the connection itself is closed twice.
        http2
            .connection()
            .forEachActiveStream(
                stream -> {
                  stream.close();
                  return true;
                });
      }
    }
  }

  /** The timeouts of an unfinished handshake would keep a closed channel for up to 5 minutes. */
  public static void cancelTimers(ChannelPipeline pipeline) {
    for (var entry : pipeline) {
      for (VarHandle field : TIMERS) {
        if (field.coordinateTypes().getFirst().isInstance(entry.getValue())
            && field.get(entry.getValue()) instanceof Future<?> timer) {
          timer.cancel(false);
        }
      }
    }
  }

  /** Aborts the calls of a closed channel. For HTTP/1.1, Armeria would do so only after 1 s. */
  public static void abortCalls(ChannelPipeline pipeline) throws ReflectiveOperationException {
    for (var entry : pipeline) {
      if (DISPATCHER.isInstance(entry.getValue())) {
        ABORT_CALLS.invoke(entry.getValue(), pipeline.channel(), /* shutdown */ false, null);
      }
    }
  }

  private static @Nullable ByteToMessageDecoder findDecoder(ChannelHandler handler) {
    Object inbound =
        handler instanceof CombinedChannelDuplexHandler<?, ?> codec
            ? INBOUND_HANDLER.get(codec)
            : handler;
    return inbound instanceof ByteToMessageDecoder decoder ? decoder : null;
  }

  /** Returns the headers or trailers of an HTTP/1.1 request whose end has not arrived. */
  private static @Nullable HttpHeaders findPartialHeaders(ByteToMessageDecoder decoder) {
    if (!(decoder instanceof HttpObjectDecoder http1)) {
      return null;
    }
    var message = (HttpMessage) MESSAGE.get(http1);
    if (message != null) {
      return message.headers();
    }
    var trailer = (LastHttpContent) TRAILER.get(http1);
    return trailer == null ? null : trailer.trailingHeaders();
  }

  private static Class<?> findClass(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new LinkageError("cannot load the class " + name, e);
    }
  }

  private static Method findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
    try {
      Method method = owner.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("cannot access the method %s of %s".formatted(name, owner), e);
    }
  }

  private static VarHandle findField(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .unreflectVarHandle(owner.getDeclaredField(name));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot access the field %s of %s".formatted(name, owner), e);
    }
  }
}
