package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages of one backup. An export reads the same pages of records.
 *
 * @param startNanos the simulated time before the first request
 * @param parts the records as the pages hold them, where a log can have several parts
 * @param records each log has all of its entries, oldest first
 */
record Backup(
    long startNanos,
    long snapshot,
    List<KeyRecord> parts,
    List<KeyRecord> records,
    List<StoredOutcome> outcomes) {
  /** Joins the parts of each log. pages holds each shard's pages in order. */
  static Backup joinPages(long startNanos, long snapshot, List<BackupPage> pages) {
    List<KeyRecord> records = new ArrayList<>();
    List<StoredOutcome> outcomes = new ArrayList<>();
    for (BackupPage page : pages) {
      outcomes.addAll(page.getOutcomesList());
      for (KeyRecord part : page.getRecordsList()) {
        boolean continuesLog = !records.isEmpty() && !records.getLast().getCursor().isEmpty();
        records.add(continuesLog ? joinParts(records.removeLast(), part) : part);
      }
    }
    return new Backup(
        startNanos,
        snapshot,
        pages.stream().flatMap(page -> page.getRecordsList().stream()).toList(),
        records,
        outcomes);
  }

  private static KeyRecord joinParts(KeyRecord newer, KeyRecord older) {
    if (!newer.getKey().equals(older.getKey())) {
      throw new SimulationFailure("the log " + newer.getKey() + " continues with " + older);
    }
    return newer.toBuilder()
        .setCursor(older.getCursor())
        .clearEntries()
        .addAllEntries(older.getEntriesList())
        .addAllEntries(newer.getEntriesList())
        .build();
  }
}
