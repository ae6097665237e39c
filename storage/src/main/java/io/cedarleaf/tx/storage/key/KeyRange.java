package io.cedarleaf.tx.storage.key;

import com.google.common.collect.Comparators;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;

/** The keys of one partition from start up to, but excluding, end. Both own their memory. */
public record KeyRange(EncodedKey start, EncodedKey end) {
  public static KeyRange of(ItemRange range) {
    KeyRange prefixed = ofPrefix(encodeItem(range, range.prefix()));
    EncodedKey start = Comparators.max(prefixed.start, encodeItem(range, range.start()));
    EncodedKey end =
        range.end().isEmpty()
            ? prefixed.end
            : Comparators.min(prefixed.end, encodeItem(range, range.end()));
    return new KeyRange(start, Comparators.max(start, end));
  }

  public static KeyRange ofPrefix(EncodedKey prefix) {
    return new KeyRange(prefix.copy(), prefix.createPrefixEnd());
  }

  /** The range must not be empty. */
  public ItemRange decodeItems() {
    Key first = start.decodeKey();
    String last = end.decodeItem();
    // Only the end of a prefix is not a valid key.
    String endItem =
        end.isWellFormed() ? last : ItemRange.ofPrefix("", last).convertToBounds().end();
    return ItemRange.ofBounds(first.getPartition(), first.getItem(), endItem);
  }

  public boolean containsKey(EncodedKey key) {
    return start.compareTo(key) <= 0 && key.compareTo(end) < 0;
  }

  private static EncodedKey encodeItem(ItemRange range, String item) {
    return EncodedKey.encodeKey(Steps.key(range.partition(), item));
  }

  public boolean isEmpty() {
    return start.equals(end);
  }

  public boolean overlapsRange(KeyRange other) {
    return Comparators.max(start, other.start).compareTo(Comparators.min(end, other.end)) < 0;
  }
}
