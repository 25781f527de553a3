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
import tidemark.core.Crew;
import tidemark.core.KeyRange;
import tidemark.disk.blocks.Changes.Put;
import tidemark.disk.blocks.Tree.Reach;
import tidemark.rows.Entries;

/**
 * Changes a store's rows, for one thread. No tree that it has given out changes by that. Puts
 * gather until the rows are next wanted, so that each shelf is copied once, and a crew can share
 * the packing of blocks.
 */
public final class TreeWriter {
  private static final int SHELF_BLOCKS = 64;

  /**
   * Changes wait on a shelf until they come to this for each of its blocks. More would mean fewer
   * blocks to write, but more memory, and more to write at each save.
   */
  private static final int CHANGE_BYTES_PER_BLOCK = 192;

  /** So many changes to a tree are a flood or a backlog, and folding less keeps up with either. */
  private static final int HURRIED_PUTS = 300;

  private static final int HURRIED_ALLOWANCE = 6;

  /** A lull must not end the hurry, since each put would then cost a fold. */
  private static final double PUTS_REMEMBERED_EACH_TREE = 0.95;

  private static final int MAX_GATHERED_PUTS = 1 << 15;

  /** Fewer take the writer a few milliseconds by itself. */
  private static final int MIN_SHARED_PUTS = 1500;

  /** The shelves of a wave are in memory together, beyond any budget. */
  private static final int SHELVES_PER_WAVE = 128;

  /** However short memory is, a few busy shelves are not written again for each change. */
  private static final int MIN_UNWRITTEN_BYTES = 1 << 20;

  private static final Shelf EMPTY = new Shelf(List.of(), List.of());
  private static final byte[] NO_ROWS = {};

  private final Slots slots;
  private final NodeCache cache;
  private final Nodes nodes;
  private final Crew crew;
  private final Map<Integer, List<Put>> gathered = new TreeMap<>();
  private final Set<Node<Shelf>> unwritten = new LinkedHashSet<>();

  /** The nodes that are in no tree or root yet. */
  private final Set<Node<?>> unseen = new HashSet<>();

  /** The indexes whose lists are not yet part of a tree, and so may be changed in place. */
  private final Set<Integer> ownLists = new HashSet<>();

  /** What the newest tree's readers may still look for in memory. */
  private final List<Node<?>> replaced = new ArrayList<>();

  private Map<Integer, List<Node<Shelf>>> indexes = new HashMap<>();
  private long unwrittenBytes;
  private int gatheredPuts;
  private int putsSinceTree;
  private int recentPutsPerTree;

  TreeWriter(Slots slots, NodeCache cache, Crew crew) {
    this.crew = crew;
    this.slots = slots;
    this.cache = cache;
    this.nodes = new Nodes(slots, cache, Long.MAX_VALUE);
  }

  /** Like {@link Tree#readUp}, with every change so far. */
  public KeyRange read(KeyRange range, int maxBytes, ByteWriter out) {
    applyPuts();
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
    gathered.computeIfAbsent(indexId, _ -> new ArrayList<>()).add(new Put(key, row));
    recentPutsPerTree = Math.max(recentPutsPerTree, ++putsSinceTree);
    if (++gatheredPuts == MAX_GATHERED_PUTS) {
      applyPuts();
    }
  }

  private void applyPuts() {
    Crew hands = gatheredPuts < MIN_SHARED_PUTS ? Crew.NONE : crew;
    gathered.forEach((indexId, puts) -> apply(indexId, puts, hands));
    gathered.clear();
    gatheredPuts = 0;
  }

