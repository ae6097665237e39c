package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * The files with which promotions tell the primary of an {@link Archive} about themselves. They are
 * in no subdirectory, whose owner could be another user than the backup's.
 */
record PromotionMarks(Archive archive) {
  private static final String PREFIX = "promotion-";

  /** That standby replaces the primary, which must not serve. */
  private static final String TAKEOVER_SUFFIX = ".takeover";

  /** That standby no longer follows, but the primary may serve. */
  private static final String REHEARSAL_SUFFIX = ".rehearsal";

  /** That standby has been promoted, and no rerun may turn that into a takeover. */
  private static final String COMPLETED_REHEARSAL_SUFFIX = ".rehearsed";

  /** Follows a standby's ID and a timestamp, above which that standby may get no commit. */
  private static final String LIMIT_SUFFIX = ".limit";

  private static final int CONTENT_ATTEMPT_COUNT = 2;

  /** Also needed if no takeover is listed, because the upload of one may still be in transit. */
  void writeLimitMark(String standbyId, long timestamp) throws IOException {
    archive
        .reopenArchive()
        .guardTarget()
        .writeFileIfAbsent(PREFIX + standbyId + "." + timestamp + LIMIT_SUFFIX, "");
  }

  /** Keeps an earlier mark. Without a limit, the standby gets the commits up to timestamp. */
  void writeMark(String standbyId, boolean isRehearsal, long timestamp) throws IOException {
    Target target = archive.reopenArchive().guardTarget();
    String name = PREFIX + standbyId + (isRehearsal ? REHEARSAL_SUFFIX : TAKEOVER_SUFFIX);
    for (int attemptIndex = 0; attemptIndex < CONTENT_ATTEMPT_COUNT; attemptIndex++) {
      try {
        target.writeFileIfAbsent(name, Long.toString(timestamp));
        return;
      } catch (S3Target.OutageException exception) {
        throw exception;
      } catch (IOException _) {
        // An empty mark is final, so a transient error must not cause one.
      }
    }
    // A full disk still accepts an empty file, and only hasAllCommits needs the timestamp.
    target.writeFileIfAbsent(name, "");
  }

  void completeRehearsal(String standbyId) throws IOException {
    archive
        .reopenArchive()
        .guardTarget()
        .writeFileIfAbsent(PREFIX + standbyId + COMPLETED_REHEARSAL_SUFFIX, "");
  }

  boolean hasCompletedRehearsal(String standbyId) throws IOException {
    return listStandbyIds(COMPLETED_REHEARSAL_SUFFIX).contains(standbyId);
  }

  /** Returns whether the archive shows that no transaction up to end follows that takeover. */
  boolean hasAllCommits(String standbyId, long end) throws IOException {
    return hasAllCommits(standbyId, end, Long.MAX_VALUE);
  }

  /** maxTimestamp is a limit that the caller has learned from the standby itself. */
  boolean hasAllCommits(String standbyId, long end, long maxTimestamp) throws IOException {
    byte[] content = archive.target().readFile(PREFIX + standbyId + TAKEOVER_SUFFIX, 64);
    Long start = content == null ? null : Longs.tryParse(new String(content, UTF_8));
    // mutation standby-limit-mark: replace condition with `start == null`
    if (start == null || start > Math.min(maxTimestamp, findLowestLimit(standbyId))) {
      return false;
    }
    ArchiveContent listing = archive.listContentFrom(start);
    if (listing.findCoverageEnd(start) < end) {
      return false;
    }
    var newestTimestamp = new LongAccumulator(Math::max, 0);
    for (ChangeFile file : listing.selectChangeFiles(start, end)) {
      file.readTransactions(
          archive, transaction -> newestTimestamp.accumulate(transaction.getCommitTimestamp()));
      if (newestTimestamp.get() > start) {
        return false;
      }
    }
    return true;
  }

  /** Returns the cluster IDs of the standbys that replace the primary. */
  List<String> listTakeovers() throws IOException {
    return listStandbyIds(TAKEOVER_SUFFIX);
  }

  List<String> listRehearsals() throws IOException {
    return listStandbyIds(REHEARSAL_SUFFIX);
  }

  /** Turns every takeover into an incomplete rehearsal, so a later promotion writes a new one. */
  void dismissTakeovers() throws IOException {
    for (String standbyId : listTakeovers()) {
      writeMark(standbyId, /* isRehearsal= */ true, 0);
      archive.target().deleteFile(PREFIX + standbyId + TAKEOVER_SUFFIX);
    }
  }

  private long findLowestLimit(String standbyId) throws IOException {
    String prefix = standbyId + ".";
    return listStandbyIds(LIMIT_SUFFIX).stream()
        .filter(stem -> stem.startsWith(prefix))
        .mapToLong(stem -> requireNonNullElse(Longs.tryParse(stem.substring(prefix.length())), 0L))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private List<String> listStandbyIds(String suffix) throws IOException {
    return archive.listFilesAfter(PREFIX).stream()
        .filter(name -> name.startsWith(PREFIX) && name.endsWith(suffix))
        .map(name -> name.substring(PREFIX.length(), name.length() - suffix.length()))
        .toList();
  }
}
