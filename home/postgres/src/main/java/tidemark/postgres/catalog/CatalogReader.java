package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.Btree;
import tidemark.postgres.catalog.ServerCatalog.DataType;
import tidemark.postgres.catalog.ServerCatalog.Database;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.ServerCatalog.Partition;
import tidemark.postgres.catalog.ServerCatalog.Policy;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.ServerCatalog.Published;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.Role;
import tidemark.postgres.catalog.ServerCatalog.Schema;
import tidemark.postgres.catalog.ServerCatalog.View;
import tidemark.postgres.connect.Link;

/**
 * Reads a {@link ServerCatalog}. It needs no privilege and waits for no table of the user's.
 * Whatever it reads must count in the {@link Fingerprint}. A reader that is used again reads only
 * the tables whose rows in the catalog have changed, and gives the others as the same objects.
 */
public final class CatalogReader {
  private static final String USER_RELATIONS =
      """
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid >= 16384 AND relpersistence <> 't' AND nspname <> 'pg_toast'
      """;

  private final Link link;
  private final TableFilter filter;

  /** For each relation, a hash of the ids of the transactions that wrote what is read of it. */
  private static final String VERSIONS =
      """
      SELECT relation, hash_array_extended(array_agg(writer), 0) FROM (
        SELECT c.oid, unnest(ARRAY[c.xmin, n.xmin, CASE WHEN reltuples >= %d THEN c.xmin END])
          %s AND relkind IN ('r', 'p', 'v', 'c')
        UNION ALL SELECT attrelid, xmin FROM pg_attribute WHERE attnum > 0
          AND attrelid = ANY (?::text::oid[])
        UNION ALL SELECT indrelid, unnest(ARRAY[x.xmin, c.xmin]) FROM pg_index x
          JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = ANY (?::text::oid[])
        UNION ALL SELECT polrelid, xmin FROM pg_policy
        UNION ALL SELECT unnest(ARRAY[inhrelid, inhparent]), xmin FROM pg_inherits
        UNION ALL SELECT conrelid, xmin FROM pg_constraint WHERE contype = 'n' AND NOT convalidated
      ) written (relation, writer) GROUP BY relation
      """
          .formatted(ServerCatalog.LARGE_ROWS, USER_RELATIONS);

  /** What the last reading found, by relation. */
  private record Known(
      Map<Long, Long> versions, Map<Long, List<Attribute>> columns, Map<Long, Relation> tables) {}

  private Known known = new Known(Map.of(), Map.of(), Map.of());

  public CatalogReader(Link link, TableFilter filter) {
    this.link = link;
    this.filter = filter;
  }

  public static ServerCatalog read(Link link, TableFilter filter) throws SQLException {
    return new CatalogReader(link, filter).read();
  }

  public ServerCatalog read() throws SQLException {
    link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    ServerCatalog catalog = readInSnapshot();
    link.execute("COMMIT");
    boolean hasTexts =
        !catalog.views().isEmpty()
            || catalog.tables().values().stream().anyMatch(table -> !table.policies().isEmpty());
    return hasTexts ? catalog.with(StoredQueries.read(link, catalog.fingerprint())) : catalog;
  }

  private ServerCatalog readInSnapshot() throws SQLException {
    Set<Long> included = included();
    Set<Long> described = new TreeSet<>(included);
    described.addAll(
        link.list(
            "SELECT c.oid " + USER_RELATIONS + "AND relkind IN ('v', 'c')", row -> row.getLong(1)));
    String tableIds = arrayOf(described);
    known = catchUp(included, described, tableIds);
    Map<Long, List<Attribute>> columns = known.columns;
    return new ServerCatalog(
        database(),
        schemas(),
        link.list(
            "SELECT nspname, relname "
                + USER_RELATIONS
                + "AND relkind NOT IN ('i', 'I') ORDER BY 1, 2",
            row -> name(row, 1)),
        link.list(
            "SELECT nspname, relname " + USER_RELATIONS + "AND relkind IN ('i', 'I') ORDER BY 1, 2",
            row -> name(row, 1)),
        known.tables,
        views(columns),
        types(usedIn(columns, Attribute::type)),
        link.list(
            """
            SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
            WHERE typrelid = 0 AND typcategory <> 'A' OR typtype = 'd' OR typtype = 'e' ORDER BY 1, 2
            """,
            row -> name(row, 1)),
        CollationReader.read(link, usedIn(columns, Attribute::collation)),
        roles(),
        labelled(),
        routines(),
        hasUserCasts(),
        RoutineReader.read(link),
        RoutineReader.plainTypes(link),
        ZoneReader.read(link),
        publication(),
        Fingerprint.read(link, tableIds),
        Snapshot.read(link),
        StoredQueries.NONE);
  }

