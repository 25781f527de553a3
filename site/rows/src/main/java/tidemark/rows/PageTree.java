package tidemark.rows;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Prefetch;

/**
 * Pages by their low keys, in a B-tree that one thread changes while others search it. A node's
 * keys never change: the writer makes a changed copy, and puts it in the parent's slot.
 */
final class PageTree {
  private static final int MAX_CHILDREN = 128;

  /** The first key of every inner node, so that each key falls to some child. */
  private static final byte[] LOWEST = new byte[0];

  /** Only a root that is a leaf may be empty. Leaves have a height of 0. */
  private record Root(SortedRun<Object> node, int height) {}

  private volatile Root root = new Root(new SortedRun<>(), 0);

  /** The leaf where a key belongs. Its values are pages. */
  SortedRun<Object> leafOf(byte[] key) {
    Root top = root;
    SortedRun<Object> node = top.node;
    for (int height = top.height; height > 0; height--) {
      node = child(node, node.floor(key));
    }
    return node;
  }

  /** Puts a page in the place of the one with the same low key. */
  void replace(Page page) {
    SortedRun<Object> leaf = leafOf(page.low);
    leaf.set(leaf.floor(page.low), page);
  }

  void insert(Page page) {
    List<SortedRun<Object>> path = pathTo(page.low);
    SortedRun<Object> changed = path.removeLast().copy();
    changed.insert(changed.floor(page.low) + 1, page.low, page);
    for (int height = 0; changed.size() == MAX_CHILDREN; height++) {
      SortedRun<Object> upper = changed.splitOff();
      byte[] separator = upper.key(0);
      if (height > 0) {
        lowerFirstKey(upper);
      }
      if (path.isEmpty()) {
        SortedRun<Object> top = new SortedRun<>();
        top.insert(0, LOWEST, changed);
        top.insert(1, separator, upper);
        root = new Root(top, height + 1);
        return;
      }
      SortedRun<Object> parent = path.removeLast().copy();
      int position = parent.floor(page.low);
      parent.set(position, changed);
      parent.insert(position + 1, separator, upper);
      changed = parent;
    }
    publish(changed, path, page.low);
  }

  void remove(Page page) {
    List<SortedRun<Object>> path = pathTo(page.low);
    boolean isLeaf = true;
    while (path.getLast().size() == 1) {
      path.removeLast();
      isLeaf = false;
      if (path.isEmpty()) {
        root = new Root(new SortedRun<>(), 0);
        return;
      }
    }
    SortedRun<Object> changed = path.removeLast().copy();
    changed.remove(changed.floor(page.low));
    if (!isLeaf) {
      lowerFirstKey(changed);
    }
    publish(changed, path, page.low);
  }

  private List<SortedRun<Object>> pathTo(byte[] key) {
    Root top = root;
    List<SortedRun<Object>> path = new ArrayList<>(List.of(top.node));
    for (int height = top.height; height > 0; height--) {
      path.add(child(path.getLast(), path.getLast().floor(key)));
    }
    return path;
  }

  private void publish(SortedRun<Object> node, List<SortedRun<Object>> ancestors, byte[] key) {
    if (ancestors.isEmpty()) {
      root = new Root(node, root.height);
    } else {
      ancestors.getLast().set(ancestors.getLast().floor(key), node);
    }
  }

  private static void lowerFirstKey(SortedRun<Object> inner) {
    Object first = inner.value(0);
    inner.remove(0);
    inner.insert(0, LOWEST, first);
  }

  @SuppressWarnings("unchecked")
  private static SortedRun<Object> child(SortedRun<Object> inner, int position) {
    return (SortedRun<Object>) inner.value(position);
  }

  /** The last page that starts at or below a key. While pages come and go it may be a neighbour. */
  @Nullable Page floor(byte[] key) {
    SortedRun<Object> leaf = leafOf(key);
    Prefetch.keep(leaf.touchAll());
    int position = leaf.floor(key);
    if (position >= 0) {
      return (Page) leaf.value(position);
    }
    return leaf.size() == 0 ? null : ((Page) leaf.value(0)).previous;
  }
}
