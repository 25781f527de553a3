package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
import tidemark.postgres.catalog.Snapshot;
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
 * again, so those passes end. A row that keeps changing its key is known by the one that it had
 * before the first move that the snapshot did not see. If it has always left the keys that are
 * asked for, it is sought among the pages.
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
    private final Set<RowKey> touched = new HashSet<>(sinceSeal);
    private final long firstSeal = seals;

    /** They are kept until the snapshot is known. */
    private final List<Move> unjudged = new ArrayList<>();

    /** The keys that the snapshot shows for the rows that have moved since. */
    private final Map<Partial, RowKey> formerKeys = new HashMap<>();

    private final Map<RowKey, Partial> byFormerKey = new HashMap<>();
    private @Nullable Snapshot snapshot;

    /** Null unless it is a round's. */
    private final @Nullable Runnable onClose;

    private Window(@Nullable Runnable onClose) {
      this.onClose = onClose;
      movesSinceSeal.forEach(this::onMove);
    }

    /** Names the snapshot of all its rows. A round has none. */
    void onSnapshot(Snapshot taken) {
      synchronized (Merge.this) {
        snapshot = taken;
        unjudged.forEach(this::onMove);
        unjudged.clear();
      }
    }

    private void onMove(Move move) {
      if (move.row.firstSeal >= firstSeal) {
        return;
      }
      if (snapshot == null) {
        if (onClose == null) {
          unjudged.add(move);
        }
      } else if (!snapshot.sees(move.xid) && formerKeys.putIfAbsent(move.row, move.from) == null) {
        byFormerKey.putIfAbsent(move.from, move.row);
      }
    }

    /** The incomplete row that is known to have had a key when that was read. */
    private @Nullable Partial rowReadAt(RowKey key) {
      Partial present = partials.get(key);
      boolean hasStayed =
          present != null
              && (snapshot == null
                  ? present.keySeal < firstSeal
                  : !formerKeys.containsKey(present));
      return byFormerKey.getOrDefault(key, hasStayed ? present : null);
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

  private record Move(Partial row, RowKey from, int xid) {}

  private final Intake intake;
  private final long maxBytes;
  private final long maxTouched;
  private final long runBytes;
  private final List<Window> windows = new ArrayList<>();
  private final Map<RowKey, Partial> partials = new LinkedHashMap<>();
  private Set<RowKey> sinceSeal = new HashSet<>();
  private List<Move> movesSinceSeal = new ArrayList<>();
  private long seals;
  private long partialBytes;

  /** It grows, since a row can slip through a pass, and each burdens PostgreSQL. */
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
    touch(key);
    removePartial(key);
  }

  /** An update has left out values that are not known. It may have kept the row's key. */
  synchronized void putPartial(RowKey oldKey, RowKey key, @Nullable Object[] values, int xid) {
    Partial partial =
        Objects.requireNonNullElseGet(partials.get(oldKey), () -> new Partial(oldKey, seals));
    if (!key.equals(oldKey)) {
      touch(oldKey);
      Move move = new Move(partial, oldKey, xid);
      movesSinceSeal.add(move);
      windows.forEach(window -> window.onMove(move));
      partials.remove(oldKey);
      if (partials.containsKey(key)) {
        onWhole(key);
      }
      partial.key = key;
      partial.keySeal = seals;
    }
    touch(key);
    partials.put(key, partial);
    partial.values = values;
    weigh(partial);
    if (partialBytes > maxBytes && !isRead) {
      removePartial(key);
      hasForgotten = true;
    } else if (partialBytes > 2 * maxBytes) {
      throw new SqlException(SqlState.OVERLOADED, "its rows grow too fast to be copied");
    }
  }

  private void weigh(Partial partial) {
    partialBytes -= partial.bytes;
    partial.bytes = bytesOf(partial.values);
    partialBytes += partial.bytes;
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

  private void touch(RowKey key) {
    sinceSeal.add(key);
    windows.forEach(window -> window.touched.add(key));
  }

  /** Follows each seal that has changed the table. */
  synchronized void onSealed() {
    sinceSeal = new HashSet<>();
    movesSinceSeal = new ArrayList<>();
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
      Partial partial = window.rowReadAt(key);
      if (partial != null
          && partial.equals(partials.get(partial.key))
          && partial.firstSeal < window.firstSeal) {
        complete(partial, Objects.requireNonNull(rows.row(key)), completed);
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

  /**
   * Until its move is sealed, that seal may still delete the row that had its key before. It then
   * only keeps the values, and its next update or reading stores it.
   */
  private void complete(Partial partial, byte[] read, Delta completed) {
    if (partial.keySeal < seals) {
      MirroredTable.fill(partial.values, Rows.decode(read), false);
      completed.put(partial.key, MirroredTable.encode(partial.values));
      removePartial(partial.key);
    } else if (partialBytes < maxBytes / 2) {
      MirroredTable.fill(partial.values, Rows.decode(read), false);
      weigh(partial);
    }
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

  synchronized boolean lacksValues() {
    return !partials.isEmpty();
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
