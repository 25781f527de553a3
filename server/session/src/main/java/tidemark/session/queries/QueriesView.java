package tidemark.session.queries;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.Errors;
import tidemark.sql.ResultRows;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;
import tidemark.sql.syntax.Lexer;

/**
 * A query of {@code tidemark.queries}. The ordinary executor runs it, on a table that is filled for
 * the occasion.
 *
 * @param shape its text, which names that table
 */
public record QueriesView(Shape shape, Query plan) {
  private static final String TABLE = "tidemark_queries";
  private static final Pattern NAME =
      Pattern.compile("(?i:tidemark|\"tidemark\")\\.(?i:queries\\b|\"queries\")");

  /** It runs on a loop that serves other clients, and each mention multiplies its work. */
  private static final int MAX_MENTIONS = 2;

  private static final String DEFINITION =
      """
      CREATE TABLE tidemark_queries (rank integer PRIMARY KEY, query text, kind text, calls bigint,
        calls_per_second numeric, local_share numeric, p50_ms numeric, p99_ms numeric,
        why_not_local text,
        from_node bigint, from_site bigint, from_home bigint, from_postgres bigint,
        from_standby bigint, wait_rank integer, waited_ms numeric, wait_share numeric,
        round_trips numeric, wait_cause text, remedy text, refused_saves bigint)
      """;

  /** Null if the query does not name the view. Throws if it cannot be planned. */
  public static @Nullable QueriesView recognize(String given, List<SqlType> parameterTypes) {
    if (!mayBeNamedIn(given)) {
      return null;
    }
    StringBuilder sql = new StringBuilder();
    Matcher name = NAME.matcher(given);
    Lexer lexer = new Lexer(given);
    int copied = 0;
    int mentions = 0;
    while (lexer.next() != Lexer.Kind.END) {
      if (name.region(lexer.start(), given.length()).lookingAt()) {
        sql.append(given, copied, lexer.start()).append(TABLE);
        copied = name.end();
        mentions++;
      }
    }
    if (mentions == 0) {
      return null;
    }
    Shape shape = new Shape(sql + given.substring(copied), parameterTypes);
    if (mentions <= MAX_MENTIONS
        && emptyTable().plan(shape) instanceof Query plan
        && !plan.locksRows()) {
      return new QueriesView(shape, plan);
    }
    throw new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "tidemark.queries can only be read, and at most twice in a statement");
  }

  /** Every statement passes this test, so it looks only beside dots. */
  private static boolean mayBeNamedIn(String sql) {
    for (int at = sql.indexOf('.'); at >= 0; at = sql.indexOf('.', at + 1)) {
      if (sql.regionMatches(true, at + 1, "queries", 0, 7) || sql.startsWith("\"queries", at + 1)) {
        return true;
      }
    }
    return false;
  }

  private static MemoryTables emptyTable() {
    MemoryTables tables = new MemoryTables();
    tables.execute(DEFINITION);
    return tables;
  }

  public ResultRows run(List<Figures> busiestFirst, byte[] arguments, String timeZone) {
    MemoryTables tables = emptyTable();
    Table table = Objects.requireNonNull(tables.catalog().tables().iterator().next());
    Waits all = Waits.sumOf(busiestFirst.stream().map(Figures::waits).toList());
    Map<String, Long> waitRanks = new HashMap<>();
    for (Figures figures : Figures.longestWaited(busiestFirst, busiestFirst.size())) {
      waitRanks.put(figures.query(), waitRanks.size() + 1L);
    }
    long rank = 0;
    for (Figures figures : busiestFirst) {
      tables.change(table, null, Rows.encode(row(++rank, figures, waitRanks, all)));
    }
    return plan.execute(
        new Call(shape, arguments, timeZone, 0), new Bounded(tables), new ArrayList<>());
  }

  /** A query may join the table to any number of computed rows. */
  private static final class Bounded implements RowSource {
    private static final int MAX_CHECKPOINTS = 100;
    private static final long MAX_BYTES = 16 << 20;

    private final RowSource rows;
    private int checkpoints;

    Bounded(RowSource rows) {
      this.rows = rows;
    }

    @Override
    public RowCursor scan(KeyRange range, boolean descending) {
      return rows.scan(range, descending);
    }

    @Override
    public void checkpoint() {
      require(++checkpoints <= MAX_CHECKPOINTS);
    }

    @Override
    public void onWorkingBytes(long bytes) {
      require(bytes <= MAX_BYTES);
    }

    @Override
    public void onResultBytes(long bytes) {
      require(bytes <= MAX_BYTES);
    }

    private static void require(boolean isWithinLimits) {
      if (!isWithinLimits) {
        throw Errors.limit("this query of tidemark.queries is too large");
      }
    }
  }

  private static @Nullable Object[] row(
      long rank, Figures figures, Map<String, Long> waitRanks, Waits all) {
    Waits waits = figures.waits();
    Cause cause = waits.mainCause();
    return new @Nullable Object[] {
      rank,
      figures.query(),
      figures.kind().label(),
      figures.calls(),
      rounded(figures.callsPerSecond(), 1),
      rounded(figures.localShare(), 3),
      rounded(figures.quantileMillis(0.5), 3),
      rounded(figures.quantileMillis(0.99), 3),
      figures.whyNotLocal().isEmpty() ? null : figures.whyNotLocal(),
      figures.calls(Place.NODE),
      figures.calls(Place.SITE),
      figures.calls(Place.HOME),
      figures.calls(Place.POSTGRES),
      figures.calls(Place.STANDBY),
      waitRanks.get(figures.query()),
      rounded(waits.millis(), 3),
      rounded(all.shareOf(waits.millis()), 3),
      rounded(waits.trips(), 1),
      waits.millis() == 0 ? null : cause.words(),
      cause.remedy().isEmpty() ? null : cause.remedy(),
      figures.refusedSaves()
    };
  }

  private static BigDecimal rounded(double value, int places) {
    return BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP);
  }
}
