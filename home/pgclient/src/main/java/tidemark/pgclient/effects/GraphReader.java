package tidemark.pgclient.effects;

import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.pgclient.effects.Code.Name;
import tidemark.pgclient.effects.Code.Use;
import tidemark.postgres.catalog.NamePatterns;
import tidemark.postgres.catalog.RelationWatch;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/** Reads a {@link CatalogGraph}. It takes no lock on any of the user's objects. */
final class GraphReader {
  /**
   * A parsed statement has these objects by their ids, and PostgreSQL does not parse it again when
   * their names pass to others. No tripwire tells of them, so each look hashes them too.
   */
  static final String FIXED_BY_PARSING =
      """
      (SELECT xmin FROM pg_enum
        UNION ALL SELECT xmin FROM pg_type WHERE oid = ANY (ARRAY(
          SELECT enumtypid FROM pg_enum UNION ALL SELECT rngtypid FROM pg_range WHERE rngtypid >= 16384))
        UNION ALL SELECT xmin FROM pg_collation WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_ts_config
        UNION ALL SELECT xmin FROM pg_ts_dict) AS fixed
      """;

  /**
   * Two hashes, which with a {@link RelationWatch} cover every row that the graph is read from, and
   * a position of the WAL after those rows. The first is of the routines.
   */
  static final String HASH =
      "SELECT %s AS routines, %s, pg_current_wal_insert_lsn()::text"
          .formatted(
              hashOf("pg_proc WHERE oid >= 16384"),
              hashOf(
                  "pg_constraint WHERE conrelid = 0",
                  "pg_namespace WHERE nspname !~ '^pg_'",
                  "pg_type WHERE typtype IN ('d', 'e', 'r')",
                  "pg_attribute WHERE attrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')",
                  "pg_operator WHERE oid >= 16384",
                  "pg_cast WHERE oid >= 16384",
                  "pg_event_trigger",
                  FIXED_BY_PARSING));

  /** Any alteration writes a relation's own row, but only a new name or owner that of its type. */
  private static final String STAMPED_RELATIONS =
      """
          SELECT r.oid, relname, relkind, relispartition, hashtextextended(
              concat_ws(' ', r.oid, t.xmin, relhastriggers, relhasrules, relhassubclass), 0),
            ARRAY(SELECT hashtextextended(xmin::text, attrelid::int8) FROM pg_attribute
              WHERE attrelid = r.oid AND attnum > 0 AND NOT relispartition ORDER BY attnum)
          FROM pg_class r JOIN pg_type t ON t.oid = reltype
          WHERE r.oid = ANY (?::text::oid[]) AND r.oid >= 16384 AND relpersistence <> 't'
            AND relkind IN ('r', 'p', 'v', 'm', 'f')
          """;

  private static final String ROUTINES =
      """
      SELECT p.oid, proname, provolatile, CASE WHEN p.oid < 16384 THEN '' ELSE lanname END, prosrc,
        concat(prosqlbody, proargdefaults), coalesce(proconfig, '{}'),
        coalesce((SELECT min(extname::text) FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
          WHERE p.oid >= 16384 AND classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'), ''),
        CASE WHEN pronargdefaults = 0 AND p.oid >= 16384 THEN coalesce(proargnames, '{}') END,
        p.oid >= 16384 AND pronargs - pronargdefaults <= 1 AND EXISTS (SELECT FROM pg_type t
          JOIN pg_type base ON base.oid IN (t.oid, t.typbasetype)
          WHERE t.oid = proargtypes[0] AND base.typtype IN ('c', 'p')), nspname
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
      WHERE p.oid >= 16384 AND prokind <> 'a' OR p.oid < 16384 AND provolatile <> 'i'
      UNION ALL SELECT oid, proname, 'v', 'aggregate', '', '', '{}', '', NULL, false, '' FROM pg_proc
      WHERE oid >= 16384 AND prokind = 'a'
      """;

