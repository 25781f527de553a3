package tidemark.passthrough.wire;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that PostgreSQL has yet to answer, each with a remark of its sender's. It follows
 * the protocol's rule that an error in an extended query skips all up to the next Sync.
 */
public final class Awaited<T> {
  /** A request, by its message's type. */
  public record Request<T>(char type, T remark) {
    /** Whether a ReadyForQuery answers it. */
    public boolean endsGroup() {
      return Awaited.endsGroup(type);
    }
  }

  private final ArrayDeque<Request<T>> requests = new ArrayDeque<>();
  private final Consumer<Request<T>> onFailed;
  private final Consumer<Request<T>> onSkipped;
  private boolean skips;
  private long addedCount;

  /**
   * Starts with none.
   *
   * @param onFailed told of each part of an extended query that fails or is skipped
   */
  public Awaited(Consumer<Request<T>> onFailed) {
    this(onFailed, onFailed);
  }

  /** With those that are skipped told apart. */
  public Awaited(Consumer<Request<T>> onFailed, Consumer<Request<T>> onSkipped) {
    this.onFailed = onFailed;
    this.onSkipped = onSkipped;
  }

  public static boolean endsGroup(char type) {
    return type == 'S' || type == 'Q' || type == 'F';
  }

  public void add(char type, T remark) {
    Request<T> request = new Request<>(type, remark);
    skips &= type != 'S';
    if (skips) {
      onSkipped.accept(request);
    } else {
      requests.add(request);
      addedCount++;
    }
  }

  /** How many requests it has ever awaited. */
  public long addedCount() {
    return addedCount;
  }

  /** How many of those it awaits no longer. */
  public long endedCount() {
    return addedCount - requests.size();
  }

  public boolean isEmpty() {
    return requests.isEmpty();
  }

  public List<T> remarks() {
    return requests.stream().map(Request::remark).toList();
  }

  public boolean anyMatch(Predicate<Request<T>> test) {
    return requests.stream().anyMatch(test);
  }

  /** Whether anything follows the group that is being answered. */
  public boolean hasLaterGroup() {
    return requests.stream()
        .dropWhile(request -> !request.endsGroup())
        .skip(1)
        .findAny()
        .isPresent();
  }

  public void clear() {
    requests.clear();
    skips = false;
  }

  /** Whether PostgreSQL will ignore whatever is sent before a Sync. */
  public boolean skips() {
    return skips;
  }

  public @Nullable Request<T> first() {
    return requests.peek();
  }

  public @Nullable Request<T> first(Predicate<Request<T>> test) {
    return requests.stream().filter(test).findFirst().orElse(null);
  }

  /** Gives the request that a reply belongs to, and forgets it if that was its last reply. */
  public @Nullable Request<T> onReply(char type) {
    Request<T> request = requests.peek();
    if (request == null) {
      return null;
    }
    if (type == 'E' && !request.endsGroup()) {
      onFailed.accept(requests.remove());
      while (!requests.isEmpty() && requests.peek().type != 'S') {
        onSkipped.accept(requests.remove());
      }
      skips = requests.isEmpty();
    } else if (lastReplies(request.type).indexOf(type) >= 0) {
      requests.remove();
    }
    return request;
  }

  /** For one that gets no reply, and so fails nothing that follows it. */
  public void forgetFirst() {
    requests.remove();
  }

  /** PostgreSQL ignores a Sync in the middle of a {@code COPY}. */
  public void forgetFirstSync() {
    for (Iterator<Request<T>> rest = requests.iterator(); rest.hasNext(); ) {
      if (rest.next().type == 'S') {
        rest.remove();
        return;
      }
    }
  }

  private static String lastReplies(char request) {
    return switch (request) {
      case 'P' -> "1";
      case 'B' -> "2";
      case 'C' -> "3";
      case 'D' -> "Tn";
      case 'E' -> "CIs";
      default -> "Z";
    };
  }
}
