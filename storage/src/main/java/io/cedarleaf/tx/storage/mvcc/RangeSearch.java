package io.cedarleaf.tx.storage.mvcc;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.mvcc.RecordReader.RangeProgress;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a range for a write above a snapshot, in bounded parts that queue behind other loads.
 *
 * @param callback gets the result, or a progress with a nextRow if the search expired
 */
record RangeSearch(
    int group,
    AsyncStore store,
    PendingRanges pendingRanges,
    KeyRange range,
    long snapshot,
    BooleanSupplier hasExpired,
    Consumer<RangeProgress> callback) {
  private static final RangeProgress EXPIRED =
      new RangeProgress(Optional.empty(), ByteString.EMPTY);

  void searchFrom(@Nullable ByteString firstRow) {
    store.loadRange(
        view ->
            hasExpired.getAsBoolean()
                ? EXPIRED
                : new RecordReader(group, view, pendingRanges)
                    .findWriteSince(range, snapshot, firstRow),
        progress -> {
          if (progress.nextRow() == null || progress.equals(EXPIRED)) {
            callback.accept(progress);
          } else {
            searchFrom(progress.nextRow());
          }
        });
  }
}
