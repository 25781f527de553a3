package tidemark.frontend.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** One session's share in a login that PostgreSQL has accepted. Safe for any thread. */
public final class LoginShare {
  final Runnable onEnd;
  private final Admissions.Known known;

  private final SharedToken sharedToken;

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

  public void leave() {
    known.leave(this);
  }
}
