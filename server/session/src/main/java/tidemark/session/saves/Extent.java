package tidemark.session.saves;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.Shape;
import tidemark.sql.footprint.TablePart;
import tidemark.sql.plan.Query;

/** The rows and columns that an answer depends on. It errs wide. */
public sealed interface Extent {
  /** It is equal for the same query with the same values. */
  Object question();

  String sql();

  List<Scanned> ranges();

  /** For some of its ranges. */
  ScanFilters filtersOf(List<Scanned> some);

  /** Whether the answer says that there is no such row. */
  boolean showsNone();

  /** Of a query that Tidemark has run. */
  record Run(Query query, Call call, List<Scanned> ranges, ResultRows rows) implements Extent {
    private record Question(Shape shape, ByteBuffer arguments, String timeZone) {}

    private static final int MAX_BYTES_OF_NONE = 8;

    @Override
    public Object question() {
      return questionOf(call);
    }

    public static Object questionOf(Call call) {
      return new Question(call.shape(), ByteBuffer.wrap(call.arguments()), call.timeZone());
    }

    @Override
    public String sql() {
      return call.shape().sql();
    }

    /** Another node may have run another plan, which this one's filters do not fit. */
    @Override
    public ScanFilters filtersOf(List<Scanned> some) {
      ScanFilters own = query.filters(call);
      return some.stream().allMatch(query::mayHaveRead) ? own : keepingAll(_ -> Rows.ALL_COLUMNS);
    }

    /** Whether some row of the answer has all the values of a primary key. */
    boolean hasKey(byte[] key) {
      List<@Nullable Object> values = Keys.decode(key);
      return rows.decode().stream().anyMatch(row -> row.containsAll(values));
    }

    /** As {@link ShownRows#include}. */
    boolean includes(Mark mark) {
      List<ShownRows.Field> fields =
          query.columns().stream()
              .map(ResultColumn::source)
              .map(
                  it ->
                      it == null
                          ? new ShownRows.Field(0, 0)
                          : new ShownRows.Field(it.table(), it.number()))
              .toList();
      return ShownRows.include(
          mark, fields, Stream.of(rows).flatMap(all -> all.decode().stream()).map(row -> row::get));
    }

    /** A count, a total or an {@code EXISTS} says so by its one value. */
    @Override
    public boolean showsNone() {
      if (rows.count() != 1 || rows.bytes().length > MAX_BYTES_OF_NONE) {
        return rows.count() == 0;
      }
      return rows.decode().getFirst().stream()
          .allMatch(value -> value == null || value.equals(0L) || value.equals(false));
    }
  }

  /** Of an answer that PostgreSQL or a standby has made. */
  record Parts(Object question, String sql, List<TablePart> parts, boolean showsNone)
      implements Extent {
    private static final int MAX_BYTES_OF_NONE = 256;

    /** The same judgement as of a {@link Run}, of messages with rows in text or in binary. */
    public static boolean areOfNone(int rows, byte[] messages) {
      if (rows != 1 || messages.length > MAX_BYTES_OF_NONE) {
        return rows == 0;
      }
      ByteBuffer rest = ByteBuffer.wrap(messages);
      while (rest.get() != 'D') {
        rest.position(rest.position() + rest.getInt(rest.position()));
      }
      for (int left = rest.position(rest.position() + Integer.BYTES).getShort(); left > 0; left--) {
        for (int length = rest.getInt(), i = 0; i < length; i++) {
          byte each = rest.get();
          if (each != 0 && !(length == 1 && (each == '0' || each == 'f'))) {
            return false;
          }
        }
      }
      return true;
    }

    @Override
    public List<Scanned> ranges() {
      List<Scanned> ranges = new ArrayList<>();
      for (int i = 0; i < parts.size(); i++) {
        TablePart part = parts.get(i);
        for (KeyRange range :
            part.covers().isEmpty()
                ? List.of(KeyRange.all(part.table()))
                : part.covers().getFirst()) {
          ranges.add(new Scanned(i, range));
        }
      }
      return ranges;
    }

    @Override
    public ScanFilters filtersOf(List<Scanned> some) {
      return keepingAll(scan -> parts.get(scan).columns());
    }
  }

  static ScanFilters keepingAll(IntToLongFunction columnsOfScan) {
    return new ScanFilters() {
      @Override
      public long columns(int scan) {
        return columnsOfScan.applyAsLong(scan);
      }

      @Override
      public boolean mayKeep(int scan, byte[] row, int offset, int length) {
        return true;
      }
    };
  }
}
