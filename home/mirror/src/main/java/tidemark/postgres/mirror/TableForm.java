package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Followable.IndexKey;
import tidemark.postgres.catalog.RowBasis;
import tidemark.postgres.catalog.RowFate;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Translation.Stored;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;

/**
 * The columns and indexes of one stored table, as they follow PostgreSQL's catalog. A reading of
 * the catalog is only expected. It is settled at a seal, once the stream has passed it.
 */
final class TableForm {
  private volatile Stored stored;
  private volatile List<Decoder> decoders;

  private volatile Parts parts;

  /** That of the last settlement. */
  private RowBasis basis;

  private MissingValues missing = MissingValues.NONE;
  private @Nullable RowBasis missingFor;
  private boolean isSettled;

  /** The last answer of {@link #keptBytes}, and what it was made from. */
  private Map.@Nullable Entry<Kept, byte[]> encoded;

  /** Whether it is known to have every index that it should. */
  private boolean isIndexed;

  /** Those of PostgreSQL's indexes that are not built until they have been read. */
  private Set<IndexKey> unread;

  TableForm(Followable source, Table table, RowBasis basis, Parts parts, Set<IndexKey> unread) {
    this.unread = unread;
    this.basis = basis;
    this.parts = parts;
    stored = new Stored(source, table);
    decoders = decodersOf(source);
  }

  Stored stored() {
    return stored;
  }

  List<Decoder> decoders() {
    return decoders;
  }

  Parts parts() {
    return parts;
  }

  Kept kept() {
    return new Kept(stored.table().primaryKey().id(), basis, parts);
  }

  byte[] keptBytes() {
    Kept kept = kept();
    if (encoded == null || !encoded.getKey().equals(kept)) {
      encoded = Map.entry(kept, kept.encode());
    }
    return encoded.getValue();
  }

  /** Whether it has taken up the last reading that it was given. */
  boolean isSettled() {
    return isSettled;
  }

  RowFate successionTo(Followable source) {
    return new RowFate(basis, source.basis());
  }

  /** The stored rows must be of use for it. */
  @SuppressWarnings("ReferenceEquality") // A table that has not changed keeps its verdict.
  void expect(Followable source, Link link) throws SQLException {
    if (source == stored.source() && isSettled) {
      return;
    }
    if (!source.basis().equals(missingFor)) {
      RowFate fate = successionTo(source);
      missing = fate.isAlteration() ? MissingValues.read(link, fate, source) : MissingValues.NONE;
      missingFor = source.basis();
    }
    stored = new Stored(source, Translation.renamed(stored.table(), source));
    isSettled = false;
    isIndexed = false;
  }

  /** Why rows may have changed unseen since the last settlement, or null. */
  @Nullable String loss(RowFate.Evidence evidence) {
    RowFate fate = successionTo(stored.source());
    if (!fate.isAlteration()) {
      return null;
    }
    String loss = fate.loss(evidence);
    return loss == null && !missing.holdsForAll() ? "its new columns' values are not known" : loss;
  }

  /** Takes up what is expected and the partitions' truncation, and gives what that changes. */
  RowFate settle(Set<Long> truncated, boolean mayDropIndexes) {
    Followable source = stored.source();
    RowFate fate = successionTo(source);
    if (!isSettled || !truncated.isEmpty()) {
      if (fate.isAlteration() || !truncated.isEmpty()) {
        parts = parts.next(source, heap -> fate.isKept(heap) && !truncated.contains(heap));
      }
      take(mayDropIndexes ? usefulIndexes(stored.table().indexes()) : stored.table().indexes());
      decoders = decodersOf(source);
      basis = source.basis();
      missing = MissingValues.NONE;
      isSettled = true;
    }
    return fate;
  }

  /** Only once it is settled. */
  void addIndex(Index built) {
    List<Index> indexes = new ArrayList<>(stored.table().indexes());
    indexes.add(built);
    take(usefulIndexes(indexes));
  }

  /** Only once it is settled. It then has no rows, and every index that it should. */
  void empty(Intake intake) {
    parts = parts.without(parts.gone());
    take(newIndexes(stored.source(), unread, intake));
  }

  /** Only once it is settled, and no row of those partitions is left. */
  void forgetParts(List<Long> purged) {
    parts = parts.without(purged);
    take(stored.table().indexes());
  }

  static List<Index> newIndexes(Followable source, Set<IndexKey> unread, Intake intake) {
    List<Index> indexes = new ArrayList<>();
    for (IndexKey key : source.keys()) {
      if (!unread.contains(key)) {
        indexes.add(Translation.index(intake.newIndexId(), key, indexes.isEmpty()));
      }
    }
    return indexes;
  }

  /** One that PostgreSQL has and the store has not, or null. */
  @Nullable IndexKey lackingIndex() {
    List<IndexKey> lacking = isIndexed ? List.of() : lacking(stored.table().indexes());
    isIndexed = lacking.isEmpty();
    return lacking.isEmpty() ? null : lacking.getFirst();
  }

  boolean hasUnreadIndexes() {
    return !unread.isEmpty();
  }

  /** Gives whether one that was unread no longer is. */
  boolean keepUnread(Set<IndexKey> stillUnread) {
    int before = unread.size();
    isIndexed = false;
    unread = unread.stream().filter(stillUnread::contains).collect(Collectors.toSet());
    return unread.size() < before;
  }

  boolean wants(Index index) {
    return keyOf(index) != null;
  }

  private void take(List<Index> indexes) {
    isIndexed = false;
    List<Column> old = stored.table().columns();
    Table table =
        Translation.table(
            stored.source(),
            indexes,
            slot -> slot < old.size() ? old.get(slot).missingValue() : missing.bySlot().get(slot),
            parts.gone());
    stored = new Stored(stored.source(), table);
  }

  /**
   * One that is no longer wanted stands in for a lacking one with the same first column. It must
   * have no hidden column, whose value in the older rows, and so their keys, would be forgotten.
   */
  private List<Index> usefulIndexes(List<Index> indexes) {
    List<Integer> lackingStarts =
        lacking(indexes).stream().map(key -> key.columns().getFirst()).toList();
    List<Index> useful = new ArrayList<>();
    for (Index index : indexes) {
      IndexKey key = keyOf(index);
      if (key != null) {
        useful.add(Translation.index(index.id(), key, useful.isEmpty()));
      } else if (lackingStarts.contains(index.columns().getFirst())
          && index.columns().stream().noneMatch(this::isHidden)) {
        useful.add(index);
      }
    }
    return useful;
  }

  private boolean isHidden(int slot) {
    return stored.source().columns().get(slot).column().isHidden();
  }

  private List<IndexKey> lacking(List<Index> indexes) {
    return stored.source().keys().stream()
        .filter(key -> !unread.contains(key) && indexes.stream().noneMatch(key::isThatOf))
        .toList();
  }

  private @Nullable IndexKey keyOf(Index index) {
    return stored.source().keys().stream()
        .filter(key -> key.isThatOf(index))
        .findAny()
        .orElse(null);
  }

  private static List<Decoder> decodersOf(Followable source) {
    return source.columns().stream().map(Carried::decoder).toList();
  }
}
