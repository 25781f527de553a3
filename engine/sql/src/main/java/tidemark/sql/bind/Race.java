package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.RowSource;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.exec.Run;

/**
 * Several plans for one query, of which the rows decide. Which is best depends on the values of a
 * call: {@code WHERE customer = $1 ORDER BY id LIMIT 10} should follow {@code id} for a large
 * customer and {@code customer} for a small one.
 *
 * <p>The last winner leads. Each time that its work has grown fourfold, each rival gets a try from
 * the start, with a fraction of that work. The first to end gives the result and its ranges. Scans
 * are numbered across all the plans, so any node can check a result, whichever plan made it.
 *
 * <p>Threads share it, and may lose each other's notes of who has won.
 */
final class Race {
  static final int MAX_RIVALS = 3;

  /** A run that ends within so many rows is left alone. */
  static final long FIRST_ROWS = 1_024;

  private static final int GROWTH = 4;

  /** After so many wins in a row, the leader's rivals get a smaller share. */
  private static final int SURE_WINS = 3;

  private static final long LONG_RUN_ROWS = 16 * FIRST_ROWS;
  private static final int SHARE = 4;
  private static final int SHARE_AGAINST_SURE_LEADER = 32;

  /** Unwinds a run that has lost. */
  private static final class Lost extends RuntimeException {
    private static final long serialVersionUID = 1;

    Lost() {
      super(null, null, false, false);
    }
  }

  private record Finish(int plan, ResultRows rows, List<Scanned> scanned) {}

  /** The first is the one that the planner chose. The others are planned when they are needed. */
  private final AtomicReferenceArray<QueryPlan> plans;

  private final List<Supplier<QueryPlan>> rivals;
  private final int firstScans;
  private volatile int leader;
  private volatile int wins;

  Race(QueryPlan first, int firstScans, List<Supplier<QueryPlan>> rivals) {
    this.rivals = rivals;
    this.firstScans = firstScans;
    plans = new AtomicReferenceArray<>(1 + rivals.size());
    plans.set(0, first);
  }

  int size() {
    return plans.length();
  }

  QueryPlan plan(int number) {
    if (plans.get(number) == null) {
      plans.compareAndSet(number, null, rivals.get(number - 1).get());
    }
    return plans.get(number);
  }

  QueryPlan leader() {
    return plan(leader);
  }

  /** How many rows the first plan may read where no rival can overtake it. */
  long rowsUnopposed() {
    return leader != 0 ? FIRST_ROWS : wins > 0 ? Long.MAX_VALUE : LONG_RUN_ROWS;
  }

  ResultRows execute(Call call, RowSource source, List<Scanned> scanned) {
    int leading = leader;
    int start = scanned.size();
    @Nullable Finish[] winner = {null};
    Run run = plan(leading).start(call, source, scanned);
    run.watch(
        FIRST_ROWS,
        rows -> {
          winner[0] = challenge(leading, call, source, rows);
          if (winner[0] != null) {
            throw new Lost();
          }
          return rows * GROWTH;
        });
    try {
      ResultRows rows = plan(leading).execute(run);
      if (run.rowsVisited() >= FIRST_ROWS) {
        wins = Math.min(SURE_WINS, wins + 1);
      }
      return rows;
    } catch (Lost _) {
      Finish finish = Objects.requireNonNull(winner[0]);
      scanned.subList(start, scanned.size()).clear();
      scanned.addAll(finish.scanned);
      leading(finish.plan);
      return finish.rows;
    } finally {
      renumber(
          winner[0] == null ? leading : winner[0].plan, scanned.subList(start, scanned.size()));
    }
  }

  private void leading(int plan) {
    leader = plan;
    wins = 0;
  }

  private @Nullable Finish challenge(int leading, Call call, RowSource source, long rows) {
    long allowed = rows / (wins >= SURE_WINS ? SHARE_AGAINST_SURE_LEADER : SHARE);
    for (int rival = 0; rival < size(); rival++) {
      Finish finish = rival == leading ? null : attempt(rival, call, source, allowed);
      if (finish != null) {
        return finish;
      }
    }
    return null;
  }

  private @Nullable Finish attempt(int rival, Call call, RowSource source, long allowedRows) {
    List<Scanned> scanned = new ArrayList<>();
    source.setTentative(true);
    try {
      Run run = plan(rival).start(call, source, scanned);
      run.watch(
          allowedRows,
          _ -> {
            throw new Lost();
          });
      return new Finish(rival, plan(rival).execute(run), scanned);
    } catch (Lost | SqlException _) {
      // If the source has ended the statement, it ends the leader too.
      return null;
    } finally {
      source.setTentative(false);
    }
  }

  private void renumber(int plan, List<Scanned> scanned) {
    if (plan > 0) {
      scanned.replaceAll(
          each -> new Scanned(firstScans + each.scan() * MAX_RIVALS + plan - 1, each.range()));
    }
  }

  private int planOf(int scan) {
    return scan < firstScans ? 0 : 1 + (scan - firstScans) % MAX_RIVALS;
  }

  private int ownNumber(int scan) {
    return scan < firstScans ? scan : (scan - firstScans) / MAX_RIVALS;
  }

  boolean reads(int scan, int indexId) {
    try {
      return planOf(scan) < size() && plan(planOf(scan)).reads(ownNumber(scan), indexId);
    } catch (SqlException _) {
      return false;
    }
  }

  ScanFilters filters(Function<QueryPlan, ScanFilters> ofPlan) {
    @Nullable ScanFilters[] made = new ScanFilters[size()];
    return new ScanFilters() {
      @Override
      public long columns(int scan) {
        return of(scan).columns(ownNumber(scan));
      }

      @Override
      public long pinnedColumns(int scan) {
        return of(scan).pinnedColumns(ownNumber(scan));
      }

      @Override
      public boolean mayTellApart(int scan, byte[] before, byte[] after) {
        return of(scan).mayTellApart(ownNumber(scan), before, after);
      }

      @Override
      public boolean mayKeep(int scan, byte[] row, int offset, int length) {
        return of(scan).mayKeep(ownNumber(scan), row, offset, length);
      }

      private ScanFilters of(int scan) {
        int number = planOf(scan);
        ScanFilters filters = made[number] != null ? made[number] : ofPlan.apply(plan(number));
        made[number] = filters;
        return filters;
      }
    };
  }
}
