package tidemark.postgres.mirror;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.mirror.Verification.Finding;

/**
 * Compares the served tables with PostgreSQL's, one after another, for ever. It goes at leisure
 * unless somebody waits for it. It belongs to the sealer's thread, but for {@link #verify}.
 */
final class SelfCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SelfCheck.class);
  private static final long FIRST_ROUND_NANOS = 5 * Scheduler.SECONDS;
  private static final long ROUND_PAUSE_NANOS = 60 * Scheduler.SECONDS;

  private record Turn(MirroredTable table, Comparison comparison, long wrongRowsBefore) {}

  private final Copier copier;
  private final Comparisons comparisons;
  private final ArrayDeque<MirroredTable> due = new ArrayDeque<>();
  private final AtomicReference<@Nullable Verification> asked = new AtomicReference<>();
  private @Nullable Verification awaited;
  private @Nullable Turn turn;
  private long roundNanos;

  SelfCheck(Copier copier, Comparisons comparisons) {
    this.copier = copier;
    this.comparisons = comparisons;
    roundNanos = copier.nowNanos() + FIRST_ROUND_NANOS;
  }

  Verification verify() {
    Verification verification = new Verification(copier::isClosed);
    if (!asked.compareAndSet(null, verification)) {
      throw new SqlException(SqlState.OVERLOADED, "another verification is running");
    }
    return verification;
  }

  /**
   * @param onTurn hears of each table whose comparison begins
   */
  void onSealed(List<MirroredTable> all, Consumer<MirroredTable> onTurn) {
    if (awaited == null && asked.get() != null) {
      awaited = asked.get();
      endTurn();
      due.clear();
      all.stream().sorted(Comparator.comparing(MirroredTable::name)).forEach(due::add);
    } else if (turn == null && due.isEmpty() && copier.nowNanos() - roundNanos >= 0) {
      // A node that restarts often would otherwise never reach the last ones.
      List<MirroredTable> shuffled = new ArrayList<>(all);
      Collections.shuffle(shuffled, copier.url.machine().random());
      due.addAll(shuffled);
    }
    if (turn != null && conclude(turn, all)) {
      endTurn();
    }
    while (turn == null && !due.isEmpty()) {
      begin(due.remove(), all, onTurn);
    }
    if (turn == null && awaited != null) {
      asked.set(null);
      awaited.end();
      awaited = null;
    }
  }

  private void begin(MirroredTable table, List<MirroredTable> all, Consumer<MirroredTable> onTurn) {
    if (table.isServed() && all.contains(table)) {
      onTurn.accept(table);
      turn = new Turn(table, comparisons.check(table, awaited != null), table.wrongRows());
    } else {
      report(new Finding(table.name(), 0, 0, "it is not served just now"));
    }
  }

  /** One that was found wrong has its turn until it has been put right. */
  private boolean conclude(Turn current, List<MirroredTable> all) {
    MirroredTable table = current.table;
    long rows = current.comparison.comparedRows();
    long wrongRows = table.wrongRows() - current.wrongRowsBefore;
    SqlException failure = current.comparison.failure();
    if (wrongRows > 0) {
      if (awaited != null && !table.isServed() && all.contains(table)) {
        return false;
      }
      report(new Finding(table.name(), rows, wrongRows, null));
    } else if (current.comparison.isWhole()) {
      report(new Finding(table.name(), rows, 0, null));
    } else if (failure != null) {
      LOG.info("Could not compare {} with PostgreSQL: {}", table.name(), failure.getMessage());
      report(new Finding(table.name(), rows, 0, failure.getMessage()));
    } else if (current.comparison.isAbandoned()) {
      report(new Finding(table.name(), rows, 0, "it was altered meanwhile"));
    } else {
      return false;
    }
    return true;
  }

  private void endTurn() {
    if (turn != null && turn.table.isServed()) {
      turn.table.endComparison();
    }
    turn = null;
    roundNanos = copier.nowNanos() + ROUND_PAUSE_NANOS;
  }

  private void report(Finding finding) {
    if (awaited != null) {
      awaited.add(finding);
    }
  }
}