  private Known catchUp(Set<Long> included, Set<Long> described, String describedIds)
      throws SQLException {
    Map<Long, Long> versions = byId(VERSIONS, row -> row.getLong(2), describedIds, describedIds);
    Set<Long> changed = new TreeSet<>(versions.keySet());
    changed.removeIf(oid -> Objects.equals(versions.get(oid), known.versions.get(oid)));
    Predicate<Long> isOutdated = oid -> changed.contains(oid) || !versions.containsKey(oid);
    String changedIds =
        arrayOf(changed.stream().filter(described::contains).collect(Collectors.toSet()));

    Map<Long, List<Attribute>> columns = new HashMap<>(known.columns);
    columns.keySet().removeIf(isOutdated);
    columns.putAll(columns(changedIds));
    Map<Long, Relation> tables = new TreeMap<>(known.tables);
    tables.keySet().removeIf(isOutdated);
    tables.putAll(tables(arrayOf(changed), included, indexes(changedIds), columns));
    return new Known(versions, columns, tables);
  }

  private static String usedIn(Map<Long, List<Attribute>> columns, Function<Attribute, Long> id) {
    return arrayOf(
        columns.values().stream().flatMap(List::stream).map(id).collect(Collectors.toSet()));
  }

  /** The tables that the filter admits, and their partitions at every level. */
  private Set<Long> included() throws SQLException {
    Map<Long, Name> roots =
        byId(
            "SELECT c.oid, nspname, relname "
                + USER_RELATIONS
                + "AND relkind IN ('r', 'p') AND NOT relispartition",
            row -> name(row, 2));
    roots.values().removeIf(name -> !filter.admits(name));
    return new TreeSet<>(
        link.list(
            """
            WITH RECURSIVE tree (oid) AS (
              SELECT unnest(?::text::oid[])
              UNION
              SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid
                JOIN pg_class c ON c.oid = inhrelid AND relispartition)
            SELECT oid FROM tree
            """,
            row -> row.getLong(1),
            arrayOf(roots.keySet())));
  }

  private Database database() throws SQLException {
    return link.one(
        """
        SELECT oid, datname, datdba, pg_encoding_to_char(encoding),
          current_setting('server_version_num')::int,
          (SELECT oid FROM pg_roles WHERE rolname = current_user),
          extract(epoch FROM pg_postmaster_start_time())::text
        FROM pg_database WHERE datname = current_database()
        """,
        row ->
            new Database(
                row.getLong(1),
                row.getString(2),
                row.getLong(3),
                row.getString(4),
                row.getInt(5),
                row.getLong(6),
                row.getString(7)));
  }

  private Map<Long, Schema> schemas() throws SQLException {
    return byId(
        "SELECT oid, nspname, %s FROM pg_namespace WHERE nspname NOT LIKE 'pg\\_t%%'"
            .formatted(grantees("nspacl", "acldefault('n', nspowner)", "USAGE")),
        row -> new Schema(row.getLong(1), row.getString(2), new TreeSet<>(ids(row, 3))));
  }

