package tidemark.disk.blocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.blocks.Changes.Put;

/**
 * What some puts make of a shelf. Working it out changes nothing, so any thread may.
 *
 * @param changed the shelf with the puts among its changes
 * @param folds the blocks that are due to take theirs in, the last first
 */
record ShelfUpdate(Shelf changed, List<Fold> folds) {
  /** Readers walk a block's changes, and each new one copies them. */
  private static final int MAX_CHANGE_BYTES = 2048;

  /** A block that is smaller when its changes are folded in takes in the next. */
  private static final int SMALL_BLOCK_BYTES = 1024;

  /** New blocks for the place of those from one position up to another. */
  record Fold(int from, int to, List<Packer.Block> blocks) {}

  /**
   * @param puts oldest first. It sorts them.
   * @param bytesPerBlock the changes that may wait, on average
   */
  static ShelfUpdate of(int indexId, Shelf shelf, List<Put> puts, int bytesPerBlock, Nodes nodes) {
    puts.sort((one, other) -> Arrays.compareUnsigned(one.key(), other.key()));
    Map<Integer, List<Put>> byBlock = new HashMap<>();
    for (Put put : puts) {
      byBlock.computeIfAbsent(shelf.find(put.key(), false), _ -> new ArrayList<>(2)).add(put);
    }
    Map<Integer, byte[]> newer = new HashMap<>();
    BitSet due = new BitSet();
    byBlock.forEach(
        (block, own) -> {
          byte[] changes = Changes.with(shelf.changesOf(block), own);
          newer.put(block, changes);
          due.set(
              block,
              changes.length > MAX_CHANGE_BYTES
                  || freesSpace(shelf.blocks().get(block), changes, own));
        });
    Shelf changed = shelf.withChanges(newer);
    int excess =
        changed.changeBytes() - Math.max(MAX_CHANGE_BYTES, bytesPerBlock * shelf.blocks().size());
    for (int block = due.nextSetBit(0); block >= 0; block = due.nextSetBit(block + 1)) {
      excess -= changed.changesOf(block).length;
    }
    // What a larger allowance has left is folded bit by bit.
    for (int i = 0; i < puts.size() && excess > 0; i++) {
      int block = changed.mostChanged(due);
      due.set(block);
      excess -= changed.changesOf(block).length;
    }
    return new ShelfUpdate(changed, folds(indexId, changed, due, nodes));
  }

  /** A short change may end a long row, and a queue never comes back to a block that it emptied. */
  private static boolean freesSpace(Node<byte[]> block, byte[] changes, List<Put> puts) {
    return 2 * Changes.count(changes) >= block.rows
        && (!isSmall(block) || puts.stream().anyMatch(put -> put.row() == null));
  }

  private static boolean isSmall(Node<byte[]> block) {
    return Objects.requireNonNull(block.extent).length() < SMALL_BLOCK_BYTES;
  }

  private static List<Fold> folds(int indexId, Shelf shelf, BitSet due, Nodes nodes) {
    List<Fold> folds = new ArrayList<>();
    for (int from = due.nextSetBit(0); from >= 0; from = due.nextSetBit(folds.getLast().to)) {
      boolean takesNext = from + 1 < shelf.blocks().size() && isSmall(shelf.blocks().get(from));
      int to = from + (takesNext ? 2 : 1);
      ByteWriter rows = new ByteWriter(16 << 10);
      for (int block = from; block < to; block++) {
        nodes.copyRows(shelf, block, KeyRange.all(indexId), rows);
      }
      folds.add(new Fold(from, to, Packer.pack(rows)));
    }
    return folds.reversed();
  }
}
