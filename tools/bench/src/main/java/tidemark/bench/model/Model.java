package tidemark.bench.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the writes so far have changed. Everything else is a function of the seed.
 *
 * <p>A workload numbers its changing values as <em>cells</em>, and files the rows that it inserts
 * under an <em>owner</em>. Whatever a write of unknown outcome touches is <em>in doubt</em> until
 * that write is settled.
 *
 * <p>In front of PostgreSQL a write has a span of timestamps, and is applied at the end of it. What
 * it touches is <em>unsure</em> during the span. A cell stays so for good if two spans overlapped
 * there and their order matters.
 */
public final class Model {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final long UNCHANGED = 0;
  private static final long DOUBT = Long.MIN_VALUE;

  /** Receives a model's contents, or gives them to another. */
  public interface Contents {
    /** {@code difference} is the cell's value, exclusive-or the one that it was loaded with. */
    void cell(int cell, long difference);

    void row(long owner, long id, String otherColumns);
  }

  private record Inserted(long id, String otherColumns, @Nullable Inserted older) {}

  /** The changes whose spans have overlapped at a cell, and how many of those are still open. */
  private static final class Spans {
    final List<LongUnaryOperator> changes = new ArrayList<>(1);
    int open;
  }

  private final long[] @Nullable [] differences;
  private final Map<Long, Inserted> newestOfOwner = new HashMap<>();
  private final Map<Integer, Integer> doubtsOfCell = new HashMap<>();
  private final Map<Long, Integer> doubtsOfOwner = new HashMap<>();
  private final Map<Integer, Spans> spansOfCell = new HashMap<>();
  private final Map<Long, Integer> spansOfOwner = new HashMap<>();
  private final BitSet unordered = new BitSet();
  private boolean readDoubt;
  private @Nullable Footprint looked;

  private final Changes confirmed =
      new Changes() {
        @Override
        public void update(int cell, long initial, LongUnaryOperator change) {
          spansOfCell.computeIfPresent(cell, (_, spans) -> --spans.open == 0 ? null : spans);
          long old = difference(cell);
          if (old != DOUBT) {
            setDifference(cell, change.applyAsLong(old ^ initial) ^ initial);
          }
        }

        @Override
        public void insert(long owner, Object... row) {
          spansOfOwner.computeIfPresent(owner, (_, count) -> oneLess(count));
          addRow(owner, (Long) row[0], TextRows.join(row, 1));
        }
      };

  private final Changes possible =
      new Changes() {
        @Override
        public void update(int cell, long initial, LongUnaryOperator change) {
          Spans spans = spansOfCell.computeIfAbsent(cell, _ -> new Spans());
          long value = get(cell, initial);
          for (LongUnaryOperator other : spans.changes) {
            if (change.andThen(other).applyAsLong(value)
                != other.andThen(change).applyAsLong(value)) {
              unordered.set(cell);
            }
          }
          if (!unordered.get(cell)) {
            spans.changes.add(change);
          }
          spans.open++;
        }

        @Override
        public void insert(long owner, Object... row) {
          spansOfOwner.merge(owner, 1, Integer::sum);
        }
      };

  private final Changes unknown =
      new Changes() {
        @Override
        public void update(int cell, long initial, LongUnaryOperator change) {
          doubtsOfCell.merge(cell, 1, Integer::sum);
          setDifference(cell, DOUBT);
        }

        @Override
        public void insert(long owner, Object... row) {
          doubtsOfOwner.merge(owner, 1, Integer::sum);
        }
      };

  public Model(int cells) {
    differences = new long[(cells >> PAGE_BITS) + 1][];
  }

  /** The cell's value; {@code initial} if nothing has changed it. */
  public long get(int cell, long initial) {
    if (looked != null) {
      looked.cells.add(cell);
    }
    long difference = difference(cell);
    if (difference == DOUBT) {
      readDoubt = true;
      return initial;
    }
    return difference ^ initial;
  }

  /** The owner's inserted rows, in no order. Each is its id, and its other columns as one text. */
  public List<Object[]> inserted(long owner) {
    readDoubt |= doubtsOfOwner.containsKey(owner);
    if (looked != null) {
      looked.owners.add(owner);
    }
    List<Object[]> rows = new ArrayList<>();
    for (Inserted row = newestOfOwner.get(owner); row != null; row = row.older()) {
      rows.add(new Object[] {row.id(), row.otherColumns()});
    }
    return rows;
  }

