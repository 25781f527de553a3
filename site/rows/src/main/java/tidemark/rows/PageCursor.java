package tidemark.rows;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.log.KeyChange;
import tidemark.sql.RowCursor;

/** Walks a range of held rows as they were at a snapshot, while the writer goes on. */
abstract sealed class PageCursor implements RowCursor {
  private static final byte MAX_TURNS = 3;
  private static final int MAX_STORED_BYTES = 32 << 10;

  final HeldSnapshot snapshot;
  final HeldIndex index;
  final KeyRange range;
  final Entries entry = new Entries();

  /** The directory's page, whose bounds and links lead on. */
  @Nullable Page page;

  /** The same, or a private copy of its rows. */
  @Nullable Page source;

  private @Nullable PastPages past;
  private int storedBytes = Page.TARGET_BYTES;
  private boolean ended;
  private byte[] copied = KeyChange.ABSENT;
  private boolean isCopied;
  private int length;

  private PageCursor(HeldSnapshot snapshot, HeldIndex index, KeyRange range) {
    this.snapshot = snapshot;
    this.index = index;
    this.range = range;
    this.ended = Arrays.compareUnsigned(range.low(), range.high()) >= 0;
  }

  /** Moves to the next entry of the range. */
  abstract boolean advance();

  /** Makes a page the current one. Gives the rows to read, or null if they are not held. */
  final @Nullable Page enter(@Nullable Page found) {
    if (found == null) {
      return null;
    }
    if (found.turns < MAX_TURNS) {
      found.turns++;
    }
    Page rows =
        PastPages.standsAt(found, index.id(), snapshot.log, snapshot.ts) ? found : copyOf(found);
    if (rows != null) {
      snapshot.onPage(rows.changedTs());
    }
    page = found;
    source = rows;
    return rows;
  }

  /** Likewise for stored rows, of which it takes more each time. */
  final @Nullable Page enterStored(KeyRange rest, boolean descending) {
    Page loaded = snapshot.load(rest, descending, storedBytes);
    if (loaded != null) {
      storedBytes = Math.min(2 * storedBytes, MAX_STORED_BYTES);
      snapshot.onPage(loaded.changedTs());
      page = loaded;
      source = loaded;
    }
    return loaded;
  }

  private @Nullable Page copyOf(Page found) {
    if (past == null) {
      past = new PastPages(snapshot.log, snapshot.ts, range);
    }
    Page copy = past.copyOf(found);
    if (found.changedTs() <= snapshot.ts) {
      snapshot.onStalePage(index, found);
    } else if (copy == null) {
      throw snapshot.giveUp();
    }
    return copy;
  }

  @Override
  public final boolean next() {
    ended = ended || !advance();
    if (ended) {
      return false;
    }
    snapshot.onRow(entry.rowLength);
    if (entry.isHole()) {
      throw snapshot.onHole(index, entry.key());
    }
    length = entry.rowLength;
    Page shared = page;
    isCopied =
        shared != null && shared.equals(source) && entry.rowLength <= Page.MAX_OVERWRITTEN_BYTES;
    if (shared != null && isCopied) {
      copied = entry.copyRow(copied);
      if (shared.hasChangedAfter(snapshot.ts)) {
        undoOverwrite();
      }
    }
    return true;
  }

  /** The writer has come to this page since the scan did, perhaps to this very row. */
  private void undoOverwrite() {
    byte[] key = entry.key();
    Map<byte[], byte[]> then = snapshot.log.rowsAsOf(KeyRange.prefix(index.id(), key), snapshot.ts);
    if (then == null) {
      throw snapshot.giveUp();
    }
    byte[] before = then.get(key);
    if (before != null) {
      copied = before;
      length = before.length;
    }
  }

  @Override
  public final byte[] key() {
    return entry.key();
  }

  @Override
  public final byte[] array() {
    return isCopied ? copied : entry.data;
  }

