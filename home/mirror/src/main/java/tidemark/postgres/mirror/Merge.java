package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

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
 * yet, it waits here until a later snapshot supplies them.
 */
final class Merge extends Reading {
  private static final int BYTES_PER_PARTIAL = 1_000;

  /** One snapshot's reading. It is opened before the snapshot is taken. */
  final class Window implements AutoCloseable {
    private final Set<RowKey> touched = new HashSet<>(sinceSeal);
    private final long firstSeal = seals;

    @Override
    public void close() {
      synchronized (Merge.this) {
        windows.remove(this);
      }
    }
  }

  /** A row that has lacked the same values at this key since before seal {@code nextSeal}. */
  private record Partial(@Nullable Object[] values, long nextSeal) {}

  private final Intake intake;
  private final long maxPartials;
  private final List<Window> windows = new ArrayList<>();
  private final Map<RowKey, Partial> partials = new LinkedHashMap<>();
  private Set<RowKey> sinceSeal = new HashSet<>();
  private long seals;
  private boolean isRead;
  private volatile boolean hasBegun;

  Merge(Intake intake, long maxBytes) {
    this.intake = intake;
    maxPartials = maxBytes / BYTES_PER_PARTIAL;
  }

  /**
   * The commits of the {@link EarlierWriters} have been sealed. Until now the stream was ignored,
   * since it may have had only a part of their changes. Every snapshot will show all of those.
   */
  void begin() {
    hasBegun = true;
  }

  boolean hasBegun() {
    return hasBegun;
  }

  /** The stream has given the key's whole row, or deleted it. */
  synchronized void onWhole(RowKey key) {
    touch(key);
    partials.remove(key);
  }

  synchronized void putPartial(RowKey key, @Nullable Object[] values) {
    touch(key);
    partials.merge(key, new Partial(values, seals), (old, _) -> new Partial(values, old.nextSeal));
    if (partials.size() > maxPartials) {
      throw new SqlException(SqlState.OVERLOADED, "it changes too fast to be copied");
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
    seals++;
  }

  synchronized Window open() {
    Window window = new Window();
    windows.add(window);
    return window;
  }

  /** Stores rows of a window's snapshot, which the stream must have passed. */
  void store(Window window, Delta rows) {
    store(window, rows, new CopiedRows(rows));
  }

  /**
   * The stream has seldom touched any of a large table's rows, and they then go as they were read.
   */
  private synchronized void store(Window window, Delta rows, CopiedRows asRead) {
    int readRows = rows.size();
    Map<RowKey, byte[]> completed = new HashMap<>();
    for (RowKey key : partials.isEmpty() ? Set.<RowKey>of() : rows.keys()) {
      Partial partial = partials.get(key);
      if (partial != null && partial.nextSeal < window.firstSeal) {
        MirroredTable.fill(
            partial.values, Rows.decode(Objects.requireNonNull(rows.row(key))), false);
        completed.put(key, MirroredTable.encode(partial.values));
        partials.remove(key);
      }
    }
    window.touched.forEach(rows::forget);
    boolean isAsRead = rows.size() == readRows && completed.isEmpty();
    completed.forEach(rows::put);
    if (!isAbandoned() && rows.size() > 0) {
      intake.copy(isAsRead ? asRead : new CopiedRows(rows));
    }
  }

  /** Some of the keys whose rows still lack values. */
  synchronized List<RowKey> lacking(int most) {
    return partials.keySet().stream().limit(most).toList();
  }

  /** Every page has been read and stored. */
  synchronized void onRead() {
    isRead = true;
  }

  @Override
  synchronized boolean isWhole() {
    return isRead && partials.isEmpty();
  }
}