  /** Applies a write that is known to have committed. */
  public void apply(Consumer<Changes> effect) {
    effect.accept(confirmed);
  }

  void apply(Consumer<Changes> effect, Commit.Kind kind, long[] found) {
    effect.accept(
        switch (kind) {
          case POSSIBLE -> possible;
          case CONFIRMED -> confirmed;
          case UNKNOWN -> unknown;
          case SETTLED -> settlement(Arrays.stream(found).iterator());
        });
  }

  /** For each of a write's changes in turn: the cell's state, or 1 if the row is there. */
  public long[] inspect(Consumer<Changes> effect) {
    LongStream.Builder found = LongStream.builder();
    effect.accept(
        new Changes() {
          @Override
          public void update(int cell, long initial, LongUnaryOperator change) {
            found.add(difference(cell));
          }

          @Override
          public void insert(long owner, Object... row) {
            found.add(inserted(owner).stream().anyMatch(each -> each[0].equals(row[0])) ? 1 : 0);
          }
        });
    return found.build().toArray();
  }

  private Changes settlement(PrimitiveIterator.OfLong found) {
    return new Changes() {
      @Override
      public void update(int cell, long initial, LongUnaryOperator change) {
        long difference = found.nextLong();
        // Another write of unknown outcome may still commit after this reading.
        if (doubtsOfCell.computeIfPresent(cell, (_, count) -> oneLess(count)) == null) {
          setDifference(cell, difference);
        }
      }

      @Override
      public void insert(long owner, Object... row) {
        doubtsOfOwner.computeIfPresent(owner, (_, count) -> oneLess(count));
        if (found.nextLong() == 1) {
          addRow(owner, (Long) row[0], TextRows.join(row, 1));
        }
      }
    };
  }

  private static @Nullable Integer oneLess(int count) {
    return count == 1 ? null : count - 1;
  }

  /** The right answer, or null if it depends on something in doubt. */
  public byte @Nullable [] answer(Read read, TextRows scratch) {
    readDoubt = false;
    read.answer().accept(this, scratch);
    byte[] rows = scratch.take();
    return readDoubt ? null : rows;
  }

  Footprint footprint(Read read, TextRows scratch) {
    Footprint footprint = new Footprint();
    looked = footprint;
    var _ = answer(read, scratch);
    looked = null;
    return footprint;
  }

  boolean isUnsure(Footprint read) {
    return read.cells.stream()
            .anyMatch(cell -> unordered.get(cell) || spansOfCell.containsKey(cell))
        || read.owners.stream().anyMatch(spansOfOwner::containsKey);
  }

  /** Gives out the cells in rising order, and then the rows. Nothing may be in doubt. */
  public void copyTo(Contents out) {
    for (int cell = 0; cell >> PAGE_BITS < differences.length; cell++) {
      if (difference(cell) != UNCHANGED) {
        out.cell(cell, difference(cell));
      }
    }
    newestOfOwner.forEach(
        (owner, newest) -> {
          for (Inserted row = newest; row != null; row = row.older()) {
            out.row(owner, row.id(), row.otherColumns());
          }
        });
  }

  /** Takes in what another model gives out. */
  public Contents intake() {
    return new Contents() {
      @Override
      public void cell(int cell, long difference) {
        setDifference(cell, difference);
      }

      @Override
      public void row(long owner, long id, String otherColumns) {
        addRow(owner, id, otherColumns);
      }
    };
  }

  private void addRow(long owner, long id, String otherColumns) {
    newestOfOwner.compute(owner, (_, older) -> new Inserted(id, otherColumns, older));
  }

  private long difference(int cell) {
    long[] page = differences[cell >> PAGE_BITS];
    return page == null ? UNCHANGED : page[cell & PAGE_MASK];
  }

  private void setDifference(int cell, long difference) {
    long[] page = differences[cell >> PAGE_BITS];
    if (page == null) {
      if (difference == UNCHANGED) {
        return;
      }
      page = new long[PAGE_MASK + 1];
      differences[cell >> PAGE_BITS] = page;
    }
    page[cell & PAGE_MASK] = difference;
  }
}
