package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.SystemCatalog.Group;
import tidemark.postgres.connect.Batch;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Routine;
import tidemark.sql.catalog.UserFunction;
import tidemark.sql.footprint.SteadyFunctions;

/**
 * Reads what sites need to tell what the users' functions, operators and casts depend on.
 *
 * <p>The mark {@code IMMUTABLE} is believed only of PostgreSQL's own code, since people put it on
 * functions that read tables. Others are judged by their source.
 */
final class RoutineReader {
  private static final int MAX_SOURCE_CHARS = 8_000;

  /** Beyond this in all, the rest are opaque, since every site gets them with each catalog. */
  private static final int MAX_CHARS = 500_000;

  /**
   * What belongs to the extensions whose marks are known to hold, and the types that are not plain,
   * with all that contain them. Text becomes a {@code dated} one by the clock, and even a literal
   * may become a {@code zoned} one so. An {@code alien} one has unknown code, and the text of a
   * {@code named} one is the name of some other object. The rows of a table count only if something
   * depends on their type.
   */
  private static final String TYPES =
      """
      WITH RECURSIVE known (class, oid) AS (
        SELECT classid, objid FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE deptype = 'e' AND extname IN ('btree_gin', 'btree_gist', 'citext', 'cube',
          'earthdistance', 'fuzzystrmatch', 'hstore', 'intarray', 'ltree', 'pg_trgm', 'pgcrypto',
          'seg', 'unaccent', 'uuid-ossp', 'vector')),
      parts (whole, part) AS MATERIALIZED (
        SELECT oid, typelem FROM pg_type WHERE typelem <> 0
        UNION ALL SELECT oid, typbasetype FROM pg_type WHERE typbasetype <> 0
        UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
        UNION ALL SELECT DISTINCT reltype, atttypid FROM pg_class c
          JOIN pg_attribute ON attrelid = c.oid WHERE attnum > 0 AND reltype >= 16384 AND reltype IN (
            SELECT unnest(ARRAY[oid, typelem]) FROM pg_type WHERE oid IN (SELECT refobjid FROM pg_depend
              WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'))),
      marked (type, mark) AS (
        SELECT oid, CASE WHEN oid >= 16384 THEN 'alien'
          WHEN typname IN ('time', 'timetz') THEN 'zoned'
          WHEN typname ~ '^(reg|acl)' THEN 'named' ELSE 'dated' END
        FROM pg_type WHERE CASE WHEN oid < 16384
          THEN typname IN ('date', 'timestamp', 'timestamptz', 'time', 'timetz')
            OR typname ~ '^(reg(?!config|dictionary)|aclitem)'
          ELSE typtype = 'b' AND typinput <> 'array_in'::regproc
            AND oid NOT IN (SELECT oid FROM known WHERE class = 'pg_type'::regclass) END
        UNION SELECT whole, mark FROM marked JOIN parts ON part = type)
      """;

  private static final String PLAIN_TYPES =
      TYPES
          + """
          SELECT oid, typname FROM pg_type t WHERE typtype NOT IN ('c', 'p')
            AND (typelem = 0 OR typelem NOT IN (SELECT oid FROM pg_type WHERE typtype = 'c'))
            AND NOT EXISTS (SELECT FROM pg_type other WHERE other.typname = t.typname
              AND (other.oid IN (SELECT type FROM marked) OR (other.typtype = 'c' AND other.oid >= 16384)))
          """;

