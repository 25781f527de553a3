package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;

/** A table of small numbers. Once it is part of some {@link Contents} it is only copied. */
final class Table {
  // The numbers of the two columns that no migration renames or drops.
  static final int ID = 1;
  static final int VALUE = 2;

  static final long OID_STEP = 1_000;
  static final int PAGES = 12;

  /**
   * @param version the transaction that last wrote its row of the catalog
   * @param missing what PostgreSQL keeps for the rows that are older than the column
   */
  record Column(
      int number,
      String name,
      boolean isBigint,
      long version,
      @Nullable Integer byDefault,
      @Nullable Integer missing) {
    int type() {
      return isBigint ? Answer.BIGINT : Answer.INTEGER;
    }

    ByteWriter write(int value, ByteWriter out) {
      int bytes = isBigint ? Long.BYTES : Integer.BYTES;
      return out.bigEndian(bytes, Integer.BYTES).bigEndian(value, bytes);
    }
  }

  /** Its values are by the columns' numbers, without the nulls. */
  record Row(Map<Integer, Integer> values, long xmin, int page) {
    Row with(int column, @Nullable Integer value) {
      Map<Integer, Integer> changed = new TreeMap<>(values);
      changed.compute(column, (_, _) -> value);
      return new Row(changed, xmin, page);
    }

    int get(int column) {
      return Objects.requireNonNull(values.get(column));
    }
  }

  final long oid;
  final List<Column> columns = new ArrayList<>();

  /** One, or a partition for each remainder of the key. */
  final List<Heap> heaps = new ArrayList<>();

  final SortedMap<Integer, Row> rows = new TreeMap<>();

  /** The numbers of the columns that have a secondary index. */
  final SortedSet<Integer> indexed = new TreeSet<>();

  String name;
  int width = VALUE;

  // The transactions that last named it, altered it and gave it its trigger; or 0.
  long named;
  long version;
  long trigger;

  /** Its partitions take the ids after its own, in steps that leave room for their indexes. */
  Table(long oid, String name, int partitions, long xid) {
    this.oid = oid;
    this.name = name;
    for (int i = Math.min(1, partitions); i <= partitions; i++) {
      heaps.add(Heap.of(oid + i * OID_STEP, xid));
    }
    version = xid;
    columns.add(new Column(ID, "id", false, xid, null, null));
    columns.add(new Column(VALUE, "v", false, xid, null, null));
  }

  Table copy() {
    Table copy = new Table(oid, name, 0, version);
    copy.heaps.clear();
    copy.heaps.addAll(heaps);
    copy.columns.clear();
    copy.columns.addAll(columns);
    copy.rows.putAll(rows);
    copy.indexed.addAll(indexed);
    copy.named = named;
    copy.width = width;
    copy.trigger = trigger;
    return copy;
  }

  boolean isPartitioned() {
    return heaps.size() > 1;
  }

  int heapOf(int key) {
    return key % heaps.size();
  }

  String nameOf(Heap heap) {
    return isPartitioned() ? "p" + heap.oid() : name;
  }

  Column value() {
    return columns.get(VALUE - 1);
  }
}
