package tidemark.builtin.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.session.requests.LaterRows;
import tidemark.session.requests.UnsentRows;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;

/**
 * What a statement gave.
 *
 * @param tag the command tag, without its count
 * @param count the rows that it touched or selected, or {@link Output#NO_COUNT}
 * @param atHome whether it ran in a transaction at home, which may have committed already
 * @param later the rest of a large result. The count is then only that of the first rows.
 */
record Answer(
    String tag,
    long count,
    List<ResultColumn> columns,
    ResultRows rows,
    boolean atHome,
    @Nullable SqlException warning,
    @Nullable LaterRows later) {
  private static final ResultRows NO_ROWS = new ResultRows(0, new byte[0]);

  static Answer done(String tag) {
    return done(tag, null);
  }

  static Answer done(String tag, @Nullable SqlException warning) {
    return new Answer(tag, Output.NO_COUNT, List.of(), NO_ROWS, false, warning, null);
  }

  static Answer selected(List<ResultColumn> columns, ResultRows rows) {
    return selected(columns, rows, null);
  }

  static Answer selected(List<ResultColumn> columns, ResultRows rows, @Nullable LaterRows later) {
    return new Answer("SELECT", rows.count(), columns, rows, false, null, later);
  }

  static Answer listed(String tag, List<ResultColumn> columns, List<@Nullable Object[]> rows) {
    return new Answer(tag, Output.NO_COUNT, columns, encode(rows), false, null, null);
  }

  boolean isSmallRead() {
    return !atHome && later == null && RowFormat.isSmall(rows.bytes().length);
  }

  UnsentRows unsent() {
    return new UnsentRows(rows, later, tag, count);
  }

  private static ResultRows encode(List<@Nullable Object[]> rows) {
    ByteWriter out = new ByteWriter();
    for (@Nullable Object[] row : rows) {
      out.bytes(Rows.encode(row));
    }
    return new ResultRows(rows.size(), out.toBytes());
  }
}