  /**
   * A domain's check counts as a cast, since a literal can meet it anywhere. Where a cast or a
   * check may read the clock without naming a function, {@code now} stands in. A routine that only
   * a value of an alien type can call up is left out, as no answer with such a value is kept.
   * {@code unaccent} is stable only for its dictionary's sake. PostgreSQL itself makes a range
   * type's constructors, one of which is a cast. PostGIS's operators on boxes can be reached from
   * text, by its implicit cast, and depend on the coordinates alone. The last column says whether a
   * built-in function has the name too, and so may be the one that is called.
   */
  private static final String QUERY =
      TYPES
          + """
      , alien AS (SELECT type FROM marked WHERE mark = 'alien'),
      checks AS (SELECT conbin::text AS tree FROM pg_constraint WHERE contypid >= 16384),
      named (name, routine) AS (
        SELECT proname::text, oid FROM pg_proc WHERE oid >= 16384
          AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
          AND NOT pg_is_other_temp_schema(pronamespace)
        UNION SELECT oprname, oprcode FROM pg_operator WHERE oid >= 16384
        UNION SELECT '%1$s', castfunc FROM pg_cast WHERE oid >= 16384
          AND castsource NOT IN (TABLE alien) AND casttarget NOT IN (TABLE alien)
        UNION SELECT '%1$s', found[2]::oid
          FROM checks, regexp_matches(tree, ':(op)?funcid ([0-9]+)', 'g') found
          WHERE found[1] IS NULL OR found[2]::bigint >= 16384
        UNION SELECT '%1$s', 'pg_catalog.now()'::regprocedure::oid WHERE EXISTS (
          SELECT FROM pg_cast JOIN marked ON type = casttarget
            WHERE oid >= 16384 AND mark <> 'alien' AND (castmethod = 'i' OR mark = 'zoned')
          UNION ALL SELECT FROM checks WHERE tree ~ '[{]SQLVALUEFUNCTION'
          UNION ALL SELECT FROM checks, regexp_matches(tree, ':resulttype ([0-9]+)', 'g') found
            WHERE tree ~ '[{]COERCEVIAIO' AND found[1]::oid IN (SELECT type FROM marked))),
      unreachable AS (
        SELECT name, routine FROM named JOIN pg_proc p ON p.oid = routine
        WHERE name IN (SELECT proname::text FROM pg_proc WHERE oid < 16384
            UNION SELECT oprname FROM pg_operator WHERE oid < 16384)
          AND pronargdefaults = 0
          AND EXISTS (SELECT FROM alien WHERE type = ANY (proargtypes)
            AND (name IN ('=', '<>', '<', '<=', '>', '>=', '~~') OR NOT EXISTS (SELECT FROM pg_cast
              WHERE casttarget = type AND castcontext = 'i' AND castsource NOT IN (TABLE alien))))),
      used AS (TABLE named EXCEPT TABLE unreachable),
      judged AS (
        SELECT name, p.oid, prosrc, CASE
          WHEN (provolatile = 'i' OR (provolatile = 's' AND proname = 'unaccent'))
            AND proname <> 'populate_record' AND (p.oid < 16384
              OR p.oid IN (SELECT oid FROM known WHERE class = 'pg_proc'::regclass)) THEN 'trusted'
          WHEN lanname = 'internal' AND provolatile = 'i'
            AND prosrc ~ '^(multi)?range_constructor[0-3]$' THEN 'trusted'
          WHEN lanname = 'c' AND probin = '$libdir/postgis-3' AND provolatile = 'i'
            AND prosrc ~ '^gserialized_(overlaps|contains|within|same|(over)?(left|right|above|below))(_2d)?$'
            THEN 'trusted'
          WHEN prokind <> 'f' OR prosqlbody IS NOT NULL OR length(prosrc) > %2$d
            OR proargdefaults::text ~ '[{](?!CONST )' THEN 'opaque'
          WHEN types && ARRAY(SELECT type FROM marked WHERE mark <> 'dated') THEN 'opaque'
          WHEN lanname = 'sql' THEN 'sql'
          WHEN lanname = 'plpgsql' AND provolatile <> 'v' AND NOT types && ARRAY(
            SELECT type FROM marked UNION SELECT oid FROM pg_type WHERE typtype = 'p' AND typname ~ '^any')
            THEN 'plpgsql'
          ELSE 'opaque' END AS kind
        FROM used JOIN pg_proc p ON p.oid = routine JOIN pg_language l ON l.oid = prolang,
          array_append(coalesce(proallargtypes, proargtypes::oid[]), prorettype) types),
      bounded AS (
        SELECT name, oid, prosrc, CASE WHEN kind LIKE '%%sql' AND sum(length(prosrc))
          FILTER (WHERE kind LIKE '%%sql') OVER (ORDER BY oid) > %3$d THEN 'opaque' ELSE kind END AS kind
        FROM judged),
      places (name, oid, schema) AS (
        SELECT proname::text, oid, pronamespace FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT oprname, oprcode, oprnamespace FROM pg_operator WHERE oid >= 16384),
      opaque (name, schemas) AS (
        SELECT name, array_agg(DISTINCT coalesce(nspname::text, 'pg_catalog'))
        FROM bounded LEFT JOIN places USING (name, oid) LEFT JOIN pg_namespace n ON n.oid = schema
        WHERE kind = 'opaque' GROUP BY name)
      SELECT name, coalesce(schemas, '{}'),
        coalesce(array_agg(prosrc ORDER BY oid) FILTER (WHERE kind = 'sql'), '{}'),
        coalesce(array_agg(prosrc ORDER BY oid) FILTER (WHERE kind = 'plpgsql'), '{}'),
        name IN (SELECT proname::text FROM pg_proc WHERE oid < 16384)
      FROM bounded LEFT JOIN opaque USING (name) GROUP BY name, schemas
      """
              .formatted(Definitions.CASTS, MAX_SOURCE_CHARS, MAX_CHARS);

