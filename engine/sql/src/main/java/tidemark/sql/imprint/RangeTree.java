package tidemark.sql.imprint;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;

/**
 * Finds the key ranges that overlap a given one. It is an interval tree (Cormen and others,
 * Introduction to Algorithms, 14.3) that is balanced as a treap. It never changes: an addition
 * copies one path.
 */
final class RangeTree<T> {
  /**
   * @param highest the range below it, or its own, that ends last
   */
  private record Node<T>(
      KeyRange range,
      T value,
      long priority,
      @Nullable Node<T> left,
      @Nullable Node<T> right,
      KeyRange highest) {

    Node<T> over(@Nullable Node<T> newLeft, @Nullable Node<T> newRight) {
      return new Node<>(
          range, value, priority, newLeft, newRight, later(later(range, newLeft), newRight));
    }

    private static KeyRange later(KeyRange one, @Nullable Node<?> tree) {
      return tree == null || compare(one, one.high(), tree.highest, tree.highest.high()) >= 0
          ? one
          : tree.highest;
    }
  }

  private final @Nullable Node<T> root;
  private final int size;

  RangeTree() {
    this(null, 0);
  }

  private RangeTree(@Nullable Node<T> root, int size) {
    this.root = root;
    this.size = size;
  }

  RangeTree<T> with(KeyRange range, T value) {
    return new RangeTree<>(
        insert(root, new Node<>(range, value, scrambled(size + 1), null, null, range)), size + 1);
  }

  /** Priorities have to look random, and the simulator needs them to be the same in each run. */
  private static long scrambled(long number) {
    long bits = number * 0x9E3779B97F4A7C15L;
    return (bits ^ bits >>> 32) * 0x9E3779B97F4A7C15L;
  }

  private static <T> Node<T> insert(@Nullable Node<T> tree, Node<T> leaf) {
    if (tree == null) {
      return leaf;
    }
    if (compare(leaf.range, leaf.range.low(), tree.range, tree.range.low()) < 0) {
      Node<T> left = insert(tree.left, leaf);
      return left.priority > tree.priority
          ? left.over(left.left, tree.over(left.right, tree.right))
          : tree.over(left, tree.right);
    }
    Node<T> right = insert(tree.right, leaf);
    return right.priority > tree.priority
        ? right.over(tree.over(tree.left, right.left), right.right)
        : tree.over(tree.left, right);
  }

  /** Tries the value of each range that overlaps this one, until one passes. */
  boolean anyMatch(KeyRange range, Predicate<T> test) {
    return anyMatch(root, range, test);
  }

  private static <T> boolean anyMatch(@Nullable Node<T> tree, KeyRange range, Predicate<T> test) {
    if (tree == null || !startsBeforeEnd(range, tree.highest)) {
      return false;
    }
    if (anyMatch(tree.left, range, test)) {
      return true;
    }
    return startsBeforeEnd(tree.range, range)
        && ((startsBeforeEnd(range, tree.range) && test.test(tree.value))
            || anyMatch(tree.right, range, test));
  }

  private static boolean startsBeforeEnd(KeyRange one, KeyRange other) {
    return compare(one, one.low(), other, other.high()) < 0;
  }

  /** By the ranges' indexes first. */
  private static int compare(KeyRange one, byte[] key, KeyRange other, byte[] otherKey) {
    return one.indexId() == other.indexId()
        ? Arrays.compareUnsigned(key, otherKey)
        : Integer.compare(one.indexId(), other.indexId());
  }
}
