package tidemark.sql;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.KeyRange;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Workspace;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;

/** A query's result with what it read, against which writes are judged as a cache judges them. */
record Observed(Call call, ResultRows rows, List<Scanned> scanned, ScanFilters filters) {
  record Hit(Scanned range, byte[] key) {}

  static Observed of(Hotels database, String sql) {
    Call call = database.call(sql);
    return of(database, call, (Query) database.tables.plan(call.shape()));
  }

  static Observed of(Hotels database, Call call, Query query) {
    List<Scanned> scanned = new ArrayList<>();
    return new Observed(
        call, query.execute(call, database.tables, scanned), scanned, query.filters(call));
  }

  /** Runs a write, and tells whether any of its changes may have altered this result. */
  boolean isHitBy(Hotels database, String write) {
    return !hitsOf(database, write).isEmpty();
  }

  /** Runs a write, and gives those of its changes that may have altered this result. */
  List<Hit> hitsOf(Hotels database, String write) {
    MemoryTables tables = database.tables;
    List<Hit> hits = new ArrayList<>();
    Workspace watching =
        new Workspace() {
          @Override
          public RowCursor scan(KeyRange range, boolean descending) {
            return tables.scan(range, descending);
          }

          @Override
          public void change(Table table, byte[] oldRow, byte[] newRow) {
            long changed = table.changedColumns(oldRow, newRow);
            match(table, oldRow, changed, hits);
            match(table, newRow, changed, hits);
            tables.change(table, oldRow, newRow);
          }

          @Override
          public void setLastValue(int sequenceId, long value) {
            throw new UnsupportedOperationException();
          }

          @Override
          public long nextValue(int sequenceId) {
            return tables.nextValue(sequenceId);
          }
        };
    Call mutation = database.call(write);
    ((Mutation) tables.plan(mutation.shape())).execute(mutation, watching, new ArrayList<>());
    return hits;
  }

  private void match(Table table, byte[] row, long changedColumns, List<Hit> hits) {
    for (Scanned each : row == null ? List.<Scanned>of() : scanned) {
      for (Index index : table.indexes()) {
        if (index.id() == each.range().indexId()
            && each.range().contains(table.key(index, row, 0, row.length))
            && (filters.columns(each.scan()) & changedColumns) != 0
            && filters.mayKeep(each.scan(), row, 0, row.length)) {
          hits.add(new Hit(each, table.key(index, row, 0, row.length)));
        }
      }
    }
  }
}