  /**
   * A relation, what of it has a tree, the tree and its stamp. A trigger's routine is given as a
   * call. A constant runs nothing.
   */
  private static final String TREES =
      """
      SELECT relation, kind, tree, hashtextextended(writer::text, 0) FROM (
        SELECT ev_class, CASE ev_type WHEN '1' THEN 'view' ELSE 'rewrite' END,
          concat(ev_action, ev_qual), xmin FROM pg_rewrite WHERE ev_class >= 16384
        UNION ALL SELECT polrelid, 'read', concat(polqual, polwithcheck), xmin FROM pg_policy
        UNION ALL SELECT tgrelid, CASE WHEN tgdeferrable THEN 'deferred' ELSE 'rule' END,
          concat(':funcid ', tgfoid, ' ', tgqual), xmin
          FROM pg_trigger WHERE NOT tgisinternal OR tgfoid >= 16384
        UNION ALL SELECT DISTINCT tgrelid, 'deferrable', '', xmin FROM pg_trigger WHERE tgdeferrable
        UNION ALL SELECT adrelid, CASE attgenerated WHEN '' THEN 'default' ELSE 'check' END,
          adbin::text, d.xmin FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
          WHERE NOT starts_with(adbin::text, '{CONST') OR adbin::text ~ ':consttype 25 '
        UNION ALL SELECT refobjid, 'default', ':funcid ' || 'nextval'::regproc::oid, d.xmin
          FROM pg_depend d JOIN pg_sequence ON seqrelid = objid
          WHERE classid = 'pg_class'::regclass AND deptype = 'i'
        UNION ALL SELECT conrelid, 'check', conbin::text, xmin FROM pg_constraint
          WHERE conbin IS NOT NULL
        UNION ALL SELECT indrelid, 'check', concat(indexprs, indpred), xmin FROM pg_index
          WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
        UNION ALL SELECT partrelid, 'check', concat(partexprs), xmin FROM pg_partitioned_table
      ) AS trees (relation, kind, tree, writer)
      """;

  /**
   * A write to the first relation bears on the second, whether by a cascade, a stamp, whether the
   * cascade sets defaults, whether it is by a foreign key, and the columns whose update sets it
   * off. An empty name among those stands for any.
   */
  private static final String SPREADS =
      """
      SELECT source, target, cascades, hashtextextended(concat(writer, keys), 0), defaults, is_key, keys FROM (
        SELECT inhparent, inhrelid, false, xmin, false, false, '{}'::text[] FROM pg_inherits
        UNION ALL SELECT inhrelid, inhparent, false, xmin, false, false, '{}' FROM pg_inherits
        UNION ALL SELECT confrelid, conrelid, confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd'),
          xmin, 'd' IN (confupdtype, confdeltype), true, ARRAY(
            SELECT CASE attgenerated WHEN '' THEN attname::text ELSE '' END FROM pg_attribute
            WHERE confupdtype IN ('c', 'n', 'd') AND attrelid = confrelid AND attnum = ANY (confkey) ORDER BY 1)
          FROM pg_constraint WHERE contype = 'f'
      ) AS spreads (source, target, cascades, writer, defaults, is_key, keys)
      """;

  /** The names that several types have. Every table has a type of its own name. */
  private static final String NAMESAKES =
      """
      SELECT typname FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
      WHERE NOT starts_with(nspname, 'pg_temp_') GROUP BY typname HAVING count(*) > 1
      """;

  /**
   * Trees by the routine that they count for. Extensions' code that only a type calls is left out.
   */
  private static final String UNNAMED =
      """
      SELECT name, ':funcid ' || p.oid FROM (
        SELECT 'anywhere', oprcode::oid FROM pg_operator WHERE oid >= 16384
        UNION SELECT 'anywhere', castfunc FROM pg_cast WHERE oid >= 16384
        UNION SELECT 'anywhere', amproc FROM pg_amproc WHERE oid >= 16384
        UNION SELECT aggfnoid::oid::text, unnest(ARRAY[aggtransfn, aggfinalfn, aggcombinefn,
          aggmtransfn, aggminvtransfn, aggmfinalfn]) FROM pg_aggregate WHERE aggfnoid::oid >= 16384
      ) AS used (name, routine) JOIN pg_proc p ON p.oid = routine JOIN pg_language l ON l.oid = prolang
      WHERE lanname NOT IN ('c', 'internal') OR provolatile = 'v' AND (lanname = 'internal' OR name <> 'anywhere')
      UNION ALL SELECT 'anywhere', conbin::text FROM pg_constraint WHERE contypid >= 16384 AND conbin IS NOT NULL
      UNION ALL SELECT 'anywhere', typdefaultbin::text FROM pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL
      UNION ALL SELECT evtevent, ':funcid ' || evtfoid FROM pg_event_trigger WHERE evtenabled <> 'D'
      """;

