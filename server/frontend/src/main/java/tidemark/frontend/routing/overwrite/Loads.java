package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.session.RoutedSession;

/** The {@link Load}s of a session's open transaction that are not known to be fresh. */
final class Loads {
  private static final int MAX_LOADS = 2_048;
  private static final long MAX_BYTES = 16 << 20;

  /** Each takes a connection of the pool's. The others wait for a place, or for the log. */
  private static final int MAX_ASIDES = 4;

  private static final long POLL_NANOS = 20 * Scheduler.MILLIS;
  private static final long MAX_POLL_NANOS = 500 * Scheduler.MILLIS;

  private final RoutedSession client;
  private final List<Load> all = new ArrayList<>(0);

  /** The one among them that stands for those which found no room. */
  private @Nullable Load overflow;

  private long count;
  private long bytes;
  private boolean willPoll;

  Loads(RoutedSession client) {
    this.client = client;
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** Of all that the session has made. */
  long count() {
    return count;
  }

  long heldBytes() {
    return bytes;
  }

  List<Load> all() {
    return all;
  }

  void add(Given given) {
    Load load = new Load(client, given, count++);
    if (all.size() < MAX_LOADS && bytes + Load.bytesOf(given) <= MAX_BYTES) {
      all.add(load);
      bytes += Load.bytesOf(given);
      if (client.routing.loadShapes.expectsWrite(client.admission, given.shape())
          && countAsides() < MAX_ASIDES) {
        load.maybeAskPostgres();
      }
    } else {
      all.remove(overflow);
      overflow = (overflow == null || overflow.isFresh() ? load : overflow).mergedWith(given);
      all.add(overflow);
    }
    pollLater(POLL_NANOS);
  }

  /** Gives whether an overwrite may undo anything that one of them has missed. */
  boolean want(Overwrite overwrite) {
    boolean mayUndo = false;
    for (Load load : all) {
      if (load.missed().stream().anyMatch(overwrite::undoes)) {
        mayUndo = true;
        if (!load.isWanted) {
          load.isWanted = true;
          client.routing.loadShapes.onOverwritten(client.admission, load.shape);
        }
      }
    }
    return mayUndo;
  }

  /** Takes each second look that can be taken now. */
  void look() {
    for (int i = 0; i < all.size() && all.get(i).maybeAskSite(); ) {
      i++;
    }
    long asides = countAsides();
    for (Load load : all) {
      if (load.isWanted && !load.isAskingPostgres() && asides < MAX_ASIDES) {
        load.maybeAskPostgres();
        asides += load.isAskingPostgres() ? 1 : 0;
      }
    }
  }

  private long countAsides() {
    return all.stream().filter(Load::isAskingPostgres).count();
  }

  private void pollLater(long nanos) {
    if (!willPoll) {
      willPoll = true;
      var _ = client.routing.loop.schedule(this::poll, nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** The log tells nobody when it has moved. */
  private void poll() {
    willPoll = false;
    look();
    all.removeIf(Load::isFresh);
    overflow = overflow != null && overflow.isFresh() ? null : overflow;
    bytes = all.stream().mapToLong(Load::heldBytes).sum();
    all.stream()
        .filter(load -> !load.isSettled())
        .mapToLong(Load::ageNanos)
        .min()
        .ifPresent(age -> pollLater(Math.clamp(age / 16, POLL_NANOS, MAX_POLL_NANOS)));
  }

  void clear() {
    all.forEach(Load::close);
    all.clear();
    overflow = null;
    bytes = 0;
  }
}
