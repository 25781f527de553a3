package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
 * again, so those passes end. A row that keeps getting new keys may have left each before it is
 * asked for. It is then sought among the pages too, and known by any key that it alone has had.
 */
final class Merge extends Reading {
  private static final int BYTES_PER_PARTIAL = 1_000;
  private static final int BYTES_PER_TOUCHED_KEY = 100;
  private static final int FIRST_MISSES = 10;

  /**
   * The reading of one snapshot, or of a {@link SortedRound}'s many. It is opened before any is
   * taken.
   */
  final class Window implements AutoCloseable {
    private final Map<RowKey, @Nullable Partial> touched = new HashMap<>(sinceSeal);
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

  /** A row that lacks values. It stays the same object when it gets another key. */
  private static final class Partial {
    /** The values that it lacks have been the same since before this seal. */
    final long firstSeal;

    /** It has had its key since before this one. */
    long keySeal;

    RowKey key;
    @Nullable Object[] values = {};
    long bytes;

    /** How often it has been asked for by key since it first moved. */
    int misses;

    Partial(RowKey key, long nextSeal) {
      this.key = key;
      firstSeal = nextSeal;
      keySeal = nextSeal;
    }
  }

  private final Intake intake;
  private final long maxBytes;
  private final long maxTouched;
  private final long runBytes;
  private final List<Window> windows = new ArrayList<>();
  private final Map<RowKey, Partial> partials = new LinkedHashMap<>();

  /** The keys that were touched, each with the incomplete row that alone has had it, or null. */
  private Map<RowKey, @Nullable Partial> sinceSeal = new HashMap<>();

  private long seals;
  private long partialBytes;

  /** It grows, since no pass finds rows that swap their keys, and each burdens PostgreSQL. */
  private long missesPerPass = FIRST_MISSES;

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
    touch(key, null);
    removePartial(key);
  }

  /** An update has left out values that are not known. It may have kept the row's key. */
  synchronized void putPartial(RowKey oldKey, RowKey key, @Nullable Object[] values) {
    Partial partial =
        Objects.requireNonNullElseGet(partials.get(oldKey), () -> new Partial(oldKey, seals));
    if (!key.equals(oldKey)) {
      touch(oldKey, partial);
      partials.remove(oldKey);
      if (partials.containsKey(key)) {
        onWhole(key);
      }
      partial.key = key;
      partial.keySeal = seals;
    }
    touch(key, partial);
    partials.put(key, partial);
    partialBytes -= partial.bytes;
    partial.values = values;
    partial.bytes = bytesOf(values);
    partialBytes += partial.bytes;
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
    if (removed != null) {
      partialBytes -= removed.bytes;
      // A window may still name it.
      removed.values = new Object[0];
    }
  }

  synchronized @Nullable Object @Nullable [] partial(RowKey key) {
    Partial partial = partials.get(key);
    return partial == null ? null : partial.values;
  }

  private void touch(RowKey key, @Nullable Partial row) {
    touch(sinceSeal, key, row);
    windows.forEach(window -> touch(window.touched, key, row));
  }

  private static void touch(
      Map<RowKey, @Nullable Partial> touched, RowKey key, @Nullable Partial row) {
    touched.put(key, Objects.equals(touched.getOrDefault(key, row), row) ? row : null);
  }

  /** Follows each seal that has changed the table. */
  synchronized void onSealed() {
    sinceSeal = new HashMap<>();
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
          window.touched.isEmpty() ? entries.all() : entries.without(window.touched::containsKey));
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
      Partial partial = window.touched.getOrDefault(key, partials.get(key));
      if (partial != null && mayComplete(window, partial)) {
        MirroredTable.fill(
            partial.values, Rows.decode(Objects.requireNonNull(rows.row(key))), false);
        completed.put(partial.key, MirroredTable.encode(partial.values));
        removePartial(partial.key);
      }
    }
    rows.forgetAll(window.touched.keySet());
    rows.forgetAll(completed.keys());
    if (rows.size() > 0) {
      intake.copy(rows.size() == readRows ? asRead : toWrites.apply(rows));
    }
    if (completed.size() > 0) {
      intake.copy(new CopiedRows(completed));
    }
  }

  /** Until its move is sealed, that seal may still delete the row that had its key before. */
  private boolean mayComplete(Window window, Partial partial) {
    return partial.equals(partials.get(partial.key))
        && partial.firstSeal < window.firstSeal
        && partial.keySeal < seals;
  }

  /** Some of the keys whose rows still lack values, for a reading of them. */
  synchronized List<RowKey> lacking(int most) {
    List<Partial> asked = partials.values().stream().limit(most).toList();
    asked.forEach(partial -> partial.misses += partial.keySeal > partial.firstSeal ? 1 : 0);
    return asked.stream().map(partial -> partial.key).toList();
  }

  /** Whether the pages are now to be read again, for a row that is never found by its key. */
  synchronized boolean maybeBeginPass() {
    if (partials.values().stream().noneMatch(partial -> partial.misses >= missesPerPass)) {
      return false;
    }
    partials.values().forEach(partial -> partial.misses = 0);
    missesPerPass *= 2;
    isRead = false;
    return true;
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
