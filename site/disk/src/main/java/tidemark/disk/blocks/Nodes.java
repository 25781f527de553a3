package tidemark.disk.blocks;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.blocks.Tree.Reach;

/** Gets the contents of nodes for a tree of one version, from memory or else from the file. */
record Nodes(Slots slots, NodeCache cache, long version) {
  @Nullable Shelf shelf(Node<Shelf> node, Reach reach) {
    Shelf found = NodeCache.use(node);
    return found != null || reach == Reach.MEMORY
        ? found
        : load(node, Shelf::decode, shelf -> cache.add(node, shelf, shelf.weight(), false));
  }

  byte @Nullable [] image(Node<byte[]> block, Reach reach) {
    byte[] image = reach == Reach.PASSING ? block.contents : NodeCache.use(block);
    if (image != null || reach == Reach.MEMORY) {
      return image;
    }
    return load(
        block,
        bytes -> bytes,
        reach == Reach.KEEPING ? bytes -> cache.add(block, bytes, bytes.length, true) : _ -> {});
  }

  /** For the writer, whose blocks can always be had. */
  void copyRows(Shelf shelf, int block, KeyRange range, ByteWriter out) {
    byte[] image = Objects.requireNonNull(image(shelf.blocks().get(block), Reach.PASSING));
    Changes.copyRows(image, shelf.changesOf(block), range, Integer.MAX_VALUE, out);
  }

  private <T> @Nullable T load(Node<T> node, Function<byte[], T> decode, Consumer<T> keep) {
    // Threads that want the same node wait for one read.
    synchronized (node) {
      T contents = node.contents;
      if (contents != null) {
        return contents;
      }
      byte[] bytes = slots.read(Objects.requireNonNull(node.extent), version);
      if (bytes == null) {
        return null;
      }
      contents = decode.apply(bytes);
      keep.accept(contents);
      return contents;
    }
  }
}
