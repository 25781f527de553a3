package tidemark.pgclient.passwords;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.PostgresLogin;

/**
 * The logins whose passwords PostgreSQL takes in clear, as it does when another service checks
 * them. Each client may have a short-lived token of its own. So those that differ only in the
 * password share their connections, and a new one is made with the newest token.
 */
public final class ExternalLogins {
  private static final int MAX_LOGINS = 10_000;
  private static final int MAX_TOKENS = 8;

  /** By when the sites have had their logins tried by a home that is new to them. */
  private static final long GATHERING_NANOS = 5 * Scheduler.SECONDS;

  /** By the login without a password, those that have not been refused yet. The newest is last. */
  private final Cache<PostgresLogin, SequencedSet<PostgresLogin>> tokens =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_LOGINS).build();

  /** By the login without a password, since when none of its tokens has been known. */
  private final Cache<PostgresLogin, Long> gathering =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_LOGINS).build();

  /** A session's own token has expired. A home that has only just started may know no other yet. */
  public void onExpired(PostgresLogin login, long nowNanos) {
    if (!has(login)) {
      tokens.put(bare(login), new LinkedHashSet<>());
      gathering.put(bare(login), nowNanos);
    }
    onRefused(login);
  }

  /** Whether a good token may be about to come, though it has none. */
  public boolean expectsToken(PostgresLogin login, long nowNanos) {
    Long sinceNanos = gathering.getIfPresent(bare(login));
    return sinceNanos != null && nowNanos - sinceNanos < GATHERING_NANOS;
  }

  public void onAccepted(PostgresLogin login, boolean wasInClear) {
    if (wasInClear) {
      SequencedSet<PostgresLogin> good = tokens.get(bare(login), _ -> new LinkedHashSet<>());
      if (good.add(login) && good.size() > MAX_TOKENS) {
        good.removeFirst();
      }
    } else {
      tokens.invalidate(bare(login));
    }
  }

  public void onRefused(PostgresLogin login) {
    SequencedSet<PostgresLogin> good = tokensOf(login);
    if (good != null) {
      good.remove(login);
    }
  }

  public boolean has(PostgresLogin login) {
    return tokensOf(login) != null;
  }

  /** Whether this very token has been accepted, and not refused since. */
  public boolean knowsToken(PostgresLogin login) {
    SequencedSet<PostgresLogin> good = tokensOf(login);
    return good != null && good.contains(login);
  }

  /** Whether sessions with these logins may use each other's connections. */
  public boolean areAlike(PostgresLogin one, PostgresLogin other) {
    return one.equals(other)
        || (one.user().equals(other.user()) && bare(one).equals(bare(other)) && has(one));
  }

  /** What to connect with for a session's login. Null if every token has expired. */
  public @Nullable PostgresLogin newestFor(PostgresLogin login) {
    SequencedSet<PostgresLogin> good = tokensOf(login);
    return good == null ? login : good.isEmpty() ? null : good.getLast();
  }

  private @Nullable SequencedSet<PostgresLogin> tokensOf(PostgresLogin login) {
    return tokens.estimatedSize() == 0 ? null : tokens.getIfPresent(bare(login));
  }

  private static PostgresLogin bare(PostgresLogin login) {
    return new PostgresLogin(login.user(), login.database(), "", login.parameters());
  }
}
