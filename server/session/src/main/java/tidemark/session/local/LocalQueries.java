package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.origin.OwnWrites;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.passage.Passage;
import tidemark.session.queries.Cause;
import tidemark.session.queries.Figures;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Place;
import tidemark.session.queries.QueriesView;
import tidemark.session.queries.Tally;
import tidemark.session.requests.Portals;
import tidemark.session.requests.Step;
import tidemark.session.requests.UnsentRows;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.LocalCursor;
import tidemark.session.state.ParameterReporter;
import tidemark.session.state.State;
import tidemark.session.state.SuspendedPortal;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.uplink.LoginShare;
import tidemark.session.verdicts.ActingRole;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.Formats;
import tidemark.session.wire.RowFormat;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.plan.Served;

/**
 * Runs the queries of one {@link LocalRun} at a snapshot that their transaction may see, and
 * settles on their answers. It throws {@link Reasons#because} if that takes PostgreSQL.
 */
final class LocalQueries {
  private record Answered(String sql, Place place) {}

  private final List<Answered> answered = new ArrayList<>(1);

  /** Whether a later statement of the same transaction would have to share its snapshot or time. */
  boolean mustBeAlone;

  boolean hasSuspended;

  private final LocalRun run;
  private final Routing routing;
  private final State state;
  private final Passage passage;
  private final ParameterReporter reporter;
  private final LoginShare admission;

  LocalQueries(LocalRun run, RoutedSession client) {
    this.run = run;
    routing = client.routing;
    passage = run.passage;
    reporter = client.reporter;
    admission = client.admission;
    state = run.state;
  }

  @Nullable ResultRows select(
      Verdict verdict, byte[] arguments, WaitingMessage request, int index) {
    if (verdict.isOwn() && verdict.query.readsTables()) {
      List<Figures> figures = run.reads.figures(request, index);
      return figures == null
          ? null
          : new QueriesView(verdict.shape, verdict.query)
              .run(visibleAmong(figures), arguments, verdict.view.zoneName);
    }
    if (!verdict.query.readsTables()) {
      Call call = new Call(verdict.shape, arguments, verdict.view.zoneName, 0);
      if (verdict.query.dependsOnTimeOrChance()) {
        throw because("it depends on the time, or on chance");
      }
      if (!verdict.isOwn()
          && state.status == 'T'
          && !run.commands.isInPostgres()
          && !state.isolation.startsWith("read ")
          && !run.sharesSnapshot()) {
        throw because(Reasons.CHOOSES_SNAPSHOT);
      }
      return verdict.query.executeInSession(call, run.session);
    }
    if (!verdict.query.isVolatile() && run.reads.snapshot.maybeTake(passage)) {
      return read(verdict, arguments, OwnWrites.NONE, request, index);
    }
    OwnWrites own = requireSnapshotFor(verdict.served.tables());
    if (verdict.query.isVolatile() && state.status == 'T' && !run.commands.isInPostgres()) {
      return read(spanningTime(verdict), arguments, own, request, index);
    }
    if (verdict.query.isVolatile() && (state.status != 'I' || state.readsRun > 1)) {
      // PostgreSQL could not be given the same time, if it had to go on with the transaction.
      throw because("it reads the clock inside a transaction");
    }
    mustBeAlone |= verdict.query.isVolatile();
    return read(verdict, arguments, own, request, index);
  }

  /** PostgreSQL will choose the transaction's time, if it ever has to go on with it. */
  private Verdict spanningTime(Verdict verdict) {
    if (state.latestStart != null && routing.nowNanos() - state.latestStart.dueNanos() > 0) {
      throw because("it reads the clock late in a long transaction");
    }
    Shape shape = verdict.shape.seenFrom(verdict.shape.viewpoint().spanningTime());
    Verdict spanning = routing.verdicts.on(shape, verdict.view, run.reads.requireCatalog());
    if (!spanning.parameterTypes.equals(verdict.parameterTypes)) {
      throw because("it reads the clock inside a transaction");
    }
    return spanning;
  }

  private @Nullable ResultRows read(
      Verdict verdict, byte[] arguments, OwnWrites own, WaitingMessage request, int index) {
    Served served = verdict.served;
    byte[] all =
        served.readsSettings()
            ? served.withSettings(arguments, state.settings::custom, this::isMissing)
            : arguments;
    return run.reads.read(verdict, all, own, request, index);
  }

  /** A session that is pinned may have set any name unseen. */
  private boolean isMissing(String setting) {
    return !passage.isOpen() && !passage.mayHideSettings() && state.settings.isMissing(setting);
  }

  /**
   * Throws unless the site has a snapshot that the transaction may see these tables in, but for the
   * writes that it gives.
   */
  OwnWrites requireSnapshotFor(List<Integer> tables) {
    if (run.commands.isInPostgres()) {
      return passage.transaction.writesTo(tables, run.reads.requireCatalog());
    }
    // A later statement could not be given this one's snapshot, nor PostgreSQL its predicate locks.
    String isolation = run.session.isolation();
    boolean isAlone = state.status == 'I' && state.readsRun++ == 0;
    if (!isolation.startsWith("read ") && !(isAlone && isolation.equals("repeatable read"))) {
      throw because("its transaction is " + isolation);
    }
    mustBeAlone |= !isolation.startsWith("read ");
    return OwnWrites.NONE;
  }

