package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Batch;
import tidemark.sql.catalog.Reaction;
import tidemark.sql.syntax.Lexemes;

/**
 * Reads the {@link Reaction}s of relations, and the bodies of the routines that they reach. Of the
 * relations that have not changed it keeps those of the last reading.
 */
final class ReactionReader {
  private static final int MAX_SOURCE_CHARS = 32_000;

  /** Beyond this in all, the rest count as unreadable, since every site gets them. */
  private static final int MAX_CHARS = 1_000_000;

  private static final int MAX_HARMLESS = 4_000;

  /** The relations that are read again. Foreign tables have no version. */
  private static final String DUE =
      "(SELECT unnest(current_setting('tidemark.reacting')::oid[]) UNION ALL SELECT ftrelid FROM pg_foreign_table)";

  /**
   * Compiled code writes nothing if it is not volatile, or is one of the few that are known. Those
   * among them that are triggers only stamp their row. A parsed body that only reads is given as
   * its reads, since a view may call a writer.
   */
  private static final String BODIES =
      """
      SELECT proname, CASE
        WHEN lanname IN ('sql', 'plpgsql') AND prosqlbody IS NULL AND length(prosrc) <= %d
          THEN prosrc
        WHEN prosqlbody::text !~ ':commandType [^1]|funcid [0-9]{5}' THEN array_to_string(ARRAY(
          SELECT DISTINCT 'TABLE ' || quote_ident(relname) FROM pg_depend JOIN pg_class c ON c.oid = refobjid
          WHERE classid = p.tableoid AND objid = p.oid AND refclassid = c.tableoid ORDER BY 1), '; ')
        WHEN lanname IN ('c', 'internal') AND (provolatile <> 'v'
          OR probin ~ '/(moddatetime|insert_username|pgcrypto|uuid-ossp|tcn)$') THEN '' END
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND NOT pg_is_other_temp_schema(pronamespace) ORDER BY p.oid
      """
          .formatted(MAX_SOURCE_CHARS);

  /** An update that moves a row to another partition deletes and inserts it. */
  private static final String CALLS =
      """
      SELECT c.oid, c.oid, relname, CASE WHEN relispartition AND events & 12 <> 0 THEN events | 16 ELSE events END,
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid
          AND attnum = ANY (columns) AND NOT relispartition ORDER BY attnum), routine
      FROM (
        SELECT tgrelid, tgtype & 30, tgattr::int2[], proname::text FROM pg_trigger
          JOIN pg_proc p ON p.oid = tgfoid WHERE tgfoid >= 16384 AND tgenabled <> 'D'
        UNION ALL SELECT ev_class, CASE ev_type WHEN '2' THEN 16 WHEN '3' THEN 4 ELSE 8 END, NULL, ''
          FROM pg_rewrite WHERE ev_class >= 16384 AND ev_type <> '1'
        UNION ALL SELECT relation, events, NULL, proname FROM (
            SELECT tableoid, oid, adrelid, 4 FROM pg_attrdef
            UNION ALL SELECT tableoid, oid, conrelid, 20 FROM pg_constraint WHERE contype = 'c'
            UNION ALL SELECT tableoid, oid, polrelid, 29 FROM pg_policy
            UNION ALL SELECT tableoid, oid, ev_class, 29 FROM pg_rewrite WHERE ev_type = '1'
            UNION ALL SELECT tableoid, oid, tgrelid, tgtype & 28 FROM pg_trigger WHERE tgqual IS NOT NULL
          ) callers (class, id, relation, events)
          JOIN pg_depend ON classid = class AND objid = id AND refclassid = 'pg_proc'::regclass
          JOIN pg_proc p ON p.oid = refobjid
          WHERE provolatile = 'v' AND prorettype <> 'trigger'::regtype
      ) calls (relation, events, columns, routine)
      JOIN pg_class c ON c.oid = relation WHERE c.oid IN %s
      """
          .formatted(DUE);

  private static final String CASCADES =
      """
      SELECT confrelid, conrelid, parent.relname, event, %s, child.relname, %s, event = 8 AND action = 'c'
      FROM pg_constraint k JOIN pg_class parent ON parent.oid = confrelid
      JOIN pg_class child ON child.oid = conrelid,
        LATERAL (VALUES (8, confdeltype), (16, confupdtype)) actions (event, action)
      WHERE action IN ('c', 'n', 'd') AND k.oid IN (SELECT tgconstraint FROM pg_trigger WHERE tgrelid IN %s)
      """
          .formatted(namesOf("confrelid", "confkey"), namesOf("conrelid", "conkey"), DUE);

  /**
   * A default gives new values if it calls a sequence, a generator of random values or a clock. A
   * function's body may do so instead, or a domain's default.
   */
  private static final String REPEATING_DEFAULTS =
      """
      SELECT c.oid, c.oid, relname, attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
      JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
      WHERE (c.oid, attnum) IN (
          SELECT indrelid, unnest(indkey) FROM pg_index WHERE indisunique AND indrelid IN %2$s)
        AND NOT coalesce(adbin, typdefaultbin)::text LIKE ANY (ARRAY(
          SELECT '%%:funcid ' || oid || ' %%' FROM pg_proc WHERE proname ~ '^%1$s$'
            OR oid >= 16384 AND provolatile = 'v' AND oid IN (
              SELECT refobjid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass)
              AND prosrc ~* '\\m%1$s *[(]' ORDER BY proname <> 'nextval'))
      """
          .formatted(
              "(nextval|random|gen_random_(uuid|bytes)|uuidv[47]|uuid_generate_v(1|1mc|4|7)|clock_timestamp)",
              DUE);