  private Map<Long, Relation> tables(
      String ids,
      Set<Long> included,
      Map<Long, List<Btree>> indexes,
      Map<Long, List<Attribute>> columns)
      throws SQLException {
    Map<Long, List<Policy>> policies =
        grouped(
            """
            SELECT polrelid, oid, polroles::int8[], polpermissive FROM pg_policy
            WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL ORDER BY polname
            """,
            row -> new Policy(row.getLong(2), new TreeSet<>(ids(row, 3)), row.getBoolean(4)));
    Map<Long, List<Partition>> children =
        grouped(
            "SELECT inhparent, inhrelid, inhdetachpending, xmin FROM pg_inherits ORDER BY 2",
            row -> new Partition(row.getLong(2), row.getBoolean(3), row.getString(4)));
    return byId(
        """
        SELECT c.oid, relnamespace, nspname, relname, relkind = 'p', relispartition,
          (SELECT min(inhparent) FROM pg_inherits WHERE inhrelid = c.oid),
          relpersistence = 'p', relrowsecurity, relreplident, relfilenode, relowner, %s,
          relforcerowsecurity, reltuples >= %d, ARRAY(
            SELECT refobjsubid::int8 FROM pg_index
            JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam
            JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = indexrelid
            WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR amname <> 'btree')),
          relnatts
        %s AND relkind IN ('r', 'p') AND c.oid = ANY (?::text::oid[])
        """
            .formatted(
                grantees("relacl", "acldefault('r', relowner)", "SELECT"),
                ServerCatalog.LARGE_ROWS,
                USER_RELATIONS),
        row -> {
          long oid = row.getLong(1);
          boolean isPartitioned = row.getBoolean(5);
          boolean isPartition = row.getBoolean(6);
          long parent = row.getLong(7);
          return new Relation(
              oid,
              row.getLong(2),
              name(row, 3),
              included.contains(oid),
              isPartitioned,
              isPartition ? parent : 0,
              (parent != 0 && !isPartition) || (children.containsKey(oid) && !isPartitioned),
              row.getBoolean(8),
              row.getBoolean(9),
              row.getBoolean(14),
              policies.getOrDefault(oid, List.of()),
              row.getString(10).charAt(0),
              row.getLong(11),
              row.getLong(12),
              new TreeSet<>(ids(row, 13)),
              isPartitioned ? children.getOrDefault(oid, List.of()) : List.of(),
              columns.getOrDefault(oid, List.of()),
              indexes.getOrDefault(oid, List.of()),
              row.getBoolean(15),
              new TreeSet<>(ids(row, 16)),
              row.getInt(17));
        },
        ids);
  }

  private List<View> views(Map<Long, List<Attribute>> columns) throws SQLException {
    return link.list(
        """
        SELECT c.oid, nspname, relname, relowner, EXISTS (
          SELECT FROM pg_options_to_table(reloptions)
          WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END), %s
        %s AND relkind = 'v'
        """
            .formatted(grantees("relacl", "acldefault('r', relowner)", "SELECT"), USER_RELATIONS),
        row ->
            new View(
                row.getLong(1),
                name(row, 2),
                row.getLong(4),
                row.getBoolean(5),
                new TreeSet<>(ids(row, 6)),
                columns.getOrDefault(row.getLong(1), List.of())));
  }

  private Map<Long, List<Attribute>> columns(String tableIds) throws SQLException {
    return grouped(
        """
        SELECT attrelid, attnum, attname, atttypid, atttypmod,
          -- From version 18 a column may be marked NOT NULL before its rows have been checked.
          attnotnull AND (attrelid, attnum) NOT IN (
            SELECT conrelid, conkey[1] FROM pg_constraint
            WHERE contype = 'n' AND NOT convalidated AND conrelid <> 0),
          attgenerated <> '', attcollation, attndims, xmin
        FROM pg_attribute
        WHERE attrelid = ANY (?::text::oid[]) AND attnum > 0 AND NOT attisdropped ORDER BY 1, 2
        """,
        row ->
            new Attribute(
                row.getInt(2),
                row.getString(3),
                row.getLong(4),
                row.getInt(5),
                row.getBoolean(6),
                row.getBoolean(7),
                row.getLong(8),
                row.getInt(9),
                row.getString(10)),
        tableIds);
  }