  /**
   * The types of which no site ever has a value to compute on. It has those of domains and enums,
   * of their arrays, and of the rows of tables, which it can turn into JSON.
   */
  private static final String FOREIGN_TYPES =
      """
      WITH foreign_type AS (
        SELECT t.oid FROM pg_type t LEFT JOIN pg_type e ON e.oid = t.typelem AND t.typlen = -1
        WHERE t.oid >= 16384 AND coalesce(e.typtype, t.typtype) NOT IN ('c', 'd', 'e')),
      row_type AS (
        SELECT unnest(ARRAY[oid, typarray]) FROM pg_type WHERE oid >= 16384 AND typtype = 'c'),
      no_operand AS (TABLE foreign_type UNION TABLE row_type)
      """;

  /** A conversion of an enum through text is what PostgreSQL does anyway. */
  private static final String HAS_CASTS =
      FOREIGN_TYPES
          + """
        SELECT EXISTS (
          SELECT FROM pg_cast c
          JOIN pg_type s ON s.oid = castsource AND s.oid NOT IN (TABLE no_operand)
          JOIN pg_type t ON t.oid = casttarget AND t.oid NOT IN (TABLE no_operand)
          WHERE c.oid >= 16384 AND NOT (castmethod = 'i' AND 'e' IN (s.typtype, t.typtype)))
        """;

  /**
   * Extensions have many of the built-in names, for types of their own. Those do not count, but for
   * an operator whose other side fits better than the built-in one does, since it would be chosen
   * beside a literal. A built-in function that not everyone may call does. If it can be called
   * without being named, {@code =} stands in for it, which every statement is taken to use. So it
   * does for an operator class that changes how a type is sorted and grouped.
   */
  private static final String CANDIDATES =
      FOREIGN_TYPES
          + """
        , restricted AS (
          SELECT oid, pronamespace, proname FROM pg_proc WHERE oid < 16384 AND proacl IS NOT NULL
            AND NOT EXISTS (SELECT FROM aclexplode(nullif(proacl, '{}')) WHERE grantee = 0))
        SELECT nspname, name FROM pg_namespace n JOIN (
          SELECT pronamespace, proname FROM pg_proc WHERE oid >= 16384
            AND coalesce(proargtypes[0], 0) NOT IN (TABLE foreign_type)
          UNION SELECT oprnamespace, oprname FROM pg_operator WHERE oid >= 16384
            AND (oprleft NOT IN (TABLE no_operand) AND oprright NOT IN (TABLE no_operand)
              OR EXISTS (SELECT FROM unnest(ARRAY[oprleft, oprright]) side
                WHERE side = 'varchar'::regtype OR side >= 16384 AND side NOT IN (TABLE no_operand)))
          UNION SELECT 'pg_catalog'::regnamespace::oid, '=' FROM pg_opclass
            WHERE oid >= 16384 AND opcdefault
              AND opcmethod IN (SELECT oid FROM pg_am WHERE amname IN ('btree', 'hash'))
              AND (opcintype = 'varchar'::regtype
                OR opcintype >= 16384 AND opcintype NOT IN (TABLE no_operand))
          UNION SELECT pronamespace, proname FROM restricted
          UNION SELECT pronamespace, '=' FROM restricted
            WHERE oid IN (SELECT oprcode::oid FROM pg_operator UNION ALL SELECT castfunc FROM pg_cast)
              OR proname IN ('btrim', 'ltrim', 'rtrim', 'timezone', 'like_escape', 'overlaps',
                'similar_to_escape', 'is_normalized', 'current_schema')
        ) routine (schema, name) ON n.oid = schema
        WHERE nspname NOT LIKE 'pg\\_t%' ORDER BY 1, 2
        """;

