package tidemark.disk.blocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.blocks.Tree.Reach;
import tidemark.rows.Entries;

/** Changes a store's rows, on one thread. No tree that it has given out changes by that. */
public final class TreeWriter {
  private static final int SHELF_BLOCKS = 64;

  /**
   * Changes wait on a shelf until they come to this for each of its blocks. More would mean fewer
   * blocks to write, but more memory, and more to write at each save.
   */
  private static final int CHANGE_BYTES_PER_BLOCK = 192;

  /** So many changes at once are a backlog, and folding less until it is gone clears it sooner. */
  private static final int HURRIED_PUTS = 1000;

  private static final int HURRIED_ALLOWANCE = 6;

  /** Readers walk a block's changes, and each new one copies them. */
  private static final int MAX_CHANGE_BYTES = 2048;

  /** A block that is smaller when its changes are folded in takes in the next. */
  private static final int SMALL_BLOCK_BYTES = 1024;

  /** However short memory is, a few busy shelves are not written again for each change. */
  private static final int MIN_UNWRITTEN_BYTES = 1 << 20;

  private static final Shelf EMPTY = new Shelf(List.of(), List.of());
  private static final byte[] NO_ROWS = {};

  private final Slots slots;
  private final NodeCache cache;
  private final Nodes nodes;
  private final Set<Node<Shelf>> unwritten = new LinkedHashSet<>();

  /** The nodes that are in no tree or root yet. */
  private final Set<Node<?>> unseen = new HashSet<>();

  /** The indexes whose lists are not yet part of a tree, and so may be changed in place. */
  private final Set<Integer> ownLists = new HashSet<>();

  /** What the newest tree's readers may still look for in memory. */
  private final List<Node<?>> replaced = new ArrayList<>();

  private Map<Integer, List<Node<Shelf>>> indexes = new HashMap<>();
  private long unwrittenBytes;
  private int putsSinceTree;

  TreeWriter(Slots slots, NodeCache cache) {
    this.slots = slots;
    this.cache = cache;
    this.nodes = new Nodes(slots, cache, Long.MAX_VALUE);
  }

  /** Like {@link Tree#readUp}, with every change so far. */
  public KeyRange read(KeyRange range, int maxBytes, ByteWriter out) {
    return Objects.requireNonNull(
        new Tree(indexes, nodes).readUp(range, maxBytes, Reach.PASSING, out));
  }

  /** Sets a key's row, or with null deletes it. */
  public void put(int indexId, byte[] key, byte @Nullable [] row) {
    if (!indexes.containsKey(indexId)) {
      if (row != null) {
        replace(KeyRange.prefix(indexId, key), new ByteWriter().bytes(key).bytes(row).toBytes());
      }
      return;
    }
    putsSinceTree++;
    List<Node<Shelf>> shelves = ownList(indexId);
    int at = Node.find(shelves, key, false);
    Shelf shelf = load(shelves.get(at));
    int block = shelf.find(key, false);
    byte[] changes = Changes.with(shelf.changesOf(block), key, row);
    shelf = shelf.withChanges(block, changes);
    Node<byte[]> changed = shelf.blocks().get(block);
    // A short change may end a long row, and a queue never comes back to a block that it emptied.
    boolean freesSpace =
        (row == null || extentOf(changed).length() > SMALL_BLOCK_BYTES)
            && 2 * Changes.count(changes) >= changed.rows;
    if (freesSpace || changes.length > MAX_CHANGE_BYTES) {
      shelf = fold(indexId, shelf, block);
    } else if (shelf.changeBytes() > changeBytesAllowed(shelf)) {
      shelf = fold(indexId, shelf, shelf.mostChanged());
    }
    install(indexId, at, shelf);
  }

  private int changeBytesAllowed(Shelf shelf) {
    int usual = Math.max(MAX_CHANGE_BYTES, CHANGE_BYTES_PER_BLOCK * shelf.blocks().size());
    boolean isHurried = putsSinceTree > HURRIED_PUTS && unwrittenBytes < cache.budgetBytes() / 3;
    return isHurried ? HURRIED_ALLOWANCE * usual : usual;
  }