  private Map<Long, List<Btree>> indexes(String tableIds) throws SQLException {
    return grouped(
        """
        SELECT indrelid, relname, (indkey::int2[])[0:indnkeyatts - 1]::int8[],
          indisunique AND indimmediate AND indpred IS NULL, indisprimary, indisreplident, indexrelid,
          indexprs::text
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
        WHERE indrelid = ANY (?::text::oid[]) AND indisvalid AND amname = 'btree' ORDER BY 1, 2
        """,
        row -> {
          List<Integer> columns = ids(row, 3).stream().map(Long::intValue).toList();
          return new Btree(
              row.getLong(7),
              row.getString(2),
              columns,
              IndexExpressions.parts(columns, row.getString(8)),
              row.getBoolean(4),
              row.getBoolean(5),
              row.getBoolean(6));
        },
        tableIds);
  }

  private Map<Long, DataType> types(String ids) throws SQLException {
    return byId(
        """
        WITH RECURSIVE used (oid) AS (
          SELECT unnest(?::text::oid[])
          UNION SELECT unnest(ARRAY[typbasetype, typelem, rngsubtype])
          FROM used JOIN pg_type USING (oid) LEFT JOIN pg_range ON rngtypid = oid)
        SELECT t.oid, nspname, typname, typtype, typbasetype,
          CASE WHEN typlen = -1 THEN coalesce(rngsubtype, typelem) END,
          ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
          ARRAY(SELECT xmin::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
          typlen, typtypmod, (SELECT prosrc FROM pg_proc WHERE oid = typoutput), typsend <> 0
        FROM used JOIN pg_type t USING (oid) JOIN pg_namespace n ON n.oid = typnamespace
        LEFT JOIN pg_range ON rngtypid = t.oid
        """,
        row ->
            new DataType(
                row.getLong(1),
                name(row, 2),
                row.getString(4).charAt(0),
                row.getLong(5),
                row.getLong(6),
                List.of((String[]) row.getArray(7).getArray()),
                List.of((String[]) row.getArray(8).getArray()),
                row.getInt(9),
                row.getInt(10),
                row.getString(11),
                row.getBoolean(12)),
        ids);
  }

  /** From version 16 each membership says whether it is inherited. Before, the member did. */
  private Map<Long, Role> roles() throws SQLException {
    return byId(
        """
        SELECT oid, rolname, rolsuper, rolcanlogin, rolbypassrls, ARRAY(
          SELECT roleid::int8 FROM pg_auth_members m WHERE member = r.oid
            AND coalesce((to_jsonb(m) -> 'inherit_option')::bool, rolinherit)
          UNION SELECT 'pg_database_owner'::regrole::int8 FROM pg_database
            WHERE datname = current_database() AND datdba = r.oid
              AND (rolinherit OR current_setting('server_version_num')::int >= 160000)
          ORDER BY 1), ARRAY(
          SELECT roleid::int8 FROM pg_auth_members m WHERE member = r.oid
            AND coalesce((to_jsonb(m) -> 'set_option')::bool, true) ORDER BY 1)
        FROM pg_roles r
        """,
        row ->
            new Role(
                row.getLong(1),
                row.getString(2),
                row.getBoolean(3),
                row.getBoolean(4),
                row.getBoolean(5),
                ids(row, 6),
                ids(row, 7)));
  }

  /** A conversion of an enum through text is what PostgreSQL does anyway. */
  private boolean hasUserCasts() throws SQLException {
    return link.one(
        """
        SELECT EXISTS (
          SELECT FROM pg_cast c
          JOIN pg_type s ON s.oid = castsource AND (s.oid < 16384 OR s.typtype = 'e')
          JOIN pg_type t ON t.oid = casttarget AND (t.oid < 16384 OR t.typtype = 'e')
          WHERE c.oid >= 16384 AND NOT (castmethod = 'i' AND 'e' IN (s.typtype, t.typtype)))
        """,
        row -> row.getBoolean(1));
  }

  /** A provider of labels, such as an extension that masks columns, may change any answer. */
  private Set<Long> labelled() throws SQLException {
    return Set.copyOf(
        link.list(
            """
            SELECT objoid FROM pg_seclabel WHERE classoid = 'pg_class'::regclass
            UNION SELECT objoid FROM pg_shseclabel WHERE classoid = 'pg_authid'::regclass
            """,
            row -> row.getLong(1)));
  }