  /** A relation, one through which its rows can be reached, and whether that is a view. */
  private static final String WAYS =
      """
      SELECT inside.relname, outside.relname, outside.relkind = 'v' FROM (
        SELECT inhrelid, inhparent FROM pg_inherits
        UNION SELECT refobjid, ev_class FROM pg_rewrite r
          JOIN pg_depend ON classid = r.tableoid AND objid = r.oid
          WHERE ev_class >= 16384 AND refclassid = 'pg_class'::regclass AND refobjid <> ev_class
      ) ways (inner_id, outer_id) JOIN pg_class inside ON inside.oid = inner_id
      JOIN pg_class outside ON outside.oid = outer_id
      WHERE outside.relkind IN ('r', 'p', 'v') AND outside.relpersistence <> 't' ORDER BY 1, 2
      """;

  private record Named(String name, Reaction reaction) {}

  /** It holds for as long as neither relation changes. */
  private record Found(long relation, long other, Named named) {}

  private static final Comparator<Found> ORDER =
      Comparator.comparingLong(Found::relation)
          .thenComparingLong(Found::other)
          .thenComparing(found -> found.named.reaction.toString());

  private record Way(String inside, String outside, boolean isView) {}

  /**
   * @param source null if it cannot be read
   */
  private record Body(String name, @Nullable String source) {}

  private final Supplier<List<Body>> bodies;
  private final List<Found> ofRelations = new ArrayList<>();
  private final List<Way> ways;

  /**
   * The batch must have named the outdated relations in {@code tidemark.reacting}.
   *
   * @param code it goes by {@link RoutineReader#VERSION}
   * @param last null if nothing of the last reading holds
   */
  ReactionReader(
      Batch batch, Section code, @Nullable ReactionReader last, Predicate<Long> isOutdated) {
    if (last != null) {
      ofRelations.addAll(last.ofRelations);
      ofRelations.removeIf(each -> isOutdated.test(each.relation) || isOutdated.test(each.other));
    }
    bodies = code.list(batch, BODIES, row -> new Body(row.getString(1), row.getString(2)));
    batch.each(
        CALLS,
        row ->
            add(
                row,
                new Reaction.Call(row.getInt(4), RoutineReader.texts(row, 5), row.getString(6))));
    batch.each(
        CASCADES,
        row ->
            add(
                row,
                new Reaction.Cascade(
                    row.getInt(4),
                    RoutineReader.texts(row, 5),
                    row.getString(6),
                    RoutineReader.texts(row, 7),
                    row.getBoolean(8))));
    batch.each(
        REPEATING_DEFAULTS, row -> add(row, new Reaction.RepeatingDefault(row.getString(4))));
    ways = batch.list(WAYS, row -> new Way(row.getString(1), row.getString(2), row.getBoolean(3)));
  }

  private static String namesOf(String relation, String numbers) {
    return """
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = %s AND attnum = ANY (%2$s)
      ORDER BY array_position(%2$s, attnum))
    """
        .formatted(relation, numbers);
  }

  private void add(ResultSet row, Reaction reaction) throws SQLException {
    ofRelations.add(
        new Found(row.getLong(1), row.getLong(2), new Named(row.getString(3), reaction)));
  }

  /** Gives what the batch has read, by name, in an order that only a migration changes. */
  Map<String, List<Reaction>> reactions() {
    Map<String, List<Way>> waysTo = ways.stream().collect(Collectors.groupingBy(Way::inside));
    Map<String, Set<Reaction>> all = new TreeMap<>();
    ofRelations.sort(ORDER);
    ArrayDeque<Named> rest = new ArrayDeque<>(ofRelations.stream().map(Found::named).toList());
    while (!rest.isEmpty()) {
      Named next = rest.remove();
      if (all.computeIfAbsent(next.name, _ -> new LinkedHashSet<>()).add(next.reaction)) {
        waysTo.getOrDefault(next.name, List.of()).stream()
            .filter(way -> !way.isView || next.reaction instanceof Reaction.Call)
            .forEach(way -> rest.add(new Named(way.outside, next.reaction)));
        if (next.reaction instanceof Reaction.Cascade key) {
          // A site knows a partition's rows by the name of the whole table.
          waysTo.getOrDefault(key.table(), List.of()).stream()
              .filter(way -> !way.isView)
              .forEach(way -> rest.add(new Named(next.name, key.into(way.outside))));
        }
      }
    }
    addBodies(all);
    Map<String, List<Reaction>> lists = new HashMap<>();
    all.forEach((name, reactions) -> lists.put(name, List.copyOf(reactions)));
    return lists;
  }

  private void addBodies(Map<String, Set<Reaction>> all) {
    Map<String, List<Body>> byName =
        bodies.get().stream().collect(Collectors.groupingBy(Body::name));
    ArrayDeque<String> rest = new ArrayDeque<>();
    for (Found each : ofRelations) {
      if (each.named.reaction instanceof Reaction.Call call) {
        rest.add(call.routine());
      }
    }
    // A statement may call these itself, and would otherwise be taken to write anything.
    byName.entrySet().stream()
        .filter(named -> named.getValue().stream().allMatch(body -> "".equals(body.source)))
        .map(Map.Entry::getKey)
        .sorted()
        .limit(MAX_HARMLESS)
        .forEach(rest::add);
    Set<String> seen = new HashSet<>();
    for (int chars = 0; !rest.isEmpty() && chars < MAX_CHARS; ) {
      String name = rest.remove();
      List<Body> overloads = byName.getOrDefault(name, List.of());
      if (seen.add(name) && overloads.stream().allMatch(body -> body.source != null)) {
        for (Body body : new LinkedHashSet<>(overloads)) {
          String source = Objects.requireNonNull(body.source);
          all.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(new Reaction.Body(source));
          rest.addAll(Lexemes.of(source, _ -> {}).routineNames());
          chars += source.length();
        }
      }
    }
  }
}
