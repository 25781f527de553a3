package tidemark.frontend.routing.saves;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.imprint.Targets.Target;

/**
 * What a statement's text says that it does to its own table. That holds only if PostgreSQL counts
 * as many changes there as the statement's tag does.
 *
 * @param imprints null if it may change any row
 * @param additions the columns that it assigns, if it only adds to numbers and stamps the time;
 *     otherwise 0
 */
public record Write(Target target, @Nullable List<Imprint> imprints, long additions) {
  boolean mayReach(KeyRange range) {
    return imprints == null || imprints.stream().anyMatch(imprint -> imprint.mayReach(range));
  }

  /** The one row that it updates; null if it may do anything else. */
  Mark.@Nullable Row updatedRow() {
    byte[] key = imprints == null || imprints.size() != 1 ? null : imprints.getFirst().updatedKey();
    return key == null ? null : new Mark.Row(target.id(), key);
  }

  /** Whether it may give some column of its {@link #updatedRow} another value than this row has. */
  boolean mayReplace(long columns, byte @Nullable [] row) {
    return imprints == null || imprints.getFirst().mayReplace(columns, row);
  }

  /** Whether it only adds to rows that a read did not choose by the columns that it assigns. */
  boolean isExempt(long chosenBy) {
    return additions != 0 && (additions & chosenBy) == 0;
  }

  boolean mayInsert() {
    return imprints == null || imprints.stream().anyMatch(Imprint::isInsert);
  }

  /** Whether a mark of its table is no reason to refuse it. */
  boolean spares(Mark mark) {
    if (mark.table().id() != target.id()) {
      return false;
    }
    boolean isExempt = isExempt(mark.read().chosenBy());
    return switch (mark.subject()) {
      case Mark.Row row ->
          (isExempt && (mark.missed().exists() || !mayInsert())) || !mayChange(row);
      case Mark.NewRow like -> isExempt || !mayInsert(like);
      case Mark.Unnamed(int _, SiteRead within) ->
          isExempt || (within != null && !within.mayHaveRowsOf(this));
    };
  }

  private boolean mayChange(Mark.Row row) {
    return mayReach(KeyRange.prefix(row.table(), row.key()));
  }

  private boolean mayInsert(Mark.NewRow like) {
    List<byte[]> values = like.values().stream().map(value -> Keys.of(value)).toList();
    return imprints == null
        || imprints.stream().anyMatch(imprint -> imprint.mayInsert(like.columns(), values));
  }
}
