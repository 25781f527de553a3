package tidemark.frontend.routing.local;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.Place;
import tidemark.frontend.queries.Tally;
import tidemark.frontend.routing.passage.Passage;
import tidemark.frontend.routing.state.PostgresSettings;
import tidemark.frontend.routing.state.RoutedSession;
import tidemark.frontend.routing.state.RoutedStatement;
import tidemark.frontend.routing.state.RoutedStatement.Precedent;
import tidemark.frontend.routing.state.Routing;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.state.Verdict;
import tidemark.frontend.routing.state.WaitingMessage;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.Inbox;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.catalog.Catalog;

/**
 * Answers the commonest group, {@linkplain Inbox#lengthOfCall calls} of prepared queries and a
 * Sync, with no {@link LocalRun}. It never judges a statement. It only repeats what a run has done
 * under the very same settings and catalog, for a session that has no transaction and nothing in
 * PostgreSQL. Tokens and freshness are left to {@link LocalReads}, as ever.
 *
 * <p>It writes nothing unless it answers all, and a run that follows finds its reads on the
 * Executes.
 */
public final class Repeats {
  private static final int MAX_CALLS = 64;
  private static final int MAX_BIND_BYTES = 4 << 10;

  /** One call of the group. */
  private record Repeat(
      RoutedStatement statement, WaitingMessage bind, WaitingMessage execute, boolean describes) {}

  private record Bound(Verdict verdict, byte[] arguments, RowFormat format) {}

  private record Answered(Bound bound, ResultRows rows, long snapshot, long token, String source) {}

  private final RoutedSession client;
  private final List<Repeat> calls = new ArrayList<>(1);

  private Repeats(RoutedSession client) {
    this.client = client;
  }

  /** Null unless the group at the front and the session are plain. */
  public static @Nullable Repeats of(
      RoutedSession client, Passage passage, Inbox<WaitingMessage> inbox) {
    if (!inbox.has(0, 'B')
        || !client.state.isBetweenTransactions()
        || passage.isOpen()
        || passage.owesToken()
        || passage.hasTemporaries()
        || client.routing.audits.isOn()) {
      return null;
    }
    Repeats group = new Repeats(client);
    for (int index = 0, length; !inbox.has(index, 'S'); index += length) {
      length = inbox.lengthOfCall(index);
      if (length == 0 || group.calls.size() == MAX_CALLS) {
        return null;
      }
      WaitingMessage bind = Objects.requireNonNull(inbox.peek(index));
      RoutedStatement statement = client.namespace.get(bind.statement);
      if (statement == null) {
        return null;
      }
      WaitingMessage execute = Objects.requireNonNull(inbox.peek(index + length - 1));
      group.calls.add(new Repeat(statement, bind, execute, length == 3));
    }
    return group;
  }

  /** A run has just answered the group from the site's rows, and without an error. */
  public void learn() {
    PostgresSettings settings = client.state.settings;
    if (settings.isolation.startsWith("read ")
        && calls.stream().allMatch(call -> isPlain(call.statement))) {
      for (Repeat call : calls) {
        call.statement.precedent =
            new Precedent(settings, Objects.requireNonNull(call.statement.verdict));
      }
    }
  }

  private static boolean isPlain(RoutedStatement statement) {
    Verdict verdict = statement.verdict;
    return verdict != null
        && !verdict.isOwn()
        && verdict.query.readsTables()
        && !verdict.query.isVolatile()
        && !verdict.served.readsSettings()
        && statement.text.phrase(0) == null
        && statement.text.statements().getFirst().token() == 0;
  }

  /** Gives whether it has answered the group. */
  public boolean answer(Output out) {
    List<Answered> answers;
    try {
      answers = read(new LocalReads(client, client.state, null));
    } catch (SqlException | SessionStatements.Refusal decidedByRun) {
      return false;
    }
    if (answers == null) {
      return false;
    }
    for (int i = 0; i < calls.size(); i++) {
      Answered answer = answers.get(i);
      out.signal('2');
      if (calls.get(i).describes) {
        answer.bound.format.describe(out);
      }
      client.reporter.reportLabels(answer.snapshot, answer.token, answer.source, out);
      answer.bound.format.writeIfSmall(answer.rows, out);
      out.commandComplete("SELECT", answer.rows.count());
      calls.get(i).statement.text.wasPassedThrough = false;
      count(answer);
    }
    client.reporter.ready(client.state, out);
    return true;
  }

  /** Null unless all are at hand, and small enough to need no back-pressure. */
  private @Nullable List<Answered> read(LocalReads reads) {
    State state = client.state;
    List<Bound> all = new ArrayList<>(calls.size());
    for (Repeat call : calls) {
      Bound bound = bind(call, reads.requireCatalog());
      if (bound == null) {
        return null;
      }
      all.add(bound);
    }
    // Announced reads count as having come together, which would shift a bound that starts later.
    if (all.size() > 2 && state.staleness.sinceNanos() == 0) {
      client.routing.backend.expect(
          all.stream()
              .map(it -> new Call(it.verdict.shape, it.arguments, it.verdict.view.zoneName, 0))
              .toList());
    }
    List<Answered> answers = new ArrayList<>(all.size());
    for (int i = 0; i < all.size(); i++) {
      Bound bound = all.get(i);
      ResultRows rows = reads.read(bound.verdict, bound.arguments, calls.get(i).execute, 0);
      if (rows == null || !RowFormat.isSmall(reads.bytes()) || bound.format.hasBinaryNan(rows)) {
        return null;
      }
      answers.add(new Answered(bound, rows, state.snapshot, state.token, state.source));
    }
    return answers;
  }

  @SuppressWarnings("ReferenceEquality") // Any change makes a new object.
  private @Nullable Bound bind(Repeat call, Catalog catalog) {
    Precedent precedent = call.statement.precedent;
    if (precedent == null
        || precedent.settings() != client.state.settings
        || precedent.verdict() != call.statement.verdict
        || precedent.verdict().catalogVersion != catalog.version()
        || (call.describes && call.statement.resultType == 0) // A run notes what is told.
        || call.bind.heldBytes() > MAX_BIND_BYTES) {
      return null;
    }
    Verdict verdict = precedent.verdict();
    ZoneId zone = Objects.requireNonNull(verdict.view.zone);
    Fields fields = call.bind.rest();
    byte[] arguments = BindValues.read(call.bind, fields, verdict, zone);
    Formats formats = BindValues.resultFormats(fields, verdict.query.columns());
    return new Bound(
        verdict, arguments, client.routing.formats.of(verdict.query.columns(), formats, zone));
  }

  private void count(Answered answer) {
    Routing routing = client.routing;
    Tally tally = routing.tallies.of(answer.bound.verdict.shape.sql(), Kind.READ);
    Place place = Place.named(answer.source);
    if (place != Place.NODE) {
      tally.add(place, routing.nowNanos() - client.triedNanos);
    } else if (tally.wantsTime()) {
      tally.addHit(routing.nowNanos() - client.triedNanos);
    } else {
      tally.addHit();
    }
  }
}
