package tidemark.frontend.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;

/**
 * What a statement gave.
 *
 * @param tag the command tag, without its count
 * @param count the rows that it touched or selected, or {@link #NO_COUNT}
 * @param atHome whether it ran in a transaction at home, which may have committed already
 */
public record Answer(
    String tag,
    long count,
    List<ResultColumn> columns,
    ResultRows rows,
    boolean atHome,
    @Nullable SqlException warning) {

  public static final long NO_COUNT = -1;
  private static final ResultRows NO_ROWS = new ResultRows(0, new byte[0]);

  static Answer done(String tag) {
    return done(tag, null);
  }

  static Answer done(String tag, @Nullable SqlException warning) {
    return new Answer(tag, NO_COUNT, List.of(), NO_ROWS, false, warning);
  }

  static Answer selected(List<ResultColumn> columns, ResultRows rows) {
    return new Answer("SELECT", rows.count(), columns, rows, false, null);
  }

  static Answer listed(String tag, List<ResultColumn> columns, List<@Nullable Object[]> rows) {
    return new Answer(tag, NO_COUNT, columns, encode(rows), false, null);
  }

  /**
   * This answer for a client that was told of other columns before the table changed. A read can
   * simply fail. A write may have committed, so it gives the columns that were asked for if it can,
   * and otherwise never claims to have failed.
   */
  public Answer as(List<ResultColumn> told) {
    if (told.equals(columns)) {
      return this;
    }
    if (!atHome) {
      throw Prepared.resultTypeChanged();
    }
    int[] positions = told.stream().mapToInt(columns::indexOf).toArray();
    if (Arrays.stream(positions).anyMatch(position -> position < 0)) {
      throw Prepared.resultTypeChanged();
    }
    List<@Nullable Object[]> kept = new ArrayList<>(rows.count());
    for (ByteReader in = new ByteReader(rows.bytes()); in.remaining() > 0; ) {
      @Nullable Object[] row = nextRow(in);
      kept.add(Arrays.stream(positions).mapToObj(position -> row[position]).toArray());
    }
    return new Answer(tag, count, told, encode(kept), true, warning);
  }

  /** Decodes the next row from a reader of {@link ResultRows#bytes}. */
  public static @Nullable Object[] nextRow(ByteReader rows) {
    int length = rows.varInt();
    return Rows.decode(rows.array(), rows.skip(length), length);
  }

  static ResultRows encode(List<@Nullable Object[]> rows) {
    ByteWriter out = new ByteWriter();
    for (@Nullable Object[] row : rows) {
      out.bytes(Rows.encode(row));
    }
    return new ResultRows(rows.size(), out.toBytes());
  }
}
