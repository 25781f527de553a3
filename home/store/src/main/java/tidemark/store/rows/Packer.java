package tidemark.store.rows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import tidemark.core.ByteWriter;

/** Makes runs. */
public final class Packer {
  private final int chunkBytes;
  private final List<Chunk> chunks = new ArrayList<>();
  private final ByteWriter open = new ByteWriter();

  /** The next row of one run that is being merged. */
  private static final class Head {
    final Iterator<Chunk> rest;
    Chunk chunk;
    int entry;
    byte[] key;

    Head(SortedChunks run) {
      rest = run.chunks().iterator();
      chunk = rest.next();
      key = chunk.key(0);
    }

    /** False at the run's end. */
    boolean skip(int rows) {
      entry += rows;
      if (entry == chunk.size()) {
        if (!rest.hasNext()) {
          return false;
        }
        chunk = rest.next();
        entry = 0;
      }
      key = chunk.key(entry);
      return true;
    }
  }

  public Packer(int chunkBytes) {
    this.chunkBytes = chunkBytes;
  }

  public static SortedChunks pack(TreeLayer rows, int chunkBytes) {
    Packer packer = new Packer(chunkBytes);
    rows.forEach(packer::add);
    return packer.finish();
  }

  /** Of runs that share no key. A well-filled chunk that no other run cuts into is not copied. */
  public static SortedChunks merge(List<SortedChunks> runs, int chunkBytes) {
    Packer packer = new Packer(chunkBytes);
    PriorityQueue<Head> heads =
        new PriorityQueue<>(Comparator.comparing(head -> head.key, StorageKeys.ORDER));
    runs.stream().filter(run -> run.rows() > 0).forEach(run -> heads.add(new Head(run)));
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      Chunk chunk = head.chunk;
      int end = heads.isEmpty() ? chunk.size() : chunk.ceiling(heads.element().key);
      if (end - head.entry == chunk.size() && chunk.bytes().length >= chunkBytes / 2) {
        packer.endChunk();
        packer.chunks.add(chunk);
      } else {
        for (int entry = head.entry; entry < end; entry++) {
          packer.add(chunk.key(entry), chunk.row(entry));
        }
      }
      if (end == head.entry) {
        throw new IllegalStateException("two runs have the same key");
      }
      if (head.skip(end - head.entry)) {
        heads.add(head);
      }
    }
    return packer.finish();
  }

  /** Keys must come in order. */
  public void add(byte[] key, byte[] row) {
    Chunk.append(open, key, row);
    if (open.size() >= chunkBytes) {
      endChunk();
    }
  }

  private void endChunk() {
    if (open.size() > 0) {
      chunks.add(new Chunk(open.toBytes()));
      open.clear();
    }
  }

  public SortedChunks finish() {
    endChunk();
    return new SortedChunks(chunks);
  }
}
