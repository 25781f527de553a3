package tidemark.client;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  private static final Pattern TIMESTAMP = Pattern.compile("[0-9]{1,18}|[0-8][0-9]{18}");
  private static final Pattern POSITION =
      Pattern.compile("\\p{XDigit}{1,8}/\\p{XDigit}{1,8}(@[0-9]{1,12}\\.[0-9]{6})?");

  /** A position on a server that no cache knows, which asks for all that is saved by now. */
  private static final String FRESH = "0/0@0.000000";

  private final AtomicLong timestamp;
  private final Set<Loan> loans = ConcurrentHashMap.newKeySet();
  private final @Nullable UserToken enclosing = CURRENT.get();

  /** Direct writers' tokens, which only a cache can compare, until a timestamp covers them. */
  private volatile List<String> positions;

  private volatile boolean wantsFresh;
  private volatile Runnable onRise = () -> {};

  UserToken(Collection<String> saved) {
    if (!saved.stream().allMatch(UserToken::isToken)) {
      throw new IllegalArgumentException("a Tidemark token is a decimal integer or a WAL position");
    }
    positions = saved.stream().filter(POSITION.asMatchPredicate()).toList();
    timestamp =
        new AtomicLong(
            saved.stream()
                .filter(TIMESTAMP.asMatchPredicate())
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0));
  }

  /**
   * Makes a token this thread's until it is closed.
   *
   * @param saved an earlier {@link #value}, or a direct writer's token; null or empty for a user
   *     who has none
   * @throws IllegalArgumentException if it is something else
   */
  public static UserToken open(@Nullable String saved) {
    return openAll(saved == null || saved.isEmpty() ? List.of() : List.of(saved));
  }

  /** As {@link #open}, for a user whose overlapping requests have each left a token. */
  public static UserToken openAll(Collection<String> saved) {
    UserToken token = new UserToken(saved);
    CURRENT.set(token);
    return token;
  }

  public static boolean isToken(String text) {
    return TIMESTAMP.matcher(text).matches() || POSITION.matcher(text).matches();
  }

  static @Nullable UserToken current() {
    return CURRENT.get();
  }

  /** What to save for the user's next request. It covers every statement that has ended. */
  public String value() {
    long seen = timestamp();
    List<String> left = positions;
    return left.isEmpty() ? Long.toString(seen) : left.get(0);
  }

  /**
   * Has the connections that are borrowed from now on see all that anyone has saved until now. Call
   * it before work that may write what it reads.
   */
  public void refresh() {
    wantsFresh = true;
  }

  /** Runs a task whenever a statement has raised it, on that statement's thread. */
  public void onRise(Runnable task) {
    onRise = task;
  }

  /** A statement may have gone round the wrappers, as one of the driver's {@code COPY} does. */
  long timestamp() {
    loans.forEach(Loan::noteToken);
    return timestamp.get();
  }

  List<String> positions() {
    return wantsFresh ? List.of(FRESH) : positions;
  }

  void add(Loan loan) {
    loans.add(loan);
  }

  void remove(Loan loan) {
    loans.remove(loan);
  }

  /**
   * @param seen what a statement has left on a connection that had been handed this token
   */
  void raise(long seen) {
    boolean rises = timestamp.getAndAccumulate(seen, Math::max) < seen || !positions.isEmpty();
    wantsFresh = false;
    positions = List.of();
    if (rises) {
      onRise.run();
    }
  }

  @Override
  public void close() {
    onRise = () -> {};
    CURRENT.set(enclosing);
  }
}
