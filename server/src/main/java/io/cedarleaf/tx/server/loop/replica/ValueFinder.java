package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.server.proto.ValueReply;
import io.cedarleaf.tx.server.proto.ValueRequest;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.mvcc.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.mvcc.ValueSearch;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.state.StoredValues;
import java.util.List;
import java.util.function.Consumer;

/** Finds copies of lost values in the rows, the intents and the log of one replica. */
record ValueFinder(ReplicaDriver replica, WriteAheadLog log) {
  private static final int LOG_PAGE_BYTES = 1 << 20;

  void findValues(ValueRequest request, Consumer<ValueReply> callback) {
    long storedIndex =
        Math.max(replica.getCheckpointIndex(), replica.getRetention().getTruncatedIndex());
    Consumer<ValueSearch> completion =
        search -> {
          if (replica.getRetention().getTruncatedIndex() > storedIndex) {
            // A copy may have moved from the log to the rows between the reads of the two.
            search.reportFailedRead();
          }
          callback.accept(createReply(search));
        };
    List<LostRow> rows =
        request.getRowsList().stream()
            .map(
                row ->
                    new LostRow(
                        row.getKey(),
                        new ValueChecksum(
                            row.getLength(), row.getChecksum(), row.getContentHash())))
            .toList();
    var values = new StoredValues();
    // mutation repair-salvage-intent: replace `values::searchStateRow` with `(_, _) -> {}`
    replica
        .getStore()
        .getLostValues()
        .loadIntactValues(
            rows, values::searchStateRow, search -> searchLog(values, search, 1, completion));
  }

  private void searchLog(
      StoredValues values, ValueSearch search, long minIndex, Consumer<ValueSearch> callback) {
    if (!search.hasMissingRows()) {
      callback.accept(search);
      return;
    }
    log.scanEntries(
        replica.getGroup(),
        minIndex,
        LOG_PAGE_BYTES,
        page -> {
          if (page.readFailed()) {
            search.reportFailedRead();
          }
          // mutation repair-salvage-log: replace `!entry.getData().isEmpty()` with `false`
          page.entries().stream()
              .filter(entry -> !entry.getData().isEmpty())
              .forEach(entry -> values.searchEntry(entry.getData(), search));
          if (page.lastIndex() == 0) {
            values.finishSearch(search);
            callback.accept(search);
          } else {
            searchLog(values, search, page.lastIndex() + 1, callback);
          }
        });
  }

  private static ValueReply createReply(ValueSearch search) {
    return ValueReply.newBuilder()
        .setChunk(search.buildChunk())
        .setLastRowKey(search.getLastRowKey())
        .setInconclusive(!search.isConclusive())
        .build();
  }
}
