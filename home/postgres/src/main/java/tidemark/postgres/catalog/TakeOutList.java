package tidemark.postgres.catalog;

import java.util.List;
import java.util.Set;
import tidemark.sql.catalog.TakenOut;

/** A home node's list of what is taken out, as its mirror uses it. Any thread may call it. */
public interface TakeOutList {
  TakeOutList EMPTY = new TakeOutList() {};

  /**
   * What is out just now.
   *
   * @param relations the ids of those that its patterns have ever named
   */
  record Standing(TakenOut takenOut, Set<Long> relations) {
    public static final Standing NOTHING = new Standing(TakenOut.NOTHING, Set.of());
  }

  default Standing standing() {
    return Standing.NOTHING;
  }

  /** Keeps these relations out, whatever they come to be called, until the pattern is put back. */
  default void onNamed(String pattern, List<Long> relations) {}

  /** The text to leave in PostgreSQL; empty if nothing is out. */
  default String copy() {
    return "";
  }

  /** Takes out what such a text has, unless it has been put back since. */
  default void onCopy(String text) {}
}
