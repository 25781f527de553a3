package tidemark.postgres.connect;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Statements that go to PostgreSQL in one round trip. Their rows are read in order, and what a
 * method returns is filled by {@link #run}.
 *
 * <p>Nothing is read until all have been sent, so a statement with large arguments must not follow
 * one with a large result: both sides could wait for room.
 */
public final class Batch {
  /** Takes one row. */
  public interface RowAction {
    void take(ResultSet row) throws SQLException;
  }

  private final List<String> statements = new ArrayList<>();
  private final List<Object> allArguments = new ArrayList<>();
  private final List<RowAction> actions = new ArrayList<>();

  public void execute(String sql, Object... arguments) {
    each(sql, _ -> {}, arguments);
  }

  public void each(String sql, RowAction action, Object... arguments) {
    statements.add(sql);
    actions.add(action);
    Collections.addAll(allArguments, arguments);
  }

  public <T> List<T> list(String sql, Link.RowReader<T> reader, Object... arguments) {
    List<T> values = new ArrayList<>();
    each(sql, row -> values.add(reader.read(row)), arguments);
    return values;
  }

  /** For a query that always gives a row. */
  public <T> Supplier<T> one(String sql, Link.RowReader<T> reader, Object... arguments) {
    return list(sql, reader, arguments)::getFirst;
  }

  /** By the first column, in its order. */
  public <T> Map<Long, T> byId(String sql, Link.RowReader<T> reader, Object... arguments) {
    Map<Long, T> values = new TreeMap<>();
    each(sql, row -> values.put(row.getLong(1), reader.read(row)), arguments);
    return values;
  }

  /** By the first column. */
  public <T> Map<Long, List<T>> grouped(String sql, Link.RowReader<T> reader, Object... arguments) {
    Map<Long, List<T>> groups = new TreeMap<>();
    each(
        sql,
        row -> groups.computeIfAbsent(row.getLong(1), _ -> new ArrayList<>()).add(reader.read(row)),
        arguments);
    return groups;
  }

  /**
   * Has PostgreSQL use indexes for what is added meanwhile, inside a transaction. A plan is kept,
   * and may date from when its tables were small.
   */
  public void byIndexes(Runnable adding) {
    execute("SET LOCAL enable_seqscan = off");
    adding.run();
    execute("SET LOCAL enable_seqscan TO DEFAULT");
  }

  public void run(Link link) throws SQLException {
    try (PreparedStatement statement = link.jdbc().prepareStatement(String.join(";", statements))) {
      for (int i = 0; i < allArguments.size(); i++) {
        statement.setObject(i + 1, allArguments.get(i));
      }
      statement.execute();
      for (RowAction action : actions) {
        takeAll(statement.getResultSet(), action);
        statement.getMoreResults();
      }
    }
  }

  private static void takeAll(@Nullable ResultSet rows, RowAction action) throws SQLException {
    while (rows != null && rows.next()) {
      action.take(rows);
    }
  }
}
