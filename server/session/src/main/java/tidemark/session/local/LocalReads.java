package tidemark.session.local;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.LogSight;
import tidemark.origin.OwnWrites;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.Awaited;
import tidemark.results.Source;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.queries.Figures;
import tidemark.session.queries.Pace;
import tidemark.session.requests.Fetch;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.LatestStart;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.uplink.SharedToken;
import tidemark.session.verdicts.Verdict;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.exec.TimeSpan;
import tidemark.sql.syntax.Statement;

/**
 * The backend's side of one {@link LocalRun}. What it asks for stays on the messages, so that the
 * next run finds it there.
 */
public final class LocalReads {
  private static final int MAX_PENDING = 64;

  /**
   * Giving up may have cost a trip home, so for this long the query goes straight to PostgreSQL.
   */
  private static final long REST_NANOS = Scheduler.SECONDS;

  /** An idle log brings the time only now and then. A nearer site asks PostgreSQL instead. */
  private static final long CLOCK_WAIT_NANOS = 30 * Scheduler.MILLIS;

  private static final long MAX_BYTES = 128 << 20;

  private final RoutedSession client;
  private final Routing routing;
  private final State state;
  private final Runnable wake;
  private final @Nullable Catalog catalog;

  /** What a fetch that is still under way fails with, once the session has stopped waiting. */
  private final @Nullable RuntimeException impatience;

  final OneSnapshot snapshot;

  private int pending;
  private long bytes;
  private @Nullable WaitingMessage lastOfGroup;
  private boolean usesCatalog;
  private boolean hasProvedCatalog;

  /** Set if the site could have answered, had the log or home kept up. */
  public boolean hasFallenBack;

  /** Set if it waits for another session, which will not wake it. */
  public boolean awaitsOthers;

  /** Set once the run has gone on to groups whose turn has not come. */
  public boolean isAhead;

  LocalReads(RoutedSession client, State state, @Nullable RuntimeException impatience) {
    this.client = client;
    routing = client.routing;
    this.state = state;
    wake = client.wake;
    this.impatience = impatience;
    catalog = routing.backend.catalogAt(0);
    snapshot = new OneSnapshot(routing.backend, state);
  }

  /** Of the results that it has been given. */
  public long bytes() {
    return bytes;
  }

  public boolean waits() {
    return pending > 0;
  }

  /** Whether to ask for nothing more until some answers have come. */
  boolean isSaturated() {
    return pending >= MAX_PENDING || (waits() && bytes > MAX_BYTES / 8);
  }

  Catalog requireCatalog() {
    if (catalog == null) {
      hasFallenBack = true;
      throw Reasons.because("the node has not joined the log");
    }
    return catalog;
  }

  /** The group is answered here only if this proves to be as fresh as a read. */
  Catalog freshCatalog() {
    useCatalog();
    return requireCatalog();
  }

  void beginGroup(WaitingMessage last) {
    lastOfGroup = last;
  }

  /** If the wait for the proof is over, the message that needs it fails, and not a later one. */
  private void useCatalog() {
    Fetch<?> proof = impatience == null || lastOfGroup == null ? null : lastOfGroup.fetch(0);
    if (proof != null && proof.basis.equals(lastOfGroup)) {
      var _ = outcomeOf(proof);
    }
    usesCatalog = true;
  }

  /** Throws the reason if the site may not answer. */
  Verdict verdictOn(Statement.Plannable query, @Nullable RoutedStatement statement) {
    Catalog catalog = requireCatalog();
    Verdicts.View view = state.settings.view(routing.verdicts);
    Verdict verdict = statement == null ? null : statement.verdict();
    if (verdict == null
        || verdict.catalogVersion != catalog.version()
        || !verdict.view.equals(view)) {
      verdict = routing.verdicts.on(query.shape(), view, catalog);
    }
    if (statement != null) {
      verdict.served.requirePreparable();
    }
    if (!routing.audits.trusts(verdict.shape)) {
      throw Reasons.because("an audit found that PostgreSQL answers it differently");
    }
    if (verdict.restsOnCatalog) {
      useCatalog();
    }
    return verdict;
  }

  /**
   * Has a read of these tables reflect what its role's other sessions have written or seen.
   *
   * @param earlier what it has asked for already. Later writes must not keep it waiting.
   */
  void shareToken(@Nullable List<Integer> tables, @Nullable Fetch<?> earlier) {
    long shared = sharedTs(tables);
    state.raiseToken(earlier == null ? shared : Math.min(shared, earlier.token));
  }