  /** Afterwards the range has these rows and no others. */
  public void replace(KeyRange range, byte[] entries) {
    int indexId = range.indexId();
    boolean isNew = !indexes.containsKey(indexId);
    if (Arrays.compareUnsigned(range.low(), range.high()) >= 0 || (isNew && entries.length == 0)) {
      return;
    }
    if (isNew) {
      ownList(indexId).add(unwrittenNode(NO_ROWS, EMPTY));
    }
    List<Node<Shelf>> shelves = ownList(indexId);
    int first = Node.find(shelves, range.low(), false);
    int end = entries.length;
    // Going down, no shelf that splits or ends moves one that is still to come.
    for (int at = Node.find(shelves, range.high(), true); at >= first; at--) {
      int start = at == first ? 0 : startOf(entries, shelves.get(at).low);
      Shelf shelf = load(shelves.get(at));
      install(indexId, at, replace(shelf, range, Arrays.copyOfRange(entries, start, end)));
      end = start;
    }
  }

  private static int startOf(byte[] entries, byte[] key) {
    Entries entry = Entries.of(entries, 0, entries.length);
    Changes.skipBelow(entry, key);
    return entry.start();
  }

  private Shelf replace(Shelf shelf, KeyRange range, byte[] entries) {
    ByteWriter rows = new ByteWriter(entries.length + (32 << 10));
    if (shelf.blocks().isEmpty()) {
      return rewrite(shelf, 0, 0, rows.raw(entries));
    }
    KeyRange all = KeyRange.all(range.indexId());
    int first = shelf.find(range.low(), false);
    int last = shelf.find(range.high(), true);
    if (first == last && isFullAndBelow(shelf, first, range)) {
      return rewrite(shelf, first + 1, first + 1, rows.raw(entries));
    }
    copyRows(shelf, first, new KeyRange(all.indexId(), all.low(), range.low()), rows);
    rows.raw(entries);
    copyRows(shelf, last, new KeyRange(all.indexId(), range.high(), all.high()), rows);
    return rewrite(shelf, first, last + 1, rows);
  }

  /** Most slices fill a gap, and packing their neighbour again would double the work. */
  private boolean isFullAndBelow(Shelf shelf, int block, KeyRange range) {
    Node<byte[]> node = shelf.blocks().get(block);
    return extentOf(node).length() > DiskFile.SLOT_BYTES / 2
        && shelf.changesOf(block).length == 0
        && !new ImageCursor(imageOf(node)).seek(range.low());
  }

  private byte[] imageOf(Node<byte[]> block) {
    return Objects.requireNonNull(nodes.image(block, Reach.PASSING));
  }

  private Shelf fold(int indexId, Shelf shelf, int block) {
    boolean takesNext =
        block + 1 < shelf.blocks().size()
            && extentOf(shelf.blocks().get(block)).length() < SMALL_BLOCK_BYTES;
    int end = block + (takesNext ? 2 : 1);
    ByteWriter rows = new ByteWriter(32 << 10);
    for (int i = block; i < end; i++) {
      copyRows(shelf, i, KeyRange.all(indexId), rows);
    }
    return rewrite(shelf, block, end, rows);
  }

  private void copyRows(Shelf shelf, int block, KeyRange range, ByteWriter out) {
    byte[] image = imageOf(shelf.blocks().get(block));
    Changes.copyRows(image, shelf.changesOf(block), range, Integer.MAX_VALUE, out);
  }

  /** Puts new blocks in the place of some, and in memory if the first of those was there. */
  private Shelf rewrite(Shelf shelf, int from, int to, ByteWriter rows) {
    Node<byte[]> first = from < to ? shelf.blocks().get(from) : null;
    List<Node<byte[]>> fresh = new ArrayList<>();
    for (Packer.Block packed : Packer.pack(rows)) {
      Node<byte[]> block = new Node<>(packed.low(), slots.write(packed.stored()), packed.rows());
      fresh.add(block);
      unseen.add(block);
      if (first != null && first.contents != null) {
        block.turns = first.turns;
        cache.add(block, packed.image(), packed.image().length, first.isOnTrial);
      }
    }
    shelf.blocks().subList(from, to).forEach(this::retire);
    return shelf.withBlocks(from, to, fresh);
  }

