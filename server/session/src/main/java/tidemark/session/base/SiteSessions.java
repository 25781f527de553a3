package tidemark.session.base;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of all the site's nodes, by the process ids that their clients were given. Its
 * callbacks run on any thread, within a second.
 */
public interface SiteSessions {
  /**
   * It is above any id that Linux gives a process. A client may hand its id to PostgreSQL, or take
   * a notification with that id for its own, so it must not be one of PostgreSQL's.
   */
  int FIRST_PROCESS_ID = 1 << 30;

  SiteSessions NONE = (_, then) -> then.accept(null);

  enum Signal {
    CANCEL,
    TERMINATE
  }

  /** One session, and never a later one that has its id. */
  interface Target {
    /** The role as which it has logged in. */
    String role();

    /** Runs {@code then} once the signal has had its effect, or cannot be delivered. */
    void send(Signal signal, Runnable then);
  }

  /** Gives null unless exactly one session is known to have that id. */
  void find(int processId, Consumer<@Nullable Target> then);
}
