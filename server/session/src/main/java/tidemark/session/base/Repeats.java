package tidemark.session.base;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Profile;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Tally;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.Fetch;
import tidemark.session.requests.LoopShare;
import tidemark.session.requests.Precedents;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.RoutedStatement.Precedent;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.saves.Extent;
import tidemark.session.saves.SiteRead;
import tidemark.session.state.ParameterReporter;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.uplink.LoginShare;
import tidemark.session.uplink.SharedToken;
import tidemark.session.verdicts.PlainQuery;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Inbox;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Parsed;

/**
 * Answers the commonest groups straight from the bytes received: {@linkplain Inbox#lengthOfCall
 * calls} of queries and a Sync, or a Query of one. It never judges a statement. It only repeats
 * what a run has done under the same settings and catalog, and only for a session at rest: one that
 * has no transaction, nothing queued and nothing in PostgreSQL. A prepared statement remembers that
 * run itself, and the loop's {@link Precedents} do for the others.
 *
 * <p>A connection's objects have left the processor's cache by its next read, so it touches few of
 * them. It leaves a group to the session, untouched, unless it can answer all of it at once.
 */
public final class Repeats {
  private static final int MAX_CALLS = 64;
  private static final int MAX_BIND_BYTES = 4 << 10;
  private static final int SLOTS = 16;

  /** Later groups are left to the session, which takes turns with the loop's other clients. */
  private static final long MAX_NANOS = 300_000;

  /** What a call runs. */
  private sealed interface Subject {}

  private record Prepared(String name) implements Subject {}

  /** The unnamed statement, whose Parse is just before the call. */
  private record Unnamed(Precedents.Entry precedent, Verdict verdict) implements Subject {}

  /** The statement of a Query. */
  private record Simple(Precedents.Entry precedent) implements Subject {}

  /** One call of a group. */
  private static final class Repeat implements Reply<ReadResult> {
    final Subject subject;
    final PlainQuery query;
    final Call call;
    final RowFormat format;
    final boolean describes;
    @Nullable ReadResult result;
    long token;

    volatile boolean isGivenUp;

    Repeat(
        Subject subject, PlainQuery query, byte[] arguments, RowFormat format, boolean describes) {
      this.subject = subject;
      this.query = query;
      call = new Call(query.shape(), arguments, query.zoneName(), 0);
      this.format = format;
      this.describes = describes;
    }

    @Override
    public void succeed(ReadResult value) {
      result = value;
    }

    @Override
    public void fail(SqlException decidedByRun) {}

    @Override
    public boolean isWanted() {
      return !isGivenUp;
    }
  }

  private final ClientSession<?> client;
  private final LoopShare loop;
  private final @Nullable LoginShare admission;
  private final ParameterReporter reporter;
  private final Runnable onActivity;

  // These hold for one rest.
  private State state;
  private @Nullable Profile profile;
  private boolean timesOut;

  /** By the hash of a name: that name, and then its statement's query and text. */
  private final @Nullable Object[] known = new Object[3 * SLOTS];

  /** A bit for each slot that is filled, and for each whose result the client has been told. */
  private int filled;

  private int described;

  /**
   * @param admission null in the built-in database, whose sessions share no token
   * @param onActivity tells the session's idle timeouts, if there are any
   */
  public Repeats(
      ClientSession<?> client,
      LoopShare loop,
      @Nullable LoginShare admission,
      Runnable onActivity) {
    this.client = client;
    this.loop = loop;
    this.admission = admission;
    this.onActivity = onActivity;
    reporter = client.reporter;
    state = client.state;
  }

  /** A run has just answered the group at the front from the site's rows, with no wait or error. */
  public void learn(Inbox<WaitingMessage> inbox) {
    if (inbox.has(0, 'Q')) {
      learnUnprepared(inbox, 0, 0);
      return;
    }
    PostgresSettings settings = client.state.settings;
    List<Runnable> lessons = new ArrayList<>(1);
    boolean hasParsed = false;
    for (int index = 0; !inbox.has(index, 'S'); ) {
      int first = index;
      int bind = inbox.has(first, 'P') ? first + 1 : first;
      int end = bind + inbox.lengthOfCall(bind);
      if (end == bind) {
        return;
      }
      String name = Objects.requireNonNull(inbox.peek(bind)).statement;
      RoutedStatement statement = client.namespace.get(name);
      if (bind > first) {
        if (!name.isEmpty() || !Objects.requireNonNull(inbox.peek(first)).statement.isEmpty()) {
          return;
        }
        hasParsed = true;
        lessons.add(() -> learnUnprepared(inbox, first, end - 1));
      } else if (statement != null && isPlain(statement) && !(hasParsed && name.isEmpty())) {
        lessons.add(() -> statement.precedent = new Precedent(settings, null));
      } else {
        return;
      }
      index = end;
    }
    if (settings.isolation.startsWith("read ")) {
      lessons.forEach(Runnable::run);
    }
  }