  private static final String TYPE_NAMES =
      """
      SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
      WHERE typrelid = 0 AND typcategory <> 'A' OR typtype = 'd' OR typtype = 'e' ORDER BY 1, 2
      """;

  /** Changes with any row that the queries above read. A table's columns mostly do not count. */
  static final String VERSION =
      "SELECT "
          + Fingerprint.hashOf(
              SystemCatalog.writersIn(Group.CODE, Group.SMALL_CODE),
              """
              writer FROM unnest(ARRAY(
                SELECT DISTINCT (SELECT coalesce((SELECT typrelid FROM pg_type WHERE oid = t.typelem), typrelid)
                  FROM pg_type t WHERE oid = refobjid)
                FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n' ORDER BY 1)) relation,
              LATERAL (SELECT xmin FROM pg_attribute WHERE attrelid = relation AND attnum > 0
                ORDER BY attnum) columns (writer)
              """)
          + " || '/' || "
          + Fingerprint.hashOf(
              List.of(
                  "xmin FROM pg_type WHERE oid < 16384",
                  // The type of a table's rows counts only as the namesake of another.
                  """
                  xmin FROM pg_type WHERE typname = ANY (ARRAY(
                    SELECT unnest(ARRAY[typname, (SELECT typname FROM pg_type WHERE oid = t.typarray)])
                    FROM pg_type t WHERE typrelid = 0 AND typinput <> 'array_in'::regproc))
                  """));

  private final FunctionReader functions;
  private final Supplier<List<Name>> typeNames;
  private final Supplier<List<Name>> candidates;
  private final Supplier<List<Boolean>> hasUserCasts;
  private final Supplier<List<Map.Entry<String, Routine>>> sources;
  private final Supplier<List<Map.Entry<Long, String>>> plainTypes;
  private final Supplier<List<BuiltIns.Found>> rewrittenBuiltIns;

  /** Its methods give what the batch has read. The section goes by {@link #VERSION}. */
  RoutineReader(Batch batch, Section section) {
    functions = new FunctionReader(batch, section);
    typeNames = section.list(batch, TYPE_NAMES, row -> CatalogReader.name(row, 1));
    candidates = section.list(batch, CANDIDATES, row -> CatalogReader.name(row, 1));
    hasUserCasts = section.list(batch, HAS_CASTS, row -> row.getBoolean(1));
    sources =
        section.list(
            batch,
            QUERY,
            row ->
                Map.entry(
                    row.getString(1),
                    new Routine(
                        row.getBoolean(5) && !SteadyFunctions.NAMES.contains(row.getString(1))
                            ? Routine.EVERYWHERE
                            : Set.copyOf(texts(row, 2)),
                        texts(row, 3),
                        texts(row, 4),
                        List.of())));
    plainTypes =
        section.list(batch, PLAIN_TYPES, row -> Map.entry(row.getLong(1), row.getString(2)));
    rewrittenBuiltIns = section.list(batch, BuiltIns.REWRITTEN, BuiltIns.Found::in);
  }

  /** The part of a version that stays the same as tables come and go. */
  static String withoutTables(String version) {
    return version.substring(0, version.indexOf('/'));
  }

  List<Name> typeNames() {
    return typeNames.get();
  }

  List<Name> candidates() {
    return candidates.get();
  }

  boolean hasUserCasts() {
    return hasUserCasts.get().getFirst();
  }

  Map<String, Routine> sources() {
    Map<String, Routine> all = new HashMap<>(mapOf(sources.get()));
    Map<String, List<UserFunction>> byName = functions.byName();
    all.replaceAll(
        (name, routine) ->
            new Routine(
                routine.opaqueIn(),
                routine.queries(),
                routine.programs(),
                byName.getOrDefault(name, List.of())));
    rewrittenBuiltIns.get().stream()
        .filter(BuiltIns.Found::isAltered)
        .map(found -> "the " + found.kind() + " " + found.name())
        .min(Comparator.naturalOrder())
        .ifPresent(
            what ->
                all.put(
                    Definitions.ALTERED_BUILT_INS,
                    new Routine(Routine.EVERYWHERE, List.of(what), List.of(), List.of())));
    return Map.copyOf(all);
  }

  Map<Long, String> plainTypes() {
    return mapOf(plainTypes.get());
  }

  private static <K, V> Map<K, V> mapOf(List<Map.Entry<K, V>> entries) {
    return entries.stream()
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  static List<String> texts(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
