package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.Scheduler;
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
import tidemark.postgres.catalog.ServerCatalog.Unstreamed;
import tidemark.postgres.catalog.ServerCatalog.View;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.UserFunction;

/**
 * Reads a {@link ServerCatalog}. It needs no privilege and waits for no table of the user's.
 * Whatever it reads must count in the {@link Fingerprint}. No seal closes meanwhile, so it takes
 * two round trips: one asks what has changed since this reader's last reading, and the other reads
 * that. The tables that have not changed are given as the same objects.
 */
public final class CatalogReader {
  private static final int REST_PER_READING = 20;

  private static final String USER_RELATIONS =
      """
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid >= 16384 AND relpersistence <> 't' AND nspname <> 'pg_toast'
      """;

  private static final String DESCRIBABLE = USER_RELATIONS + "AND relkind IN ('r', 'p', 'v', 'c')";

  /**
   * For each relation, a hash of the ids of the transactions that wrote what is read of it. It is a
   * sum, since they come in any order.
   */
  private static final String VERSIONS =
      """
      SELECT relation, sum(hash_array_extended(ARRAY[writer], 0) >> 20)::int8 FROM (
        SELECT c.oid, unnest(ARRAY[c.xmin, n.xmin, CASE WHEN reltuples >= %1$d THEN c.xmin END]) %2$s
        UNION ALL SELECT attrelid, xmin FROM pg_attribute WHERE attnum > 0
          AND attrelid = ANY (ARRAY(SELECT c.oid %2$s))
        UNION ALL SELECT indrelid, unnest(ARRAY[x.xmin, c.xmin]) FROM pg_index x
          JOIN pg_class c ON c.oid = indexrelid
          WHERE indrelid >= 16384 AND relnamespace <> 'pg_toast'::regnamespace
        UNION ALL SELECT polrelid, xmin FROM pg_policy
        UNION ALL SELECT tgrelid, xmin FROM pg_trigger
        UNION ALL SELECT adrelid, xmin FROM pg_attrdef
        UNION ALL SELECT ev_class, xmin FROM pg_rewrite WHERE ev_class >= 16384
        UNION ALL SELECT unnest(ARRAY[inhrelid, inhparent]), xmin FROM pg_inherits
        UNION ALL SELECT conrelid, xmin FROM pg_constraint WHERE contype = 'n' AND NOT convalidated
        UNION ALL SELECT unnest(objid || ARRAY(SELECT oid FROM pg_class
          WHERE relnamespace = objid AND classid = 'pg_namespace'::regclass)), xmin FROM %3$s
      ) written (relation, writer) GROUP BY relation
      """
          .formatted(ServerCatalog.LARGE_ROWS, DESCRIBABLE, PlainTables.EXTENSIONS_TIES);

  private static final String NAMES_VERSION =
      """
      SELECT concat(bit_xor(
        hashnameextended(relname, hashnameextended(nspname, ascii(relkind::text))))) %s
      """
          .formatted(USER_RELATIONS);

  /**
   * With the version of the routines and types, it covers all that lasts and is no table's or
   * role's.
   */
  private static final String GROUND =
      "SELECT %s || %s"
          .formatted(
              Fingerprint.SMALL_BUT_ROLES,
              Fingerprint.hashOf(
                  List.of(),
                  """
                  xmin FROM pg_rewrite WHERE oid >= 16384 AND ev_class NOT IN (
                    SELECT oid FROM pg_class WHERE relkind = 'v' AND relpersistence = 't')
                  """,
                  "xmin FROM pg_class WHERE oid >= 16384 AND relkind IN ('v', 'c') AND relpersistence <> 't'",
                  """
                  xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(
                    SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('v', 'c')
                      AND relpersistence <> 't'))
                  """));

  // These lists can be long, so they are sent once, ahead of any large result.
  private static final String CHANGED =
      "(SELECT current_setting('tidemark.changed')::oid[])::oid[]";
  private static final String REDESCRIBED =
      "(SELECT current_setting('tidemark.redescribed')::oid[])::oid[]";

