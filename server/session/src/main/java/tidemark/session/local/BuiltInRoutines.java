package tidemark.session.local;

import java.util.HashSet;
import java.util.Set;
import tidemark.session.text.Reasons;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Origin;
import tidemark.sql.syntax.Lexemes;

/**
 * A query about the session is planned without the catalog, so that a cut-off site still answers
 * it. This holds against the catalog whatever else such a query calls, since the database may have
 * withdrawn that, or have its own.
 */
final class BuiltInRoutines {
  /** Only its argument tells whether a call of these functions is Tidemark's. */
  private static final Set<String> OF_SESSION =
      Set.of(
          "current_setting",
          "set_config",
          "use_token",
          "select",
          "cast",
          "coalesce",
          "(",
          ")",
          ",",
          ".",
          "::");

  private BuiltInRoutines() {}

  static void requireIn(String sql, Verdicts.View view, LocalReads reads) {
    Set<String> names = new HashSet<>(Lexemes.of(sql).routineNames());
    names.removeAll(OF_SESSION);
    for (String name : names) {
      require(name, view, reads);
    }
  }

  static void require(String routine, Verdicts.View view, LocalReads reads) {
    Origin origin = reads.freshCatalog().origin();
    if (origin == null) {
      throw Reasons.because("the site has no catalog yet");
    }
    Set<String> searched = new HashSet<>(view.searchPath());
    searched.add("pg_catalog");
    for (String name : searched) {
      Schema schema = origin.definitions().schemas().get(name);
      if (schema != null && schema.routines().contains(routine)) {
        throw Reasons.because("it may use the database's own " + name + "." + routine);
      }
    }
  }
}
