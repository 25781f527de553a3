package tidemark.postgres.catalog;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * All of the catalog on which a table's stored rows rest. Two bases of a table tell what has
 * happened to its rows in between: see {@link RowFate}.
 *
 * @param key the slots that identify a row
 * @param slots one for each column that the table has ever had, in the order of their numbers
 */
public record RowBasis(long table, List<Integer> key, List<Slot> slots, List<Heap> heaps) {
  public RowBasis {
    heaps = heaps.size() > 1 ? new Partitions(heaps) : heaps;
  }

  /** A table may have thousands, and each is looked up at a migration. */
  private static final class Partitions extends AbstractList<Heap> {
    private final List<Heap> inOrder;
    private final Map<Long, Heap> byId = new HashMap<>();

    Partitions(List<Heap> heaps) {
      inOrder = List.copyOf(heaps);
      heaps.forEach(heap -> byId.put(heap.oid, heap));
    }

    @Override
    public Heap get(int index) {
      return inOrder.get(index);
    }

    @Override
    public int size() {
      return inOrder.size();
    }
  }

  /**
   * A place in the stored rows.
   *
   * @param storage equal for types whose values are stored alike; empty if it has been dropped
   * @param isCarried false if rows have only nulls in it, or values that nothing reads
   * @param labels those of the enum that its values are made of, if any
   */
  public record Slot(String storage, boolean isCarried, List<Label> labels) {
    static final Slot DROPPED = new Slot("", false, List.of());

    boolean isDropped() {
      return storage.isEmpty();
    }
  }

  /** An enum's label. Its version changes when it is renamed. */
  public record Label(String name, String version) {}

  /**
   * A table that holds rows: the mirrored one, or a partition of it.
   *
   * @param attachment changes if it is detached for a while
   * @param publication changes if it is unpublished for a while; empty if it is not published
   * @param keyIndexes the unique indexes on the key
   * @param width how many columns it has ever had
   */
  public record Heap(
      long oid,
      long file,
      String attachment,
      String publication,
      List<Long> keyIndexes,
      int width,
      List<Field> fields) {
    public boolean isPublished() {
      return !publication.isEmpty();
    }

    /** Whether it differs in nothing that a reading rests on, but perhaps its file. */
    boolean isReadLike(Heap other) {
      return attachment.equals(other.attachment)
          && publication.equals(other.publication)
          && placesOfFields().equals(other.placesOfFields());
    }

    private List<List<Long>> placesOfFields() {
      return fields.stream().map(field -> List.of((long) field.slot, field.type)).toList();
    }

    /** Null if there is no such column now. */
    public @Nullable Field field(int number) {
      return fields.stream().filter(field -> field.number == number).findAny().orElse(null);
    }
  }

  /** A heap's column. Its version changes with anything about it. */
  public record Field(
      int number, String name, long type, String version, int slot, boolean isUnstreamed) {}

  /** Null if it has no such heap. */
  public @Nullable Heap heap(long oid) {
    return heaps instanceof Partitions partitions
        ? partitions.byId.get(oid)
        : heaps.stream().filter(heap -> heap.oid == oid).findAny().orElse(null);
  }

  /** Null unless every heap is published. It leaves out what does not bear on reading them. */
  @Nullable UUID shape() {
    ByteWriter out = new ByteWriter().varLong(table).list(key, (slot, to) -> to.varLong(slot));
    out.list(slots, RowBasis::write);
    for (Heap heap : heaps) {
      if (!heap.isPublished()) {
        return null;
      }
      out.varLong(heap.oid).varLong(heap.file).string(heap.attachment).string(heap.publication);
      out.list(heap.fields, (field, to) -> to.varLong(field.slot).varLong(field.type));
    }
    return UUID.nameUUIDFromBytes(out.toBytes());
  }

  public void writeTo(ByteWriter out) {
    out.varLong(table).list(key, (slot, to) -> to.varLong(slot));
    out.list(slots, RowBasis::write).list(heaps, RowBasis::write);
  }

  public static RowBasis readFrom(ByteReader in) {
    return new RowBasis(
        in.varLong(),
        in.list(ByteReader::varInt),
        in.list(RowBasis::readSlot),
        in.list(RowBasis::readHeap));
  }

  private static void write(Slot slot, ByteWriter out) {
    out.string(slot.storage).bool(slot.isCarried);
    out.list(slot.labels, (label, to) -> to.string(label.name).string(label.version));
  }

  private static Slot readSlot(ByteReader in) {
    return new Slot(
        in.string(), in.bool(), in.list(from -> new Label(from.string(), from.string())));
  }

  private static void write(Heap heap, ByteWriter out) {
    out.varLong(heap.oid).varLong(heap.file).string(heap.attachment).string(heap.publication);
    out.list(heap.keyIndexes, (oid, to) -> to.varLong(oid)).varLong(heap.width);
    out.list(heap.fields, RowBasis::write);
  }

  private static Heap readHeap(ByteReader in) {
    return new Heap(
        in.varLong(),
        in.varLong(),
        in.string(),
        in.string(),
        in.list(ByteReader::varLong),
        in.varInt(),
        in.list(RowBasis::readField));
  }

  private static void write(Field field, ByteWriter out) {
    out.varLong(field.number).string(field.name).varLong(field.type);
    out.string(field.version).varLong(field.slot).bool(field.isUnstreamed);
  }

  private static Field readField(ByteReader in) {
    return new Field(in.varInt(), in.string(), in.varLong(), in.string(), in.varInt(), in.bool());
  }
}