  /**
   * @param parent the table of which it is a partition, or 0
   */
  private record Listed(Name name, boolean isTable, long parent) {}

  /** What the last reading found, by relation. */
  private record Known(
      Map<Long, Long> versions, Map<Long, List<Attribute>> columns, Map<Long, Relation> tables) {}

  final Link link;
  final RoleTraces roleTraces = new RoleTraces();
  final TableTraces tableTraces = new TableTraces();

  /** As of the last reading, which the {@link Tripwires} watch for changes. */
  volatile List<String> ownTypeNames = List.of();

  private final Supplier<TableFilter> newestFilter;
  private final Section names = new Section();
  private final Section code = new Section();

  /** What the sites had as this reader was made; null if no site gets its readings. */
  private final @Nullable Definitions sealed;

  /** That of the last reading. */
  private TableFilter filter;

  private volatile List<TableFilter.Misfit> misfits = List.of();

  private final CompletableFuture<?> libraryChecks;
  private boolean lacksTexts;
  private long retryNanos;
  private Known known = new Known(Map.of(), Map.of(), Map.of());

  public CatalogReader(Link link, Supplier<TableFilter> filter, @Nullable Definitions sealed) {
    this.sealed = sealed;
    libraryChecks =
        sealed == null || sealed.serverStart().isEmpty()
            ? CompletableFuture.allOf()
            : LibraryChecks.start(link, sealed);
    this.link = link;
    newestFilter = filter;
    this.filter = filter.get();
  }

  /** As {@link #withoutZones}. */
  public static ServerCatalog read(Link link, TableFilter filter) throws SQLException {
    return withoutZones(link, filter).read();
  }

  /** For readings that no site gets. Comparing the rules of time zones takes a second or two. */
  public static CatalogReader withoutZones(Link link, TableFilter filter) {
    return new CatalogReader(link, () -> filter, null);
  }

  public ServerCatalog read() throws SQLException {
    long startNanos = System.nanoTime();
    filter = newestFilter.get();
    ServerCatalog catalog = readInSnapshot();
    List<Long> parsedFunctions =
        catalog.sources().values().stream()
            .flatMap(routine -> routine.functions().stream())
            .filter(function -> function.traits().contains(UserFunction.Trait.PARSED))
            .map(UserFunction::id)
            .toList();
    boolean hasTexts =
        !parsedFunctions.isEmpty()
            || !catalog.views().isEmpty()
            || catalog.tables().values().stream()
                .anyMatch(
                    table ->
                        !table.policies().isEmpty()
                            || !table.columns().stream().allMatch(Attribute::isStreamed));
    StoredQueries texts =
        hasTexts
            ? StoredQueries.read(link, catalog.fingerprint(), arrayOf(parsedFunctions.stream()))
            : StoredQueries.NONE;
    long endNanos = System.nanoTime();
    lacksTexts = !texts.isWhole();
    retryNanos =
        endNanos
            + Math.clamp(
                REST_PER_READING * (endNanos - startNanos),
                Scheduler.SECONDS,
                10 * Scheduler.SECONDS);
    return catalog.with(texts);
  }

  /** Whether the filter has changed, or it is time to try again for what a lock has kept back. */
  public boolean isRetryDue() {
    return !filter.equals(newestFilter.get())
        || (lacksTexts && System.nanoTime() - retryNanos >= 0);
  }

