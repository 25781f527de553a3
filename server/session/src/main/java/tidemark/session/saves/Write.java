package tidemark.session.saves;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** Its updates of the rows whose keys it lists. An addition replaces nothing. */
  List<Replacement> replacements() {
    List<Replacement> all = new ArrayList<>(1);
    for (Imprint imprint : imprints == null || additions != 0 ? List.<Imprint>of() : imprints) {
      for (byte[] key : Objects.requireNonNullElse(imprint.updatedKeys(), List.<byte[]>of())) {
        all.add(new Replacement.OfRow(target, key, imprint));
      }
    }
    return all;
  }

  /** Whether it may replace values in other rows than those. */
  boolean hidesKeys() {
    return additions == 0
        && (imprints == null || imprints.stream().anyMatch(it -> it.updatedKeys() == null));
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

  /** Whether it updates or deletes rows that its text describes, for which others may queue. */
  boolean locksKnownRows() {
    return imprints != null && !imprints.stream().allMatch(Imprint::isInsert);
  }

  /** The keys of all the rows that it may change, if it only updates rows that keep them. */
  @Nullable List<byte[]> updatedKeys() {
    Imprint only = imprints == null || imprints.size() != 1 ? null : imprints.getFirst();
    return only == null || only.isInsert() || only.mayRemoveKeys() ? null : only.updatedKeys();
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
    if (!(mark.subject() instanceof Mark.Unnamed) || imprints == null || imprints.size() != 1) {
      return mark;
    }
    List<byte[]> keys = imprints.getFirst().updatedKeys();
    return keys == null || keys.size() != 1 || imprints.getFirst().mayRemoveKeys()
        ? mark
        : mark.ofRow(target, keys.getFirst());
  }

  /** False only if it is sure to leave a marked row of its table alone. */
  boolean mayChange(Mark mark) {
    return mark.table().id() != target.id()
        || !(mark.subject() instanceof Mark.Row row)
        || mayChange(row);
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
