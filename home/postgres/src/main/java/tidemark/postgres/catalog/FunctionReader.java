package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.connect.Batch;
import tidemark.sql.catalog.UserFunction;
import tidemark.sql.syntax.FunctionBodies;

/** Reads the users' functions that sites may run themselves, and all others of their names. */
final class FunctionReader {
  private static final int MAX_SOURCE_CHARS = 2_000;

  /** Every site gets them with each catalog. */
  private static final int MAX_FUNCTIONS = 1_000;

  private static final String SCHEMA = "(?!pg_|information_schema)[a-z_][a-z0-9_]{0,62}";

  /**
   * None has the name of a built-in function, of a type or of a construct, any of which a call
   * might mean instead. None in PL/pgSQL has a parameter that is named by a reserved word, which
   * that language reads otherwise than SQL. Its one setting may be a search path of plain names
   * that leaves PostgreSQL's own first. An extension's are many, and seldom on types that sites
   * compute on.
   */
  private static final String CANDIDATES =
      """
      SELECT p.oid, proname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      JOIN pg_namespace n ON n.oid = pronamespace
      WHERE p.oid >= 16384 AND nspname !~ '^pg_' AND prokind = 'f' AND prosupport = 0
        AND (lanname = 'sql' OR lanname = 'plpgsql' AND NOT proretset AND prosrc ~* '^\\s*begin\\s+return\\M')
        AND proargmodes IS NULL AND pronargdefaults = 0 AND length(prosrc) <= %d
        AND coalesce(length(prosqlbody::text), 0) <= 50 * %1$d
        AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
        AND (proconfig IS NULL OR cardinality(proconfig) = 1 AND proconfig[1] || ', '
          ~ '^search_path=("", |(pg_catalog, )?(%s, )*(pg_temp, )?)$')
        AND proname::text NOT IN (SELECT word FROM pg_get_keywords() WHERE catcode <> 'U')
        AND (lanname = 'sql' OR NOT coalesce(proargnames, '{}')
          && ARRAY(SELECT word FROM pg_get_keywords() WHERE catcode IN ('R', 'T')))
        AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384)
        AND NOT EXISTS (SELECT FROM pg_type WHERE typname = p.proname AND typrelid = 0)
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')
      ORDER BY p.oid LIMIT %d
      """
          .formatted(MAX_SOURCE_CHARS, SCHEMA, MAX_FUNCTIONS);

  private static final String QUERY =
      """
      WITH candidate AS MATERIALIZED (%s)
      SELECT p.proname, p.oid, nspname, coalesce(proargnames, '{}'), proargtypes::oid[]::int8[], prorettype,
        array_remove(ARRAY[CASE WHEN proisstrict THEN 'STRICT' END,
          CASE WHEN provolatile = 'i' THEN 'IMMUTABLE' END, CASE WHEN proretset THEN 'GIVES_ROWS' END,
          CASE WHEN c.oid IS NOT NULL AND prosqlbody IS NOT NULL THEN 'PARSED' END], NULL),
        %s, CASE WHEN prosecdef THEN proowner END, split_part(proconfig[1], '=', 2),
        CASE WHEN c.oid IS NULL THEN '' ELSE prosrc END, lanname = 'plpgsql'
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
      LEFT JOIN candidate c ON c.oid = p.oid
      WHERE p.proname IN (SELECT proname FROM candidate) AND nspname !~ '^pg_temp_' ORDER BY p.oid
      """
          .formatted(
              CANDIDATES, CatalogReader.grantees("proacl", "acldefault('f', proowner)", "EXECUTE"));

  private final Supplier<List<Map.Entry<String, UserFunction>>> functions;

  FunctionReader(Batch batch, Section section) {
    functions = section.list(batch, QUERY, row -> Map.entry(row.getString(1), function(row)));
  }

  /** Once the batch has run. */
  Map<String, List<UserFunction>> byName() {
    return functions.get().stream()
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }

  private static UserFunction function(ResultSet row) throws SQLException {
    String path = row.getString(10);
    String source = row.getString(11);
    return new UserFunction(
        row.getLong(2),
        row.getString(3),
        row.getBoolean(12) ? FunctionBodies.ofPlpgsql(source) : FunctionBodies.ofSql(source),
        RoutineReader.texts(row, 4),
        CatalogReader.ids(row, 5),
        row.getLong(6),
        RoutineReader.texts(row, 7).stream()
            .map(UserFunction.Trait::valueOf)
            .collect(Collectors.toSet()),
        Set.copyOf(CatalogReader.ids(row, 8)),
        row.getLong(9),
        path == null
            ? null
            : Stream.of(path.split(", ")).filter(name -> name.matches(SCHEMA)).toList());
  }
}
