package tidemark.simulator.postgres;

/**
 * Where some of a table's rows lie: the table itself, or a partition.
 *
 * @param published the transaction that published it, or 0
 * @param attached the transaction that made it a partition
 * @param hasHadRows in this file
 */
record Heap(long oid, long file, long published, long attached, boolean hasHadRows) {
  static Heap of(long oid, long xid) {
    return new Heap(oid, oid, 0, xid, false);
  }

  Heap publishedBy(long xid) {
    return new Heap(oid, file, xid, attached, hasHadRows);
  }

  Heap attachedBy(long xid) {
    return new Heap(oid, file, published, xid, hasHadRows);
  }

  Heap withRows() {
    return new Heap(oid, file, published, attached, true);
  }

  Heap rewritten(long newFile) {
    return new Heap(oid, newFile, published, attached, hasHadRows);
  }

  Heap truncated(long newFile) {
    return new Heap(oid, newFile, published, attached, false);
  }
}
