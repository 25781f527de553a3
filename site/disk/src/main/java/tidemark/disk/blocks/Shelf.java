package tidemark.disk.blocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.rows.Entries;

/** Some neighbouring blocks of an index, and for each its {@link Changes}. It never changes. */
final class Shelf {
  /** A node, its extent, the header of its key, and its places in the lists. */
  private static final int BYTES_PER_BLOCK = 136;

  private final List<Node<byte[]>> blocks;
  private final byte[][] changes;

  /** Of the blocks' low keys, side by side, so that a search seldom waits for memory. */
  private final long[] prefixes;

  private final int listedBytes;
  private final int changeBytes;

  Shelf(List<Node<byte[]>> blocks, List<byte[]> changes) {
    this.blocks = new ArrayList<>(blocks);
    this.changes = changes.toArray(byte[][]::new);
    this.prefixes = new long[blocks.size()];
    int listed = 0;
    for (int i = 0; i < prefixes.length; i++) {
      prefixes[i] = blocks.get(i).prefix;
      listed += BYTES_PER_BLOCK + blocks.get(i).low.length;
    }
    this.listedBytes = listed;
    this.changeBytes = changes.stream().mapToInt(own -> own.length).sum();
  }

  private Shelf(Shelf older, byte[][] changes, int changeBytes) {
    blocks = older.blocks;
    prefixes = older.prefixes;
    listedBytes = older.listedBytes;
    this.changeBytes = changeBytes;
    this.changes = changes;
  }

  List<Node<byte[]>> blocks() {
    return blocks;
  }

  byte[] changesOf(int block) {
    return changes[block];
  }

  int changeBytes() {
    return changeBytes;
  }

  /** Like {@link Node#find}. */
  int find(byte[] key, boolean below) {
    long prefix = Entries.prefixOf(key);
    int last = 0;
    while (last + 1 < prefixes.length && prefixes[last + 1] <= prefix) {
      last++;
    }
    return last > 0 && prefixes[last] == prefix ? Node.find(blocks, key, below) : last;
  }

  /** False tells nothing. */
  boolean surelyEndsAfter(int block, byte[] key) {
    return block + 1 < prefixes.length && prefixes[block + 1] > Entries.prefixOf(key);
  }

  Shelf part(int from, int to) {
    return new Shelf(blocks.subList(from, to), Arrays.asList(changes).subList(from, to));
  }

  /** With other changes for some blocks, by their positions. */
  Shelf withChanges(Map<Integer, byte[]> newer) {
    byte[][] all = changes.clone();
    int bytes = changeBytes;
    for (Map.Entry<Integer, byte[]> own : newer.entrySet()) {
      bytes += own.getValue().length - all[own.getKey()].length;
      all[own.getKey()] = own.getValue();
    }
    return new Shelf(this, all, bytes);
  }

  /** With unchanged blocks in the place of some of its own. */
  Shelf withBlocks(int from, int to, List<Node<byte[]>> fresh) {
    List<Node<byte[]>> allBlocks = new ArrayList<>(blocks);
    List<byte[]> allChanges = new ArrayList<>(Arrays.asList(changes));
    allBlocks.subList(from, to).clear();
    allChanges.subList(from, to).clear();
    allBlocks.addAll(from, fresh);
    allChanges.addAll(from, fresh.stream().map(_ -> Changes.NONE).toList());
    return new Shelf(allBlocks, allChanges);
  }

  /** There must be a block that is not passed over. */
  int mostChanged(BitSet passedOver) {
    int most = passedOver.nextClearBit(0);
    for (int i = most + 1; i < changes.length; i++) {
      most = changes[i].length > changes[most].length && !passedOver.get(i) ? i : most;
    }
    return most;
  }

  int weight() {
    return listedBytes + changeBytes;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(weight());
    for (int i = 0; i < blocks.size(); i++) {
      Objects.requireNonNull(blocks.get(i).extent).writeTo(out.bytes(blocks.get(i).low));
      out.varLong(blocks.get(i).rows).bytes(changes[i]);
    }
    return out.toBytes();
  }

  static Shelf decode(byte[] bytes) {
    List<Node<byte[]>> blocks = new ArrayList<>();
    List<byte[]> changes = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      blocks.add(new Node<>(in.bytes(), Extent.readFrom(in), in.varInt()));
      byte[] own = in.bytes();
      changes.add(own.length == 0 ? Changes.NONE : own);
    }
    return new Shelf(blocks, changes);
  }
}
