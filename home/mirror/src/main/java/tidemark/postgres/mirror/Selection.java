package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.RowKey;

/**
 * Some rows of a table that holds rows, by a condition in which columns go by position, as they do
 * in the stream.
 */
record Selection(Leaf leaf, String condition) {
  static final int MAX_KEYS = 1_000;

  static final long RANGE_BYTES = 2 << 20;

  static String column(int position) {
    return "\"#" + position + '"';
  }

  static Selection all(Leaf leaf) {
    return new Selection(leaf, "true");
  }

  /** The end of a query. */
  String from() {
    return "FROM ONLY %s AS t (%s) WHERE %s"
        .formatted(
            leaf.table().name().quoted(),
            leaf.positions().stream().map(Selection::column).collect(Collectors.joining(", ")),
            condition);
  }

  /** Ranges of pages. Rows on pages that are added later come by the stream. */
  static List<Selection> pages(Link link, List<Leaf> leaves, long rangeBytes) throws SQLException {
    return pages(link, leaves, rangeBytes, /* isOpenEnded= */ false);
  }

  /** If they are open-ended, each leaf's last range has the pages that are added meanwhile. */
  static List<Selection> pages(Link link, List<Leaf> leaves, long rangeBytes, boolean isOpenEnded)
      throws SQLException {
    List<Selection> ranges = new ArrayList<>();
    for (Leaf leaf : leaves) {
      long[] size =
          link.one(
              """
              SELECT pg_relation_size(?::oid) / current_setting('block_size')::int,
                pg_table_size(?::oid)
              """,
              row -> new long[] {row.getLong(1), row.getLong(2)},
              leaf.table().oid(),
              leaf.table().oid());
      // Even an empty table is read, since that takes the stream past this moment.
      long pages = Math.max(1, size[0]);
      long step = Math.max(1, pages / Math.max(1, size[1] / rangeBytes));
      for (long page = 0; page < pages; page += step) {
        String range = "ctid >= '(%d,0)'".formatted(page);
        if (!isOpenEnded || page + step < pages) {
          range += " AND ctid < '(%d,0)'".formatted(Math.min(pages, page + step));
        }
        ranges.add(new Selection(leaf, range));
      }
    }
    return ranges;
  }

  /** The rows with these keys, in each leaf. */
  static List<Selection> keys(List<Leaf> leaves, Table table, List<RowKey> keys) {
    return keys.stream()
        .gather(Gatherers.windowFixed(MAX_KEYS))
        .map(some -> anyOf(table, some))
        .flatMap(any -> leaves.stream().map(leaf -> new Selection(leaf, any)))
        .toList();
  }

  /** Keys that differ only at the end share one test. */
  private static String anyOf(Table table, List<RowKey> keys) {
    List<Integer> columns = table.primaryKey().columns();
    Map<String, StringJoiner> groups = new LinkedHashMap<>();
    for (RowKey key : keys) {
      List<@Nullable Object> values = Keys.decode(key.bytes());
      StringBuilder start = new StringBuilder();
      for (int i = 0; i < columns.size(); i++) {
        SqlType type = table.columns().get(columns.get(i)).type();
        String literal =
            Link.literal(
                TextFormat.format(type, Objects.requireNonNull(values.get(i)), ZoneOffset.UTC));
        start.append(column(columns.get(i)));
        if (i < columns.size() - 1) {
          start.append(" = ").append(literal).append(" AND ");
        } else {
          groups
              .computeIfAbsent(start.toString(), text -> new StringJoiner(",", text + " IN (", ")"))
              .add(literal);
        }
      }
    }
    return groups.values().stream().map(String::valueOf).collect(Collectors.joining(" OR "));
  }
}
