package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.KeyRecord;
import java.util.List;

/**
 * Estimates the heap that parsed messages take beyond their serialized size. A small change has
 * about 20 bytes, and objects of nine times that.
 */
public final class ObjectSizes {
  /** Of one change, record, log entry or transaction, with its key or ID. */
  public static final int ELEMENT_BYTES = 160;

  private ObjectSizes() {}

  public static long estimateOverheadBytes(
      List<FeedTransaction> transactions, List<KeyRecord> records) {
    long elementCount = 0;
    for (FeedTransaction transaction : transactions) {
      elementCount += 1 + transaction.getChangesCount();
    }
    for (KeyRecord record : records) {
      elementCount += 1 + record.getEntriesCount();
    }
    return elementCount * ELEMENT_BYTES;
  }
}