  /** Takes the places of the message that has a text, and of the one that has run it. */
  private void learnUnprepared(Inbox<WaitingMessage> inbox, int textIndex, int runIndex) {
    Fetch<?> fetch = Objects.requireNonNull(inbox.peek(runIndex)).fetch(0);
    if (loop instanceof Routing routing
        && fetch != null
        && fetch.basis instanceof Verdict verdict
        && verdict.plain() != null) {
      routing.precedents.learn(Objects.requireNonNull(inbox.peek(textIndex)), verdict);
    }
  }

  private static boolean isPlain(RoutedStatement statement) {
    Verdict verdict = statement.verdict();
    return verdict != null
        && verdict.plain() != null
        && statement.text.phrase(0) == null
        && statement.text.statements().getFirst().token() == 0;
  }

  /** The session is at rest until its next step, and has followed this profile of its login. */
  public void beginRest(Profile followed) {
    state = client.state;
    profile = followed;
    timesOut = !state.settings.timeouts.isNone();
    filled = 0;
  }

  /** Answers groups from the start of these bytes, and gives how many bytes those took. */
  @SuppressWarnings("ReferenceEquality") // It is replaced only when it differs.
  public int answer(byte[] bytes, int length, Output out) {
    Catalog catalog = loop.backend.catalogAt(0);
    long nowNanos = loop.nowNanos();
    if (catalog == null
        || (admission != null
            && (admission.profile() != profile
                || admission.whyEnded() != null
                || admission.hasLapsed(nowNanos)))) {
      return 0;
    }
    Fields in = new Fields(bytes, 0, length);
    List<Repeat> group = new ArrayList<>(1);
    int taken = 0;
    int room = MAX_CALLS;
    while (taken < length
        && (taken == 0 || (RowFormat.isSmall(out.size()) && loop.nowNanos() - nowNanos < MAX_NANOS))
        && bindGroup(in, catalog, group, room)
        && read(group, catalog, nowNanos)) {
      write(group, nowNanos, out);
      noteReads(group, catalog, nowNanos);
      taken = in.position();
      room -= group.size();
      group.clear();
    }
    if (taken > 0 && taken < length && client instanceof RoutedSession routed) {
      routed.onLeftOver(nowNanos);
    }
    if (taken > 0 && admission != null) {
      admission.onAnswered(nowNanos);
      if (timesOut) {
        onActivity.run();
      }
    }
    return taken;
  }

  private boolean bindGroup(Fields in, Catalog catalog, List<Repeat> group, int room) {
    try {
      do {
        Repeat call = group.size() == room ? null : nextCall(in, group);
        if (call == null
            || call.query.catalogVersion() != catalog.version()
            || mustWait(call.query)) {
          return false;
        }
        group.add(call);
      } while (!(group.getLast().subject instanceof Simple) && !skips(in, FramedMessage.SYNC));
      return true;
    } catch (SqlException decidedByRun) {
      return false;
    }
  }

  private @Nullable Repeat nextCall(Fields in, List<Repeat> earlier) {
    return switch (in.remaining() < FramedMessage.HEADER_BYTES ? 0 : in.int8()) {
      case 'B' -> bind(in, null, earlier);
      case 'P' -> {
        Unnamed parsed = parse(in);
        yield parsed != null && in.remaining() >= FramedMessage.HEADER_BYTES && in.int8() == 'B'
            ? bind(in, parsed, earlier)
            : null;
      }
      case 'Q' -> earlier.isEmpty() ? query(in) : null;
      default -> null;
    };
  }

  /** Takes the message whose type has just been read, unless it is long or has not all come. */
  private static @Nullable Fields body(Fields in, int maxBytes) {
    int length = in.int32() - Integer.BYTES;
    return length > Math.min(maxBytes, in.remaining())
        ? null
        : new Fields(in.array(), in.skip(length), in.position());
  }

