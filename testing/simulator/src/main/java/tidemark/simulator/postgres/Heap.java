package tidemark.simulator.postgres;

/**
 * Where some of a table's rows lie: the table itself, or a partition.
 *
 * @param filed the transaction that began by truncating it, or 0
 * @param published the transaction that published it, or 0
 * @param attached the transaction that made it a partition
 * @param hasHadRows in this file
 */
record Heap(long oid, long file, long filed, long published, long attached, boolean hasHadRows) {
  static Heap of(long oid, long xid) {
    return new Heap(oid, oid, 0, 0, xid, false);
  }

  Heap publishedBy(long xid) {
    return new Heap(oid, file, filed, xid, attached, hasHadRows);
  }

  Heap attachedBy(long xid) {
    return new Heap(oid, file, filed, published, xid, hasHadRows);
  }

  Heap withRows() {
    return new Heap(oid, file, filed, published, attached, true);
  }

  Heap rewritten(long newFile) {
    return new Heap(oid, newFile, 0, published, attached, hasHadRows);
  }

  Heap truncated(long newFile, long xid) {
    return new Heap(oid, newFile, xid, published, attached, false);
  }
}
