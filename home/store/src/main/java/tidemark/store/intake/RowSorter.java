package tidemark.store.intake;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Crew;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.RowWrites.Write;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.References;
import tidemark.store.rows.StorageKeys;

/**
 * Sorts copied rows on the disk, for each index of their table. Storage rewrites keys that come in
 * order once, and others again and again. See journal/first-copy.md.
 *
 * <p>Any thread may add rows. Once all are added, each index may be read by one thread at a time.
 * Failures of the disk are {@code UncheckedIOException}s.
 */
public final class RowSorter implements AutoCloseable {
  private static final int PIECE_BYTES = 768 << 10;

  /** Some neighbouring entries of a secondary index. */
  public final class Entries {
    private final List<RowKey> owners = new ArrayList<>();
    private final byte[] writes;

    private Entries(byte[] sorted) {
      ByteWriter out = new ByteWriter(sorted.length);
      for (ByteReader in = new ByteReader(sorted); in.remaining() > 0; ) {
        byte[] key = in.bytes();
        in.varInt();
        owners.add(new RowKey(in.bytes()));
        Chunk.append(out, key, in.bytes());
      }
      writes = out.toBytes();
    }

    public CopiedRows all() {
      return new CopiedRows(new Delta(table), writes);
    }

    /** Leaves out those of some rows. */
    public CopiedRows without(Predicate<RowKey> isUnwanted) {
      ByteWriter out = new ByteWriter(writes.length);
      ByteReader in = new ByteReader(writes);
      for (RowKey owner : owners) {
        int start = in.position();
        in.skip(in.varInt());
        in.skip(in.varInt());
        if (!isUnwanted.test(owner)) {
          out.raw(writes, start, in.position() - start);
        }
      }
      return new CopiedRows(new Delta(table), out.toBytes());
    }
  }

  private final Table table;
  private final RunFile file;
  private final long runBytes;

  // Guarded by this. An index goes by its position in the table.
  private final Map<Integer, List<Iterator<byte[]>>> runs = new HashMap<>();
  private final Map<Integer, RunMerge> merges = new HashMap<>();

  /** For each call of {@link #add} since the last run, a sorted chunk for each index. */
  private List<List<byte[]>> unwritten = new ArrayList<>();

  private long unwrittenBytes;
  private long bytes;
  private int longestUnwrittenBytes;
  private long longestRowsBytes;

  public RowSorter(Table table, Path folder, long runBytes) {
    this.table = table;
    this.runBytes = runBytes;
    file = new RunFile(folder);
  }

  public void add(Delta rows) {
    if (rows.size() > 0) {
      int[] longest = {0};
      rows.forEach(
          (_, row) -> longest[0] = Math.max(longest[0], Objects.requireNonNull(row).length));
      writeRun(gather(sorted(rows), longest[0]));
    }
  }

  /** The primary index gets whole rows, and the others their values after the primary key. */
  private List<byte[]> sorted(Delta rows) {
    int primaryId = table.primaryKey().id();
    List<RowWrites> writes = table.indexes().stream().map(_ -> new RowWrites()).toList();
    rows.forEach(
        (key, given) -> {
          byte[] row = Objects.requireNonNull(given);
          writes.getFirst().add(new Write(StorageKeys.of(primaryId, key.bytes()), row));
          List<byte[]> keys = RowWrites.keys(table, key, row);
          byte[] stored = IntakeWrites.stored(table, key, row, (_, _) -> {});
          boolean hasCopies = Indexing.afresh(stored) == Indexing.COPIES;
          for (int i = 1; i < keys.size(); i++) {
            byte[] value = hasCopies ? stored : References.to(primaryId, key.bytes(), keys.get(i));
            ByteWriter owned =
                new ByteWriter(key.bytes().length + value.length + 20)
                    .bytes(key.bytes())
                    .bytes(value);
            writes
                .get(i)
                .add(
                    new Write(
                        StorageKeys.of(table.indexes().get(i).id(), keys.get(i)), owned.toBytes()));
          }
        });
    return writes.stream().map(each -> each.inline(Crew.NONE)).toList();
  }

  /** Gives a run's worth, if there is that much. */
  private synchronized List<List<byte[]>> gather(List<byte[]> chunks, int longestBytes) {
    long added = chunks.stream().mapToLong(chunk -> chunk.length).sum();
    unwritten.add(chunks);
    unwrittenBytes += added;
    bytes += added;
    longestUnwrittenBytes = Math.max(longestUnwrittenBytes, longestBytes);
    return unwrittenBytes < runBytes ? List.of() : takeUnwritten();
  }

  private synchronized List<List<byte[]>> takeUnwritten() {
    List<List<byte[]>> taken = unwritten;
    unwritten = new ArrayList<>();
    unwrittenBytes = 0;
    longestRowsBytes += longestUnwrittenBytes;
    longestUnwrittenBytes = 0;
    return taken;
  }

  private void writeRun(List<List<byte[]>> pieces) {
    for (int index = 0; !pieces.isEmpty() && index < table.indexes().size(); index++) {
      Iterator<byte[]> run = file.write(new RunMerge(runsIn(pieces, index)));
      synchronized (this) {
        runs.computeIfAbsent(index, _ -> new ArrayList<>()).add(run);
      }
    }
  }

  private static List<Iterator<byte[]>> runsIn(List<List<byte[]>> pieces, int index) {
    return pieces.stream().map(chunks -> List.of(chunks.get(index)).iterator()).toList();
  }

  /** All that has been added, before compression. */
  public synchronized long bytes() {
    return bytes;
  }

  /** The longest row of each run, together. Merging the runs may need all of those in memory. */
  public synchronized long longestRowsBytes() {
    return longestRowsBytes;
  }

  /** The next rows in the order of the primary index, or null. */
  public @Nullable Delta nextRows() {
    RunMerge merge = mergeOf(0);
    if (!merge.hasNext()) {
      return null;
    }
    Chunk chunk = new Chunk(merge.next(PIECE_BYTES));
    Delta rows = new Delta(table);
    rows.expect(chunk.size());
    for (int i = 0; i < chunk.size(); i++) {
      rows.put(new RowKey(StorageKeys.indexKey(chunk.key(i))), chunk.row(i));
    }
    return rows;
  }

  /** Likewise for the secondary index at a position in the table. */
  public @Nullable Entries nextEntries(int index) {
    RunMerge merge = mergeOf(index);
    return merge.hasNext() ? new Entries(merge.next(PIECE_BYTES)) : null;
  }

  private synchronized RunMerge mergeOf(int index) {
    return merges.computeIfAbsent(
        index,
        _ -> {
          List<Iterator<byte[]>> all = new ArrayList<>(runsIn(unwritten, index));
          all.addAll(runs.getOrDefault(index, List.of()));
          return new RunMerge(all);
        });
  }

  @Override
  public void close() {
    file.close();
  }
}