  /** A null makes a reset of {@code set_config}. */
  private static final Pattern RESETS_NAME =
      Pattern.compile(
          "(?i)\\breset\\s+(all\\s*(;|'|\\$|$)|\"?application_name)"
              + "|application_name\"?\\s*(to|=)\\s*default"
              + "|set_config\\s*\\(\\s*'+application_name'+(::text)?\\s*,\\s*+[^']");

  /** A relation, with its stamp and those of its columns. */
  record Stamped(String name, boolean isTable, boolean isForeign, long stamp, List<Long> columns) {
    private static Stamped of(ResultSet row) throws SQLException {
      return new Stamped(
          row.getString(2),
          "rp".contains(row.getString(3)) && !row.getBoolean(4),
          row.getString(3).equals("f"),
          row.getLong(5),
          List.of((Long[]) row.getArray(6).getArray()));
    }
  }

  private final CatalogGraph graph;
  private final NamePatterns stateless;
  private final Map<Long, String> relations = new HashMap<>();

  private GraphReader(CatalogGraph graph, NamePatterns stateless) {
    this.stateless = stateless;
    this.graph = graph;
  }

  private static String hashOf(String... selections) {
    return Stream.of(selections)
        .map(rows -> "hash_array_extended(ARRAY(SELECT xmin FROM " + rows + "), 0)")
        .collect(Collectors.joining(", ", "concat_ws(' ', ", ")"));
  }

  /** Brings a map by their ids up to date, in the link's transaction. */
  static void restamp(Link link, Set<Long> changed, Map<Long, Stamped> relations)
      throws SQLException {
    changed.forEach(relations::remove);
    Batch batch = new Batch();
    String ids = changed.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    batch.byIndexes(
        () ->
            batch.each(
                STAMPED_RELATIONS, row -> relations.put(row.getLong(1), Stamped.of(row)), ids));
    batch.run(link);
  }

  /** Reads a whole graph, and ends the transaction of one snapshot that the link must be in. */
  static CatalogGraph readWhole(Link link) throws SQLException {
    Map<Long, Stamped> relations = new HashMap<>();
    restamp(
        link, Set.copyOf(link.list("SELECT oid FROM pg_class", row -> row.getLong(1))), relations);
    return read(link, new CatalogGraph(), relations, NamePatterns.NONE);
  }

  /** Fills a new graph, and ends the transaction of one snapshot that the link must be in. */
  static CatalogGraph read(
      Link link, CatalogGraph empty, Map<Long, Stamped> relations, NamePatterns stateless)
      throws SQLException {
    GraphReader reader = new GraphReader(empty, stateless);
    relations.forEach(reader::addRelation);
    Batch batch = new Batch();
    batch.each("SELECT 'pg_prepared_statements'::regclass::oid", reader::addListOfPrepared);
    batch.each(ROUTINES, reader::addRoutine);
    batch.each(TREES, reader::addTree);
    batch.each(SPREADS, reader::addSpread);
    batch.each(UNNAMED, reader::addUnnamed);
    batch.each(NAMESAKES, reader::addNamesake);
    batch.execute("COMMIT");
    batch.run(link);
    reader.graph.finish();
    return reader.graph;
  }

  private void addRelation(long id, Stamped relation) {
    String name = relation.name;
    relations.put(id, name);
    graph.relations.add(name);
    graph.stamps.addToRelation(name, relation.stamp);
    graph.stamps.addColumns(name, relation.columns);
    if (relation.isTable) {
      graph.tables.add(name);
    }
    graph.node(Use.INSERT, name).use(Use.WRITE, name);
    graph.node(Use.CHANGE, name).use(Use.WRITE, name);
    graph.node(Use.UPDATE, name).use(Use.WRITE, name);
    graph.node(Use.WRITE, name).use(Use.READ, name);
    if (relation.isForeign) {
      // Its server may be this one.
      graph.node(Use.WRITE, name).effects.add(Effect.WRITES_ANYTHING);
    }
  }

