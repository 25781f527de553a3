package tidemark.results;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.log.ProvenResult;
import tidemark.log.RecentChanges;
import tidemark.sql.Call;

/**
 * Results within a memory budget. Eviction is a clock: a result starts with one turn and each use
 * earns it another, up to three, so what is read once leaves first. It involves no threads and no
 * chance, so that a simulation replays exactly.
 *
 * <p>A hit costs little but its cache misses, so the results lie directly in open-addressed tables,
 * with no node or key in between. There are many tables, since growing one large one would stall
 * every reader.
 */
public final class ResultStore {
  private static final int TABLES = 256;

  /** Each time that this many results in a row are spared, it takes one more turn to be spared. */
  private static final int SPARED_IN_A_ROW = 16;

  private final ResultTable[] tables = new ResultTable[TABLES];
  private long budgetBytes;
  private long bytes;
  private int nextToSweep;

  @SuppressWarnings("unused") // Keeps the compiler from leaving out the loads.
  private long prefetched;

  public ResultStore(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    clear();
  }

  public @Nullable ProvenResult get(ResultKey key) {
    return tableOf(key).use(key);
  }

  /**
   * Loads what hits on these calls will need into the CPU's cache. A look-up is a chain of loads,
   * each waiting for the last; a short loop for each link lets the CPU overlap many chains.
   *
   * @return the calls that have no result
   */
  public List<Call> prefetch(List<Call> calls, RecentChanges changes) {
    int[] hashes = new int[calls.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = ResultKey.hashOf(calls.get(i));
    }
    long loaded = 0;
    for (int hash : hashes) {
      loaded += tableOf(hash).touch(hash);
    }
    ProvenResult[] found = new ProvenResult[hashes.length];
    int count = 0;
    List<Call> missing = new ArrayList<>();
    for (int i = 0; i < hashes.length; i++) {
      ProvenResult result = tableOf(hashes[i]).guess(hashes[i]);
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
      loaded += found[i].touch(changes);
    }
    prefetched = loaded;
    return missing;
  }

  /** Stores a result, unless it is too large or a newer one is there. */
  public void put(ResultKey key, ProvenResult result) {
    if (result.weight() > budgetBytes / 4) {
      remove(key);
      return;
    }
    ProvenResult kept = tableOf(key).peek(key);
    if (kept != null && kept.throughTs() > result.throughTs()) {
      return;
    }
    // Making room first keeps the newcomer from being its own victim.
    evictDownTo(budgetBytes - result.weight() + weightOf(kept));
    bytes += result.weight() - weightOf(tableOf(key).put(key, result));
    evictDownTo(budgetBytes);
  }

  public void remove(ResultKey key) {
    bytes -= weightOf(tableOf(key).remove(key));
  }

  public void setBudget(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    evictDownTo(budgetBytes);
  }

  public void clear() {
    Arrays.setAll(tables, _ -> new ResultTable());
    bytes = 0;
  }

  public long bytes() {
    return bytes;
  }

  public int size() {
    return Arrays.stream(tables).mapToInt(ResultTable::size).sum();
  }

  private ResultTable tableOf(ResultKey key) {
    return tableOf(key.hashCode());
  }

  private ResultTable tableOf(int hash) {
    return tables[hash >>> (Integer.SIZE - Byte.SIZE)];
  }

  private void evictDownTo(long limitBytes) {
    int spared = 0;
    while (bytes > Math.max(0, limitBytes)) {
      ResultTable table = tables[nextToSweep];
      nextToSweep = (nextToSweep + 1) % TABLES;
      if (table.advanceHand() && !table.spareAtHand(1 + spared++ / SPARED_IN_A_ROW)) {
        bytes -= table.removeAtHand().weight();
        spared = 0;
      }
    }
  }

  private static long weightOf(@Nullable ProvenResult result) {
    return result == null ? 0 : result.weight();
  }
}