  /**
   * Extensions have many of the built-in names, for types of their own. Those do not count. A
   * built-in function that not everyone may call does. If it can be called without being named,
   * {@code =} stands in for it, which every statement is taken to use.
   */
  private List<Name> routines() throws SQLException {
    return link.list(
        """
        WITH foreign_type AS (
          SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype NOT IN ('d', 'e')),
        restricted AS (
          SELECT oid, pronamespace, proname FROM pg_proc WHERE oid < 16384 AND proacl IS NOT NULL
            AND NOT EXISTS (SELECT FROM aclexplode(nullif(proacl, '{}')) WHERE grantee = 0))
        SELECT nspname, name FROM pg_namespace n JOIN (
          SELECT pronamespace, proname FROM pg_proc WHERE oid >= 16384
            AND coalesce(proargtypes[0], 0) NOT IN (TABLE foreign_type)
          UNION SELECT oprnamespace, oprname FROM pg_operator WHERE oid >= 16384
            AND oprleft NOT IN (TABLE foreign_type) AND oprright NOT IN (TABLE foreign_type)
          UNION SELECT pronamespace, proname FROM restricted
          UNION SELECT pronamespace, '=' FROM restricted
            WHERE oid IN (SELECT oprcode::oid FROM pg_operator UNION ALL SELECT castfunc FROM pg_cast)
              OR proname IN ('btrim', 'ltrim', 'rtrim', 'timezone', 'like_escape', 'overlaps',
                'similar_to_escape', 'is_normalized', 'current_schema')
        ) routine (schema, name) ON n.oid = schema
        WHERE nspname NOT LIKE 'pg\\_t%' ORDER BY 1, 2
        """,
        row -> name(row, 1));
  }

  private @Nullable Publication publication() throws SQLException {
    Map<Long, Published> tables =
        byId(
            """
            SELECT prrelid, prqual IS NULL AND prattrs IS NULL AND r.xmax = '0', r.oid
            FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ?
            """,
            row -> new Published(row.getBoolean(2), row.getString(3)),
            ServerCatalog.PUBLICATION);
    List<Publication> found =
        link.list(
            """
            SELECT pubowner,
              pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
                AND xmax = '0' AND coalesce(to_jsonb(p) ->> 'pubgencols', 'n') = 'n',
              puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid),
              oid || '/' || xmin
            FROM pg_publication p WHERE pubname = ?
            """,
            row ->
                new Publication(
                    row.getLong(1), row.getBoolean(2), row.getBoolean(3), row.getString(4), tables),
            ServerCatalog.PUBLICATION);
    return found.isEmpty() ? null : found.getFirst();
  }

  /** By the first column, in its order. */
  private <T> Map<Long, T> byId(String sql, Link.RowReader<T> reader, Object... arguments)
      throws SQLException {
    Map<Long, T> values = new TreeMap<>();
    grouped(sql, reader, arguments).forEach((id, group) -> values.put(id, group.getFirst()));
    return values;
  }

  private <T> Map<Long, List<T>> grouped(String sql, Link.RowReader<T> reader, Object... arguments)
      throws SQLException {
    return link.list(sql, row -> Map.entry(row.getLong(1), reader.read(row)), arguments).stream()
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }

  /** A list that is empty has no dimensions, which {@code aclexplode} refuses. */
  private static String grantees(String list, String otherwise, String privilege) {
    return """
    ARRAY(SELECT grantee::int8 FROM aclexplode(nullif(coalesce(%s, %s), '{}'))
      WHERE privilege_type = '%s')
    """
        .formatted(list, otherwise, privilege);
  }

  private static Name name(ResultSet row, int column) throws SQLException {
    return new Name(row.getString(column), row.getString(column + 1));
  }

  private static List<Long> ids(ResultSet row, int column) throws SQLException {
    return List.of((Long[]) row.getArray(column).getArray());
  }

  private static String arrayOf(Set<Long> ids) {
    return ids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }
}
