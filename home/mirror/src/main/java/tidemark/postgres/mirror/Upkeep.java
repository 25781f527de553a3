package tidemark.postgres.mirror;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Translation;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * The work that a change of a table leaves to be done on its stored rows, while it is served: an
 * {@link IndexBuild} and a {@link Purge} at most. It belongs to the sealer's thread.
 */
final class Upkeep {
  private final TableForm form;
  private @Nullable IndexBuild build;
  private @Nullable Purge purge;

  Upkeep(TableForm form) {
    this.form = form;
  }

  /** Only just after a seal that has settled the table. */
  void maybeStart(Copier copier, Intake intake, boolean mayPurge) {
    Table table = form.stored().table();
    Followable.IndexKey key = build == null ? form.lackingIndex() : null;
    if (key != null) {
      build = copier.build(table, Translation.index(intake.newIndexId(), key, false));
    }
    if (mayPurge && purge == null && !table.goneParts().isEmpty()) {
      purge = copier.purge(table);
    }
  }

  boolean isUnderWay() {
    return build != null || purge != null;
  }

  boolean hasEnded() {
    return hasEnded(build) || hasEnded(purge);
  }

  private static boolean hasEnded(@Nullable Reading work) {
    return work != null && (work.isWhole() || work.failure() != null);
  }

  /** Takes what has ended into the table's form. Throws {@code SqlException} if it has failed. */
  void settle() {
    if (build != null && (isDone(build) || !form.wants(build.index()))) {
      if (build.isWhole()) {
        form.addIndex(build.index());
      }
      build.abandon();
      build = null;
    }
    if (purge != null && isDone(purge)) {
      form.forgetParts(purge.parts());
      purge = null;
    }
  }

  private static boolean isDone(Reading work) {
    SqlException failure = work.failure();
    if (failure != null) {
      throw failure;
    }
    return work.isWhole();
  }

  boolean hasKeysToPurge() {
    return purge != null && purge.hasKeys();
  }

  List<RowKey> takeKeysToPurge() {
    return purge == null ? List.of() : purge.take();
  }

  void end() {
    Stream.ofNullable(build).forEach(Reading::abandon);
    build = null;
    endPurge();
  }

  void endPurge() {
    Stream.ofNullable(purge).forEach(Reading::abandon);
    purge = null;
  }

  /** The table as the seals must store it, which is with the index that is being built. */
  Table storedTable() {
    Table table = form.stored().table();
    return build == null
        ? table
        : table.withIndexes(
            Stream.concat(table.indexes().stream(), Stream.of(build.index())).toList());
  }
}
