package io.cedarleaf.tx.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One line of the tokens file. Tokens have 256 random bits, so an unsalted, fast hash suffices.
 *
 * @param hash SHA-256 of the token
 */
public record TokenEntry(String name, Permission permission, HashCode hash) {
  private static final String HEADER = "cedartx-tokens 1";
  private static final int MAX_ENTRY_COUNT = 1_000;
  private static final Pattern LINE =
      Pattern.compile("([\\w.-]{1,64}) (monitor|read|write|admin) ([0-9a-f]{64})");

  public static HashCode hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }

  /** Parses the content of a tokens file. Errors quote no line, as it might hold a token. */
  public static List<TokenEntry> parseFile(String content) {
    List<String> lines = content.lines().toList();
    checkArgument(
        !lines.isEmpty() && lines.getFirst().equals(HEADER),
        "the tokens file must begin with \"%s\"",
        HEADER);
    checkCount(lines.size() - 1);
    List<TokenEntry> entries = new ArrayList<>();
    for (int index = 1; index < lines.size(); index++) {
      if (lines.get(index).isBlank()) {
        continue;
      }
      Matcher line = LINE.matcher(lines.get(index));
      checkArgument(
          line.matches(), "line %s of the tokens file is not NAME RIGHT SHA256", index + 1);
      Permission permission = Permission.valueOf(line.group(2).toUpperCase(Locale.ROOT));
      entries.add(new TokenEntry(line.group(1), permission, HashCode.fromString(line.group(3))));
    }
    return entries;
  }

  public static String formatFile(List<TokenEntry> entries) {
    checkCount(entries.size());
    return entries.stream()
        .map(entry -> "%s %s %s\n".formatted(entry.name, entry.permission, entry.hash))
        .collect(joining("", HEADER + "\n", ""));
  }

  private static void checkCount(int entryCount) {
    checkArgument(
        entryCount <= MAX_ENTRY_COUNT,
        "the token count is %s; the limit is %s",
        entryCount,
        MAX_ENTRY_COUNT);
  }
}