  void answer(
      Verdict verdict, ResultRows rows, Formats formats, RowFormat format, WaitingMessage request) {
    if (request.type != 'E'
        || rows.count() < request.maxRows
        || !maySuspend(verdict, rows, request)) {
      answer(rows, format, request, "SELECT", rows.count());
      return;
    }
    requireKnownBytes(rows, format);
    reportLabels();
    Text text = Objects.requireNonNull(run.current);
    resume(new SuspendedPortal(text, new LocalCursor(verdict, rows, 0), formats, format), request);
  }

  /** A hand-over is a Query, which would end the unnamed portal. */
  private boolean maySuspend(Verdict verdict, ResultRows rows, WaitingMessage execute) {
    return state.status == 'T'
        && !run.commands.isInPostgres()
        && state.savepoint == null
        && !execute.portal.isEmpty()
        && !verdict.isOwn()
        && verdict.query.readsTables()
        && rows.bytes().length <= LocalCursor.MAX_BYTES
        && LocalCursor.canHandOver(verdict.query.columns())
        && SuspendedPortal.among(state.portals).size() < LocalCursor.MAX_OPEN;
  }

  void resume(SuspendedPortal portal, WaitingMessage execute) {
    run.steps.add(portal.send(execute.maxRows));
    state.portals = Portals.with(state.portals, execute.portal, portal.after(execute.maxRows));
  }

  private static void requireKnownBytes(ResultRows rows, RowFormat format) {
    if (format.hasBinaryNan(rows)) {
      throw because("it has a NaN in binary, whose bits depend on how PostgreSQL came by it");
    }
  }

  void answer(ResultRows rows, RowFormat format, WaitingMessage request, String tag, long count) {
    long maxRows = request.type == 'E' ? request.maxRows : Long.MAX_VALUE;
    if (rows.count() > maxRows) {
      throw because("its rows are fetched in parts");
    }
    requireKnownBytes(rows, format);
    reportLabels();
    if (request.type == 'Q') {
      run.steps.add(Step.of(format::describe));
    }
    run.steps.add(new UnsentRows(rows, null, tag, count).send(format, maxRows));
    hasSuspended |= rows.count() == maxRows;
  }

  void admitKeptRows(Text text) {
    admitRows(text, Place.NODE);
  }

  /** For rows that PostgreSQL has made. */
  void admitRows(Text text, Place place) {
    state.statementsRun++;
    reportLabels();
    answered.add(new Answered(text.shown(), place));
  }

  void reportLabels() {
    long snapshot = state.snapshot;
    long token = state.token;
    String source = state.source;
    run.steps.add(Step.of(out -> reporter.reportLabels(snapshot, token, source, out)));
  }

  void count(Verdict verdict) {
    if (!verdict.isOwn()) {
      Place place = verdict.query.readsTables() ? Place.named(state.source) : Place.NODE;
      answered.add(new Answered(verdict.shape.sql(), place));
    }
  }

  void audit(
      List<FramedMessage> messages,
      Planned planned,
      byte[] arguments,
      Formats formats,
      ResultRows rows) {
    Verdict verdict = Objects.requireNonNull(planned.verdict());
    byte[] all = verdict.served.withSettings(arguments, state.settings::custom, this::isMissing);
    Audit.Question question =
        new Audit.Question(
            admission, state.settings, messages, verdict, all, run.format(planned, formats));
    long label = state.snapshot;
    run.onCommit.add(() -> Audit.start(routing, question, rows, label));
  }

  /** Adds its queries to {@code tidemark.queries}. Those that went farthest share the wait. */
  void tally(long startNanos) {
    long elapsedNanos = answered.isEmpty() ? 0 : routing.nowNanos() - startNanos;
    Place farthest = Place.NODE;
    int sharers = 0;
    for (int i = 0; i < answered.size(); i++) {
      Place place = answered.get(i).place;
      if (place.compareTo(farthest) >= 0) {
        sharers = place == farthest ? sharers + 1 : 1;
        farthest = place;
      }
    }
    int trips = farthest.isLocal() ? 0 : 1;
    for (Answered read : answered) {
      Tally tally =
          routing.tallies.of(read.sql, Kind.READ).sentBy(ActingRole.userOf(state.settings));
      tally.add(read.place, elapsedNanos);
      if (read.place == farthest) {
        tally.addWait(Cause.ofReadFrom(farthest), elapsedNanos / sharers, trips);
        trips = 0;
      }
    }
  }

  private List<Figures> visibleAmong(List<Figures> all) {
    String user = ActingRole.userOf(state.settings);
    return ActingRole.seesAllStatements(state.settings, routing.origin())
        ? all
        : all.stream().filter(shape -> shape.wasSentBy(user)).toList();
  }
}