  private void addListOfPrepared(ResultSet row) throws SQLException {
    relations.put(row.getLong(1), "pg_prepared_statements");
    graph.node(Use.READ, "pg_prepared_statements").effects.add(Effect.LISTS_PREPARED);
  }

  private void addNamesake(ResultSet row) throws SQLException {
    graph.node(Use.DECLARE, row.getString(1)).effects.add(Effect.FIXES_TYPES_BY_PATH);
  }

  private void addRoutine(ResultSet row) throws SQLException {
    String name =
        row.getLong(1) == TreeScan.SET_CONFIG ? CatalogGraph.SET_CONFIG : row.getString(2);
    String volatility = row.getString(3);
    String language = row.getString(4);
    graph.routineNames.put(row.getLong(1), name);
    Code code =
        switch (language) {
          case "" -> CompiledRoutines.ofBuiltIn(name, volatility.equals("v"));
          case "c", "internal" -> CompiledRoutines.ofExtension(name, row.getString(8), volatility);
          case "plpgsql" ->
              onlyReads(row.getString(8), name)
                  ? Code.of(Effect.READS_STATE)
                  : ofProgram(row.getString(5), row.getArray(9));
          case "sql" -> TextScan.ofSource(row.getString(5), false);
          case "aggregate" -> new Code();
          default -> Code.unreadable();
        };
    graph.addDeclarations(name, row.getLong(1), code);
    if (onlyReads(row.getString(8), name)) {
      graph.readersOfUnknownTables.add(name);
    }
    if (row.getBoolean(10)) {
      graph.node(Use.READ, CatalogGraph.FIELDS).use(Use.CALL, name);
    }
    if (!language.isEmpty()) {
      code.add(TreeScan.of(row.getString(6), relations));
      if (!row.getString(11).startsWith("pg_temp_")) {
        graph.stamps.addToRoutine(
            name, Objects.hash(volatility, row.getString(5), row.getString(6)));
      }
    }
    if (language.endsWith("sql")) {
      code.effects.add(Effect.RUNS_ROUTINES);
    }
    graph.mayResetName |= RESETS_NAME.matcher(row.getString(5)).find();
    if (volatility.equals("i") && !language.equals("c")) {
      graph.immutables.add(name);
    }
    String[] ownSettings = (String[]) row.getArray(7).getArray();
    if (Code.mayTouchTimeout(row.getString(5) + Arrays.toString(ownSettings))) {
      code.effects.add(Effect.NOTICES_TIMEOUT);
    }
    for (String setting : ownSettings) {
      // PostgreSQL undoes these as the routine returns, but a custom one stays known.
      String set = Code.fold(setting.substring(0, setting.indexOf('=')));
      if (set.contains(".")) {
        code.set(set, true);
      }
    }
    if (code.names.stream().anyMatch(it -> it.use() == Use.INSERT || it.use().changesRows())) {
      code.effects.add(Effect.WRITES_INDIRECTLY);
    }
    if (language.equals("internal")) {
      code.use(Use.CALL, CatalogGraph.SYMBOL + row.getString(5));
    }
    if (language.isEmpty() && !code.effects.isEmpty()) {
      graph.node(Use.CALL, CatalogGraph.SYMBOL + row.getString(5)).use(Use.CALL, name);
    }
    if (!language.isEmpty()) {
      addUsersRoutine(row.getString(11), name, row.getString(8), code);
    } else if (!code.effects.isEmpty()) {
      graph.node(Use.CALL, name).add(code);
    }
  }

  /**
   * This is an implicit cast, so any statement may run it. The SQL that it computes selects from a
   * topology's tables, with quoted names and numbers.
   */
  private static boolean onlyReads(String extension, String routine) {
    return extension.equals("postgis_topology") && routine.equals("geometry");
  }

  /**
   * @param argumentNames null if a caller may leave some out
   */
  private static Code ofProgram(String source, @Nullable Array argumentNames) throws SQLException {
    return argumentNames != null
            && GivenCommands.runsArgument(source, List.of((String[]) argumentNames.getArray()))
        ? CompiledRoutines.runningArgument()
        : TextScan.ofSource(source, true);
  }

