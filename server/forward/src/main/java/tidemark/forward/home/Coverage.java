package tidemark.forward.home;

import static tidemark.core.Scheduler.MILLIS;

import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.forward.link.Conduit;
import tidemark.forward.link.Piece;

/**
 * Follows the pieces of a response with tokens, each taken after the pieces that it covers had come
 * from the application. The site holds a piece until then.
 */
final class Coverage {
  /** After this, the bound on staleness has every read reflect a write, with no token. */
  private static final long COVERED_NANOS = Promises.COVERED_NANOS;

  /** A token costs PostgreSQL a query and a commit, so a body that keeps coming shares them. */
  private static final long PERIOD_NANOS = 10 * MILLIS;

  /** Many servers send a short body just after its head, and one token will do for both. */
  private static final long BODY_NANOS = 2 * MILLIS;

  private final Scheduler scheduler;
  private final TokenSource tokens;
  private final String site;
  private final Conduit conduit;
  private long sent;
  private long asked;
  private long covered;
  private long nextNanos;
  private boolean isAskDue;

  Coverage(Scheduler scheduler, TokenSource tokens, String site, Conduit conduit) {
    this.scheduler = scheduler;
    this.tokens = tokens;
    this.site = site;
    this.conduit = conduit;
  }

  void send(Piece piece) {
    conduit.send(piece);
    sent++;
    if (!piece.needsToken()) {
      return;
    }
    if (piece instanceof Piece.Response) {
      scheduler.schedule(BODY_NANOS, this::ask);
    } else if (!(piece instanceof Piece.Body)) {
      ask();
    } else if (!isAskDue) {
      isAskDue = true;
      scheduler.schedule(
          Math.max(BODY_NANOS, nextNanos - scheduler.nowNanos()),
          () -> {
            isAskDue = false;
            ask();
          });
    }
  }

  private void ask() {
    if (asked < sent) {
      long pieces = sent;
      asked = pieces;
      nextNanos = scheduler.nowNanos() + PERIOD_NANOS;
      tokens.take(site, token -> scheduler.execute(() -> cover(pieces, token)));
      scheduler.schedule(COVERED_NANOS, () -> cover(pieces, 0));
    }
  }

  private void cover(long pieces, long token) {
    if (pieces > covered) {
      covered = pieces;
      conduit.send(new Piece.Covered(pieces, token));
    }
  }
}
