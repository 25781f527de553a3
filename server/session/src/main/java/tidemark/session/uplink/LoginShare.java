package tidemark.session.uplink;

import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.TriggerRun;

/** One session's share in a login that PostgreSQL has accepted. It is for that session's loop. */
public final class LoginShare {
  /** What one try of the login has found. */
  public record Start(Profile profile, TriggerRun run) {}

  /** So few sessions of a login keep to one gateway, where they share its connections. */
  private static final int FEW = 4;

  final long admittedNanos;
  private final int route;
  private final Runnable wake;
  private volatile @Nullable SqlException refusal;

  /** Why the exact login that went on beside it has not confirmed it. */
  private volatile @Nullable SqlException doubt;

  /** As of when its defaults are known, while it is provisional; otherwise 0. */
  private volatile long provisionalAsOfNanos;

  private final Admissions.Known known;

  private final SharedToken sharedToken;
  private final FallbackThrottle throttle;

  private long answeredNanos = -Scheduler.SECONDS;

  /** When it last had something passed through, or tried to. */
  private long leftNanos = 1;

  private boolean hasWritten;
  private Note.Readers readers = Note.Readers.NONE;

  /** What it waits for PostgreSQL with, if anything. */
  private Note.@Nullable Need away;

  LoginShare(
      Admissions.Known known,
      SharedToken sharedToken,
      FallbackThrottle throttle,
      Runnable wake,
      long admittedNanos) {
    route = known.sessions.size() < FEW ? SiteEnd.LEADERS_ROUTE : known.nextRoute();
    this.throttle = throttle;
    this.admittedNanos = admittedNanos;
    this.sharedToken = sharedToken;
    this.known = known;
    this.wake = wake;
  }

  public PostgresLogin login() {
    return known.login;
  }

  /** See {@link Note.Admitted#ticket}. */
  public byte[] ticket() {
    return known.ticket;
  }

  public SharedToken sharedToken() {
    return sharedToken;
  }

  /** The newest. It is the same object for as long as nothing in it changes. */
  public Profile profile() {
    return Objects.requireNonNull(known.profile);
  }

  /** That of the newest try. */
  public Start sharedStart() {
    // Read in this order, the run is no older than the profile.
    return new Start(profile(), known.run);
  }

  /** Whether its shared token has seen a write, which the bound on staleness may not cover yet. */
  public boolean hasRoleJustWritten(long nowNanos) {
    return sharedToken.forReads(nowNanos) != 0;
  }

  /** What a login trigger sets anew each time, such as a visit's id, takes a try of its own. */
  public void findOwnStart(Executor loop, Reply<Start> reply) {
    // Read in this order, a profile that is the first to differ comes with that news.
    Start shared = sharedStart();
    if (known.presetVaries && !shared.profile.pinsAtLogin()) {
      known.tryAlone(loop, reply);
    } else {
      reply.succeed(shared);
    }
  }

  /** Why PostgreSQL no longer takes the login, or null while it does. */
  public @Nullable SqlException whyRefused() {
    return refusal;
  }

  /** The same, or why it cannot go on unless home confirms it. */
  public @Nullable SqlException whyEnded() {
    return refusal == null && isProvisional() ? doubt : refusal;
  }

  /** On the uplink's thread. */
  void endIfProvisional(String why) {
    doubt = new SqlException("57P01", why);
    wake.run();
  }

  /** On the uplink's thread. */
  void end(SqlException reason) {
    refusal = reason;
    wake.run();
  }

  /** Whether it was let in on older news, and no look since it came has confirmed that yet. */
  public boolean isProvisional() {
    return provisionalAsOfNanos != 0;
  }

  /** Whether it is provisional, and may lack a change of its defaults from before some time. */
  public boolean mayLackChangeBefore(long nanos) {
    long asOfNanos = provisionalAsOfNanos;
    return asOfNanos != 0 && nanos - asOfNanos > 0;
  }

  /** Whether its login is of a kind that {@code tidemark.login_staleness} can spare a trip. */
  public boolean mayBeProvisional() {
    return known.mayBeProvisional();
  }

  void beginProvisionally(long asOfNanos) {
    provisionalAsOfNanos = (asOfNanos - 1) | 1;
  }

  public void confirm() {
    provisionalAsOfNanos = 0;
    wake.run();
  }

  /** Whether it is too long since PostgreSQL was known to take the login. It is then tried. */
  public boolean hasLapsed(long nowNanos) {
    return known.hasLapsed(nowNanos);
  }

  /** On the uplink's thread. */
  boolean mayBorrow() {
    return refusal == null && known.mayBorrow();
  }

  /** Which gateway it goes to. That one has what it has left behind, such as {@code lastval()}. */
  int route() {
    return known.suitsAnyGateway ? route : SiteEnd.LEADERS_ROUTE;
  }

  /** The site has answered the session itself, at about this time. */
  public void onAnswered(long nanos) {
    answeredNanos = nanos;
    known.occupancy.onAnswered(nanos);
  }

  /** As they were when it last left. */
  public Note.Readers readers() {
    return readers;
  }

  /** Counts it as waiting for PostgreSQL. */
  void goAway(Note.Need need, long nowNanos) {
    comeBack();
    readers =
        crowds(need == Note.Need.FALLBACK, nowNanos)
            ? Note.Readers.CROWDED
            : known.occupancy.hasAnswers(nowNanos) ? Note.Readers.SOME : Note.Readers.NONE;
    hasWritten |= need == Note.Need.WRITE;
    leftNanos = nowNanos;
    away = need;
    count(1);
  }

  /**
   * A connection that has carried nothing lately but its own kind has nobody to be kept free for.
   */
  boolean crowds(boolean fallsBack, long nowNanos) {
    Occupancy occupancy = known.occupancy;
    boolean getsAnswers =
        leftNanos - answeredNanos <= Scheduler.SECONDS && occupancy.hasAnswers(nowNanos);
    return (getsAnswers || (fallsBack && hasWritten))
        && occupancy.isCrowded(fallsBack, known.sessions.size());
  }

  public void comeBack() {
    if (away != null) {
      count(-1);
      away = null;
    }
  }

  private void count(int change) {
    known.occupancy.count(away == Note.Need.FALLBACK, change);
    if (away == Note.Need.FALLBACK) {
      throttle.count(change);
    }
  }

  public void leave() {
    known.leave(this);
  }
}
