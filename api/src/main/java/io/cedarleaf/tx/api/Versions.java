package io.cedarleaf.tx.api;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.proto.Version;
import org.jspecify.annotations.Nullable;

/** Creates versions and converts them to and from text. */
public final class Versions {
  public static final Version ABSENT = Version.newBuilder().setAbsent(true).build();
  public static final Version ANY = Version.newBuilder().setAny(true).build();

  private static final String ABSENT_SINCE_PREFIX = "absent@";
  private static final char CLUSTER_ID_SEPARATOR = ':';

  private Versions() {}

  public static Version ofTimestamp(long commitTimestamp) {
    return Version.newBuilder().setTimestamp(commitTimestamp).build();
  }

  public static Version ofAbsentSince(long snapshot) {
    return Version.newBuilder().setAbsentSince(snapshot).build();
  }

  public static String formatVersion(Version version) {
    return switch (version.getKindCase()) {
      case TIMESTAMP -> Long.toString(version.getTimestamp());
      case ABSENT_SINCE -> ABSENT_SINCE_PREFIX + version.getAbsentSince();
      case ABSENT -> "absent";
      case ANY -> "any";
      case KIND_NOT_SET -> "";
    };
  }

  /** Formats version for a reply of the cluster clusterId, which a snapshot must name. */
  public static String formatVersion(Version version, String clusterId) {
    String text = formatVersion(version);
    return version.hasAbsentSince() ? text + CLUSTER_ID_SEPARATOR + clusterId : text;
  }

  /** Returns the cluster that text, a valid version, names, or null if it names none. */
  public static @Nullable String findClusterId(String text) {
    int separatorIndex = text.indexOf(CLUSTER_ID_SEPARATOR);
    return separatorIndex < 0 ? null : text.substring(separatorIndex + 1);
  }

  /**
   * Parses the result of formatVersion, except for {@link #findClusterId}. An error message refers
   * to text as fieldName.
   */
  public static Version parseVersion(String fieldName, String text) {
    if (text.equals("absent")) {
      return ABSENT;
    }
    if (text.equals("any")) {
      return ANY;
    }
    boolean absent = text.startsWith(ABSENT_SINCE_PREFIX);
    int separatorIndex = text.indexOf(CLUSTER_ID_SEPARATOR);
    int endIndex = separatorIndex < 0 ? text.length() : separatorIndex;
    Long timestamp =
        Longs.tryParse(absent ? text.substring(ABSENT_SINCE_PREFIX.length(), endIndex) : text);
    if (timestamp == null || timestamp <= 0 || separatorIndex == text.length() - 1) {
      throw InvalidRequestException.createInvalid(
          "%s is \"%.64s\"; expected a version returned by a read, \"absent\" or \"any\""
              .formatted(fieldName, text));
    }
    return absent ? ofAbsentSince(timestamp) : ofTimestamp(timestamp);
  }
}
