package tidemark.postgres.mirror;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * Starts comparisons, and takes what they find into the seals. It belongs to the sealer's thread.
 */
final class Comparisons {
  private static final Logger LOG = LoggerFactory.getLogger(Comparisons.class);

  /** After this many the table is copied afresh. */
  private static final int MAX_FAILURES = 3;

  /** What a seal has done to a table that is being compared. */
  enum Outcome {
    NOTHING,
    CORRECTED,
    FOUND_WRONG,
    PROVED
  }

  private final Copier copier;
  private final BulkBudget budget;
  private final Mirror.Counters counters;
  private final long maxBytes;
  private final AtomicLong freeBytes;

  Comparisons(Copier copier, BulkBudget budget, Mirror.Counters counters, long maxBytes) {
    this.copier = copier;
    this.budget = budget;
    this.counters = counters;
    this.maxBytes = maxBytes;
    freeBytes = new AtomicLong(maxBytes);
  }

  /** Only just after a seal. */
  Comparison check(MirroredTable table, boolean isUrgent) {
    Comparison comparison = begin(table);
    copier.check(table, comparison, isUrgent).startCheck();
    return comparison;
  }

  /** Only just after a seal. While a table is not published, there is nothing to be proved. */
  void maybeRepair(MirroredTable table) {
    Discrepancy discrepancy = table.discrepancy();
    if (discrepancy != null
        && table.comparison() == null
        && table.isConfirmed()
        && table.stored().source().shape() != null) {
      Comparison comparison = begin(table);
      comparison.suspect(discrepancy.suspects());
      copier.check(table, comparison, /* isUrgent= */ true).startRepair(discrepancy.addedLeaves());
    }
  }

  private Comparison begin(MirroredTable table) {
    Comparison comparison =
        new Comparison(
            table.isServed(), maxBytes, freeBytes, counters.comparedRows(), copier.url.machine());
    table.beginComparison(comparison);
    return comparison;
  }

  /** Throws {@code SqlException} if the table cannot be put right in this way. */
  Outcome settle(MirroredTable table) {
    Comparison comparison = table.comparison();
    Discrepancy discrepancy = table.discrepancy();
    if (comparison == null) {
      return Outcome.NOTHING;
    }
    SqlException failure = comparison.failure();
    if (failure != null && discrepancy != null) {
      if (discrepancy.failures() >= MAX_FAILURES) {
        throw failure;
      }
      table.endComparison();
      table.setDoubt(discrepancy.failed());
      return Outcome.NOTHING;
    }
    requireSoundIndexes(table, comparison.wrongEntries());
    int rows = comparison.settle(table, budget, copier.nowNanos());
    counters.repairedRows().add(rows);
    if (discrepancy == null || discrepancy.wasWrong()) {
      counters.wrongRows().add(rows);
      table.countWrongRows(rows);
    }
    if (discrepancy == null && rows > 0) {
      LOG.error(
          "At least {} rows of {} differ from PostgreSQL's, and may have been served. Repairing it",
          rows,
          table.name());
      return Outcome.FOUND_WRONG;
    }
    if (discrepancy != null && comparison.isWhole()) {
      return Outcome.PROVED;
    }
    return rows > 0 || table.delta().hasDraft() ? Outcome.CORRECTED : Outcome.NOTHING;
  }

  /** No log record can name a stray entry, so only new indexes make the sites let go of it. */
  private void requireSoundIndexes(MirroredTable table, int wrongEntries) {
    if (wrongEntries > 0) {
      counters.wrongRows().add(wrongEntries);
      table.countWrongRows(wrongEntries);
      LOG.error(
          "At least {} entries in the indexes of {} are wrong, and may have been served. Copying it again",
          wrongEntries,
          table.name());
      throw new SqlException(SqlState.INTERNAL_ERROR, "its indexes were found to disagree");
    }
  }
}
