package io.cedarleaf.tx.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.function.IntPredicate;

/** Escapes stored text, which could otherwise control a terminal or forge lines of output. */
final class TerminalText {
  private static final int MAX_PRINTABLE_ASCII = '~';

  private TerminalText() {}

  /** Returns text as a JSON string literal. */
  static String quoteText(String text) {
    return '"' + escapeText(text.replace("\\", "\\\\").replace("\"", "\\\"")) + '"';
  }

  static String escapeText(String text) {
    boolean supportsUnicode = System.out.charset().equals(UTF_8);
    return escapeCodePoints(
        text,
        codePoint ->
            isInvisible(codePoint) || (codePoint > MAX_PRINTABLE_ASCII && !supportsUnicode));
  }

  /** Returns the same JSON value in printable ASCII, which is correct in every locale. */
  static String escapeJson(String json) {
    return escapeCodePoints(json, codePoint -> codePoint > MAX_PRINTABLE_ASCII);
  }

  private static boolean isInvisible(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          true;
      default -> false;
    };
  }

  private static String escapeCodePoints(String text, IntPredicate needsEscape) {
    var result = new StringBuilder(text.length());
    for (int codePoint : text.codePoints().toArray()) {
      if (!needsEscape.test(codePoint)) {
        result.appendCodePoint(codePoint);
      } else if (codePoint == '\n') {
        result.append("\\n");
      } else {
        for (char unit : Character.toChars(codePoint)) {
          result.append("\\u").append(HexFormat.of().toHexDigits(unit));
        }
      }
    }
    return result.toString();
  }
}
