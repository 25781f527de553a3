package tidemark.frontend.routing.saves;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.log.ReadRanges;
import tidemark.sql.Scanned;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.imprint.Targets.Target;

/**
 * What a statement's text says that it does to its own table. That holds only if PostgreSQL counts
 * as many changes there as the statement's tag does.
 *
 * @param imprints null if it may change any row
 * @param reach the {@link Imprint#lifelongRanges} of those
 * @param additions the columns that it assigns, if it only adds to numbers and stamps the time;
 *     otherwise 0
 */
public record Write(
    Target target, @Nullable List<Imprint> imprints, List<KeyRange> reach, long additions) {
  public static Write of(Target target, @Nullable List<Imprint> imprints, long additions) {
    List<KeyRange> reach = new ArrayList<>();
    if (imprints == null) {
      target.table().indexes().forEach(index -> reach.add(KeyRange.all(index.id())));
    } else {
      imprints.forEach(imprint -> reach.addAll(imprint.lifelongRanges()));
    }
    return new Write(target, imprints, reach, additions);
  }

  /** False only if no row that it changes has ever had a key in these ranges. */
  boolean mayReach(List<Scanned> read) {
    return reach.stream().anyMatch(range -> ReadRanges.anyOverlaps(read, range));
  }

  /** The one row that it updates; null if it may do anything else. */
  Mark.@Nullable Row updatedRow() {
    byte[] key = imprints == null || imprints.size() != 1 ? null : imprints.getFirst().updatedKey();
    return key == null ? null : new Mark.Row(target.id(), key);
  }

  /** Those of some columns of its {@link #updatedRow} that it may give other values than these. */
  long replacedAmong(long columns, byte @Nullable [] row) {
    return imprints == null ? columns : imprints.getFirst().replacedAmong(columns, row);
  }

  /** Whether it only adds to rows that a read did not choose by the columns that it assigns. */
  private boolean isExempt(long chosenBy) {
    return additions != 0 && (additions & chosenBy) == 0;
  }

  /** Whether a marked row that home cannot find afterwards may be one that it has changed. */
  boolean mayHideRows() {
    // A policy may hide a row that has just been written.
    return imprints == null
        || target.readers() == null
        || imprints.stream().anyMatch(Imprint::mayRemoveKeys);
  }

  private boolean mayInsert() {
    return imprints == null || imprints.stream().anyMatch(Imprint::isInsert);
  }

  /** Whether it is harmless whatever a read proves to have missed. */
  boolean spares(SiteRead unresolved) {
    Target read = unresolved.tableWithOid(target.oid());
    return read == null
        || (additions != 0 && !mayInsert() && isExempt(Criteria.of(unresolved).columnsIn(read)))
        || !unresolved.mayHaveRowsOf(this);
  }

  /** Whether a mark of its table is no reason to refuse it. */
  boolean spares(Mark mark) {
    // A table that has been copied again has other ids, and may have other keys.
    boolean isSame = mark.table().id() == target.id();
    boolean isExempt = isExempt(mark.read().chosenBy());
    return switch (mark.subject()) {
      case Mark.Row row ->
          (isExempt && (mark.missed().exists() || !mayInsert())) || (isSame && !mayChange(row));
      case Mark.NewRow like -> isExempt || !(isSame ? mayInsert(like) : mayInsert());
      case Mark.Unnamed(int _, SiteRead within) ->
          isExempt || (within != null && !within.mayHaveRowsOf(this));
    };
  }

  /** Where the log cannot name the stale rows, an update by key names the one that matters. */
  Mark narrow(Mark mark) {
    Mark.Row row = mark.subject() instanceof Mark.Unnamed ? updatedRow() : null;
    return row == null
        ? mark
        : new Mark(target, row, mark.missed(), mark.read(), mark.endsWithRepeat());
  }

  private boolean mayChange(Mark.Row row) {
    for (KeyRange range : reach) {
      if (range.indexId() == row.table() && range.contains(row.key())) {
        return true;
      }
    }
    return false;
  }

  private boolean mayInsert(Mark.NewRow like) {
    List<byte[]> values = like.values().stream().map(value -> Keys.of(value)).toList();
    return imprints == null
        || imprints.stream().anyMatch(imprint -> imprint.mayInsert(like.columns(), values));
  }
}
