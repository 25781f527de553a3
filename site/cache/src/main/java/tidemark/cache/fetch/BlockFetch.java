package tidemark.cache.fetch;

/** The fetch of what one planned block lacks, which may take many pieces. */
final class BlockFetch {
  final IndexPlan index;
  final long blockHash;
  private int pieces = 1;

  BlockFetch(IndexPlan index, long blockHash) {
    this.index = index;
    this.blockHash = blockHash;
    index.underWay.add(blockHash);
  }

  /** One piece has ended, and so many others take its place. */
  void onPiece(int successors) {
    pieces += successors - 1;
    if (pieces == 0) {
      index.underWay.remove(blockHash);
    }
  }
}
