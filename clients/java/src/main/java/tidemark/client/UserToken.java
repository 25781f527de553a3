package tidemark.client;

import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The highest timestamp that one user has seen. While it is open, the connections that its thread
 * borrows from a {@link TokenDataSource} read at or above it, and raise it.
 *
 * <pre>{@code
 * try (UserToken token = UserToken.open(cookie)) {
 *   bookings.add(booking);
 *   cookie = token.value();
 * }
 * }</pre>
 */
public final class UserToken implements AutoCloseable {
  private static final ThreadLocal<@Nullable UserToken> CURRENT = new ThreadLocal<>();
  private static final Pattern TIMESTAMP = Pattern.compile("[0-9]{1,18}");

  private final AtomicLong timestamp;
  private final @Nullable UserToken enclosing = CURRENT.get();

  private UserToken(long timestamp) {
    this.timestamp = new AtomicLong(timestamp);
  }

  /**
   * Makes a token this thread's until it is closed.
   *
   * @param saved an earlier {@link #value}; null or empty for a user who has none
   * @throws IllegalArgumentException if it is something else
   */
  public static UserToken open(@Nullable String saved) {
    long timestamp = 0;
    if (saved != null && !saved.isEmpty()) {
      if (!TIMESTAMP.matcher(saved).matches()) {
        throw new IllegalArgumentException("a Tidemark token is a decimal integer");
      }
      timestamp = Long.parseLong(saved);
    }
    UserToken token = new UserToken(timestamp);
    CURRENT.set(token);
    return token;
  }

  static @Nullable UserToken current() {
    return CURRENT.get();
  }

  /** What to save for the user's next request. It covers every statement that has ended. */
  public String value() {
    return Long.toString(timestamp.get());
  }

  void raise(long seen) {
    timestamp.accumulateAndGet(seen, Math::max);
  }

  @Override
  public void close() {
    CURRENT.set(enclosing);
  }
}