  @Override
  public final int offset() {
    return isCopied ? 0 : entry.rowOffset;
  }

  @Override
  public final int length() {
    return length;
  }

  static final class Ascending extends PageCursor {
    private final long highPrefix;

    Ascending(HeldSnapshot snapshot, HeldIndex index, KeyRange range) {
      super(snapshot, index, range);
      highPrefix = SortedRun.prefix(range.high(), 0);
    }

    @Override
    boolean advance() {
      if (page == null) {
        Page first = enter(snapshot.firstPage(index, range));
        first = first != null ? first : enterStored(range, false);
        if (first == null) {
          return snapshot.missing(range, false);
        }
        first.seek(range.low(), entry);
      }
      while (!entry.next()) {
        Page done = Objects.requireNonNull(page);
        if (Arrays.compareUnsigned(done.high, range.high()) >= 0) {
          return false;
        }
        Page rows = enter(PageDirectory.after(done));
        if (rows != null) {
          entry.reset(rows.data, 0, rows.size);
          continue;
        }
        // A page of stored rows has no links, and memory may go on where it ends.
        KeyRange rest = new KeyRange(index.id(), done.high, range.high());
        rows = enter(index.directory().search(done.high));
        rows = rows != null ? rows : enterStored(rest, false);
        if (rows == null) {
          return snapshot.missing(rest, false);
        }
        rows.seek(done.high, entry);
      }
      return entry.isKeyBelow(range.high(), highPrefix, 0);
    }

    @Override
    public @Nullable RowCursor preview() {
      return source == null ? null : new Preview(source, entry.start, range, snapshot.ts);
    }
  }

  static final class Descending extends PageCursor {
    /** Where the page's entries that are in the range, and not yet read, start. */
    private int[] starts = new int[8];

    private int left;

    Descending(HeldSnapshot snapshot, HeldIndex index, KeyRange range) {
      super(snapshot, index, range);
    }

    @Override
    boolean advance() {
      while (left == 0) {
        byte[] reached = page == null ? range.high() : page.low;
        if (Arrays.compareUnsigned(reached, range.low()) <= 0) {
          return false;
        }
        KeyRange rest = new KeyRange(index.id(), range.low(), reached);
        Page rows = enter(index.directory().below(reached));
        rows = rows != null ? rows : enterStored(rest, true);
        if (rows == null) {
          return snapshot.missing(rest, true);
        }
        if (rows.startsAfter(range.low())) {
          entry.reset(rows.data, 0, rows.size);
        } else {
          rows.seek(range.low(), entry);
        }
        // A page that was fetched again since the last one was read may reach into that one.
        for (long end = Entries.prefixOf(reached);
            entry.next() && entry.isKeyBelow(reached, end); ) {
          starts = left == starts.length ? Arrays.copyOf(starts, 2 * left) : starts;
          starts[left++] = entry.start;
        }
      }
      entry.reset(entry.data, starts[--left], entry.data.length);
      return entry.next();
    }
  }

  /** The entries of one page within a range, up to the first hole or the writer's next change. */
  private static final class Preview implements RowCursor {
    private final Page page;
    private final Entries entry;
    private final KeyRange range;
    private final long ts;
    private byte[] copied = KeyChange.ABSENT;

    Preview(Page page, int start, KeyRange range, long ts) {
      this.page = page;
      this.entry = Entries.of(page.data, start, page.size);
      this.range = range;
      this.ts = ts;
    }

    @Override
    public boolean next() {
      if (!entry.next() || entry.isHole() || entry.compareKeyTo(range.high()) >= 0) {
        return false;
      }
      copied = entry.copyRow(copied);
      return !page.hasChangedAfter(ts);
    }

    @Override
    public byte[] array() {
      return copied;
    }

    @Override
    public int offset() {
      return 0;
    }

    @Override
    public int length() {
      return entry.rowLength;
    }
  }
}