  private ServerCatalog readInSnapshot() throws SQLException {
    Batch batch = new Batch();
    List<String> tracesBefore = tableTraces.ask(batch);
    batch.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    Map<Long, Listed> listed =
        batch.byId(
            """
            SELECT c.oid, nspname, relname, relkind IN ('r', 'p'), CASE WHEN relispartition
              THEN (SELECT min(inhparent) FROM pg_inherits WHERE inhrelid = c.oid) END
            """
                + DESCRIBABLE,
            row -> new Listed(name(row, 2), row.getBoolean(4), row.getLong(5)));
    Map<Long, Long> versions = batch.byId(VERSIONS, row -> row.getLong(2));
    names.ask(batch, NAMES_VERSION);
    code.ask(batch, RoutineReader.VERSION);
    batch.run(link);

    Map<Name, Name> partitions = new HashMap<>();
    List<Name> whole = new ArrayList<>();
    Set<Listed> leftOut = new HashSet<>();
    for (Listed relation : listed.values()) {
      Listed root = rootOf(relation, listed);
      if (relation.parent == 0) {
        whole.add(relation.name);
        if (relation.isTable && !filter.admits(relation.name)) {
          leftOut.add(relation);
        }
      } else {
        partitions.put(relation.name, root.name);
        if (root.parent != 0 || filter.excludes(relation.name)) {
          leftOut.add(root);
        }
      }
    }
    Set<Long> described = new TreeSet<>(listed.keySet());
    described.removeIf(
        oid -> leftOut.contains(rootOf(Objects.requireNonNull(listed.get(oid)), listed)));
    versions.keySet().retainAll(listed.keySet());
    versions.replaceAll((oid, version) -> described.contains(oid) ? version : ~version);
    ServerCatalog catalog = readChanged(versions, described, tracesBefore);
    catalog.unstreamed().forEach(relation -> whole.add(relation.name()));
    misfits = filter.misfits(whole, partitions);
    return catalog;
  }

  /** What the last reading found wrong with the filter. Any thread may ask. */
  public List<TableFilter.Misfit> misfits() {
    return misfits;
  }

  private Unstreamed filtered(Unstreamed relation) {
    return filter.admits(relation.name())
        ? relation
        : new Unstreamed(relation.name(), TableFilter.EXCLUDED);
  }

  /** The filter goes by the root of a partition. */
  private static Listed rootOf(Listed relation, Map<Long, Listed> listed) {
    Listed parent = listed.get(relation.parent);
    return parent == null ? relation : rootOf(parent, listed);
  }

