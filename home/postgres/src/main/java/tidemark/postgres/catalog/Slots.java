package tidemark.postgres.catalog;

import tidemark.postgres.catalog.ServerCatalog.Relation;

/**
 * Where a mirrored table's columns lie in its stored rows: in the order of their numbers, with the
 * dropped ones, so that no row has to be rewritten when a column comes or goes. A partitioned
 * table's rows begin with one more slot, which tells their partition.
 */
final class Slots {
  private Slots() {}

  static int of(Relation table, int columnNumber) {
    return table.isPartitioned() ? columnNumber : columnNumber - 1;
  }

  static int count(Relation table) {
    return of(table, table.width()) + 1;
  }
}
