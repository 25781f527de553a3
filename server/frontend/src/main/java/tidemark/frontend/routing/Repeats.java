package tidemark.frontend.routing;

import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.Place;
import tidemark.frontend.queries.Tally;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.Inbox;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;
import tidemark.sql.ResultRows;

/**
 * Answers the commonest group, one {@linkplain Inbox#lengthOfCall call} of a prepared query and a
 * Sync, with no {@link LocalRun}. It never judges a statement. It only repeats what a run has done
 * under the very same settings and catalog, for a session that has no transaction and nothing in
 * PostgreSQL. Tokens and freshness are left to {@link LocalReads}, as ever.
 *
 * <p>It writes nothing unless it answers, and a run that follows finds its read on the Execute.
 */
final class Repeats {
  private static final int MAX_BIND_BYTES = 4 << 10;

  /** Under what a run has answered a statement. */
  record Precedent(PostgresSettings settings, Verdict verdict) {}

  private Repeats() {}

  /** The statement of the group at the front, if that and the session are plain. */
  static @Nullable RoutedStatement candidate(Router router, Inbox<WaitingMessage> inbox) {
    int length = inbox.lengthOfCall(0);
    Passage passage = router.passage;
    if (length == 0
        || !inbox.has(length, 'S')
        || !router.state.isBetweenTransactions()
        || passage.isOpen()
        || passage.owesToken()
        || passage.hasTemporaries()
        || router.routing.audits.isOn()) {
      return null;
    }
    return router.namespace.get(Objects.requireNonNull(inbox.peek(0)).statement);
  }

  /** A run has just answered a {@link #candidate} from the site's rows. */
  static void learn(RoutedStatement statement, PostgresSettings settings) {
    Verdict verdict = statement.verdict;
    if (verdict != null
        && !verdict.isOwn()
        && verdict.query.readsTables()
        && !verdict.query.isVolatile()
        && !verdict.served.readsSettings()
        && statement.text.phrase(0) == null
        && statement.text.statements().getFirst().token() == 0
        && settings.isolation.startsWith("read ")) {
      statement.precedent = new Precedent(settings, verdict);
    }
  }

  /** Gives whether it has answered the group of a {@link #candidate}. */
  @SuppressWarnings("ReferenceEquality") // Any change makes a new object.
  static boolean answer(
      RoutedStatement statement, Router router, Inbox<WaitingMessage> inbox, Output out) {
    Precedent precedent = statement.precedent;
    State state = router.state;
    WaitingMessage bind = Objects.requireNonNull(inbox.peek(0));
    if (precedent == null
        || precedent.settings != state.settings
        || precedent.verdict != statement.verdict
        || bind.heldBytes() > MAX_BIND_BYTES) {
      return false;
    }
    Verdict verdict = precedent.verdict;
    int length = inbox.lengthOfCall(0);
    RowFormat format;
    ResultRows rows;
    try {
      LocalReads reads = new LocalReads(router, state, null);
      if (reads.requireCatalog().version() != verdict.catalogVersion) {
        return false;
      }
      ZoneId zone = Objects.requireNonNull(verdict.view.zone);
      Fields fields = bind.rest();
      byte[] arguments = BindValues.read(bind, fields, verdict, zone);
      Formats formats = BindValues.resultFormats(fields, verdict.query.columns());
      format = router.routing.formats.of(verdict.query.columns(), formats, zone);
      rows = reads.read(verdict, arguments, Objects.requireNonNull(inbox.peek(length - 1)), 0);
    } catch (SqlException | SessionStatements.Refusal decidedByRun) {
      return false;
    }
    if (rows == null || !RowFormat.isSmall(rows) || format.hasBinaryNan(rows)) {
      return false;
    }
    out.signal('2');
    if (length == 3) {
      format.describe(out);
    }
    router.reporter.reportLabels(state, out);
    format.writeIfSmall(rows, out);
    out.commandComplete("SELECT", rows.count());
    router.reporter.ready(state, out);
    statement.text.wasPassedThrough = false;
    count(verdict, router);
    return true;
  }

  private static void count(Verdict verdict, Router router) {
    Routing routing = router.routing;
    Tally tally = routing.tallies.of(verdict.shape.sql(), Kind.READ);
    Place place = Place.named(router.state.source);
    if (place != Place.NODE) {
      tally.add(place, routing.nowNanos() - router.triedNanos);
    } else if (tally.wantsTime()) {
      tally.addHit(routing.nowNanos() - router.triedNanos);
    } else {
      tally.addHit();
    }
  }
}