  /**
   * @param described the relations whose columns and indexes are wanted
   */
  private ServerCatalog readChanged(
      Map<Long, Long> versions, Set<Long> described, List<String> tracesBefore)
      throws SQLException {
    Set<Long> changed = new TreeSet<>(versions.keySet());
    changed.removeIf(oid -> Objects.equals(versions.get(oid), known.versions.get(oid)));
    Predicate<Long> isOutdated = oid -> changed.contains(oid) || !versions.containsKey(oid);
    Map<Long, List<Attribute>> columns = new HashMap<>(known.columns);
    columns.keySet().removeIf(isOutdated);
    Map<Long, Relation> tables = new TreeMap<>(known.tables);
    tables.keySet().removeIf(isOutdated);

    String codeVersion = RoutineReader.withoutTables(code.version());

    Batch batch = new Batch();
    String describedIds = arrayOf(described.stream());
    Supplier<Fingerprint.Sighting> sighting = Fingerprint.ask(batch);
    batch.execute(
        """
        SELECT set_config('tidemark.changed', ?, true) IS NULL,
          set_config('tidemark.redescribed', ?, true) IS NULL
        """,
        arrayOf(changed.stream()),
        arrayOf(changed.stream().filter(described::contains)));
    CollationReader collations =
        new CollationReader(batch, usedIn("attcollation"), usedIn(columns, Attribute::collation));
    Map<Long, DataType> types = types(batch, usedIn(columns, Attribute::type));
    readColumns(batch, columns);
    Map<Long, Relation> changedTables = tables(batch, described, columns);
    List<View> views = views(batch, columns);
    Supplier<String> ground = batch.one(GROUND, row -> row.getString(1));
    Supplier<Database> database = database(batch);
    Map<Long, Schema> schemas = schemas(batch);
    Map<Long, Role> roles = roles(batch);
    List<Long> labelled = labelled(batch);
    List<Publication> publication = publication(batch);
    String ordered =
        "SELECT nspname, relname " + USER_RELATIONS + "AND relkind %s ('i', 'I') ORDER BY 1, 2";
    Supplier<List<Name>> relations =
        names.list(batch, ordered.formatted("NOT IN"), row -> name(row, 1));
    Supplier<List<Name>> indexes = names.list(batch, ordered.formatted("IN"), row -> name(row, 1));
    Supplier<List<Unstreamed>> unstreamed =
        names.list(
            batch,
            "SELECT nspname, relname, relkind = 'm' "
                + USER_RELATIONS
                + "AND relkind IN ('m', 'f') AND NOT relispartition ORDER BY 1, 2",
            row ->
                new Unstreamed(
                    name(row, 1),
                    row.getBoolean(3) ? "it is a materialized view" : "it is a foreign table"));
    RoutineReader routines = new RoutineReader(batch, code);
    List<String> typeNames =
        batch.list(
            "SELECT DISTINCT typname FROM " + Fingerprint.OWN_TYPES + " ORDER BY 1",
            row -> row.getString(1));
    batch.execute("COMMIT");
    Supplier<String> roleChanges = roleTraces.ask(batch);
    List<String> tracesAfter = tableTraces.ask(batch);
    batch.run(link);

    libraryChecks.join();
    tables.putAll(changedTables);
    known = new Known(versions, columns, tables);
    names.onRead();
    code.onRead();
    ownTypeNames = List.copyOf(typeNames);
    return new ServerCatalog(
        database.get(),
        schemas,
        relations.get(),
        indexes.get(),
        tables,
        unstreamed.get().stream().map(this::filtered).toList(),
        views,
        types,
        routines.typeNames(),
        collations.finish(link),
        roles,
        Set.copyOf(labelled),
        routines.candidates(),
        routines.hasUserCasts(),
        routines.sources(),
        routines.plainTypes(),
        sealed == null
            ? DifferingZones.NONE
            : ServerZones.read(link, database.get().serverStart(), sealed),
        publication.isEmpty() ? null : publication.getFirst(),
        new Fingerprint(
            describedIds,
            roleChanges.get()
                + TableTraces.between(tracesBefore, tracesAfter)
                + sighting.get().hash()),
        roleTraces.mightyChanges() + " " + ground.get() + " " + codeVersion,
        sighting.get().snapshot(),
        StoredQueries.NONE);
  }

  private static String usedIn(Map<Long, List<Attribute>> columns, Function<Attribute, Long> id) {
    return arrayOf(columns.values().stream().flatMap(List::stream).map(id).distinct());
  }

  /** A query for the ids in its one parameter, and those that the changed relations have. */
  private static String usedIn(String column) {
    return """
    SELECT unnest(?::text::oid[]) UNION SELECT %s FROM pg_attribute
    WHERE attrelid = ANY (%s) AND attnum > 0 AND NOT attisdropped
    """
        .formatted(column, REDESCRIBED);
  }