  private @Nullable Repeat query(Fields in) {
    Fields body = body(in, Precedents.MAX_BODY_BYTES);
    Precedents.Entry precedent = candidateFor('Q', body);
    Verdict verdict = verdictOf(precedent);
    if (body == null || precedent == null || verdict == null) {
      return null;
    }
    Parsed statement = precedent.statementIn(body);
    if (statement == null) {
      return null;
    }
    PlainQuery query = Objects.requireNonNull(verdict.plain());
    byte[] arguments = verdict.served.arguments(statement, query.zone());
    RowFormat format = loop.formats.of(query.columns(), Formats.TEXT, query.zone());
    return new Repeat(new Simple(precedent), query, arguments, format, /* describes= */ true);
  }

  private @Nullable Unnamed parse(Fields in) {
    Fields body = body(in, Precedents.MAX_BODY_BYTES);
    Precedents.Entry precedent = candidateFor('P', body);
    Verdict verdict = verdictOf(precedent);
    return body != null && precedent != null && verdict != null && precedent.isParseOf(body)
        ? new Unnamed(precedent, verdict)
        : null;
  }

  private Precedents.@Nullable Entry candidateFor(char type, @Nullable Fields body) {
    return body != null && loop instanceof Routing routing
        ? routing.precedents.candidateFor(type, body)
        : null;
  }

  /** Another session may have set the precedent, so this one's settings have to be as good. */
  private @Nullable Verdict verdictOf(Precedents.@Nullable Entry precedent) {
    PostgresSettings settings = state.settings;
    return precedent != null
            && loop instanceof Routing routing
            && settings.readsAsWeDo
            && settings.isolation.startsWith("read ")
        ? precedent.verdictFor(settings.view(routing.verdicts))
        : null;
  }

  /**
   * @param parsed null unless a Parse is just before the Bind
   */
  private @Nullable Repeat bind(Fields in, @Nullable Unnamed parsed, List<Repeat> earlier) {
    Fields bind = body(in, MAX_BIND_BYTES);
    boolean describes = skips(in, FramedMessage.DESCRIBE);
    if (bind == null || bind.int8() != 0 || !skips(in, FramedMessage.EXECUTE)) {
      return null;
    }
    String name = bind.name(StandardCharsets.ISO_8859_1);
    PlainQuery query;
    if (parsed != null) {
      query = name.isEmpty() ? parsed.verdict.plain() : null;
    } else {
      // The namespace has yet to learn of the group's own Parses.
      boolean isReplaced =
          name.isEmpty() && earlier.stream().anyMatch(each -> each.subject instanceof Unnamed);
      query = isReplaced ? null : queryOf(name, describes);
    }
    if (query == null) {
      return null;
    }
    byte[] arguments = BindValues.read(bind, query.parameterTypes(), query.zone(), query.served());
    Formats formats = BindValues.resultFormats(bind, query.columns());
    RowFormat format = loop.formats.of(query.columns(), formats, query.zone());
    return new Repeat(
        parsed != null ? parsed : new Prepared(name), query, arguments, format, describes);
  }

  private boolean mustWait(PlainQuery query) {
    return client instanceof RoutedSession routed && routed.reads.mustBeFresh(query.tables());
  }

  private void noteReads(List<Repeat> group, Catalog catalog, long nowNanos) {
    if (client instanceof RoutedSession routed) {
      for (Repeat each : group) {
        ReadResult result = Objects.requireNonNull(each.result);
        routed.onAnswered(
            new SiteRead(
                new Extent.Run(
                    Objects.requireNonNull(each.query.query()),
                    each.call,
                    result.scanned(),
                    result.rows()),
                Objects.requireNonNull(each.query.served()).tables(),
                routed.routing.targetsOf(catalog),
                result.history(),
                result.throughTs(),
                nowNanos,
                nowNanos,
                SiteRead.NO_TRANSACTION,
                /* isFresh= */ false));
      }
    }
  }

  private static boolean skips(Fields in, FramedMessage message) {
    byte[] wanted = message.bytes();
    int start = in.position();
    boolean isNext =
        wanted.length <= in.remaining()
            && Arrays.equals(in.array(), start, start + wanted.length, wanted, 0, wanted.length);
    in.skip(isNext ? wanted.length : 0);
    return isNext;
  }

