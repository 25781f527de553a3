package tidemark.store.rows;

import java.util.Arrays;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A mirror's secondary index holds, for each row, either a copy of it or a <i>reference</i> to its
 * entry in the primary index. A copy is ten times as cheap to scan. A reference is small, and stays
 * right when the row changes.
 *
 * <p>A row in the primary index is <i>marked</i> only if all its secondary entries are references,
 * so an update of it need write only those whose keys move. The mark errs by being absent, which
 * costs a rewrite of every entry. See journal/references.md.
 */
public final class References {
  // No encoded row starts with either, and no lean one.
  private static final byte REFERENCE = (byte) 0xFD;
  private static final byte MARK = (byte) 0xFE;

  private References() {}

  /** Most secondary keys end with the primary key, so it holds only what that end lacks. */
  public static byte[] to(int primaryIndexId, byte[] primaryKey, byte[] secondaryKey) {
    int shared = 0;
    while (shared < Math.min(primaryKey.length, secondaryKey.length)
        && primaryKey[primaryKey.length - 1 - shared]
            == secondaryKey[secondaryKey.length - 1 - shared]) {
      shared++;
    }
    int rest = primaryKey.length - shared;
    ByteWriter out = new ByteWriter(12 + rest).int8(REFERENCE).varLong(primaryIndexId);
    return out.varLong(shared).raw(primaryKey, 0, rest).toBytes();
  }

  public static boolean isReference(byte[] stored) {
    return stored.length > 0 && stored[0] == REFERENCE;
  }

  /** The stored key of the row to which the entry under a stored key refers. */
  public static byte[] target(byte[] key, byte[] reference) {
    ByteReader in = new ByteReader(reference, 1, reference.length - 1);
    int primaryIndexId = in.varInt();
    int shared = in.varInt();
    ByteWriter primaryKey = new ByteWriter(in.remaining() + shared);
    primaryKey.raw(reference, in.position(), in.remaining()).raw(key, key.length - shared, shared);
    return StorageKeys.of(primaryIndexId, primaryKey.toBytes());
  }

  public static byte[] marked(byte[] row) {
    return new ByteWriter(1 + row.length).int8(MARK).raw(row).toBytes();
  }

  public static boolean isMarked(byte[] stored) {
    return stored.length > 0 && stored[0] == MARK;
  }

  public static byte[] unmarked(byte[] stored) {
    return isMarked(stored) ? Arrays.copyOfRange(stored, 1, stored.length) : stored;
  }

  /** Any index's entry as statements and sites know it. The layers are topmost first. */
  public static byte[] wholeRow(byte[] key, byte[] stored, Iterable<Layer> layers) {
    byte[] row = isReference(stored) ? Layer.first(layers, target(key, stored)) : stored;
    if (row == null) {
      throw new IllegalStateException("an index refers to a row that is not stored");
    }
    return LeanRow.whole(unmarked(row), layers);
  }
}
