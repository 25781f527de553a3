package tidemark.client;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /**
   * What a connection has to be handed.
   *
   * @param positions direct writers' tokens, which only a cache can compare
   * @param refreshes how often {@link #refresh} has been called
   */
  record Demand(long timestamp, List<String> positions, long refreshes) {}

  private final Set<Loan> loans = ConcurrentHashMap.newKeySet();
  private final @Nullable UserToken enclosing = CURRENT.get();
  private long timestamp;

  /** Those that it was opened with, until the timestamp covers them. */
  private List<String> positions;

  private long refreshes;
  private long coveredRefreshes;
  private volatile Runnable onRise = () -> {};

  UserToken(Collection<String> saved) {
    if (!saved.stream().allMatch(UserToken::isToken)) {
      throw new IllegalArgumentException("a Tidemark token is a decimal integer or a WAL position");
    }
    positions = saved.stream().filter(POSITION.asMatchPredicate()).distinct().toList();
    timestamp =
        saved.stream()
            .filter(TIMESTAMP.asMatchPredicate())
            .mapToLong(Long::parseLong)
            .max()
            .orElse(0);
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

  /**
   * What to save for the user's next request. It covers all that the token was opened with, and
   * every statement that has ended.
   */
  public String value() {
    loans.forEach(Loan::noteToken);
    synchronized (this) {
      if (positions.isEmpty()) {
        return Long.toString(timestamp);
      }
      return positions.size() == 1 && timestamp == 0 ? positions.get(0) : FRESH;
    }
  }

  /**
   * Has the user's statements from now on see all that anyone has saved until now. Call it before
   * work that may write what it reads.
   */
  public synchronized void refresh() {
    refreshes++;
  }

  /** Runs a task whenever a statement has raised it, on that statement's thread. */
  public void onRise(Runnable task) {
    onRise = task;
  }

  /** A statement may have gone round the wrappers, as one of the driver's {@code COPY} does. */
  Demand demand() {
    loans.forEach(Loan::noteToken);
    synchronized (this) {
      return new Demand(
          timestamp, coveredRefreshes < refreshes ? List.of(FRESH) : positions, refreshes);
    }
  }

  void add(Loan loan) {
    loans.add(loan);
  }

  void remove(Loan loan) {
    loans.remove(loan);
  }

  /**
   * @param seen a connection's token
   * @param covered a demand that it is known to cover
   */
  void raise(long seen, @Nullable Demand covered) {
    boolean rises;
    synchronized (this) {
      rises = timestamp < seen || (covered != null && !positions.isEmpty());
      timestamp = Math.max(timestamp, seen);
      if (covered != null) {
        positions = List.of();
        coveredRefreshes = Math.max(coveredRefreshes, covered.refreshes());
      }
    }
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
