package tidemark.cache.fetch;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.disk.DiskTier;
import tidemark.origin.Slice;
import tidemark.rows.HeldRows;
import tidemark.rows.NotedKeys;
import tidemark.rows.StoredRows;

/** Brings into memory the rows that queries keep reading from the disk. */
final class HotRanges {
  /** Recent reads of one first column after which its rows are worth their memory. */
  private static final int HOT = 3;

  /** A full node replaces at most this part of its rows a second, so a scan cannot flush them. */
  private static final int TURNOVER = 50;

  private static final int BATCH = 128;

  /** How far it reads before and after the key where a query started, within its first column. */
  private static final int BYTES_BEFORE = 512;

  private static final int BYTES_IN_ALL = 2048;

  /** What a page takes in memory besides its rows. */
  private static final int PAGE_BYTES = 256;

  private final CacheParts parts;
  private final UUID history;
  private final HeldRows rows;
  private final Stock stock;
  private final Popularity reads = new Popularity();
  private final NotedKeys noted = new NotedKeys(BATCH);
  private final Allowance allowance = new Allowance();
  private boolean loading;

  HotRanges(CacheParts parts, UUID history, HeldRows rows, Stock stock) {
    this.parts = parts;
    this.history = history;
    this.rows = rows;
    this.stock = stock;
  }

  /** The same rows, with each read counted. Any thread may ask, and may lose another's counts. */
  StoredRows watching(StoredRows stored) {
    return new StoredRows() {
      @Override
      public @Nullable Slice read(KeyRange range, boolean descending, int maxBytes) {
        Slice slice = stored.read(range, descending, maxBytes);
        if (slice != null) {
          count(slice.range());
        }
        return slice;
      }

      @Override
      public boolean readsAhead() {
        return stored.readsAhead();
      }

      @Override
      public void expect(List<KeyRange> ranges, int maxBytes) {
        stored.expect(ranges, maxBytes);
      }
    };
  }

  private void count(KeyRange range) {
    byte[] low = range.low();
    long hash = Keys.hash(low, 0, Keys.firstColumnLength(low, 0, low.length));
    if (reads.sight((int) hash + range.indexId()) >= HOT) {
      noted.add(range);
    }
  }

  void step(DiskTier disk) {
    CacheSettings settings = parts.settings();
    boolean hasRoom = rows.bytes() < settings.settledRowBytes() / 10 * 9;
    double bytesPerSecond = (double) settings.settledRowBytes() / TURNOVER;
    if (loading || !(allowance.isOpen(bytesPerSecond, parts.scheduler().nowNanos()) || hasRoom)) {
      return;
    }
    List<KeyRange> ranges = noted.take(BATCH);
    if (ranges.isEmpty()) {
      return;
    }
    loading = true;
    disk.read(
        history,
        ranges,
        HotRanges::readAround,
        slices -> {
          loading = false;
          for (Slice slice : slices) {
            allowance.take(hasRoom ? 0 : PAGE_BYTES + slice.entries().length);
            stock.putInMemory(slice, HeldRows.UNPLANNED);
          }
        });
  }

  private static @Nullable Slice readAround(StoredRows stored, KeyRange range) {
    int indexId = range.indexId();
    int groupLength = Keys.groupLength(range);
    if (groupLength == 0) {
      return stored.read(range, false, Integer.MAX_VALUE);
    }
    KeyRange group = KeyRange.prefix(indexId, Arrays.copyOf(range.low(), groupLength));
    Slice before =
        groupLength == range.low().length
            ? null
            : stored.read(new KeyRange(indexId, group.low(), range.low()), true, BYTES_BEFORE);
    byte[] low = before == null ? range.low() : before.range().low();
    return stored.read(new KeyRange(indexId, low, group.high()), false, BYTES_IN_ALL);
  }
}
