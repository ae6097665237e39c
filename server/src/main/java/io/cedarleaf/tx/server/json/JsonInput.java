package io.cedarleaf.tx.server.json;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import tools.jackson.core.ErrorReportConfiguration;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.io.ContentReference;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.ByteSourceJsonBootstrapper;
import tools.jackson.core.util.BufferRecycler;

/** Decodes a JSON file strictly. Jackson's own decoders alter malformed text without an error. */
final class JsonInput {
  private static final int DETECTION_BYTES = 4;
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private JsonInput() {}

  /**
   * Returns the text of input, in the encoding that Jackson detects. Malformed input becomes
   * U+0000, which is illegal everywhere in JSON, so the parser fails at its exact line.
   */
  static Reader openReader(InputStream input) throws IOException {
    var bufferedInput = new BufferedInputStream(input);
    bufferedInput.mark(DETECTION_BYTES);
    Charset charset = detectCharset(bufferedInput.readNBytes(DETECTION_BYTES));
    bufferedInput.reset();
    CharsetDecoder decoder =
        charset.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    var reader = new PushbackReader(new InputStreamReader(bufferedInput, decoder));
    int firstCharacter = reader.read();
    if (firstCharacter >= 0 && firstCharacter != BYTE_ORDER_MARK) {
      reader.unread(firstCharacter);
    }
    return reader;
  }

  /** Like {@link JsonReader#describeCause}, for the text of {@link #openReader}. */
  static String describeCause(JacksonException exception) {
    String cause = JsonReader.describeCause(exception);
    return cause.contains("CTRL-CHAR, code 0)")
        ? "it has a zero byte, or text that is not valid Unicode in the file's encoding"
        : cause;
  }

  private static Charset detectCharset(byte[] prefix) {
    var context =
        new IOContext(
            StreamReadConstraints.defaults(),
            StreamWriteConstraints.defaults(),
            ErrorReportConfiguration.defaults(),
            new BufferRecycler(),
            ContentReference.unknown(),
            /* managedResource= */ false,
            /* enc= */ null);
    return Charset.forName(
        new ByteSourceJsonBootstrapper(context, prefix, 0, prefix.length)
            .detectEncoding()
            .getJavaName());
  }
}