  /** Covers what its role's other sessions have written or seen. */
  long sharedTs() {
    return client.admission.sharedToken().forReads(client.triedNanos());
  }

  private long sharedTs(@Nullable List<Integer> tables) {
    return client.admission.sharedToken().forReadOf(tables, client.triedNanos());
  }

  /** Whether a read's transaction may go on after this group, and so may write what it has read. */
  boolean mayFeedWrite() {
    return state.status == 'T' || (lastOfGroup != null && !Awaited.endsGroup(lastOfGroup.type));
  }

  /** Whether a read of these tables is likely to be the retry after a stale save. */
  boolean mustBeFresh(List<Integer> tables) {
    return client.reads.mustBeFresh(tables);
  }

  /** The rows, or null if they have not come. */
  @Nullable ResultRows read(
      Verdict verdict, byte[] arguments, OwnWrites own, WaitingMessage request, int index) {
    return read(verdict, arguments, own, request, index, /* isRetry= */ false);
  }

  /**
   * @param isRetry whether an answer to it has shown that it reads the row of a refused save
   */
  private @Nullable ResultRows read(
      Verdict verdict,
      byte[] arguments,
      OwnWrites own,
      WaitingMessage request,
      int index,
      boolean isRetry) {
    Fetch<?> fetch = request.fetch(index);
    // The clock has to be after every write.
    boolean readsClock = verdict.query.isVolatile();
    if (readsClock) {
      shareToken(verdict.tables, fetch);
    }
    if (snapshot.isTaken() && mustBeFresh(verdict.served.tables())) {
      throw Reasons.because("it has to be fresh, and its transaction's snapshot may not be");
    }
    Fetch.Pin pin = snapshot.isTaken() ? snapshot.pinFor(fetch, sharedTs()) : null;
    long token = Math.max(state.token, verdict.catalogVersion);
    if (fetch == null
        || isRetry
        || (fetch.wasDropped && !isAhead)
        || !serves(fetch, verdict, token)
        || !fetch.hasArguments(arguments)
        || !Objects.equals(fetch.pin, pin)
        || (verdict.query.isVolatile() && fetch.token < token)) {
      if (verdict.gaveUpNanos != 0 && routing.nowNanos() - verdict.gaveUpNanos < REST_NANOS) {
        throw Reasons.because(verdict.whyGaveUp);
      }
      verdict.gaveUpNanos = 0;
      if (!verdict.hasSoughtPace) {
        // Texts that differ in a literal that cannot be lifted have a verdict each, but one pace.
        verdict.hasSoughtPace = true;
        verdict.pace = routing.tallies.knownPaceOf(verdict.shape.sql());
      }
      Pace pace = verdict.pace;
      if (pace != null && pace.isHopeless(verdict.shape, arguments, routing.nowNanos())) {
        throw Call.tooSlow();
      }
      long patienceNanos =
          pace == null ? Pace.LEAST_PATIENCE_NANOS : pace.patienceNanos(routing.nowNanos());
      long nowMicros = verdict.query.isVolatile() ? nowMicros(request) : 0;
      if (nowMicros < 0) {
        return null;
      }
      boolean isFresh =
          isRetry
              || (pin == null
                  && mustBeFresh(verdict.served.tables())
                  && !client.reads.knowsRefusedRow());
      long stalenessNanos = isFresh ? 0 : state.stalenessNanos();
      Fetch<ReadResult> asked = new Fetch<>(verdict, token, stalenessNanos);
      request.keep(index, asked);
      asked.isEarly = isAhead;

      asked.chargeTo(client.onFetchedBytes);

      Call call =
          new Call(verdict.shape, arguments, verdict.view.zoneName, nowMicros, patienceNanos);
      asked.call = call;
      asked.pin = pin;
      long pinnedTs = pin == null ? 0 : pin.ts();
      if (pin == null && !readsClock) {
        // Later writes must not keep a read waiting that is made again.
        asked.sharedTs =
            fetch != null && fetch.sharedTs >= 0 && fetch.basis.equals(verdict)
                ? fetch.sharedTs
                : sharedTs(verdict.tables);
      }
      long wantedTs = Math.max(state.token, asked.sharedTs);
      Read read =
          new Read(call, wantedTs, asked.maxStalenessNanos, pinnedTs, verdict.catalogVersion);
      long ownTs = state.token;
      long askedNanos = routing.nowNanos();
      SharedToken shared = client.admission.sharedToken();
      routing.backend.read(
          read.beside(own), () -> Math.max(ownTs, shared.forReadThatCame(askedNanos)), asked);
      fetch = asked;
    }
    fetch.isEarly &= isAhead;
    hasProvedCatalog = true;
    if (!(outcomeOf(fetch) instanceof ReadResult result)
        || (verdict.query.readsTables() && awaitsLogin())) {
      return null;
    }
    if (result.rest() != null) {
      // A later page could fail, when it is too late to pass the group through.
      fetch.abandon();
      throw Reasons.because("its result is too large for a site to hold");
    }
    requireVersion(result.catalogVersion());
    if (fetch.maxStalenessNanos != 0
        && mustBeFresh(verdict.served.tables())
        && !client.reads.isNoRetry(result.scanned())) {
      return read(verdict, arguments, own, request, index, /* isRetry= */ true);
    }
    if (pin != null && !pin.equals(new Fetch.Pin(result.history(), result.label()))) {
      throw Reasons.because("the site has lost its transaction's snapshot");
    }
    if (pin != null) {
      snapshot.onAnswered(pin);
    }
    if (verdict.shape.viewpoint().spansTime()) {
      relyOnSpanFrom(Objects.requireNonNull(fetch.call).nowMicros());
    }
    hold(result.rows().bytes().length);
    state.snapshot = result.label();
    state.raiseToken(result.label());
    state.answeredAt(result.source());
    if (result.source() != Source.NODE) {
      // Another node may be further on in the log.
      client.admission.sharedToken().onSeen(result.label(), routing.nowNanos());
    }
    return result.rows();
  }

