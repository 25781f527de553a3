package tidemark.store.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a large commit, sorted. It is replicated chunk by chunk ahead of the commit, and lies
 * over storage from the commit until it has been folded in.
 */
public final class SortedChunks {
  /** Where a row is. */
  public record Position(Chunk chunk, int entry) {}

  private final List<Chunk> chunks;
  private final long bytes;
  private final int rows;

  /** The chunks are in key order, and none is empty. */
  public SortedChunks(List<Chunk> chunks) {
    this.chunks = chunks;
    this.bytes = chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    this.rows = chunks.stream().mapToInt(Chunk::size).sum();
  }

  public List<Chunk> chunks() {
    return chunks;
  }

  public long bytes() {
    return bytes;
  }

  public int rows() {
    return rows;
  }

  public @Nullable Position find(byte[] key) {
    int index = chunkReaching(key);
    if (index == chunks.size() || chunks.get(index).compare(0, key) > 0) {
      return null;
    }
    Chunk chunk = chunks.get(index);
    int entry = chunk.ceiling(key);
    return chunk.compare(entry, key) == 0 ? new Position(chunk, entry) : null;
  }

  /** Every row in a range, replaced or not. */
  public Cursor scan(byte[] low, byte[] high) {
    return new Walk(low, high, false, 0);
  }

  /** The rows that no commit up to the timestamp has replaced. */
  public Layer asOf(long ts) {
    return new Layer() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        Position at = find(key);
        return at == null || at.chunk.isReplaced(at.entry, ts) ? null : at.chunk.row(at.entry);
      }

      @Override
      public Cursor scan(byte[] low, byte[] high, boolean descending) {
        return new Walk(low, high, descending, ts);
      }
    };
  }

  /** The first chunk whose last key is at or above this one; the count if there is none. */
  private int chunkReaching(byte[] key) {
    int low = 0;
    int high = chunks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Chunk chunk = chunks.get(middle);
      if (chunk.compare(chunk.size() - 1, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private final class Walk implements Cursor {
    private final byte[] limit;
    private final boolean descending;
    private final long ts;
    private int index;
    private int entry;

    Walk(byte[] low, byte[] high, boolean descending, long ts) {
      this.limit = descending ? low : high;
      this.descending = descending;
      this.ts = ts;
      byte[] start = descending ? high : low;
      index = chunkReaching(start);
      entry = (index < chunks.size() ? chunks.get(index).ceiling(start) : 0) - (descending ? 0 : 1);
    }

    @Override
    public boolean next() {
      while (descending ? stepBack() : stepForward()) {
        if (!chunks.get(index).isReplaced(entry, ts)) {
          return true;
        }
      }
      return false;
    }

    private boolean stepForward() {
      if (index < chunks.size() && ++entry == chunks.get(index).size()) {
        index++;
        entry = 0;
      }
      return index < chunks.size() && chunks.get(index).compare(entry, limit) < 0;
    }

    private boolean stepBack() {
      if (--entry < 0 && --index >= 0) {
        entry = chunks.get(index).size() - 1;
      }
      return index >= 0 && chunks.get(index).compare(entry, limit) >= 0;
    }

    @Override
    public byte[] key() {
      return chunks.get(index).key(entry);
    }

    @Override
    public byte[] value() {
      return chunks.get(index).row(entry);
    }
  }
}
