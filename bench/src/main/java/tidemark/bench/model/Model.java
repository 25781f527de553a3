package tidemark.bench.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the writes have changed, with its history. Everything else is a function of the seed.
 *
 * <p>A workload numbers its changing values as <em>cells</em>, and files the rows that it inserts
 * under an <em>owner</em>. Writes are applied in commit order. Whatever a write of unknown outcome
 * touches is <em>in doubt</em> from then on, since nobody knows when, or whether, it committed.
 */
public final class Model {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final long DOUBT = Long.MIN_VALUE;
  private static final int COMMIT_TS = 0;
  private static final int VALUE = 1;
  private static final int PREVIOUS = 2;
  private static final int VERSION_WORDS = 3;

  private record Inserted(long commitTs, Object @Nullable [] row) {}

  // Primitive pages, so that tens of millions of versions give the collector nothing to trace.
  private final int[] @Nullable [] newestVersionOfCell;
  private final List<long[]> versions = new ArrayList<>();
  private int versionCount = 1;
  private final Map<Long, List<Inserted>> inserted = new HashMap<>();

  private long ts;
  private boolean doubt;

  public Model(int cells) {
    newestVersionOfCell = new int[(cells >> PAGE_BITS) + 1][];
  }

  /** The cell's value at the timestamp being checked; {@code initial} if nothing had changed it. */
  public long get(int cell, long initial) {
    long value = valueAt(cell, initial);
    if (value == DOUBT) {
      doubt = true;
      return initial;
    }
    return value;
  }

  /** The owner's rows inserted up to the timestamp being checked, in commit order. */
  public List<Object[]> inserted(long owner) {
    List<Object[]> rows = new ArrayList<>();
    for (Inserted entry : inserted.getOrDefault(owner, List.of())) {
      if (entry.commitTs() > ts) {
        break;
      }
      if (entry.row() == null) {
        doubt = true;
      } else {
        rows.add(entry.row());
      }
    }
    return rows;
  }

  /**
   * Any condition belongs inside {@code change}, so that a doubtful write marks every cell that it
   * might alter.
   */
  public void update(int cell, long initial, LongUnaryOperator change) {
    long old = valueAt(cell, initial);
    long value = doubt || old == DOUBT ? DOUBT : change.applyAsLong(old);
    if (value == old) {
      return;
    }
    int[] page = newestVersionOfCell[cell >> PAGE_BITS];
    if (page == null) {
      page = new int[PAGE_MASK + 1];
      newestVersionOfCell[cell >> PAGE_BITS] = page;
    }
    int version = versionCount++;
    if (version >> PAGE_BITS == versions.size()) {
      versions.add(new long[VERSION_WORDS << PAGE_BITS]);
    }
    long[] words = versions.get(version >> PAGE_BITS);
    int at = (version & PAGE_MASK) * VERSION_WORDS;
    words[at + COMMIT_TS] = ts;
    words[at + VALUE] = value;
    words[at + PREVIOUS] = page[cell & PAGE_MASK];
    page[cell & PAGE_MASK] = version;
  }

  public void insert(long owner, Object... row) {
    inserted
        .computeIfAbsent(owner, _ -> new ArrayList<>(1))
        .add(new Inserted(ts, doubt ? null : row));
  }

  public void apply(Consumer<Model> effect, long commitTs, boolean outcomeUnknown) {
    ts = commitTs;
    doubt = outcomeUnknown;
    effect.accept(this);
  }

  /** The right answer at {@code label}, or null if it depends on something in doubt. */
  public byte @Nullable [] answer(Read read, long label, TextRows scratch) {
    ts = label;
    doubt = false;
    read.answer().accept(this, scratch);
    byte[] rows = scratch.take();
    return doubt ? null : rows;
  }

  private long valueAt(int cell, long initial) {
    int[] page = newestVersionOfCell[cell >> PAGE_BITS];
    int version = page == null ? 0 : page[cell & PAGE_MASK];
    while (version != 0) {
      long[] words = versions.get(version >> PAGE_BITS);
      int at = (version & PAGE_MASK) * VERSION_WORDS;
      if (words[at + COMMIT_TS] <= ts) {
        return words[at + VALUE];
      }
      version = (int) words[at + PREVIOUS];
    }
    return initial;
  }
}
