package io.cedarleaf.tx.cli.backup;

import java.io.IOException;
import java.util.List;

/**
 * The empty files with which promotions tell the primary of an {@link Archive} about themselves.
 * They are in no subdirectory, whose owner could be another user than the backup's.
 */
record PromotionMarks(Archive archive) {
  private static final String PREFIX = "promotion-";

  /** That standby replaces the primary, which must not serve. */
  private static final String TAKEOVER_SUFFIX = ".takeover";

  /** That standby no longer follows, but the primary may serve. */
  private static final String REHEARSAL_SUFFIX = ".rehearsal";

  void writeMark(String standbyId, boolean isRehearsal) throws IOException {
    archive
        .reopenArchive()
        .guardTarget()
        .writeFile(PREFIX + standbyId + (isRehearsal ? REHEARSAL_SUFFIX : TAKEOVER_SUFFIX), "");
  }

  /** Returns the cluster IDs of the standbys that replace the primary. */
  List<String> listTakeovers() throws IOException {
    return listStandbyIds(TAKEOVER_SUFFIX);
  }

  List<String> listRehearsals() throws IOException {
    return listStandbyIds(REHEARSAL_SUFFIX);
  }

  /** Turns every takeover into a rehearsal. */
  void dismissTakeovers() throws IOException {
    for (String standbyId : listTakeovers()) {
      writeMark(standbyId, /* isRehearsal= */ true);
      archive.target().deleteFile(PREFIX + standbyId + TAKEOVER_SUFFIX);
    }
  }

  private List<String> listStandbyIds(String suffix) throws IOException {
    return archive.listFilesAfter(PREFIX).stream()
        .filter(name -> name.startsWith(PREFIX) && name.endsWith(suffix))
        .map(name -> name.substring(PREFIX.length(), name.length() - suffix.length()))
        .toList();
  }
}