  private static Supplier<Database> database(Batch batch) {
    return batch.one(
        """
        SELECT oid, datname, datdba, pg_encoding_to_char(encoding),
          current_setting('server_version_num')::int,
          (SELECT oid FROM pg_roles WHERE rolname = current_user),
          extract(epoch FROM pg_postmaster_start_time())::text, current_setting('track_counts')::bool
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
                row.getString(7),
                row.getBoolean(8)));
  }

  private static Map<Long, Schema> schemas(Batch batch) {
    return batch.byId(
        "SELECT oid, nspname, %s FROM pg_namespace WHERE nspname NOT LIKE 'pg\\_t%%'"
            .formatted(grantees("nspacl", "acldefault('n', nspowner)", "USAGE")),
        row -> new Schema(row.getLong(1), row.getString(2), new TreeSet<>(ids(row, 3))));
  }

  private static Map<Long, Relation> tables(
      Batch batch, Set<Long> included, Map<Long, List<Attribute>> columns) {
    Map<Long, List<Btree>> indexes = indexes(batch);
    Map<Long, List<Policy>> policies =
        batch.grouped(
            """
            SELECT polrelid, oid, polroles::int8[], polpermissive FROM pg_policy
            WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL ORDER BY polname
            """,
            row -> new Policy(row.getLong(2), new TreeSet<>(ids(row, 3)), row.getBoolean(4)));
    Map<Long, List<Partition>> children =
        batch.grouped(
            "SELECT inhparent, inhrelid, inhdetachpending, xmin FROM pg_inherits ORDER BY 2",
            row -> new Partition(row.getLong(2), row.getBoolean(3), row.getString(4)));
    return batch.byId(
        """
        SELECT c.oid, relnamespace, nspname, relname, relkind = 'p', relispartition,
          (SELECT min(inhparent) FROM pg_inherits WHERE inhrelid = c.oid),
          relpersistence = 'p', relrowsecurity, relreplident, relfilenode, relowner, %s,
          relforcerowsecurity, reltuples >= %d, ARRAY(
            SELECT refobjsubid::int8 FROM pg_index
            JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam
            JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = indexrelid
            WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR amname <> 'btree')),
          relnatts, relhassubclass,
          CASE WHEN c.cmin = '0' AND c.xmax = '0' THEN c.xmin::text::int8 END, %s
        %s AND relkind IN ('r', 'p') AND c.oid = ANY (%s)
        """
            .formatted(
                grantees("relacl", "acldefault('r', relowner)", "SELECT"),
                ServerCatalog.LARGE_ROWS,
                PlainTables.OBJECTION,
                USER_RELATIONS,
                CHANGED),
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
              (int) row.getLong(19),
              row.getString(20),
              row.getLong(12),
              new TreeSet<>(ids(row, 13)),
              isPartitioned ? children.getOrDefault(oid, List.of()) : List.of(),
              columns.getOrDefault(oid, List.of()),
              indexes.getOrDefault(oid, List.of()),
              row.getBoolean(15),
              new TreeSet<>(ids(row, 16)),
              row.getInt(17),
              row.getBoolean(18));
        });
  }

  private static List<View> views(Batch batch, Map<Long, List<Attribute>> columns) {
    return batch.list(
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

  private static void readColumns(Batch batch, Map<Long, List<Attribute>> into) {
    batch.each(
        """
        SELECT attrelid, attnum, attname, atttypid, atttypmod,
          -- From version 18 a column may be marked NOT NULL before its rows have been checked.
          attnotnull AND (attrelid, attnum) NOT IN (
            SELECT conrelid, conkey[1] FROM pg_constraint
            WHERE contype = 'n' AND NOT convalidated AND conrelid <> 0),
          attgenerated <> '', attcollation, attndims, xmin,
          attgenerated = '' OR attgenerated = 's' AND current_setting('server_version_num')::int >= 180000
        FROM pg_attribute
        WHERE attrelid = ANY (%s) AND attnum > 0 AND NOT attisdropped ORDER BY 1, 2
        """
            .formatted(REDESCRIBED),
        row ->
            into.computeIfAbsent(row.getLong(1), _ -> new ArrayList<>())
                .add(
                    new Attribute(
                        row.getInt(2),
                        row.getString(3),
                        row.getLong(4),
                        row.getInt(5),
                        row.getBoolean(6),
                        row.getBoolean(7),
                        row.getBoolean(11),
                        row.getLong(8),
                        row.getInt(9),
                        row.getString(10))));
  }

  private static Map<Long, List<Btree>> indexes(Batch batch) {
    return batch.grouped(
        """
        SELECT indrelid, relname, (indkey::int2[])[0:indnkeyatts - 1]::int8[],
          indisunique AND indimmediate AND indpred IS NULL, indisprimary, indisreplident, indexrelid,
          indexprs::text
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
        WHERE indrelid = ANY (%s) AND indisvalid AND amname = 'btree' ORDER BY 1, 2
        """
            .formatted(REDESCRIBED),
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
        });
  }

  private static Map<Long, DataType> types(Batch batch, String ids) {
    return batch.byId(
        """
        WITH RECURSIVE used (oid) AS (
          (%s)
          UNION SELECT unnest(ARRAY[typbasetype, typelem, rngsubtype,
            (SELECT rngtypid FROM pg_range WHERE rngmultitypid = oid)])
          FROM used JOIN pg_type USING (oid) LEFT JOIN pg_range ON rngtypid = oid)
        SELECT t.oid, nspname, typname, typtype, typbasetype,
          CASE WHEN typlen = -1 THEN coalesce(rngsubtype,
            (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid), typelem) END,
          ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
          ARRAY(SELECT xmin::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
          typlen, typtypmod, coalesce(%s, ''), typsend <> 0
        FROM used JOIN pg_type t USING (oid) JOIN pg_namespace n ON n.oid = typnamespace
        LEFT JOIN pg_range ON rngtypid = t.oid
        """
            .formatted(usedIn("atttypid"), TypeForms.CODE),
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
  private static Map<Long, Role> roles(Batch batch) {
    return batch.byId(
        """
        SELECT oid, rolname, rolsuper, rolcanlogin, rolbypassrls, ARRAY(
          SELECT roleid::int8 FROM pg_auth_members m WHERE member = r.oid
            AND coalesce((to_jsonb(m) -> 'inherit_option')::bool, rolinherit)
          UNION SELECT 'pg_database_owner'::regrole::int8 FROM pg_database
            WHERE datname = current_database() AND datdba = r.oid
              AND (rolinherit OR current_setting('server_version_num')::int >= 160000)
          ORDER BY 1), ARRAY(
          SELECT roleid::int8 FROM pg_auth_members m WHERE member = r.oid
            AND coalesce((to_jsonb(m) -> 'set_option')::bool, true) ORDER BY 1), concat(rolinherit, ARRAY(
          SELECT xmin FROM pg_auth_members m WHERE member = r.oid AND NOT
            to_jsonb(m) @> '{"inherit_option": false, "set_option": false}' ORDER BY roleid))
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
                ids(row, 7),
                row.getString(8)));
  }

  /** A provider of labels, such as an extension that masks columns, may change any answer. */
  private static List<Long> labelled(Batch batch) {
    return batch.list(
        """
            SELECT objoid FROM pg_seclabel WHERE classoid = 'pg_class'::regclass
            UNION SELECT objoid FROM pg_shseclabel WHERE classoid = 'pg_authid'::regclass
            """,
        row -> row.getLong(1));
  }

  private List<Publication> publication(Batch batch) {
    Map<Long, Published> tables =
        batch.byId(
            """
            SELECT prrelid, prqual IS NULL AND prattrs IS NULL AND %s = '0', r.oid
            FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ?
            """
                .formatted(SystemCatalog.remover("r.xmax")),
            row -> new Published(row.getBoolean(2), row.getString(3)),
            link.cluster().publication());
    return batch.list(
        """
            SELECT pubowner,
              pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
                AND %s = '0' AND coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's',
              puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid),
              oid || '/' || xmin
            FROM pg_publication p WHERE pubname = ?
            """
            .formatted(SystemCatalog.remover("xmax")),
        row ->
            new Publication(
                row.getLong(1), row.getBoolean(2), row.getBoolean(3), row.getString(4), tables),
        link.cluster().publication());
  }

  /** A list that is empty has no dimensions, which {@code aclexplode} refuses. */
  static String grantees(String list, String otherwise, String privilege) {
    return """
    ARRAY(SELECT grantee::int8 FROM aclexplode(nullif(coalesce(%s, %s), '{}'))
      WHERE privilege_type = '%s')
    """
        .formatted(list, otherwise, privilege);
  }

  static Name name(ResultSet row, int column) throws SQLException {
    return new Name(row.getString(column), row.getString(column + 1));
  }

  static List<Long> ids(ResultSet row, int column) throws SQLException {
    return List.of((Long[]) row.getArray(column).getArray());
  }

  static String arrayOf(Stream<Long> ids) {
    return ids.map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }
}
