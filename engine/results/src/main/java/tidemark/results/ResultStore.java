package tidemark.results;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.Prefetch;
import tidemark.log.LogCheck;
import tidemark.log.LogPoint;
import tidemark.log.ProvenResult;
import tidemark.sql.Call;
import tidemark.sql.plan.Query;

/**
 * Results within a memory budget, shared by all threads. The plans that they keep alive count too.
 * Eviction is a clock: a result starts with one turn and each use earns it another, up to three, so
 * what is read once leaves first. It involves no threads of its own and no chance, so that a
 * simulation replays exactly.
 *
 * <p>A hit costs little but its cache misses, so the results lie directly in open-addressed tables,
 * with no node or key in between. There are many tables, so that changes seldom wait for each other
 * and none has to grow a large one.
 */
public final class ResultStore {
  private static final int TABLES = 256;

  /** Each time that this many results in a row are spared, it takes one more turn to be spared. */
  private static final int SPARED_IN_A_ROW = 16;

  /** Keeps one call of {@link #dropSomeClosed} to about a millisecond. */
  private static final int MAX_CHECKED = 600;

  /** All that {@link #clear} drops. A thread that is still changing an old one does no harm. */
  private static final class Contents {
    final ResultTable.Tally[] tallies = new ResultTable.Tally[TABLES];
    final AtomicReferenceArray<ResultTable> tables = new AtomicReferenceArray<>(TABLES);
    final Map<Query, AtomicLong> resultsByPlan = new ConcurrentHashMap<>();
    final AtomicLong bytes = new AtomicLong();

    Contents() {
      Arrays.setAll(tallies, _ -> new ResultTable.Tally());
      for (int number = 0; number < TABLES; number++) {
        tables.set(number, new ResultTable(tallies[number]));
      }
    }

    /** Accounts for a change to a table, whose lock the caller holds. */
    void settle(int number, @Nullable ProvenResult added, @Nullable ProvenResult removed) {
      ResultTable table = tables.get(number);
      ResultTable fitted = table.fitted();
      if (!fitted.equals(table)) {
        tables.set(number, fitted);
      }
      long change = weightOf(added) - weightOf(removed);
      if (added != null && removed == null) {
        change += countForPlan(added, 1);
      } else if (added == null && removed != null) {
        change -= countForPlan(removed, -1);
      }
      bytes.addAndGet(change);
    }

    /** Gives the plan's weight if this is its first result or was its last, and otherwise 0. */
    private long countForPlan(ProvenResult result, int change) {
      AtomicLong count = resultsByPlan.get(result.query());
      // Only a step to or from none needs the map's lock.
      if (count != null && stepAboveZero(count, change)) {
        return 0;
      }
      AtomicLong[] before = new AtomicLong[1];
      AtomicLong after =
          resultsByPlan.compute(
              result.query(),
              (_, known) -> {
                before[0] = known;
                return known == null
                    ? new AtomicLong(1)
                    : known.addAndGet(change) == 0 ? null : known;
              });
      return before[0] == null || after == null ? result.planWeight() : 0;
    }

    private static boolean stepAboveZero(AtomicLong count, int change) {
      for (long seen = count.get(); seen > 0 && seen + change > 0; seen = count.get()) {
        if (count.compareAndSet(seen, seen + change)) {
          return true;
        }
      }
      return false;
    }
  }

  private volatile Contents contents = new Contents();
  private volatile long budgetBytes;
  private int nextCleaned;

  /** Threads may lose each other's steps. It is in the middle, away from what hits read. */
  private final int[] sweep = new int[32];