  /** Replaces a shelf: by several if it has grown too long, and by none if it is empty. */
  private void install(int indexId, int at, Shelf shelf) {
    List<Node<Shelf>> shelves = ownList(indexId);
    Node<Shelf> old = shelves.get(at);
    if (unwritten.remove(old)) {
      unseen.remove(old);
      unwrittenBytes -= Objects.requireNonNull(old.contents).weight();
    } else {
      retire(old);
    }
    int size = shelf.blocks().size();
    int parts = size == 0 ? 0 : Math.max(1, Math.round((float) size / SHELF_BLOCKS));
    if (parts == 1) {
      shelves.set(at, unwrittenNode(old.low, shelf));
    } else {
      shelves.remove(at);
      for (int part = 0; part < parts; part++) {
        int from = (int) ((long) size * part / parts);
        int to = (int) ((long) size * (part + 1) / parts);
        Shelf piece = shelf.part(from, to);
        shelves.add(at + part, unwrittenNode(Tree.lowOf(shelf.blocks(), from, old.low), piece));
      }
    }
    if (shelves.isEmpty()) {
      indexes.remove(indexId);
    }
    if (unwrittenBytes > Math.max(MIN_UNWRITTEN_BYTES, cache.budgetBytes() / 2)) {
      writeShelves();
    }
  }

  private Node<Shelf> unwrittenNode(byte[] low, Shelf shelf) {
    Node<Shelf> node = new Node<>(low, null, 0);
    node.contents = shelf;
    unwritten.add(node);
    unseen.add(node);
    unwrittenBytes += shelf.weight();
    return node;
  }

  private void retire(Node<?> node) {
    if (unseen.remove(node)) {
      slots.free(extentOf(node));
      cache.remove(node);
      return;
    }
    slots.retire(extentOf(node));
    if (node.contents != null) {
      replaced.add(node);
    }
  }

  private Shelf load(Node<Shelf> node) {
    return Objects.requireNonNull(nodes.shelf(node, Reach.KEEPING));
  }

  private static Extent extentOf(Node<?> node) {
    return Objects.requireNonNull(node.extent);
  }

  private List<Node<Shelf>> ownList(int indexId) {
    if (ownLists.isEmpty()) {
      indexes = new HashMap<>(indexes);
    }
    if (ownLists.add(indexId) || !indexes.containsKey(indexId)) {
      indexes.put(indexId, new ArrayList<>(indexes.getOrDefault(indexId, List.of())));
    }
    return Objects.requireNonNull(indexes.get(indexId));
  }

  private void writeShelves() {
    for (Node<Shelf> node : unwritten) {
      Shelf shelf = Objects.requireNonNull(node.contents);
      node.extent = slots.write(Slots.compress(shelf.encode()));
      unwrittenBytes -= shelf.weight();
      cache.setUnwritten(unwrittenBytes);
      cache.add(node, shelf, shelf.weight(), false);
    }
    unwritten.clear();
  }

  Tree toTree(long version) {
    putsSinceTree = 0;
    ownLists.clear();
    unseen.clear();
    cache.setUnwritten(unwrittenBytes);
    return new Tree(indexes, new Nodes(slots, cache, version));
  }

  /** The nodes that have been replaced since the last call, and are in memory. */
  List<Node<?>> takeReplaced() {
    List<Node<?>> taken = List.copyOf(replaced);
    replaced.clear();
    return taken;
  }

  /** Writes the shelves to the file, and their list to the root. */
  void writeTo(ByteWriter root) {
    writeShelves();
    unseen.clear();
    root.list(
        new TreeMap<>(indexes).entrySet(),
        (index, _) ->
            root.varLong(index.getKey())
                .list(index.getValue(), (node, _) -> extentOf(node).writeTo(root.bytes(node.low))));
  }

  void readFrom(ByteReader root) {
    for (int left = root.varInt(); left > 0; left--) {
      indexes.put(root.varInt(), root.list(in -> new Node<>(in.bytes(), Extent.readFrom(in), 0)));
    }
  }
}
