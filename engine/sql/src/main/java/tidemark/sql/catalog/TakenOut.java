package tidemark.sql.catalog;

import java.util.Set;

/**
 * What administrators have taken out of the sites.
 *
 * @param tables patterns for the names of tables and views
 * @param statements their keys, which leave out their values
 */
public record TakenOut(Set<String> tables, Set<String> statements) {
  public static final TakenOut NOTHING = new TakenOut(Set.of(), Set.of());

  /** Why such a table or statement is passed through. */
  public static final String REASON = "an administrator has taken it out";
}