  /** Counts a result that the run is to reply with. */
  void hold(long resultBytes) {
    if (bytes > MAX_BYTES) {
      throw Reasons.because("the results of its pipeline are too large to hold");
    }
    bytes += resultBytes;
  }

  /** Has the run wait for as long as the standby works, unless its client has had enough. */
  void awaitStandby() {
    if (impatience instanceof SessionStatements.Refusal) {
      throw impatience;
    }
    pending++;
  }

  /** Some time has to lie in the spans of all of a transaction's reads. */
  private void relyOnSpanFrom(long micros) {
    LatestStart earlier = state.latestStart;
    if (earlier == null) {
      state.latestStart = new LatestStart(micros + TimeSpan.MICROS, client.triedNanos());
    } else if (micros > earlier.micros() || micros + TimeSpan.MICROS < earlier.micros()) {
      throw Reasons.because("PostgreSQL's clock has jumped during its transaction");
    }
  }

  /** The rows of {@code tidemark.queries}, or null if they have not come. */
  @Nullable List<Figures> figures(WaitingMessage request, int index) {
    record Gathered(List<Figures> figures) {}
    Fetch<?> fetch = request.fetch(index);
    if (fetch == null) {
      Fetch<Gathered> asked = new Fetch<>(request, 0, 0);
      request.keep(index, asked);
      routing.tallies.gather(figures -> asked.succeed(new Gathered(figures)));
      fetch = asked;
    }
    pending += fetch.isDoneOr(wake) ? 0 : 1;
    return fetch.peek() instanceof Gathered gathered ? gathered.figures : null;
  }

  /**
   * PostgreSQL's time, no staler than the read may be and no earlier than any commit that the
   * session has seen. It is -1 while the run waits for the log.
   */
  private long nowMicros(WaitingMessage request) {
    LogSight sight = routing.backend.sight(0, state.stalenessNanos());
    if (sight != null && sight.isFloorProved() && sight.closedTs() < state.token) {
      awaitLog(state.token, request);
      return -1;
    }
    boolean isFresh =
        sight != null && sight.isFloorProved() && sight.microsSince(sight.floorTs()) != 0;
    long micros = sight != null && isFresh ? sight.microsSince(state.settledTs - 1) : 0;
    if (micros == 0 && isFresh && routing.leastTripNanos > CLOCK_WAIT_NANOS) {
      awaitOthers();
      return -1;
    }
    if (micros == 0) {
      throw Reasons.because(
          "it reads the clock, and the node has not had PostgreSQL's time lately");
    }
    return micros;
  }

  private boolean serves(Fetch<?> fetch, Object basis, long token) {
    return fetch.basis.equals(basis)
        && fetch.maxStalenessNanos <= state.stalenessNanos()
        && (fetch.token >= token
            || !(fetch.peek() instanceof ReadResult result)
            || result.label() >= token);
  }

