package tidemark.session.base;

import io.netty.util.concurrent.EventExecutor;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;
import tidemark.passthrough.tunnel.ServerHistory;
import tidemark.session.kept.Footprints;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.queries.Tallies;
import tidemark.session.requests.LoopShare;
import tidemark.session.requests.Precedents;
import tidemark.session.saves.ReadSweep;
import tidemark.session.saves.SharedReads;
import tidemark.session.state.State;
import tidemark.session.uplink.Uplink;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Origin;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.GivenToken;

/** What the sessions of one event loop share in front of PostgreSQL. */
public final class Routing extends LoopShare {
  private record Redefinition(UUID history, long ts) {}

  public final EventExecutor loop;
  public final Uplink uplink;
  public final LongAdder passedReads;
  public final LongAdder passedOthers;
  public final LongAdder refusedReads;
  public final LongAdder slowLogins;
  public final Audits audits;
  public final KeptAnswers kept;
  public final ExportedSnapshots exported;
  public final ReadSweep sweep;
  public final Verdicts verdicts = new Verdicts(formats);
  public final Precedents precedents = new Precedents();
  public final Footprints footprints = new Footprints(verdicts);
  public final InferredTypes inferredTypes = new InferredTypes(this);
  public final RandomGenerator random;
  public final Pause pause = new Pause();

  public SiteSessions sessions = SiteSessions.NONE;

  /** Null unless the site has a standby. */
  public @Nullable StandbyUse standby;

  private @Nullable Targets targets;
  private @Nullable Redefinition lastRedefinition;
  private long catalogSeenNanos;

  /** False for a rehearsal that has no timers, and never writes. */
  public boolean checksReads = true;

  /** The least time in which PostgreSQL has answered a group. */
  public long leastTripNanos = Long.MAX_VALUE;

  public Routing(
      EventExecutor loop,
      Backend backend,
      Uplink uplink,
      Tallies tallies,
      Metrics metrics,
      Audits audits,
      KeptAnswers kept,
      ExportedSnapshots exported,
      SharedReads sharedReads,
      RandomGenerator random) {
    super(backend, tallies);
    this.random = random;
    this.loop = loop;
    this.uplink = uplink;
    String name = "tidemark_passed_through_total";
    String help = "Queries and Executes that were sent to PostgreSQL";
    passedReads = metrics.counter(name, help, "kind", "read");
    passedOthers = metrics.counter(name, help, "kind", "other");
    refusedReads =
        metrics.counter(
            "tidemark_reads_refused_total", "Reads refused as not provably fresh, or shed");
    slowLogins =
        metrics.counter(
            "tidemark_slow_logins_total",
            "Logins that waited for home, and that tidemark.login_staleness can spare that");
    this.audits = audits;
    this.kept = kept;
    this.exported = exported;
    sweep = new ReadSweep(loop, backend, uplink::nowNanos, sharedReads);
  }

  /** For a rehearsal, which counts nothing and keeps nothing. */
  public static Routing rehearsalUplink(EventExecutor loop, Backend backend, Uplink uplink) {
    return new Routing(
        loop,
        backend,
        uplink,
        Tallies.alone(),
        Metrics.NONE,
        new Audits(0, Metrics.NONE),
        new KeptAnswers(0, Metrics.NONE),
        new ExportedSnapshots(),
        new SharedReads(),
        new SplittableRandom(0));
  }

  public Uplink uplink() {
    return uplink;
  }

  /** The uplink's clock, by which the writes in a shared token age too. */
  @Override
  public long nowNanos() {
    return uplink.nowNanos();
  }

  public Uplink.Mode mode() {
    return uplink.mode();
  }

  /** The database that Tidemark follows; null until the node knows. */
  public @Nullable String database() {
    Origin origin = origin();
    return origin == null ? null : origin.database();
  }

  public @Nullable Origin origin() {
    Catalog catalog = backend.catalogAt(0);
    return catalog == null ? null : catalog.origin();
  }

  /** A decimal timestamp or a position of PostgreSQL's log. Throws 22023 if it is neither. */
  public long parseToken(String text, State session) {
    return resolve(GivenToken.parse(text), text, session);
  }

  /** Whether it is a position of which only home can make a token that holds elsewhere too. */
  public boolean isUnplaced(String token) {
    try {
      return GivenToken.isOfUnknownServer(GivenToken.parse(token), token, origin());
    } catch (SqlException malformed) {
      return false;
    }
  }

  /**
   * A position may be of another server than the one that the site knows, unless it names that one.
   * But its write was confirmed before now, so any later proof covers it.
   *
   * @param text in which the token was given
   */
  public long resolve(long givenToken, String text, State session) {
    Origin origin = GivenToken.isPosition(givenToken) ? origin() : null;
    if (GivenToken.isOfUnknownServer(givenToken, text, origin) || mayHaveLowerOffset(givenToken)) {
      session.demandProofFromNow();
    }
    return GivenToken.resolve(givenToken, text, origin);
  }

  /**
   * A cluster of an old release agrees on no offset, so its newest token can seem long covered.
   * Offsets differ by whole leaps.
   */
  private boolean mayHaveLowerOffset(long givenToken) {
    if (givenToken == 0 || GivenToken.isPosition(givenToken)) {
      return false;
    }
    ServerHistory bearings = uplink().bearings();
    return bearings.isShared()
        && givenToken < Math.max(bearings.offset(), bearings.highestTs()) - Origin.LEAP / 2;
  }

  /**
   * A time before which every change of the catalog, or of a role's defaults, that a token covers
   * had been confirmed.
   *
   * @param text in which the token was given
   */
  public long catalogSinceNanos(long given, String text) {
    LogSight sight = backend.sight(0, State.Staleness.DEFAULT.limitNanos());
    Origin origin = sight == null ? null : sight.catalog().origin();
    if (sight == null
        || GivenToken.isOfUnknownServer(given, text, origin)
        || GivenToken.resolve(given, text, origin) > sight.closedTs()) {
      return nowNanos();
    }
    Redefinition last = new Redefinition(sight.history(), sight.redefinedTs());
    if (!last.equals(lastRedefinition)) {
      lastRedefinition = last;
      catalogSeenNanos = nowNanos();
    }
    return catalogSeenNanos;
  }

  /** Of the newest catalog; null if the log has not reached this timestamp. */
  public @Nullable Targets targetsAt(long ts) {
    Catalog catalog = backend.catalogAt(ts);
    return catalog == null ? null : targetsOf(catalog);
  }

  public Targets targetsOf(Catalog catalog) {
    if (targets == null || targets.catalog().version() != catalog.version()) {
      targets = new Targets(catalog);
    }
    return targets;
  }
}
