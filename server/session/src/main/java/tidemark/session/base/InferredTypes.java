package tidemark.session.base;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.LogSight;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.verdicts.Verdict;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;

/**
 * Fixes the types that the site has inferred for a statement's parameters, as PostgreSQL does when
 * it parses. The site's catalog may have lacked a migration then. So they count only once a catalog
 * that is provably newer than the statement gives the same.
 */
public final class InferredTypes {
  private static final long POLL_NANOS = 50 * Scheduler.MILLIS;
  private static final long MAX_CHARS = 4 << 20;
  private static final long ENTRY_CHARS = 256;

  private record Guess(
      RoutedStatement statement, Shape shape, Verdicts.View view, List<Integer> types, long nanos) {
    long chars() {
      return ENTRY_CHARS + statement.text.sql.length();
    }
  }

  private final Routing routing;

  /** The oldest first. */
  private final ArrayDeque<Guess> guesses = new ArrayDeque<>();

  private long chars;

  InferredTypes(Routing routing) {
    this.routing = routing;
  }

  /** Takes a verdict by which the site has answered for a statement. */
  public void onPlanned(RoutedStatement statement, Verdict verdict) {
    if (statement.awaitsTypes || chars > MAX_CHARS || !routing.checksReads) {
      return;
    }
    if (guesses.isEmpty()) {
      pollSoon();
    }
    Guess guess =
        new Guess(
            statement, verdict.shape, verdict.view, verdict.parameterOids, routing.nowNanos());
    guesses.add(guess);
    chars += guess.chars();
    statement.awaitsTypes = true;
  }

  private void pollSoon() {
    var _ = routing.loop.schedule(this::poll, POLL_NANOS, TimeUnit.NANOSECONDS);
  }

  private void poll() {
    while (!guesses.isEmpty()) {
      LogSight sight = routing.backend.sight(0, routing.nowNanos() - guesses.element().nanos);
      if (sight == null || !sight.isFloorProved() || sight.closedTs() < sight.floorTs()) {
        pollSoon();
        return;
      }
      Guess guess = guesses.remove();
      chars -= guess.chars();
      guess.statement.awaitsTypes = false;
      if (guess.statement.toldTypes == null && holds(guess, sight.catalog())) {
        guess.statement.toldTypes = guess.types;
      }
    }
  }

  private boolean holds(Guess guess, Catalog catalog) {
    try {
      return routing
          .verdicts
          .on(guess.shape, guess.view, catalog)
          .parameterOids
          .equals(guess.types);
    } catch (SqlException _) {
      return false;
    }
  }
}
