package tidemark.postgres.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.RowBasis.Field;
import tidemark.postgres.catalog.RowBasis.Heap;
import tidemark.postgres.catalog.RowBasis.Slot;

/**
 * What has happened to a table's rows between two bases, apart from what the stream tells. Any
 * number of statements may lie between them, so it rests only on what they cannot undo: a column's
 * number is never used again, and neither a file nor a catalog row's version ever comes back.
 */
public record RowFate(RowBasis before, RowBasis after) {
  /** What is known of a heap's new file. Each gives false if it cannot tell. */
  public interface Evidence {
    /** Whether the stream has told of the truncation that made it. */
    boolean isFromTruncation(long heap);

    /** Whether its rows show that PostgreSQL moved them there as they were. */
    boolean isFaithfulCopy(long heap);
  }

  @SuppressWarnings("ReferenceEquality") // Between changes of the catalog they are one object.
  public boolean isAlteration() {
    return before != after && !before.equals(after);
  }

  /** Whether the stored rows can be kept at all, if only to be compared with PostgreSQL's. */
  public boolean keepsRows() {
    boolean isKeyless = before.key().getFirst() == before.slots().size();
    return before.key().equals(after.key())
        && before.slots().size() <= after.slots().size()
        && (!isKeyless || before.slots().size() == after.slots().size())
        && IntStream.range(0, before.slots().size())
            .allMatch(
                i ->
                    before.slots().get(i).storage().equals(after.slots().get(i).storage())
                        // The key of a row that has none is made from all its values.
                        || (after.slots().get(i).isDropped() && !isKeyless));
  }

  /** Why rows may have changed unseen, other than as partitions came and went; null if none has. */
  public @Nullable String loss(Evidence evidence) {
    for (int i = 0; i < before.slots().size(); i++) {
      Slot now = after.slots().get(i);
      if (now.isCarried()
          && !Set.copyOf(now.labels()).containsAll(before.slots().get(i).labels())) {
        return "a label of an enum has been renamed";
      }
    }
    for (Heap old : before.heaps()) {
      Heap now = after.heap(old.oid());
      if (now == null || !isKept(old.oid())) {
        continue;
      }
      if (old.isPublished() && !old.publication().equals(now.publication())) {
        return "it has not been published throughout";
      }
      if (old.file() != now.file() && !isAccountedFor(old, now, evidence)) {
        return "its rows have been rewritten";
      }
    }
    return null;
  }

  /**
   * A new file may hold any rows, since a rewrite or an extension fills it unseen. A copy of an
   * altered column can still be faithful: {@code VACUUM FULL} alters one that was added with a
   * default. A heap that was not published is read afresh in any case.
   */
  private boolean isAccountedFor(Heap old, Heap now, Evidence evidence) {
    boolean keepsFields =
        now.fields().stream()
            .filter(this::isCarried)
            .allMatch(field -> field.equals(old.field(field.number())));
    return (keepsFields && (!old.isPublished() || evidence.isFromTruncation(now.oid())))
        || (addedFields(now).isEmpty() && evidence.isFaithfulCopy(now.oid()));
  }

  /** The partitions whose rows the stream has not given from the start. */
  public List<Heap> addedHeaps() {
    return after.heaps().stream().filter(heap -> !isFollowed(heap.oid())).toList();
  }

  /**
   * The partitions that are new or have a new file, if nothing else bears on how the table is read;
   * else null.
   *
   * @param excused those whose changes are known already
   */
  public @Nullable Set<Long> movedHeaps(Set<Long> excused) {
    Set<Long> moved = new HashSet<>(excused);
    for (Heap now : after.heaps()) {
      Heap old = before.heap(now.oid());
      if (old != null && !excused.contains(now.oid()) && !old.isReadLike(now)) {
        return null;
      }
      if (old == null || old.file() != now.file()) {
        moved.add(now.oid());
      }
    }
    return before.slots().equals(after.slots()) && after.heap(after.table()) == null ? moved : null;
  }

  public List<Long> followedHeaps() {
    return after.heaps().stream().map(Heap::oid).filter(this::isFollowed).toList();
  }

  /** Whether it has been a part of the table throughout. */
  public boolean isKept(long heap) {
    Heap old = before.heap(heap);
    Heap now = after.heap(heap);
    return old != null && now != null && old.attachment().equals(now.attachment());
  }

  public boolean isFollowed(long heap) {
    return isKept(heap) && Objects.requireNonNull(before.heap(heap)).isPublished();
  }

  /** Those of a heap that is followed, for which the stored rows have no values. */
  public List<Field> addedFields(Heap now) {
    int width = Objects.requireNonNull(before.heap(now.oid())).width();
    return now.fields().stream()
        .filter(field -> field.number() > width && isCarried(field))
        .toList();
  }

  private boolean isCarried(Field field) {
    return after.slots().get(field.slot()).isCarried();
  }
}
