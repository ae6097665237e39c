package io.cedarleaf.tx.transaction.gateway;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Joins the pages that the parts of a split shard have read from one cursor. */
final class PageMerger {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private PageMerger() {}

  /**
   * Returns a page that the shard could have read before its split: it ends at the lowest cursor.
   * cursorDecoder returns the key of the row at which a cursor continues, without its group.
   */
  static BackupPage mergePages(List<BackupPage> pages, UnaryOperator<ByteString> cursorDecoder) {
    if (pages.size() == 1) {
      return pages.getFirst();
    }
    ByteString cursor =
        pages.stream()
            .map(BackupPage::getCursor)
            .filter(each -> !each.isEmpty())
            .min(Comparator.comparing(cursorDecoder, ORDER))
            .orElse(ByteString.EMPTY);
    ByteString end = cursorDecoder.apply(cursor);
    return BackupPage.newBuilder()
        .setCursor(cursor)
        .addAllRecords(
            mergeItems(
                pages, BackupPage::getRecordsList, record -> encodeKey(record.getKey()), end))
        .addAllLostKeys(mergeItems(pages, BackupPage::getLostKeysList, PageMerger::encodeKey, end))
        .addAllOutcomes(mergeItems(pages, BackupPage::getOutcomesList, PageMerger::encodeId, end))
        .build();
  }

  /** An empty end is above all items. */
  private static <T> List<T> mergeItems(
      List<BackupPage> pages,
      Function<BackupPage, List<T>> itemGetter,
      Function<T, ByteString> encoder,
      ByteString end) {
    // mutation split-page-lowest-cursor: replace `end.isEmpty()` with `true`
    return pages.stream()
        .flatMap(page -> itemGetter.apply(page).stream())
        .filter(item -> end.isEmpty() || ORDER.compare(encoder.apply(item), end) < 0)
        .sorted(Comparator.comparing(encoder, ORDER))
        .toList();
  }

  private static ByteString encodeKey(Key key) {
    return EncodedKey.encodeKey(key).toByteString();
  }

  private static ByteString encodeId(StoredOutcome outcome) {
    return ByteString.copyFrom(
        Bytes.concat(
            Longs.toByteArray(outcome.getId().getHigh()),
            Longs.toByteArray(outcome.getId().getLow())));
  }
}
