package tidemark.simulator.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.ByteWriter;
import tidemark.simulator.postgres.Table.Column;
import tidemark.simulator.postgres.Table.Row;

/** Answers the mirror's {@code COPY} of some of a table's rows. */
final class Pages {
  private static final Pattern COPY =
      Pattern.compile(
          "COPY \\(SELECT (?<wanted>.*) FROM ONLY \\S+ AS t"
              + " \\((?<names>[^)]*)\\) WHERE (?<condition>.*)\\) TO STDOUT \\(FORMAT binary\\)");
  private static final Pattern RANGE =
      Pattern.compile("ctid >= '\\((\\d+),0\\)' AND ctid < '\\((\\d+),0");
  private static final Pattern AGE =
      Pattern.compile("(NOT )?age\\(xmin\\) <= \\(SELECT age\\('(\\d+)'");
  private static final int HEADER_BYTES = 19;

  static final int ARRAY_HEADER_BYTES = 20;

  private Pages() {}

  /** Gives a message for each row, and one for the trailer. */
  static List<byte[]> copy(String sql, Contents contents) throws SQLException {
    Matcher copy = COPY.matcher(sql);
    if (!copy.matches()) {
      throw new AssertionError("the model of PostgreSQL does not know this statement: " + sql);
    }
    Contents.Leaf leaf = contents.leaf(sql);
    Table table = leaf.table();
    List<String> names = List.of(copy.group("names").split(", ", -1));
    if (names.size() > table.columns.size()) {
      throw new SQLException("the table has fewer columns than were specified", "42P10");
    }
    List<String> wanted = List.of(copy.group("wanted").split(", ", -1));
    List<byte[]> messages = new ArrayList<>();
    ByteWriter out = new ByteWriter().raw(new byte[HEADER_BYTES]);
    List<Row> rows =
        leaf.rows().stream().filter(row -> holds(copy.group("condition"), row)).toList();
    for (Row row : rows) {
      out.bigEndian(wanted.size(), Short.BYTES);
      for (String name : wanted) {
        Column column = names.contains(name) ? table.columns.get(names.indexOf(name)) : null;
        Integer value = column == null ? null : row.values().get(column.number());
        if (column == null || value == null) {
          out.bigEndian(-1, Integer.BYTES);
        } else {
          column.write(value, out);
        }
      }
      messages.add(out.toBytes());
      out.clear();
    }
    messages.add(out.bigEndian(-1, Short.BYTES).toBytes());
    return messages;
  }

  static boolean holds(String condition, Row row) {
    if (condition.contains(" IN (")) {
      return condition.contains("'" + row.get(Table.ID) + "'");
    }
    Matcher range = RANGE.matcher(condition);
    Matcher age = AGE.matcher(condition);
    return (!range.find()
            || (row.page() >= Integer.parseInt(range.group(1))
                && row.page() < Integer.parseInt(range.group(2))))
        && (!age.find()
            || ((int) (row.xmin() - Long.parseLong(age.group(2))) >= 0) == (age.group(1) == null));
  }
}
