package tidemark.home;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.log.ProvenResult;

/**
 * Results within a memory budget. Eviction is a clock: each use earns a result one more turn, up to
 * three, so what is read once leaves first. It involves no threads and no chance, so that a
 * simulation replays exactly.
 */
public final class ResultStore {
  private static final int MAX_TURNS = 3;
  private static final int MAX_SECOND_CHANCES = 32;
  private static final int TYPICAL_WEIGHT = 1024;

  private static final class Entry {
    ProvenResult result;
    int turns;

    Entry(ProvenResult result) {
      this.result = result;
    }
  }

  private final LinkedHashMap<ResultKey, Entry> entries;
  private long budgetBytes;
  private long bytes;

  public ResultStore(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    // Growing a large table would stall every reader.
    this.entries =
        LinkedHashMap.newLinkedHashMap(Math.clamp(budgetBytes / TYPICAL_WEIGHT, 16, 1 << 21));
  }

  public @Nullable ProvenResult get(ResultKey key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.turns = Math.min(MAX_TURNS, entry.turns + 1);
    return entry.result;
  }

  /** Stores a result, unless it is too large or a newer one is there. */
  public void put(ResultKey key, ProvenResult result) {
    if (result.weight() > budgetBytes / 4) {
      remove(key);
      return;
    }
    Entry entry = entries.get(key);
    if (entry == null) {
      entries.put(key, new Entry(result));
    } else if (entry.result.throughTs() <= result.throughTs()) {
      bytes -= entry.result.weight();
      entry.result = result;
    } else {
      return;
    }
    bytes += result.weight();
    evict();
  }

  public void remove(ResultKey key) {
    Entry entry = entries.remove(key);
    if (entry != null) {
      bytes -= entry.result.weight();
    }
  }

  public void setBudget(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    evict();
  }

  public void clear() {
    entries.clear();
    bytes = 0;
  }

  public long bytes() {
    return bytes;
  }

  public int size() {
    return entries.size();
  }

  private void evict() {
    int chances = MAX_SECOND_CHANCES;
    while (bytes > budgetBytes) {
      Map.Entry<ResultKey, Entry> oldest = entries.pollFirstEntry();
      Entry entry = oldest.getValue();
      if (entry.turns > 0 && chances-- > 0) {
        entry.turns--;
        entries.put(oldest.getKey(), entry);
      } else {
        bytes -= entry.result.weight();
      }
    }
  }
}
