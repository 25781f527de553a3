package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Crew;
import tidemark.core.Keys;
import tidemark.log.RowChange;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Layer;
import tidemark.store.rows.Packer;
import tidemark.store.rows.References;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StorageKeys;

/** The writes to storage that changed rows call for. The last one to a key counts. */
final class RowWrites {
  record Write(byte[] key, byte[] row) {}

  private static final Comparator<Write> ORDER =
      (one, other) -> Arrays.compareUnsigned(one.key, other.key);

  /** Fewer are sorted in less time than it takes to wake a thread. */
  private static final int MIN_SHARED_BYTES = 64 << 10;

  private final Map<Integer, List<Write>> byIndex = new TreeMap<>();

  /** They are later than all of those. */
  private final List<Write> ungrouped = new ArrayList<>();

  private long bytes;

  /** Null if the rows are equal. */
  static @Nullable RowChange change(
      long commitTs, Table table, RowKey key, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    if (Arrays.equals(oldRow, newRow)) {
      return null;
    }
    List<byte[]> oldKeys = oldRow == null ? null : keys(table, key, oldRow);
    List<byte[]> newKeys = newRow == null ? null : keys(table, key, newRow);
    List<IndexKeys> moves = new ArrayList<>(table.indexes().size());
    for (int i = 0; i < table.indexes().size(); i++) {
      moves.add(
          new IndexKeys(
              table.indexes().get(i).id(),
              oldKeys == null ? null : oldKeys.get(i),
              newKeys == null ? null : newKeys.get(i)));
    }
    long columns = table.changedColumns(oldRow, newRow);
    return new RowChange(commitTs, Keys.partition(key.bytes()), columns, moves, oldRow, newRow);
  }

  static List<byte[]> keys(Table table, RowKey key, byte[] row) {
    return table.indexes().size() == 1 ? List.of(key.bytes()) : table.keys(row);
  }

  void add(RowChange change, byte @Nullable [] stored, Indexing indexing) {
    IndexKeys primary = change.keys().getFirst();
    for (IndexKeys keys : change.keys()) {
      boolean hasMoved = !Arrays.equals(keys.oldKey(), keys.newKey());
      if (hasMoved && keys.oldKey() != null) {
        add(new Write(StorageKeys.of(keys.indexId(), keys.oldKey()), Layer.DELETED));
      }
      boolean isKept =
          !hasMoved && indexing == Indexing.MOVED_REFERENCES && keys.indexId() != primary.indexId();
      if (keys.newKey() != null && !isKept) {
        addEntry(
            keys.indexId(),
            keys.newKey(),
            primary.indexId(),
            Objects.requireNonNull(primary.newKey()),
            Objects.requireNonNull(stored),
            indexing);
      }
    }
  }

  /** Writes a row afresh under the keys that its whole form has in every index. */
  void addEverywhere(Table table, RowKey key, byte[] whole, byte[] stored) {
    List<byte[]> keys = keys(table, key, whole);
    Indexing indexing = Indexing.afresh(table, stored);
    for (int i = 0; i < keys.size(); i++) {
      addEntry(
          table.indexes().get(i).id(),
          keys.get(i),
          table.primaryKey().id(),
          key.bytes(),
          stored,
          indexing);
    }
  }

  void deleteEverywhere(Table table, RowKey key, byte[] whole) {
    List<byte[]> keys = keys(table, key, whole);
    for (int i = 0; i < keys.size(); i++) {
      add(new Write(StorageKeys.of(table.indexes().get(i).id(), keys.get(i)), Layer.DELETED));
    }
  }

  /** Writes a row's entry in one index. */
  void addEntry(
      int indexId,
      byte[] key,
      int primaryIndexId,
      byte[] primaryKey,
      byte[] stored,
      Indexing indexing) {
    byte[] value = stored;
    if (indexing != Indexing.COPIES) {
      value =
          indexId == primaryIndexId
              ? References.marked(stored)
              : References.to(primaryIndexId, primaryKey, key);
    }
    add(new Write(StorageKeys.of(indexId, key), value));
  }

  void add(Write write) {
    ungrouped.add(write);
    bytes += write.key.length + write.row.length;
  }

  /** It is cheapest on the thread that made them. Their keys must be {@link StorageKeys}. */
  void groupByIndex() {
    ungrouped.forEach(write -> writesTo(StorageKeys.indexId(write.key)).add(write));
    ungrouped.clear();
  }

  void addAll(RowWrites later) {
    groupByIndex();
    later.groupByIndex();
    later.byIndex.forEach((indexId, writes) -> writesTo(indexId).addAll(writes));
    bytes += later.bytes;
  }

  private List<Write> writesTo(int indexId) {
    return byIndex.computeIfAbsent(indexId, _ -> new ArrayList<>());
  }

  long bytes() {
    return bytes;
  }

  /**
   * As a sorted {@link Chunk}, which costs a replica a third less, and which its threads can share.
   */
  byte[] inline(Crew crew) {
    groupByIndex();
    if (byIndex.size() == 1) {
      return encodeSorted(byIndex.values().iterator().next()).toBytes();
    }
    ByteWriter out = new ByteWriter((int) (bytes + bytes / 8));
    (bytes < MIN_SHARED_BYTES ? Crew.NONE : crew)
        .map(List.copyOf(byIndex.values()), RowWrites::encodeSorted)
        .forEach(part -> out.raw(part.array(), 0, part.size()));
    return out.toBytes();
  }

  private static ByteWriter encodeSorted(List<Write> some) {
    some.sort(ORDER);
    ByteWriter out =
        new ByteWriter(
            some.stream().mapToInt(write -> write.key.length + write.row.length + 4).sum());
    forEachLast(some, (key, row) -> Chunk.append(out, key, row));
    return out;
  }

  SortedChunks pack(int chunkBytes) {
    Write[] sorted =
        Stream.concat(byIndex.values().stream().flatMap(List::stream), ungrouped.stream())
            .toArray(Write[]::new);
    Arrays.parallelSort(sorted, ORDER);
    Packer packer = new Packer(chunkBytes);
    forEachLast(Arrays.asList(sorted), packer::add);
    return packer.finish();
  }

  private static void forEachLast(List<Write> sorted, BiConsumer<byte[], byte[]> action) {
    for (int i = 0; i < sorted.size(); i++) {
      Write write = sorted.get(i);
      if (i + 1 == sorted.size() || !Arrays.equals(write.key, sorted.get(i + 1).key)) {
        action.accept(write.key, write.row);
      }
    }
  }
}
