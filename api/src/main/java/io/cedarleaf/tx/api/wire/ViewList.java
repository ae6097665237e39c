package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** A repeated message field. Elements beyond maxDecodedCount are only counted. */
public final class ViewList<T extends MessageView> {
  private static final int MAX_RETAINED_VIEW_COUNT = 64;

  private List<T> views = new ArrayList<>(4);
  private final Supplier<T> factory;
  private final int maxDecodedCount;
  private int size;

  ViewList(Supplier<T> factory, int maxDecodedCount) {
    this.factory = factory;
    this.maxDecodedCount = maxDecodedCount;
  }

  public int size() {
    return size;
  }

  /** Returns the number of elements that get accepts. */
  public int getDecodedCount() {
    return Math.min(size, maxDecodedCount);
  }

  public T get(int index) {
    return views.get(Objects.checkIndex(index, size));
  }

  void clear() {
    if (views.size() > MAX_RETAINED_VIEW_COUNT) {
      views = new ArrayList<>(views.subList(0, MAX_RETAINED_VIEW_COUNT));
    }
    for (int index = Math.min(size, views.size()) - 1; index >= 0; index--) {
      views.get(index).clear();
    }
    size = 0;
  }

  void readElement(CodedInputStream input, ByteRange source) throws IOException {
    int index = size++;
    if (index >= maxDecodedCount) {
      input.skipRawBytes(input.readRawVarint32());
      return;
    }
    if (index == views.size()) {
      views.add(factory.get());
    }
    views.get(index).mergeMessage(input, source);
  }
}
