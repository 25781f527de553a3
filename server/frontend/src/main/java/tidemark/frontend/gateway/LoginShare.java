package tidemark.frontend.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** One session's share in a login that PostgreSQL has accepted. It is for that session's loop. */
public final class LoginShare {
  final Runnable onEnd;
  private final Admissions.Known known;

  private final SharedToken sharedToken;

  private long answeredNanos = -Scheduler.SECONDS;

  /** When it last had something passed through, or tried to. */
  private long leftNanos = 1;

  private boolean hasWritten;

  /** What it waits for PostgreSQL with, if anything. */
  private Note.@Nullable Need away;

  LoginShare(Admissions.Known known, SharedToken sharedToken, Runnable onEnd) {
    this.sharedToken = sharedToken;
    this.known = known;
    this.onEnd = onEnd;
  }

  public PostgresLogin login() {
    return known.login;
  }

  public SharedToken sharedToken() {
    return sharedToken;
  }

  /** The newest. It is the same object for as long as nothing in it changes. */
  public Profile profile() {
    return Objects.requireNonNull(known.profile);
  }

  /** Why PostgreSQL no longer takes the login, or null while it does. */
  public @Nullable SqlException whyEnded() {
    return known.refusal;
  }

  /** The site has answered the session itself, at about this time. */
  public void onAnswered(long nanos) {
    answeredNanos = nanos;
    known.occupancy.onAnswered(nanos);
  }

  /**
   * Counts it as waiting for PostgreSQL, and gives whether it may. A connection that has carried
   * nothing lately but reads that fall back, and never a write, has nobody to be kept free for.
   */
  boolean goAway(Note.Need need, long nowNanos) {
    Occupancy occupancy = known.occupancy;
    boolean getsAnswers =
        leftNanos - answeredNanos <= Scheduler.SECONDS && occupancy.hasAnswers(nowNanos);
    hasWritten |= need == Note.Need.WRITE;
    leftNanos = nowNanos;
    comeBack();
    away = need;
    occupancy.count(need == Note.Need.FALLBACK, 1);
    return need != Note.Need.FALLBACK
        || !(getsAnswers || hasWritten)
        || !occupancy.isCrowded(known.sessions.size());
  }

  public void comeBack() {
    if (away != null) {
      known.occupancy.count(away == Note.Need.FALLBACK, -1);
      away = null;
    }
  }

  public void leave() {
    known.leave(this);
  }
}
