package io.cedarleaf.tx.storage.key;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A set of ranges that may overlap. It is a treap, ordered by their starts. */
public final class IntervalTree<V> {
  /** One range and its value. */
  public static final class Node<V> {
    private final KeyRange range;
    private final V value;

    /** Orders equal starts. */
    private final long sequence;

    private final int priority;
    private @Nullable Node<V> left;
    private @Nullable Node<V> right;

    /** The highest end in this node and its left subtree. */
    private EncodedKey maxLeftEnd;

    /** The highest end in this subtree. */
    private EncodedKey maxEnd;

    private Node(KeyRange range, V value, long sequence) {
      this.range = range;
      this.value = value;
      this.sequence = sequence;
      priority = Hashing.murmur3_32_fixed().hashLong(sequence).asInt();
      maxLeftEnd = range.end();
      maxEnd = range.end();
    }

    public KeyRange getRange() {
      return range;
    }

    private boolean precedes(Node<V> other) {
      int order = range.start().compareTo(other.range.start());
      return order < 0 || (order == 0 && sequence < other.sequence);
    }

    private Node<V> withChildren(@Nullable Node<V> newLeft, @Nullable Node<V> newRight) {
      left = newLeft;
      right = newRight;
      maxLeftEnd = left == null ? range.end() : Comparators.max(left.maxEnd, range.end());
      maxEnd = right == null ? maxLeftEnd : Comparators.max(maxLeftEnd, right.maxEnd);
      return this;
    }
  }

  private @Nullable Node<V> root;
  private long nextSequence;

  public Node<V> addRange(KeyRange range, V value) {
    var node = new Node<>(range, value, nextSequence++);
    root = insertNode(root, node);
    return node;
  }

  public void removeRange(Node<V> node) {
    root = removeNode(requireNonNull(root), node);
  }

  /** Returns the values of the ranges that have key. */
  public List<V> findValues(EncodedKey key) {
    List<V> values = new ArrayList<>();
    visitSubtree(root, key, /* previousKey= */ null, values::add);
    return values;
  }

  /** Visits the ranges that have key, except those that start at or below previousKey. */
  public void visitRanges(EncodedKey key, @Nullable EncodedKey previousKey, Consumer<V> visitor) {
    visitSubtree(root, key, previousKey, visitor);
  }

  private void visitSubtree(
      @Nullable Node<V> subtree,
      EncodedKey key,
      @Nullable EncodedKey previousKey,
      Consumer<V> visitor) {
    Node<V> node = subtree;
    while (node != null) {
      if (key.compareTo(node.range.start()) < 0) {
        node = node.left;
        continue;
      }
      if (key.compareTo(node.maxLeftEnd) < 0
          && (previousKey == null || previousKey.compareTo(node.range.start()) < 0)) {
        // mutation transaction-range-claim-prefixes: delete statement
        visitSubtree(node.left, key, previousKey, visitor);
        if (key.compareTo(node.range.end()) < 0) {
          visitor.accept(node.value);
        }
      }
      node = node.right;
    }
  }

  private Node<V> insertNode(@Nullable Node<V> subtree, Node<V> node) {
    if (subtree == null) {
      return node;
    }
    if (node.precedes(subtree)) {
      Node<V> child = insertNode(subtree.left, node);
      return child.priority > subtree.priority
          ? child.withChildren(child.left, subtree.withChildren(child.right, subtree.right))
          : subtree.withChildren(child, subtree.right);
    }
    Node<V> child = insertNode(subtree.right, node);
    return child.priority > subtree.priority
        ? child.withChildren(subtree.withChildren(subtree.left, child.left), child.right)
        : subtree.withChildren(subtree.left, child);
  }

  private @Nullable Node<V> removeNode(Node<V> subtree, Node<V> node) {
    if (subtree.equals(node)) {
      return joinSubtrees(node.left, node.right);
    }
    return node.precedes(subtree)
        ? subtree.withChildren(removeNode(requireNonNull(subtree.left), node), subtree.right)
        : subtree.withChildren(subtree.left, removeNode(requireNonNull(subtree.right), node));
  }

  private @Nullable Node<V> joinSubtrees(@Nullable Node<V> lower, @Nullable Node<V> upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return lower.priority > upper.priority
        ? lower.withChildren(lower.left, joinSubtrees(lower.right, upper))
        : upper.withChildren(joinSubtrees(lower, upper.left), upper.right);
  }
}