  /** A group that described a query but ran none has yet to show that its catalog is fresh. */
  void endGroup(WaitingMessage last) {
    if (client.admission.isProvisional() && mayTokenCoverNewDefaults()) {
      awaitOthers();
      client.wakeSoon();
    }
    if (usesCatalog && !hasProvedCatalog) {
      Fetch<?> fetch = last.fetch(0);
      if (fetch == null || !serves(fetch, last, state.token) || fetch.token < state.token) {
        Fetch<Catalog> asked = new Fetch<>(last, state.token, state.stalenessNanos());
        last.keep(0, asked);
        routing.backend.catalog(
            routing.backend.standInFor(asked.token), asked.maxStalenessNanos, 0, asked);
        fetch = asked;
      }
      if (outcomeOf(fetch) instanceof Catalog fresh) {
        requireVersion(fresh.version());
      }
    }
    usesCatalog = false;
    hasProvedCatalog = false;
  }

  private boolean mayTokenCoverNewDefaults() {
    // A position of an unknown server is covered by a later proof, and not by the log's timestamps.
    return state.staleness.sinceNanos() != 0
        || (state.givenToken != 0
            && client.admission.mayLackChangeBefore(
                routing.catalogSinceNanos(state.givenToken, "")));
  }

  /** Has the run wait if the session's login has lapsed, since it may have been revoked. */
  boolean awaitsLogin() {
    boolean hasLapsed = client.admission.hasLapsed(routing.nowNanos());
    if (hasLapsed) {
      hasFallenBack |= impatience != null;
      awaitOthers();
    }
    return hasLapsed;
  }

  /** Has the run wait, as for another session's trip, and be tried again in a moment. */
  void awaitOthers() {
    if (impatience != null) {
      throw impatience;
    }
    awaitsOthers = true;
    pending++;
  }

  /** Has the run wait until the node's log has reached a timestamp. */
  void awaitLog(long ts, WaitingMessage request) {
    // The first place may hold the outcome of an earlier run's read.
    Fetch<?> fetch = request.fetch(1);
    if (fetch == null || fetch.token < ts) {
      Fetch<Catalog> asked = new Fetch<>(request, ts, state.stalenessNanos());
      request.keep(1, asked);
      routing.backend.catalog(ts, asked.maxStalenessNanos, 0, asked);
      fetch = asked;
    }
    if (outcomeOf(fetch) != null) {
      throw Reasons.because("the site's log is behind");
    }
  }

  /** The verdict rests on the rights and names in its catalog. */
  private void requireVersion(long version) {
    if (version != Objects.requireNonNull(catalog).version()) {
      // After a stall, home answers all waiting reads before its new catalog has come in the log.
      hasFallenBack |= routing.backend.catalogAt(version) == null;
      throw Reasons.because("the schema has just changed");
    }
  }

  private @Nullable Object outcomeOf(Fetch<?> fetch) {
    if (!fetch.isDoneOr(wake)) {
      if (impatience != null) {
        hasFallenBack = true;
        throw impatience;
      }
      pending++;
    }
    SqlException error = fetch.error();
    if (error == null) {
      return fetch.peek();
    }
    if (impatience instanceof SessionStatements.Refusal) {
      throw impatience;
    }
    // A site sheds to spare home, which passing through would not, unless the throttle paces it.
    boolean isShed = error.state().equals(SqlState.OVERLOADED);
    if (isShed && !routing.uplink.throttle.covers(routing.nowNanos())) {
      throw new SessionStatements.Refusal(error);
    }
    if (error.state().equals(SqlState.FEATURE_NOT_SUPPORTED)
        && fetch.basis instanceof Verdict verdict) {
      verdict.gaveUpNanos = routing.nowNanos() | 1;
      verdict.whyGaveUp = "as it ran in the site, " + error.getMessage();
      throw Reasons.because(verdict.whyGaveUp);
    }
    if (error.is(SqlState.TOO_SLOW) && fetch.basis instanceof Verdict verdict) {
      verdict.pace = routing.tallies.paceOf(verdict.shape.sql());
      verdict.pace.onTooSlow(Objects.requireNonNull(fetch.call), routing.nowNanos());
      throw error;
    }
    if (error.is(SqlState.MEETS_OWN_WRITE)) {
      throw Reasons.because(Objects.requireNonNull(error.getMessage()));
    }
    hasFallenBack = isShed || error.state().equals(SqlState.READ_REFUSED);
    // The message of an error in running it may quote a row.
    throw hasFallenBack
        ? error
        : Reasons.because("it failed in the site, with SQLSTATE " + error.state());
  }
}
