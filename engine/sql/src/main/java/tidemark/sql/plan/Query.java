package tidemark.sql.plan;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.RowSource;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.SessionFunctions;
import tidemark.sql.patch.Ranker;

/** A {@code SELECT}. */
public non-sealed interface Query extends Plan {
  /** Runs the query, and adds each range that it reads to {@code scanned}. */
  ResultRows execute(Call call, RowSource source, List<Scanned> scanned);

  /**
   * Runs the query, and hands its rows over whenever they come to {@code pageBytes}, so that the
   * result may be of any size.
   *
   * @return the last page, which may be empty
   */
  ResultRows executeInPages(Call call, RowSource source, int pageBytes, Consumer<ResultRows> pages);

  /**
   * Runs a query that reads no table, which alone may call the session's functions. It fails with
   * 54000 if it would take long, and may then be run like any other unless it {@link #usesSession}.
   */
  ResultRows executeInSession(Call call, SessionFunctions session);

  /** Another way to run it, whose results can be patched. Null unless that is possible and pays. */
  @Nullable Ranker ranker();

  ScanFilters filters(Call call);

  /** Whether it has a scan of that number, on that index. Its filters fit no other range. */
  boolean mayHaveRead(Scanned scanned);

  /** The range that the call reads first, or null if it reads none or that is costly to tell. */
  @Nullable KeyRange firstRange(Call call);

  /** Ranges that have every row which any run of the call could use, however soon it stops. */
  List<Scanned> allRangesOf(Call call);

  /** Whether it calls the session's functions. */
  boolean usesSession();

  /** Whether it reads any table. */
  boolean readsTables();

  /** Whether the result depends on the time or on chance, and so may never be stored or shared. */
  boolean isVolatile();

  /** Whether it is volatile for more than its calls on the session. */
  boolean dependsOnTimeOrChance();

  /** Whether the result's values, as opposed to their text, depend on the time zone. */
  boolean usesTimeZone();

  /** Whether it makes text of an interval, which it does in PostgreSQL's default style. */
  boolean writesIntervals();

  /** Whether it has {@code FOR UPDATE}, which makes its transaction one that writes. */
  boolean locksRows();
}
