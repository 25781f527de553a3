package tidemark.sql.footprint;

import java.util.Set;
import java.util.regex.Pattern;
import tidemark.sql.syntax.Mentions.Name;

/**
 * The part of PostgreSQL's catalog in which the log tells of every change, so that an answer about
 * it can be kept. Comments, dependencies, statistics and what belongs to a session are not in it.
 */
final class WatchedCatalog {
  private static final Set<String> RELATIONS =
      words(
          """
          pg_attrdef pg_attribute pg_class pg_collation pg_constraint pg_enum pg_index pg_indexes
          pg_inherits pg_namespace pg_operator pg_policy pg_proc pg_range pg_tables pg_trigger
          pg_type pg_views""");

  private static final Set<String> STANDARD_VIEWS =
      words("columns key_column_usage schemata table_constraints tables views");

  private static final Set<String> FUNCTIONS =
      words(
          """
          current_database current_schema format_type has_schema_privilege has_table_privilege
          pg_get_constraintdef pg_get_expr pg_get_indexdef pg_get_userbyid pg_table_is_visible
          pg_type_is_visible to_regclass to_regnamespace to_regtype version""");

  /** No built-in function of one argument that is not steady has such a name. */
  private static final Pattern COLUMN =
      Pattern.compile(
          "oid|(ad|att|coll|con|enum|ind|inh|nsp|opr|pol|pro|rel|rng|tg|typ|has|schema|table|view)[a-z]+"
              + "|(character|collation|column|constraint|data|datetime|domain|identity|is|numeric"
              + "|ordinal|schema|table|udt)_[a-z_]+");

  private WatchedCatalog() {}

  static boolean hasRelation(Name name) {
    return switch (name.qualifier()) {
      case "", "pg_catalog" -> RELATIONS.contains(name.name());
      case "information_schema" -> STANDARD_VIEWS.contains(name.name());
      default -> false;
    };
  }

  static boolean hasFunction(String name) {
    return FUNCTIONS.contains(name);
  }

  static boolean mayHaveColumn(String name) {
    return COLUMN.matcher(name).matches();
  }

  private static Set<String> words(String list) {
    return Set.of(list.split("\\s+"));
  }
}