  private void addUsersRoutine(String schema, String name, String extension, Code code) {
    if (stateless.match(schema, name)) {
      // Whatever its language, it may have made plans, which the next session must not get.
      code.effects.add(Effect.RUNS_ROUTINES);
      graph.node(Use.CALL, name).use(Use.CALL, CatalogGraph.VOUCHED + name);
      graph.node(Use.CALL, CatalogGraph.VOUCHED + name).add(code);
      return;
    }
    graph.node(Use.CALL, name).add(code);
    if (code.has(Effect.KEEPS_UNREAD_STATE)
        || code.has(Effect.RUNS_ARGUMENT)
        || code.has(Effect.HIDES_STATE)) {
      graph.pinningRoutines.add(new CatalogGraph.Routine(extension, schema, name));
    }
  }

  private void addTree(ResultSet row) throws SQLException {
    String name = relations.get(row.getLong(1));
    if (name == null) {
      return;
    }
    graph.stamps.addToRelation(name, row.getLong(4));
    Code code = TreeScan.of(row.getString(3), relations);
    switch (row.getString(2)) {
      case "view" -> {
        graph.node(Use.READ, name).add(code);
        graph.node(Use.WRITE, name).effects.add(Effect.WRITES_INDIRECTLY);
        code.names.forEach(behind -> spread(name, behind.name()));
      }
      case "deferrable" -> graph.deferrableWrites.add(new Name(Use.WRITE, name));
      case "read" -> graph.node(Use.READ, name).add(code);
      case "default" -> graph.node(Use.INSERT, name).add(code);
      case "check" -> graph.node(Use.WRITE, name).add(code);
      default -> {
        if (row.getString(2).equals("deferred")) {
          code.effects.add(Effect.DEFERS_TRIGGER);
          graph.deferredTriggers.computeIfAbsent(name, _ -> new Code()).add(code);
        }
        if (row.getString(2).equals("rewrite")) {
          code.effects.add(Effect.FIRES_RULE);
        }
        widenUpdates(name);
        code.effects.add(Effect.WRITES_INDIRECTLY);
        graph.node(Use.WRITE, name).add(code);
      }
    }
  }

  private void addSpread(ResultSet row) throws SQLException {
    String from = relations.get(row.getLong(1));
    String to = relations.get(row.getLong(2));
    if (from == null || to == null) {
      return;
    }
    graph.stamps.addToRelation(from, row.getLong(4));
    if (row.getBoolean(6)) {
      graph.stamps.addToRelation(to, row.getLong(4));
      graph.conflictTargets.addForeignKey(to, from);
    } else {
      graph.conflictTargets.addKin(from, to);
      spread(from, to);
    }
    if (row.getBoolean(3)) {
      Code cascade = Code.of(Effect.WRITES_INDIRECTLY);
      cascade.use(Use.CHANGE, to);
      if (row.getBoolean(5)) {
        cascade.use(Use.INSERT, to);
      }
      graph.node(Use.CHANGE, from).add(cascade);
      for (String key : (String[]) row.getArray(7).getArray()) {
        graph.node(Use.ASSIGN, Code.columnOf(from, key)).add(cascade);
        graph.node(Use.ASSIGN, Code.columnOf(from, "")).add(cascade);
        if (key.isEmpty()) {
          widenUpdates(from);
        }
      }
    }
  }

  /** A trigger or a generated column lets an update change a key that it does not name. */
  private void widenUpdates(String table) {
    graph.node(Use.UPDATE, table).use(Use.ASSIGN, Code.columnOf(table, ""));
  }

  /** A view renames columns, and a row that moves to another partition is deleted from its own. */
  private void spread(String from, String to) {
    graph.node(Use.UPDATE, from).use(Use.CHANGE, from);
    for (Use use : List.of(Use.INSERT, Use.CHANGE)) {
      graph.node(use, from).use(use, to);
    }
  }

  private void addUnnamed(ResultSet row) throws SQLException {
    String owner = row.getString(1);
    String name =
        switch (owner) {
          case "anywhere" -> CatalogGraph.ANYWHERE;
          case "login" -> CatalogGraph.ON_LOGIN;
          default ->
              owner.matches("\\d+")
                  ? Objects.requireNonNull(graph.routineNames.get(Long.parseLong(owner)))
                  : CatalogGraph.ON_DEFINITION;
        };
    graph.node(Use.CALL, name).add(TreeScan.of(row.getString(2), relations));
  }
}
