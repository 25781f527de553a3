package tidemark.sql.plan;

import tidemark.sql.Call;
import tidemark.sql.RowSource;
import tidemark.sql.catalog.Catalog;

/** A statement that changes the catalog, {@code TRUNCATE} among them. */
public non-sealed interface Definition extends Plan {
  /**
   * The catalog after the statement, or the same object if nothing changes. Index ids are never
   * used twice: the store builds an index that is new to an old table, and deletes those that have
   * gone. No stored row is rewritten.
   */
  Catalog apply(Call call, Catalog before, RowSource source);
}
