package tidemark.client;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets a thread that serves no user, such as a background job's, read its own writes. */
final class ThreadTokens {
  /** After 2 s every read reflects a write anyway, and a restore may have made the token void. */
  private static final long LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Own {
    final UserToken token = new UserToken(List.of());
    volatile long roseNanos = System.nanoTime();

    Own() {
      token.onRise(() -> roseNanos = System.nanoTime());
    }

    boolean hasExpired() {
      return token.demand().timestamp() != 0 && System.nanoTime() - roseNanos > LIFETIME_NANOS;
    }
  }

  @SuppressWarnings("ThreadLocalUsage") // One database's tokens mean nothing to another.
  private final ThreadLocal<@Nullable Own> owns = new ThreadLocal<>();

  /** The thread's open {@link UserToken}, or else one of its own. */
  UserToken current() {
    UserToken open = UserToken.current();
    if (open != null) {
      return open;
    }
    Own own = owns.get();
    if (own == null || own.hasExpired()) {
      own = new Own();
      owns.set(own);
    }
    return own.token;
  }
}
