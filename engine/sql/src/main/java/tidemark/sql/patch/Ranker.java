package tidemark.sql.patch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.RowSource;
import tidemark.sql.Scanned;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Selection;
import tidemark.sql.exec.SortKey;
import tidemark.sql.exec.TableScan;

/**
 * Runs a query in such a way that its result can be patched. That is possible where each output row
 * stems from one row of the table that drives the join, and depends only on the ranges read for
 * that row. After a write it is then enough to redo the driving rows that it touched.
 *
 * <p>It computes more rows than the query needs, so an {@link SqlException} from it proves nothing.
 * Where it raises none, the query raises none.
 */
public final class Ranker {
  /** The number of the scan of the driving table. */
  public static final int DRIVING_SCAN = 0;

  /** Redoing a driving row by itself costs about this many times its share of a whole run. */
  private static final int PATCH_COST_FACTOR = 2;

  /** With no join, redoing a row costs about as much as scanning this many. */
  private static final int SCANNED_ROWS_PER_PATCH = 16;

  private final Program program;
  private final Selection selection;
  private final TableScan driver;
  private final UnaryOperator<RowProducer> rest;
  private final boolean joins;
  private final boolean isLimited;
  private LongSupplier maxRows = () -> Long.MAX_VALUE;

  /** {@code rest} makes the query's rows, before they are sorted, from some driving rows. */
  public Ranker(
      Program program,
      Selection selection,
      TableScan driver,
      UnaryOperator<RowProducer> rest,
      boolean joins,
      boolean isLimited) {
    this.program = program;
    this.selection = selection.withDrivingKeys();
    this.driver = driver;
    this.rest = rest;
    this.joins = joins;
    this.isLimited = isLimited;
  }

  /** Has a whole run fail beyond so many rows, so that the query can try other plans. */
  public void giveUpAfter(LongSupplier rows) {
    maxRows = rows;
  }

  /** Whether ranking adds little to a run, as where a join is cut down to a few rows. */
  public boolean isCheap() {
    return joins && isLimited;
  }

  /** Runs the whole query. Each range joined to a driving row is recorded with that row's key. */
  public Ranking run(Call call, RowSource source, List<Scanned> scanned) {
    Run run = new Run(program, call, source, scanned);
    run.watch(
        maxRows.getAsLong(),
        _ -> {
          throw Errors.limit("the query reads too much to be ranked");
        });
    long skipped = selection.offset(run);
    long limit = selection.limit(run);
    long end = limit == 0 ? 0 : Selection.end(skipped, limit);
    Ranking.Builder built = new Ranking.Builder(skipped, end, selection.columns().size(), 0);
    ByteWriter out = new ByteWriter();
    rank(
        driver,
        run,
        Ranking.capacity(end),
        row -> {
          if (built.isTooLarge()) {
            built.addUnranked(row);
          } else {
            built.add(entry(row, out));
          }
          return true;
        });
    // Merged ranges cover rows that the query's conditions leave out.
    boolean isExact = scanned.size() < Limits.RANGES_PER_SCAN;
    long worthPatching =
        joins ? run.drivingRows / PATCH_COST_FACTOR : run.rowsVisited() / SCANNED_ROWS_PER_PATCH;
    return built.finishRun(isExact ? 1 + (int) worthPatching : 0);
  }

  /**
   * Brings a ranking up to date, or gives null if too many of its rows have left it.
   *
   * @param drivingKeys in ascending order: every driving row that has come, gone or changed, or one
   *     of whose ranges has
   * @param scanned takes the ranges that are now joined to them
   */
  public @Nullable Ranking patch(
      Ranking old, List<byte[]> drivingKeys, Call call, RowSource source, List<Scanned> scanned) {
    Run run = new Run(program, call, source, scanned);
    List<Ranking.Entry> fresh = new ArrayList<>();
    ByteWriter out = new ByteWriter();
    Run.Memory memory = run.memory();
    rank(
        driver.only(drivingKeys),
        run,
        Long.MAX_VALUE,
        row -> {
          memory.hold(row);
          return fresh.add(entry(row, out));
        });
    return old.replacing(drivingKeys, fresh);
  }

  private void rank(RowProducer drivingRows, Run run, long capacity, Selection.RowSink rows) {
    RowProducer keyed =
        (_, sink) ->
            drivingRows.forEach(
                run,
                () -> {
                  run.drivingKey = driver.currentKey(run);
                  run.drivingRows++;
                  boolean more = sink.accept();
                  run.drivingKey = null;
                  return more;
                });
    selection.forEach(rest.apply(keyed), run, 0, capacity, rows);
  }

  /** Rows that tie keep the order in which they were found, which is that of their driving rows. */
  private Ranking.Entry entry(@Nullable Object[] row, ByteWriter out) {
    byte[] drivingKey = Selection.drivingKey(row);
    out.clear();
    selection.appendSortKeys(row, out);
    int start = out.size();
    out.raw(drivingKey);
    if (driver.isDescending()) {
      SortKey.invert(out, start);
    }
    byte[] order = out.toBytes();
    out.clear();
    for (int i = 0; i < selection.columns().size(); i++) {
      Rows.append(out, row[i]);
      if (out.size() > Limits.RESULT_BYTES) {
        throw Errors.limit("row is too large to rank");
      }
    }
    return new Ranking.Entry(order, drivingKey, out.toBytes());
  }
}
