package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.TableStatistics.Spread;

/** Reads what PostgreSQL has counted of its tables. It takes no lock, and reads no row's value. */
final class StatisticsReader {
  /** A partitioned table has the rows of its leaves. A crash resets the count of live rows. */
  private static final String SIZES =
      """
      WITH RECURSIVE tree (root, member) AS (
        SELECT id, id FROM unnest(?::oid[]) id
        UNION ALL SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
      SELECT root, coalesce(sum(greatest(reltuples, pg_stat_get_live_tuples(member)))
          FILTER (WHERE relkind = 'r'), 0)::int8,
        sum(pg_stat_get_analyze_count(member) + pg_stat_get_autoanalyze_count(member))::int8
      FROM tree JOIN pg_class ON oid = member GROUP BY root
      """;

  /**
   * The view lets no condition of a join in, so a plain join would read all of it for each table.
   */
  private static final String COLUMNS =
      """
      SELECT c.oid, (SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname = s.attname),
        n_distinct, null_frac
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
        LATERAL (SELECT attname, inherited, n_distinct, null_frac FROM pg_stats
          WHERE schemaname = n.nspname AND tablename = c.relname OFFSET 0) s
      WHERE c.oid = ANY (?::oid[]) AND inherited = (relkind = 'p')
      """;

  /**
   * A column.
   *
   * @param distinct how many values it has or, if negative, minus their share of the rows
   */
  record Sampled(double distinct, double nullShare) {
    Spread among(long rows) {
      return new Spread(
          Math.round(distinct < 0 ? -distinct * (double) rows : distinct),
          (int) Math.round(100 * nullShare));
    }
  }

  /** Its columns go by their numbers. */
  record Counted(long rows, long analyses, Map<Integer, Sampled> columns) {}

  private StatisticsReader() {}

  /** The columns are read again only for tables that have been analyzed since. */
  static Map<Long, Counted> read(Link link, long[] tables, Map<Long, Counted> earlier)
      throws SQLException {
    record Size(long table, long rows, long analyses) {}
    List<Size> sizes =
        link.list(
            SIZES,
            row -> new Size(row.getLong(1), row.getLong(2), row.getLong(3)),
            (Object) tables);
    Map<Long, Counted> counted = new HashMap<>();
    LongStream.Builder due = LongStream.builder();
    for (Size size : sizes) {
      Counted known = earlier.get(size.table);
      Map<Integer, Sampled> columns = new HashMap<>();
      if (known != null && known.analyses == size.analyses) {
        columns = known.columns;
      } else if (size.rows > 0) {
        due.add(size.table);
      }
      counted.put(size.table, new Counted(size.rows, size.analyses, columns));
    }
    Batch batch = new Batch();
    batch.each(
        COLUMNS,
        row ->
            Objects.requireNonNull(counted.get(row.getLong(1)))
                .columns
                .put(row.getInt(2), new Sampled(row.getDouble(3), row.getDouble(4))),
        (Object) due.build().toArray());
    batch.run(link);
    return counted;
  }
}
