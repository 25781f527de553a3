package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.stream.Change;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.intake.RowSorter;

/**
 * Merges a table's copy with its stream. Any thread may use it.
 *
 * <p>The table is read in many short snapshots, so that no lock is held and no change is buffered
 * for long. The stream is applied from before the first of them, and wins: a row that was read is
 * stored only once the stream has passed its snapshot, and only if the stream has not touched its
 * key since the seal before that snapshot. Such a row has been the same throughout. (After DBLog's
 * watermarks: Andreakis and Papapanagiotou, 2019.)
 *
 * <p>An update leaves out the large values that it did not change. If its row has not been read
 * yet, it waits here until a later snapshot supplies them. If there is no room it is forgotten,
 * which leaves its row unread, and the pages are read once more. A stored row never lacks anything
 * again, so those passes end.
 */
final class Merge extends Reading {
  private static final int BYTES_PER_PARTIAL = 1_000;
  private static final int BYTES_PER_TOUCHED_KEY = 100;

  /**
   * The reading of one snapshot, or of a {@link SortedRound}'s many. It is opened before any is
   * taken.
   */
  final class Window implements AutoCloseable {
    private final Set<RowKey> touched = new HashSet<>(sinceSeal);
    private final long firstSeal = seals;

    /** Null unless it is a round's. */
    private final @Nullable Runnable onClose;

    private Window(@Nullable Runnable onClose) {
      this.onClose = onClose;
    }

    /** Whether the stream's changes take more than its memory, divided by this. */
    boolean isFullBy(int divisor) {
      synchronized (Merge.this) {
        return touched.size() > maxTouched / divisor || partialBytes > maxBytes / 2 / divisor;
      }
    }

    boolean isOpen() {
      synchronized (Merge.this) {
        return windows.contains(this);
      }
    }

    @Override
    public void close() {
      synchronized (Merge.this) {
        if (windows.remove(this) && onClose != null) {
          onClose.run();
        }
      }
    }
  }

  /** A row that has lacked the same values at this key since before seal {@code nextSeal}. */
  private record Partial(@Nullable Object[] values, long nextSeal, long bytes) {}

  private final Intake intake;
  private final long maxBytes;
  private final long maxTouched;
  private final long runBytes;
  private final List<Window> windows = new ArrayList<>();
  private final Map<RowKey, Partial> partials = new LinkedHashMap<>();
  private Set<RowKey> sinceSeal = new HashSet<>();
  private long seals;
  private long partialBytes;
  private boolean hasForgotten;
  private boolean isRead;
  private volatile boolean hasBegun;

  Merge(Intake intake, long maxBytes) {
    this.intake = intake;
    this.maxBytes = maxBytes;
    maxTouched = maxBytes / BYTES_PER_TOUCHED_KEY;
    runBytes = maxBytes / 8;
  }

  /**
   * The commits of the {@link EarlierWriters} have been sealed. Until now the stream was ignored,
   * since it may have had only a part of their changes. Every snapshot will show all of those.
   */
  void begin() {
    hasBegun = true;
  }

  /** How much a {@link SortedRound} may sort in memory at a time. */
  long runBytes() {
    return runBytes;
  }

  boolean hasBegun() {
    return hasBegun;
  }

  /** The stream has given the key's whole row, or deleted it. */
  synchronized void onWhole(RowKey key) {
    touch(key);
    removePartial(key);
  }

  synchronized void putPartial(RowKey key, @Nullable Object[] values) {
    touch(key);
    Partial old = partials.get(key);
    Partial partial = new Partial(values, old == null ? seals : old.nextSeal, bytesOf(values));
    partials.put(key, partial);
    partialBytes += partial.bytes - (old == null ? 0 : old.bytes);
    if (partialBytes > maxBytes && !isRead) {
      removePartial(key);
      hasForgotten = true;
    } else if (partialBytes > 2 * maxBytes) {
      throw new SqlException(SqlState.OVERLOADED, "its rows grow too fast to be copied");
    }
  }

  private static long bytesOf(@Nullable Object[] values) {
    Object[] given =
        Arrays.stream(values).filter(value -> !Change.UNCHANGED.equals(value)).toArray();
    return BYTES_PER_PARTIAL + 2L * Rows.encode(given).length;
  }

  private void removePartial(RowKey key) {
    Partial removed = partials.remove(key);
    partialBytes -= removed == null ? 0 : removed.bytes;
  }

  synchronized @Nullable Object @Nullable [] partial(RowKey key) {
    Partial partial = partials.get(key);
    return partial == null ? null : partial.values;
  }

  private void touch(RowKey key) {
    sinceSeal.add(key);
    windows.forEach(window -> window.touched.add(key));
  }

  /** Follows each seal that has changed the table. */
  synchronized void onSealed() {
    sinceSeal = new HashSet<>();
    seals++;
    windows.stream()
        .filter(window -> window.onClose != null && window.isFullBy(1))
        .toList()
        .forEach(Window::close);
  }

  Window open() {
    return open(null);
  }

  /** One with a listener is closed early if the stream fills it. It then stores nothing. */
  synchronized Window open(@Nullable Runnable onClose) {
    Window window = new Window(onClose);
    windows.add(window);
    if (isAbandoned()) {
      window.close();
    }
    return window;
  }

  @Override
  synchronized void abandon() {
    super.abandon();
    List.copyOf(windows).forEach(Window::close);
  }

  /** Stores rows of a window's snapshots, which the stream must have passed. */
  void store(Window window, Delta rows, Function<Delta, CopiedRows> toWrites) {
    store(window, rows, toWrites, toWrites.apply(rows));
  }

  /** Their rows must have been stored through the same window. */
  synchronized void store(Window window, RowSorter.Entries entries) {
    if (window.isOpen()) {
      intake.copy(
          window.touched.isEmpty() ? entries.all() : entries.without(window.touched::contains));
    }
  }

  /**
   * The stream has seldom touched any of a large table's rows, and they then go as they were read.
   */
  private synchronized void store(
      Window window, Delta rows, Function<Delta, CopiedRows> toWrites, CopiedRows asRead) {
    // A reading by keys can outlast the copy, and then hears no more of the stream.
    if (!window.isOpen() || isWhole()) {
      return;
    }
    int readRows = rows.size();
    Delta completed = new Delta(rows.table());
    for (RowKey key : partials.isEmpty() ? Set.<RowKey>of() : rows.keys()) {
      Partial partial = partials.get(key);
      if (partial != null && partial.nextSeal < window.firstSeal) {
        MirroredTable.fill(
            partial.values, Rows.decode(Objects.requireNonNull(rows.row(key))), false);
        completed.put(key, MirroredTable.encode(partial.values));
        removePartial(key);
      }
    }
    rows.forgetAll(window.touched);
    rows.forgetAll(completed.keys());
    if (rows.size() > 0) {
      intake.copy(rows.size() == readRows ? asRead : toWrites.apply(rows));
    }
    if (completed.size() > 0) {
      intake.copy(new CopiedRows(completed));
    }
  }

  /** Some of the keys whose rows still lack values. */
  synchronized List<RowKey> lacking(int most) {
    return partials.keySet().stream().limit(most).toList();
  }

  /** Whether so many rows lack values that they had better not wait for the last page. */
  synchronized boolean hasBacklog() {
    return partialBytes > maxBytes / 8;
  }

  /** Every page has been read and stored. False if they must all be read again. */
  synchronized boolean endPass() {
    isRead = !hasForgotten;
    hasForgotten = false;
    return isRead;
  }

  @Override
  synchronized boolean isWhole() {
    return isRead && partials.isEmpty();
  }
}