  public ResultStore(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public @Nullable ProvenResult get(ResultKey key) {
    return contents.tables.get(tableOf(key.hashCode())).use(key);
  }

  /**
   * Loads what hits on these calls will need into the CPU's cache. A look-up is a chain of loads,
   * each waiting for the last; a short loop for each link lets the CPU overlap many chains.
   *
   * @return the calls that have no result
   */
  public List<Call> prefetch(List<Call> calls, LogPoint log) {
    AtomicReferenceArray<ResultTable> tables = contents.tables;
    int[] hashes = new int[calls.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = ResultKey.hashOf(calls.get(i));
    }
    long loaded = 0;
    for (int hash : hashes) {
      loaded += tables.get(tableOf(hash)).touch(hash);
    }
    ProvenResult[] found = new ProvenResult[hashes.length];
    int count = 0;
    List<Call> missing = new ArrayList<>();
    for (int i = 0; i < hashes.length; i++) {
      ProvenResult result = tables.get(tableOf(hashes[i])).guess(hashes[i]);
      if (result != null) {
        found[count++] = result;
      } else {
        missing.add(calls.get(i));
      }
    }
    for (int i = 0; i < count; i++) {
      loaded += found[i].throughTs() + found[i].rows().count();
    }
    for (int i = 0; i < count; i++) {
      loaded += found[i].touch(log);
    }
    Prefetch.keep(loaded);
    return missing;
  }

  /** Stores a result, unless it is too large or a newer one is there. */
  public void put(ResultKey key, ProvenResult result) {
    long budget = budgetBytes;
    if (result.weight() > budget / 4) {
      remove(key);
      return;
    }
    Contents all = contents;
    int number = tableOf(key.hashCode());
    // Making room first keeps the newcomer from being its own victim.
    if (all.bytes.get() + result.weight() > budget) {
      evictDownTo(all, budget - result.weight() + weightOf(get(key)));
    }
    synchronized (all.tallies[number]) {
      ResultTable table = all.tables.get(number);
      ProvenResult kept = table.peek(key);
      if (kept == null || kept.throughTs() <= result.throughTs()) {
        all.settle(number, result, table.put(key, result));
      }
    }
    evictDownTo(all, budget);
  }

  public void remove(ResultKey key) {
    Contents all = contents;
    int number = tableOf(key.hashCode());
    synchronized (all.tallies[number]) {
      all.settle(number, null, all.tables.get(number).remove(key));
    }
  }

  public void setBudget(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    evictDownTo(contents, newBudgetBytes);
  }

  /**
   * Checks the results that no read has checked since a timestamp, and drops those that writes have
   * closed or whose plans have gone. Each call looks at one of the {@value #TABLES} tables. One
   * thread calls it.
   */
  public void dropSomeClosed(long idleSinceTs, Frontier frontier) {
    Contents all = contents;
    int number = nextCleaned++ & (TABLES - 1);
    for (ProvenResult result : all.tables.get(number).endedBefore(idleSinceTs, MAX_CHECKED)) {
      boolean hasPlan = frontier.hasPlanOf(result);
      if (hasPlan) {
        result.extend(new LogCheck(frontier.point()), frontier.ts());
      }
      if (!hasPlan || result.isClosed()) {
        synchronized (all.tallies[number]) {
          all.settle(number, null, all.tables.get(number).removeExactly(result));
        }
      }
    }
  }

  public void clear() {
    contents = new Contents();
  }

  /** Whether room is better spent on more results than on making hits a little quicker. */
  public boolean isFilling() {
    return bytes() > budgetBytes / 16;
  }

  public long bytes() {
    return contents.bytes.get();
  }

  public int size() {
    return Arrays.stream(contents.tallies).mapToInt(tally -> tally.size).sum();
  }

  private static int tableOf(int hash) {
    return hash >>> (Integer.SIZE - Byte.SIZE);
  }

  private void evictDownTo(Contents all, long limitBytes) {
    int spared = 0;
    while (all.bytes.get() > Math.max(0, limitBytes)) {
      int number = sweep[sweep.length / 2]++ & (TABLES - 1);
      synchronized (all.tallies[number]) {
        ResultTable table = all.tables.get(number);
        if (table.advanceHand() && !table.spareAtHand(1 + spared++ / SPARED_IN_A_ROW)) {
          all.settle(number, null, table.removeAtHand());
          spared = 0;
        }
      }
    }
  }

  private static long weightOf(@Nullable ProvenResult result) {
    return result == null ? 0 : result.weight();
  }
}
