package tidemark.store.intake;

import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.References;

/**
 * What a write puts in a row's secondary indexes. A narrow row has copies there until it is first
 * updated, so that a table which only grows stays cheap to scan. See {@link References}.
 */
enum Indexing {
  COPIES,
  REFERENCES,
  /** The row is marked already, so only the entries whose keys move are written. */
  MOVED_REFERENCES;

  /** From here on, packing a row for a site costs about as much as looking it up. */
  static final int WIDE_BYTES = 256;

  /** For a row that is written with no regard to what was there. */
  static Indexing afresh(Table table, byte @Nullable [] stored) {
    return stored == null || table.indexes().size() == 1 ? COPIES : afresh(stored);
  }

  static Indexing afresh(byte[] stored) {
    return stored.length >= WIDE_BYTES ? REFERENCES : COPIES;
  }

  static Indexing ofUpdate(Table table, boolean wasMarked) {
    if (table.indexes().size() == 1) {
      return COPIES;
    }
    return wasMarked ? MOVED_REFERENCES : REFERENCES;
  }
}