  private void apply(int indexId, List<Put> puts, Crew hands) {
    List<Node<Shelf>> shelves = ownList(indexId);
    TreeMap<Integer, List<Put>> byShelf = new TreeMap<>();
    for (Put put : puts) {
      byShelf
          .computeIfAbsent(Node.find(shelves, put.key(), false), _ -> new ArrayList<>())
          .add(put);
    }
    // Going down, no shelf that splits or ends moves one that is still to come.
    for (var wave : Crew.slices(List.copyOf(byShelf.reversed().entrySet()), SHELVES_PER_WAVE)) {
      int allowance = changeBytesPerBlock();
      List<ShelfUpdate> updates =
          hands.map(
              wave,
              own ->
                  ShelfUpdate.of(
                      indexId, load(shelves.get(own.getKey())), own.getValue(), allowance, nodes));
      for (int i = 0; i < wave.size(); i++) {
        Shelf shelf = updates.get(i).changed();
        for (ShelfUpdate.Fold fold : updates.get(i).folds()) {
          shelf = rewrite(shelf, fold.from(), fold.to(), fold.blocks());
        }
        install(indexId, wave.get(i).getKey(), shelf);
      }
    }
  }

  private int changeBytesPerBlock() {
    boolean isHurried =
        recentPutsPerTree > HURRIED_PUTS && unwrittenBytes < cache.budgetBytes() / 3;
    return isHurried ? HURRIED_ALLOWANCE * CHANGE_BYTES_PER_BLOCK : CHANGE_BYTES_PER_BLOCK;
  }

  /** Afterwards the range has these rows and no others. */
  public void replace(KeyRange range, byte[] entries) {
    applyPuts();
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
      return rewrite(shelf, 0, 0, Packer.pack(rows.raw(entries)));
    }
    KeyRange all = KeyRange.all(range.indexId());
    int first = shelf.find(range.low(), false);
    int last = shelf.find(range.high(), true);
    if (first == last && isFullAndBelow(shelf, first, range)) {
      return rewrite(shelf, first + 1, first + 1, Packer.pack(rows.raw(entries)));
    }
    nodes.copyRows(shelf, first, new KeyRange(all.indexId(), all.low(), range.low()), rows);
    rows.raw(entries);
    nodes.copyRows(shelf, last, new KeyRange(all.indexId(), range.high(), all.high()), rows);
    return rewrite(shelf, first, last + 1, Packer.pack(rows));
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

  /** Puts new blocks in the place of some, and in memory if the first of those was there. */
  private Shelf rewrite(Shelf shelf, int from, int to, List<Packer.Block> blocks) {
    Node<byte[]> first = from < to ? shelf.blocks().get(from) : null;
    List<Node<byte[]>> fresh = new ArrayList<>();
    for (Packer.Block packed : blocks) {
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
    for (List<Node<Shelf>> wave : Crew.slices(List.copyOf(unwritten), SHELVES_PER_WAVE)) {
      List<byte[]> stored =
          crew.map(
              wave, node -> Slots.compressLightly(Objects.requireNonNull(node.contents).encode()));
      for (int i = 0; i < wave.size(); i++) {
        Node<Shelf> node = wave.get(i);
        Shelf shelf = Objects.requireNonNull(node.contents);
        node.extent = slots.write(stored.get(i));
        unwrittenBytes -= shelf.weight();
        cache.setUnwritten(unwrittenBytes);
        cache.add(node, shelf, shelf.weight(), false);
      }
    }
    unwritten.clear();
  }

  /** About what a save would have to write. */
  long unwrittenBytes() {
    applyPuts();
    return unwrittenBytes;
  }

  Tree toTree(long version) {
    applyPuts();
    putsSinceTree = 0;
    recentPutsPerTree = (int) (recentPutsPerTree * PUTS_REMEMBERED_EACH_TREE);
    ownLists.clear();
    unseen.clear();
    cache.setUnwritten(unwrittenBytes);
    return new Tree(indexes, new Nodes(slots, cache, version));
  }

  /** The nodes that have been replaced since the last call, and are in memory. */
  List<Node<?>> takeReplaced() {
    applyPuts();
    List<Node<?>> taken = List.copyOf(replaced);
    replaced.clear();
    return taken;
  }

  /** Writes the shelves to the file, and their list to the root. */
  void writeTo(ByteWriter root) {
    applyPuts();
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
