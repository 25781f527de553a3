package tidemark.disk.blocks;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;

/**
 * A store's rows at one moment. Any thread may read them, and need not say when it has done: once
 * their space has been used again, reads find nothing.
 */
public final class Tree {
  /** What a read does about a block that is not in memory. */
  public enum Reach {
    /** It finds nothing, and so never blocks. */
    MEMORY,
    KEEPING,
    /** It reads the block, and leaves memory to others. */
    PASSING
  }

  private final Map<Integer, List<Node<Shelf>>> indexes;
  private final Nodes nodes;

  Tree(Map<Integer, List<Node<Shelf>>> indexes, Nodes nodes) {
    this.indexes = indexes;
    this.nodes = nodes;
  }

  /**
   * Writes rows from the start of a range until they come to about {@code maxBytes}, and gives the
   * part that it read. Null if a block cannot be had.
   */
  public @Nullable KeyRange readUp(KeyRange range, int maxBytes, Reach reach, ByteWriter out) {
    List<Node<Shelf>> shelves = indexes.getOrDefault(range.indexId(), List.of());
    for (int at = Node.find(shelves, range.low(), false); at < shelves.size(); at++) {
      Shelf shelf = nodes.shelf(shelves.get(at), reach);
      if (shelf == null) {
        return null;
      }
      List<Node<byte[]>> blocks = shelf.blocks();
      for (int block = shelf.find(range.low(), false); block < blocks.size(); block++) {
        byte[] image = nodes.image(blocks.get(block), reach);
        if (image == null) {
          return null;
        }
        byte[] end = Changes.copyRows(image, shelf.changesOf(block), range, maxBytes, out);
        if (end == null) {
          if (shelf.surelyEndsAfter(block, range.high())) {
            return range;
          }
          end = lowOf(blocks, block + 1, lowOf(shelves, at + 1, range.high()));
        }
        if (Arrays.compareUnsigned(end, range.high()) >= 0) {
          return range;
        }
        if (out.size() >= maxBytes) {
          return new KeyRange(range.indexId(), range.low(), end);
        }
      }
    }
    return range;
  }

  /** Likewise from its end, within one block. The rows are in ascending order all the same. */
  public @Nullable KeyRange readDown(KeyRange range, int maxBytes, Reach reach, ByteWriter out) {
    List<Node<Shelf>> shelves = indexes.get(range.indexId());
    if (shelves == null) {
      return range;
    }
    int at = Node.find(shelves, range.high(), true);
    Shelf shelf = nodes.shelf(shelves.get(at), reach);
    if (shelf == null) {
      return null;
    }
    int block = shelf.find(range.high(), true);
    byte[] image = nodes.image(shelf.blocks().get(block), reach);
    if (image == null) {
      return null;
    }
    int groups = 1 + maxBytes / (2 * Packer.PLAIN_GROUP_BYTES);
    byte[] low = ImageCursor.groupStartBelow(image, range.high(), groups);
    if (low == null) {
      low = lowOf(shelf.blocks(), block, lowOf(shelves, at, range.low()));
    }
    KeyRange part = range.contains(low) ? new KeyRange(range.indexId(), low, range.high()) : range;
    Changes.copyRows(image, shelf.changesOf(block), part, Integer.MAX_VALUE, out);
    return part;
  }

  /** The boundary before a node, if that is inside the list. */
  static byte[] lowOf(List<? extends Node<?>> list, int position, byte[] otherwise) {
    return position > 0 && position < list.size() ? list.get(position).low : otherwise;
  }
}
