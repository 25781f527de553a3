package tidemark.store.intake;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.StorageKeys;

/**
 * Merges runs of one index, each a series of {@link Chunk}s that are not empty, without unpacking
 * their entries.
 */
final class RunMerge {
  private static final class Head implements Comparable<Head> {
    final Iterator<byte[]> chunks;
    byte[] chunk = {};
    ByteReader rest = new ByteReader(chunk);
    int start;
    int keyStart;
    int keyEnd;

    /** The eight bytes after the index's id, which settle most comparisons. */
    long prefix;

    Head(Iterator<byte[]> chunks) {
      this.chunks = chunks;
    }

    boolean advance() {
      if (rest.remaining() == 0) {
        if (!chunks.hasNext()) {
          return false;
        }
        chunk = chunks.next();
        rest = new ByteReader(chunk);
      }
      start = rest.position();
      keyStart = rest.skip(rest.varInt());
      keyEnd = rest.position();
      rest.skip(rest.varInt());
      for (int i = 0, at = keyStart + StorageKeys.PREFIX; i < Long.BYTES; i++, at++) {
        prefix = prefix << Byte.SIZE | (at < keyEnd ? chunk[at] & 0xFF : 0);
      }
      return true;
    }

    @Override
    public int compareTo(Head other) {
      return prefix != other.prefix
          ? Long.compareUnsigned(prefix, other.prefix)
          : Arrays.compareUnsigned(
              chunk, keyStart, keyEnd, other.chunk, other.keyStart, other.keyEnd);
    }
  }

  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  RunMerge(List<Iterator<byte[]>> runs) {
    runs.stream().map(Head::new).filter(Head::advance).forEach(heads::add);
  }

  boolean hasNext() {
    return !heads.isEmpty();
  }

  /** A chunk of the lowest entries that are left, of about this size. */
  byte[] next(int bytes) {
    ByteWriter out = new ByteWriter(bytes + bytes / 8);
    while (hasNext() && out.size() < bytes) {
      Head head = heads.remove();
      boolean hasMore;
      do {
        out.raw(head.chunk, head.start, head.rest.position() - head.start);
        hasMore = head.advance();
      } while (hasMore
          && out.size() < bytes
          && (heads.isEmpty() || head.compareTo(heads.element()) < 0));
      if (hasMore) {
        heads.add(head);
      }
    }
    return out.toBytes();
  }
}