  private @Nullable PlainQuery queryOf(String name, boolean describes) {
    int slot = slotOf(name);
    int bit = 1 << slot;
    if ((filled & bit) == 0 || !name.equals(known[3 * slot])) {
      RoutedStatement statement = client.namespace.get(name);
      PlainQuery query = statement == null ? null : statement.answeredUnder(state.settings);
      if (statement == null || query == null) {
        return null;
      }
      known[3 * slot] = name;
      known[3 * slot + 1] = query;
      known[3 * slot + 2] = statement.text;
      filled |= bit;
      described = statement.hasToldColumns() ? described | bit : described & ~bit;
    }
    ((Text) Objects.requireNonNull(known[3 * slot + 2])).wasPassedThrough = false;
    // A run has to note what the client is told.
    return describes && (described & bit) == 0 ? null : (PlainQuery) known[3 * slot + 1];
  }

  /** False unless all are at hand, and small enough to need no back-pressure. */
  private boolean read(List<Repeat> group, Catalog catalog, long nowNanos) {
    SharedToken shared = admission != null ? admission.sharedToken() : null;
    if (shared != null) {
      state.raiseToken(shared.forAll(nowNanos));
    }
    // Announced reads count as having come together, which would shift a bound that starts later.
    if (group.size() > 2 && state.staleness.sinceNanos() == 0) {
      loop.backend.expect(group.stream().map(each -> each.call).toList());
    }
    long bytes = 0;
    for (Repeat each : group) {
      long sharedTs = shared == null ? 0 : shared.forReadOf(each.query.tables(), nowNanos);
      long token = Math.max(state.token, sharedTs);
      Read read = new Read(each.call, token, state.stalenessNanos(), 0, catalog.version());
      loop.backend.readAtOnce(read, each);
      ReadResult result = each.result;
      bytes += result == null ? 0 : result.rows().bytes().length;
      if (result == null
          || result.rest() != null
          || result.catalogVersion() != catalog.version()
          || !RowFormat.isSmall(bytes)
          || each.format.hasBinaryNan(result.rows())) {
        each.isGivenUp = true;
        forget(each.subject);
        return false;
      }
      state.raiseToken(result.label());
      each.token = state.token;
    }
    return true;
  }

  /** Its next call may well be as slow, and would be run twice. */
  private void forget(Subject subject) {
    filled = 0;
    switch (subject) {
      case Prepared(String name) ->
          Objects.requireNonNull(client.namespace.get(name)).precedent = null;
      case Unnamed(Precedents.Entry precedent, Verdict _) -> precedent.forget();
      case Simple(Precedents.Entry precedent) -> precedent.forget();
    }
  }

  /** Leaves the unnamed statement as a run would. */
  private void replaceUnnamed(Repeat call) {
    RoutedStatement statement = null;
    if (call.subject instanceof Unnamed(Precedents.Entry precedent, Verdict verdict)) {
      precedent.text.wasPassedThrough = false;
      statement = client.namespace.create("", precedent.text);
      statement.literals = state.settings.literals();
      statement.keep(verdict);
      statement.resultType = call.describes ? verdict.resultType : 0;
    }
    client.namespace.changeHere("", statement);
    filled &= ~(1 << slotOf(""));
  }

  private static int slotOf(String name) {
    return name.hashCode() & (SLOTS - 1);
  }

  private void write(List<Repeat> group, long startNanos, Output out) {
    for (Repeat each : group) {
      ReadResult result = Objects.requireNonNull(each.result);
      state.snapshot = result.label();
      state.answeredAt(result.source());
      writeHead(each, out);
      each.format.writeIfSmall(result.rows(), out);
      out.commandComplete("SELECT", result.rows().count());
      Tally tally = loop.tallies.of(each.query.shape().sql(), Kind.READ);
      if (!(each.subject instanceof Prepared)) {
        replaceUnnamed(each);
        tally.sentBy(state.settings.view(((Routing) loop).verdicts).role.user());
      }
      if (tally.wantsTime()) {
        tally.addHit(loop.nowNanos() - startNanos);
      } else {
        tally.addHit();
      }
    }
    reporter.ready(state, out);
  }

  /** What comes before a call's rows. */
  private void writeHead(Repeat call, Output out) {
    if (call.subject instanceof Simple) {
      reporter.reportLabels(state.snapshot, call.token, state.source, out);
      call.format.describe(out);
      return;
    }
    if (call.subject instanceof Unnamed) {
      out.signal('1');
    }
    out.signal('2');
    if (call.describes) {
      call.format.describe(out);
    }
    reporter.reportLabels(state.snapshot, call.token, state.source, out);
  }
}
