package tidemark.session.state;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.text.Sql;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;
import tidemark.sql.ColumnSource;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;

/**
 * A cursor whose rows the site holds. As soon as its session passes anything through, it is handed
 * over to PostgreSQL with those rows, so that whatever may name it there finds it.
 *
 * @param position how many rows have been fetched; one more once a fetch has run off the end
 */
public record LocalCursor(Verdict verdict, ResultRows rows, int position) {
  public static final int MAX_OPEN = 8;
  public static final int MAX_BYTES = 256 << 10;

  private static final int FIRST_USERS_OID = 16_384;

  public List<ResultColumn> columns() {
    return verdict.query.columns();
  }

  /** Whether the site knows how to name each column's type in SQL. */
  public static boolean canHandOver(List<ResultColumn> columns) {
    return !columns.isEmpty() && columns.stream().allMatch(column -> typeOf(column) != null);
  }

  public ResultRows next(long count) {
    ByteReader reader = new ByteReader(rows.bytes());
    int first = Math.min(position, rows.count());
    int taken = (int) Math.min(count, rows.count() - first);
    skip(reader, first);
    int start = reader.position();
    skip(reader, taken);
    return new ResultRows(taken, Arrays.copyOfRange(rows.bytes(), start, reader.position()));
  }

  private static void skip(ByteReader reader, int rows) {
    for (int i = 0; i < rows; i++) {
      reader.skip(reader.varInt());
    }
  }

  public LocalCursor after(long count) {
    return new LocalCursor(
        verdict, rows, position + (int) Math.min(count, rows.count() + 1 - position));
  }

  /** Statements that give PostgreSQL a cursor in the same state. */
  public String declaration(String name, RowFormat.Recent formats) {
    return "DECLARE %s NO SCROLL CURSOR WITH HOLD FOR %s;".formatted(Sql.name(name), query(formats))
        + (position == 0 ? "" : "MOVE %d IN %s;".formatted(position, Sql.name(name)));
  }

  /** One that gives all of its rows. */
  String query(RowFormat.Recent formats) {
    RowFormat format = formats.of(columns(), Formats.TEXT, ZoneOffset.UTC);
    StringJoiner values = new StringJoiner(",");
    for (ByteReader reader = new ByteReader(rows.bytes()); reader.remaining() > 0; ) {
      Output row = new Output(256);
      format.writeRow(reader, row);
      values.add(row(new FramedMessage('D', row.since(0), true, true).values()));
    }
    values.setEmptyValue(row(Arrays.asList(new String[columns().size()])));
    StringJoiner selected = new StringJoiner(",");
    int number = 0;
    for (ResultColumn column : columns()) {
      selected.add(
          "column%d::%s AS %s".formatted(++number, typeOf(column), Sql.name(column.name())));
    }
    return "SELECT %s FROM (VALUES %s) AS held LIMIT %d".formatted(selected, values, rows.count());
  }

  private static String row(List<@Nullable String> values) {
    return values.stream()
        .map(value -> value == null ? "NULL" : Sql.string(value))
        .collect(Collectors.joining(",", "(", ")"));
  }

  private static @Nullable String typeOf(ResultColumn column) {
    SqlType type = column.type().scalar();
    ColumnSource source = column.source();
    TypeModifier modifier = column.modifier();
    if (column.oid() <= 0 || column.oid() >= FIRST_USERS_OID) {
      return null;
    }
    if (type.standsForMany()) {
      String name = source == null ? "" : source.type().name();
      return name.matches("\\w+") && column.typmod() < 0 ? "pg_catalog." + Sql.name(name) : null;
    }
    if (type == SqlType.INTERVAL && column.typmod() >= 0) {
      return null;
    }
    String size =
        type == SqlType.NUMERIC
            ? modifier.precision() + "," + modifier.scale()
            : "" + modifier.precision();
    return "pg_catalog."
        + Sql.name(type.catalogName())
        + (column.typmod() < 0 ? "" : "(" + size + ")")
        + (column.type().isArray() ? "[]" : "");
  }
}
