package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.RelationWatch.Depth;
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
 * Whatever it reads must count in the {@link Fingerprint}. No seal closes meanwhile, so it reads
 * only the relations that have changed since its last reading. The others are given as the same
 * objects.
 */
public final class CatalogReader {
  private static final int REST_PER_READING = 20;

  private static final String USER_RELATIONS =
      """
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid >= 16384 AND relpersistence <> 't' AND nspname <> 'pg_toast'
      """;

  private static final String DESCRIBABLE = "rpvc";

  // These lists can be long, so they are sent once, ahead of any large result.
  private static final String CHANGED =
      "(SELECT current_setting('tidemark.changed')::oid[])::oid[]";
  private static final String REDESCRIBED =
      "(SELECT current_setting('tidemark.redescribed')::oid[])::oid[]";

  private static final String REPUBLISHED =
      "(SELECT current_setting('tidemark.republished')::oid[])::oid[]";

  final Link link;
  final RoleTraces roleTraces = new RoleTraces();
  final TableTraces tableTraces = new TableTraces();

  private final RelationWatch relations;
  private Fingerprint.Rest rest = new Fingerprint.Rest("", "");

  private final Supplier<TableFilter> newestFilter;
  private final Section code = new Section();

  /** What the sites had before its readings for them began; null if no site gets those. */
  private @Nullable Definitions sealed;

  /** That of the last reading. */
  private TableFilter filter;

  private volatile List<TableFilter.Misfit> misfits = List.of();

  private final CompletableFuture<?> libraryChecks;
  private StoredQueries texts = StoredQueries.NONE;

  /** The relations whose texts are outdated, or have yet to be read. */
  private final Set<Long> unprinted = new HashSet<>();

  private long retryNanos;
  // What the last reading found, by relation.
  private final RelationLists lists = new RelationLists();
  private final UsedByColumns used = new UsedByColumns();
  private final Map<Long, Relation> tables = new TreeMap<>();
  private final Map<Long, View> views = new TreeMap<>();
  private Map<Long, Published> published = Map.of();

  /** Each differs too as its relation comes to be described, or ceases to be. */
  private final Map<Long, Long> versions = new HashMap<>();

  /** The topmost tables that the filter has kept out. */
  private Set<Long> leftOut = Set.of();

  /** The hash of what is neither a relation nor a role. */
  private String objects = "";

