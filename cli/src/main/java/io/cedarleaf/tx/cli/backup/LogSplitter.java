package io.cedarleaf.tx.cli.backup;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.wire.MaintenanceValidator;
import java.util.List;

/** Splits a log for a restore, since a node stores the key again for each entry. */
final class LogSplitter {
  private LogSplitter() {}

  /** Returns parts of keyRecord that each repeat at most maxKeyBytes of its key, or one key. */
  static List<KeyRecord> splitRecord(KeyRecord keyRecord, int maxKeyBytes) {
    if (MaintenanceValidator.measureEntryKeyBytes(keyRecord) <= maxKeyBytes) {
      return List.of(keyRecord);
    }
    int entryCount = Math.max(1, maxKeyBytes / keyRecord.getKey().getSerializedSize());
    KeyRecord header = keyRecord.toBuilder().clearEntries().build();
    return Lists.partition(keyRecord.getEntriesList(), entryCount).stream()
        .map(entries -> header.toBuilder().addAllEntries(entries).build())
        .toList();
  }
}
