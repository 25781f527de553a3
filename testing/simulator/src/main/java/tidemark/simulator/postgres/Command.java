package tidemark.simulator.postgres;

import java.util.List;

/**
 * The application's statements that change something. A write has a key, and a number that no other
 * write has.
 */
@SuppressWarnings("ImmutableEnumChecker") // A template does not change.
public enum Command {
  UPSERT("INSERT INTO @ (id, v) VALUES (#, #) ON CONFLICT (id) DO UPDATE SET v = excluded.v"),
  UPDATE("UPDATE @ SET v = # WHERE id = #"),
  DELETE("DELETE FROM @ WHERE id = # AND v <> #"),

  /** It updates t1, though it looks like a query of a built-in function. */
  WRITE_IN_FUNCTION("SELECT reverse(#, #)"),

  /** It sets the tenant, though it is declared stable. */
  BECOME("SELECT become(#)"),

  LOCK("SELECT take_lock(#)"),
  UNLOCK("SELECT pg_advisory_unlock_all()"),

  /** It gives the number of the session's advisory lock, or 0. */
  SHOW_LOCK("SELECT held_lock()");

  public final Template template;

  Command(String text) {
    template = new Template(text);
  }

  /** A write's numbers, in the order of its text. */
  public List<Integer> arrange(int key, int write) {
    return this == UPDATE ? List.of(write, key) : List.of(key, write);
  }
}