  public CatalogReader(Link link, Supplier<TableFilter> filter, @Nullable Definitions sealed) {
    this.sealed = sealed;
    libraryChecks =
        sealed == null || sealed.serverStart().isEmpty()
            ? CompletableFuture.allOf()
            : LibraryChecks.start(link, sealed);
    this.link = link;
    relations = new RelationWatch(link);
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

  /** Sites get its readings from now on. They have these definitions. */
  public void turnToSites(Definitions theirs) {
    sealed = theirs;
  }

  public ServerCatalog read() throws SQLException {
    long startNanos = System.nanoTime();
    filter = newestFilter.get();
    ServerCatalog catalog = readInSnapshot();
    readTexts(catalog);
    long endNanos = System.nanoTime();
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
        || (!texts.isWhole() && System.nanoTime() - retryNanos >= 0);
  }

  private void readTexts(ServerCatalog catalog) throws SQLException {
    List<Long> parsedFunctions =
        catalog.sources().values().stream()
            .flatMap(routine -> routine.functions().stream())
            .filter(function -> function.traits().contains(UserFunction.Trait.PARSED))
            .map(UserFunction::id)
            .toList();
    texts = texts.without(unprinted, catalog);
    unprinted.removeIf(oid -> !hasTexts(oid));
    if (unprinted.isEmpty() && parsedFunctions.isEmpty()) {
      return;
    }
    String hashBefore = hash();
    StoredQueries more =
        texts.plus(link, arrayOf(unprinted.stream()), arrayOf(parsedFunctions.stream()));
    texts = hashAfter(Depth.EXACT).equals(hashBefore) ? more : texts.incomplete();
    if (texts.isWhole()) {
      unprinted.clear();
    }
  }

  private boolean hasTexts(long oid) {
    Relation table = tables.get(oid);
    return table == null
        ? views.containsKey(oid)
        : table.isIncluded()
            && (!table.policies().isEmpty()
                || !table.columns().stream().allMatch(Attribute::isStreamed));
  }

  /**
   * Runs a batch that ends by bringing the {@link #hash} up to date, in a transaction left open.
   */
  void refresh(Batch batch, Depth depth, boolean withRest) throws SQLException {
    RelationWatch.Refresh refresh = relations.begin(batch, depth);
    Supplier<Fingerprint.Rest> newRest = withRest ? Fingerprint.Rest.ask(batch) : () -> rest;
    batch.run(link);
    rest = newRest.get();
    refresh.finish();
  }

  /** That of the {@link Fingerprint}, without its traces. */
  String hash() {
    return rest.with(relations);
  }

  String hashAfter(Depth depth) throws SQLException {
    refresh(new Batch(), depth, /* withRest= */ true);
    link.execute("COMMIT");
    return hash();
  }

  private ServerCatalog readInSnapshot() throws SQLException {
    Batch batch = new Batch();
    List<String> tracesBefore = tableTraces.ask(batch);
    refresh(batch, Depth.EXACT, /* withRest= */ true);
    batch = new Batch();
    code.ask(batch, RoutineReader.VERSION);
    batch.run(link);

    Set<Long> stirred = relations.takeChanged();
    stirred.forEach(oid -> lists.update(oid, relations.versions().get(oid)));
    Set<Long> due = new TreeSet<>(stirred);
    boolean wasAnyLeftOut = !leftOut.isEmpty();
    applyFilter();
    if (wasAnyLeftOut || !leftOut.isEmpty()) {
      // A table that is attached, or a new filter, decides of relations that have not changed.
      due.addAll(versions.keySet());
    }
    Set<Long> changed = new TreeSet<>();
    Set<Long> described = new TreeSet<>();
    for (long oid : due) {
      RelationVersion relation = relations.versions().get(oid);
      if (relation == null || !isDescribable(relation)) {
        forget(oid);
        continue;
      }
      boolean isDescribed = leftOut.isEmpty() || !leftOut.contains(rootOf(relation).oid());
      Long version = isDescribed ? relation.definition() : ~relation.definition();
      if (!version.equals(versions.get(oid))) {
        forget(oid);
        versions.put(oid, version);
        changed.add(oid);
        if (isDescribed) {
          described.add(oid);
        }
      }
    }
    return readChanged(stirred, changed, described, tracesBefore);
  }

  private static boolean isDescribable(RelationVersion relation) {
    return relation.isUsers() && relation.isAmong(DESCRIBABLE);
  }

  private void forget(long oid) {
    versions.remove(oid);
    used.remove(oid);
    tables.remove(oid);
    views.remove(oid);
  }

  private void applyFilter() {
    leftOut = new HashSet<>();
    List<RelationVersion> listed =
        filter.admitsAll()
            ? List.of()
            : relations.versions().values().stream().filter(CatalogReader::isDescribable).toList();
    Map<Name, Name> partitions = new HashMap<>();
    List<Name> whole = new ArrayList<>();
    for (RelationVersion relation : listed) {
      if (!relation.isPartition()) {
        whole.add(relation.name());
        if (relation.isAmong("rp") && !filter.admits(relation.name())) {
          leftOut.add(relation.oid());
        }
      } else {
        RelationVersion root = rootOf(relation);
        partitions.put(relation.name(), root.name());
        if (root.isPartition() || filter.excludes(relation.name())) {
          leftOut.add(root.oid());
        }
      }
    }
    lists.unstreamed().forEach(relation -> whole.add(relation.name()));
    misfits = filter.misfits(whole, partitions);
  }

  /** What the last reading found wrong with the filter. Any thread may ask. */
  public List<TableFilter.Misfit> misfits() {
    return misfits;
  }

  private Unstreamed unstreamed(RelationVersion relation) {
    String reason = relation.kind() == 'm' ? "it is a materialized view" : "it is a foreign table";
    return new Unstreamed(
        relation.name(), filter.admits(relation.name()) ? reason : TableFilter.EXCLUDED);
  }

  /** The filter goes by the root of a partition. */
  private RelationVersion rootOf(RelationVersion relation) {
    RelationVersion parent = relations.versions().get(relation.parent());
    return parent == null || !relation.isPartition() ? relation : rootOf(parent);
  }

  /**
   * @param stirred the relations that have come, gone or changed in any way
   * @param changed those that have to be read
   * @param described those of them whose columns and indexes are wanted
   */
  private ServerCatalog readChanged(
      Set<Long> stirred, Set<Long> changed, Set<Long> described, List<String> tracesBefore)
      throws SQLException {
    // Publications may have changed names, and any text may name what is no relation of the users'.
    boolean isAllDue =
        !rest.ofObjects().equals(objects)
            || stirred.stream().anyMatch(oid -> oid < RelationVersion.FIRST_USER_ID);
    Set<Long> republished = isAllDue ? versions.keySet() : stirred;
    published = new HashMap<>(isAllDue ? Map.of() : published);
    stirred.forEach(published::remove);
    unprinted.addAll(stirred);
    unprinted.addAll(isAllDue ? versions.keySet() : changed);

    Batch batch = new Batch();
    batch.execute(
        """
        SELECT set_config('tidemark.changed', ?, true) IS NULL,
          set_config('tidemark.redescribed', ?, true) IS NULL,
          set_config('tidemark.republished', ?, true) IS NULL
        """,
        arrayOf(changed.stream()),
        arrayOf(described.stream()),
        arrayOf(republished.stream()));
    // A plan is kept, and may date from when the catalog was small.
    batch.execute("SET LOCAL enable_seqscan = off");
    CollationReader collations =
        new CollationReader(batch, usedIn("attcollation"), used.collations());
    Map<Long, DataType> types = types(batch, used.types());
    Map<Long, List<Attribute>> columns = new HashMap<>();
    readColumns(batch, columns);
    Map<Long, Relation> changedTables = tables(batch, described, columns);
    readViews(batch, columns, views);
    batch.each(
        StoredQueries.naming("CASE WHEN %s THEN '{}' ELSE %s END".formatted(isAllDue, REPUBLISHED)),
        row -> unprinted.add(row.getLong(1)));
    List<Publication> publication = publication(batch, published);
    batch.execute("SET LOCAL enable_seqscan TO DEFAULT");
    Supplier<Database> database = database(batch);
    Map<Long, Schema> schemas = schemas(batch);
    Map<Long, Role> roles = roles(batch);
    List<Long> labelled = labelled(batch);
    RoutineReader routines = new RoutineReader(batch, code);
    batch.execute("COMMIT");
    Supplier<String> roleChanges = roleTraces.ask(batch);
    List<String> tracesAfter = tableTraces.ask(batch);
    batch.run(link);

    libraryChecks.join();
    tables.putAll(changedTables);
    columns.forEach(used::add);
    objects = rest.ofObjects();
    code.onRead();
    return new ServerCatalog(
        database.get(),
        schemas,
        lists.names(),
        lists.indexes(),
        new LinkedHashMap<>(tables),
        lists.unstreamed().stream().map(this::unstreamed).toList(),
        List.copyOf(views.values()),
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
            roleChanges.get() + TableTraces.between(tracesBefore, tracesAfter) + hash()),
        "%d %s %s %d"
            .formatted(
                roleTraces.mightyChanges(),
                rest.ofObjects(),
                RoutineReader.withoutTables(code.version()),
                lists.ground()),
        relations.snapshot(),
        StoredQueries.NONE);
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
            WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL AND polrelid = ANY (%s)
            ORDER BY polname
            """
                .formatted(CHANGED),
            row -> new Policy(row.getLong(2), new TreeSet<>(ids(row, 3)), row.getBoolean(4)));
    Map<Long, List<Partition>> children =
        batch.grouped(
            """
            SELECT inhparent, inhrelid, inhdetachpending, xmin FROM pg_inherits
            WHERE inhparent = ANY (%s) ORDER BY 2
            """
                .formatted(CHANGED),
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

  private static void readViews(
      Batch batch, Map<Long, List<Attribute>> columns, Map<Long, View> into) {
    batch.each(
        """
        SELECT c.oid, nspname, relname, relowner, EXISTS (
          SELECT FROM pg_options_to_table(reloptions)
          WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END), %s
        %s AND relkind = 'v' AND c.oid = ANY (%s)
        """
            .formatted(
                grantees("relacl", "acldefault('r', relowner)", "SELECT"), USER_RELATIONS, CHANGED),
        row ->
            into.put(
                row.getLong(1),
                new View(
                    row.getLong(1),
                    name(row, 2),
                    row.getLong(4),
                    row.getBoolean(5),
                    new TreeSet<>(ids(row, 6)),
                    columns.getOrDefault(row.getLong(1), List.of()))));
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
          FROM (SELECT t.* FROM used, LATERAL (SELECT * FROM pg_type WHERE oid = used.oid OFFSET 0) t) t
          LEFT JOIN pg_range ON rngtypid = oid)
        SELECT t.oid, nspname, typname, typtype, typbasetype,
          CASE WHEN typlen = -1 THEN coalesce(rngsubtype,
            (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid), typelem) END,
          ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
          ARRAY(SELECT xmin::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
          typlen, typtypmod, coalesce(%s, ''), typsend <> 0
        FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
        LEFT JOIN pg_range ON rngtypid = t.oid WHERE t.oid = ANY (ARRAY(TABLE used))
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

  private List<Publication> publication(Batch batch, Map<Long, Published> tables) {
    batch.each(
        """
            SELECT prrelid, prqual IS NULL AND prattrs IS NULL AND %s = '0', r.oid
            FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
            WHERE pubname = ? AND prrelid = ANY (%s)
            """
            .formatted(SystemCatalog.remover("r.xmax"), REPUBLISHED),
        row -> tables.put(row.getLong(1), new Published(row.getBoolean(2), row.getString(3))),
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
