package io.cedarleaf.tx.server.json;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads one JSON document as a stream, without coercions. Every method reads the current value and
 * throws {@link InvalidRequestException} with its path, such as steps[2].delta.
 */
public final class JsonReader {
  private static final JsonFactory FACTORY = new JsonFactory();

  private final JsonParser parser;

  /** What messages call the outermost value. */
  private final String rootName;

  JsonReader(JsonParser parser, String rootName) {
    this.parser = parser;
    this.rootName = rootName;
  }

  static <T> T readDocument(byte[] body, Function<JsonReader, T> valueReader) {
    // Jackson accepts some malformed sequences, which would change a key or value silently.
    // It also takes a zero among the first two bytes for UTF-16, and replaces what is malformed.
    if (!Utf8.isWellFormed(body) || (body.length >= 2 && (body[0] == 0 || body[1] == 0))) {
      throw createInvalid(
          "body is not valid UTF-8; send JSON in UTF-8, and binary values as value_base64");
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), body)) {
      if (parser.nextToken() == null) {
        throw createInvalid("body is empty; expected a JSON object");
      }
      T value = valueReader.apply(new JsonReader(parser, "body"));
      if (parser.nextToken() != null) {
        throw createInvalid(
            "body has content after the JSON object"
                + formatLocation(parser.currentTokenLocation()));
      }
      return value;
    } catch (JacksonException exception) {
      throw createInvalid(
          "body is not valid JSON%s: %s"
              .formatted(formatLocation(exception.getLocation()), describeCause(exception)));
    }
  }

  /**
   * Calls fieldReader with the name of each field, and returns those names. A field whose value is
   * null counts as omitted.
   */
  List<String> readObject(List<String> validNames, Consumer<String> fieldReader) {
    checkType(JsonToken.START_OBJECT, "an object");
    List<String> presentNames = new ArrayList<>(validNames.size());
    long seenMask = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      int index = validNames.indexOf(name);
      if (index < 0) {
        throw createError(
            RequestTarget.PARAMETER_NAMES.contains(name)
                ? "is not a field; pass it as a query parameter"
                : "is an unknown field; valid fields: "
                    + (validNames.isEmpty() ? "none" : String.join(", ", validNames)));
      }
      if ((seenMask & 1L << index) != 0) {
        throw createError("appears twice");
      }
      seenMask |= 1L << index;
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        presentNames.add(name);
        fieldReader.accept(name);
      }
    }
    return presentNames;
  }

  void readArray(int maxElementCount, Runnable elementReader) {
    checkType(JsonToken.START_ARRAY, "an array");
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      if (index == maxElementCount) {
        throw new InvalidRequestException(
            RefusalCode.LIMIT_EXCEEDED,
            "%s exceeds the limit of %d elements".formatted(getPath(), maxElementCount));
      }
      elementReader.run();
    }
  }

  String readString() {
    checkType(JsonToken.VALUE_STRING, "a string");
    return parser.getString();
  }

  boolean isString(String text) {
    return parser.hasToken(JsonToken.VALUE_STRING) && parser.getString().equals(text);
  }

  ByteString readUtf8() {
    String text = readString();
    ByteString bytes = ByteString.copyFromUtf8(text);
    try {
      // The encoder replaces an unpaired surrogate with "?", and Utf8 refuses it.
      var _ = Utf8.encodedLength(text);
    } catch (IllegalArgumentException exception) {
      throw createError("is not valid Unicode: " + exception.getMessage());
    }
    return bytes;
  }

  /** Reads a string with a decoder that throws IllegalArgumentException. */
  ByteString readBytes(String expectedForm, Function<String, byte[]> decoder) {
    String text = readString();
    try {
      return UnsafeByteOperations.unsafeWrap(decoder.apply(text));
    } catch (IllegalArgumentException exception) {
      throw createValueError(expectedForm);
    }
  }

  ByteString readBase64() {
    return readBytes("standard base64, without line breaks", Base64.getDecoder()::decode);
  }

  boolean readBoolean() {
    if (!parser.currentToken().isBoolean()) {
      throw createValueError("true or false");
    }
    return parser.getBooleanValue();
  }

  /** Reads a number or a decimal string. */
  long readLong() {
    Long value = isIntegerOrString() ? Longs.tryParse(parser.getString()) : null;
    if (value == null) {
      throw createValueError("an integer in the signed 64-bit range, without fraction or exponent");
    }
    return value;
  }

  int readCount(int limit) {
    long count = readLong();
    if (count < 0) {
      throw createValueError("an integer from 0 to " + limit);
    }
    if (count > limit) {
      Limits.checkLimit(getPath(), count, limit);
    }
    return (int) count;
  }

  Version readVersion(SnapshotGuard guard) {
    String expectedForm = "a version returned by a read, \"absent\" or \"any\"";
    if (!isIntegerOrString()) {
      throw createValueError(expectedForm);
    }
    String text = parser.getString();
    Version version;
    try {
      version = Versions.parseVersion("version", text);
    } catch (InvalidRequestException exception) {
      throw createValueError(expectedForm);
    }
    return guard.recordVersion(this::getPath, version);
  }

  InvalidRequestException createValueError(String expectedForm) {
    String actual =
        switch (parser.currentToken()) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          case VALUE_STRING -> '"' + abbreviateText(parser.getString()) + '"';
          default -> abbreviateText(parser.getString());
        };
    return createError("is " + actual + "; expected " + expectedForm);
  }

  /** Returns an error about a field of the object that was just read. */
  InvalidRequestException createFieldError(String name, String problem) {
    String path = formatPath(parser.streamReadContext());
    return createInvalid((path.isEmpty() ? "" : path + ".") + name + " " + problem);
  }

  static String describeCause(JacksonException exception) {
    // The parenthesized remarks are about Jackson's own settings.
    return exception
        .getOriginalMessage()
        .replaceFirst(
            "(?s) \\((start marker|for \\w+ starting|not recognized as|consider enabling).*|: enable `.*",
            "");
  }

  /** Shortens client input for use in a message. */
  public static String abbreviateText(String text) {
    int maxCodePointCount = 64;
    return text.codePointCount(0, text.length()) <= maxCodePointCount
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxCodePointCount)) + "...";
  }

  private InvalidRequestException createError(String problem) {
    return createInvalid(getPath() + " " + problem);
  }

  private boolean isIntegerOrString() {
    return parser.hasToken(JsonToken.VALUE_NUMBER_INT) || parser.hasToken(JsonToken.VALUE_STRING);
  }

  private void checkType(JsonToken expectedToken, String expectedForm) {
    if (!parser.hasToken(expectedToken)) {
      throw createValueError(expectedForm);
    }
  }

  String getPath() {
    String path = formatPath(parser.streamReadContext());
    return path.isEmpty() ? rootName : path;
  }

  private static String formatPath(TokenStreamContext context) {
    if (context.inRoot()) {
      return "";
    }
    String parent = formatPath(context.getParent());
    if (context.inArray()) {
      return context.hasCurrentIndex() ? parent + "[" + context.getCurrentIndex() + "]" : parent;
    }
    return context.hasCurrentName()
        ? (parent.isEmpty() ? "" : parent + ".") + abbreviateText(context.currentName())
        : parent;
  }

  private static String formatLocation(@Nullable TokenStreamLocation location) {
    return location == null || location.getLineNr() < 0
        ? ""
        : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
  }
}
