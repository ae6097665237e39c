package io.cedarleaf.tx.api;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.proto.Version;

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
      case ABSENT_SINCE ->
          ABSENT_SINCE_PREFIX
              + version.getAbsentSince()
              + (version.getClusterId().isEmpty()
                  ? ""
                  : CLUSTER_ID_SEPARATOR + version.getClusterId());
      case ABSENT -> "absent";
      case ANY -> "any";
      case KIND_NOT_SET -> "";
    };
  }

  /** Formats version for a reply of the cluster clusterId, which a snapshot must name. */
  public static String formatVersion(Version version, String clusterId) {
    return formatVersion(addClusterId(version, clusterId));
  }

  /** Returns version with clusterId, if it holds a snapshot. */
  public static Version addClusterId(Version version, String clusterId) {
    return version.hasAbsentSince() ? version.toBuilder().setClusterId(clusterId).build() : version;
  }

  public static Version removeClusterId(Version version) {
    return version.getClusterId().isEmpty()
        ? version
        : version.toBuilder().clearClusterId().build();
  }

  /** Parses the result of formatVersion. An error message refers to text as fieldName. */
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
    String clusterId = separatorIndex < 0 ? "" : text.substring(separatorIndex + 1);
    return absent ? addClusterId(ofAbsentSince(timestamp), clusterId) : ofTimestamp(timestamp);
  }
}
