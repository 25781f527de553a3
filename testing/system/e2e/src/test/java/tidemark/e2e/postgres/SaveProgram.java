package tidemark.e2e.postgres;

import static tidemark.e2e.postgres.Shop.UPSERT;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import tidemark.e2e.postgres.SaveRule.Act;
import tidemark.e2e.postgres.SaveRule.Read;
import tidemark.e2e.postgres.SaveRule.Row;
import tidemark.e2e.postgres.SaveRule.Write;

/** Makes up one table, and reads and writes of it. Each comes with its meaning for the model. */
final class SaveProgram {
  private static final int KEYS = 4;
  private static final int GROUPS = 3;

  /** In the last two, {@code k} is not the primary key. */
  private static final List<String> LAYOUTS =
      List.of(
          "k int PRIMARY KEY)",
          "k text PRIMARY KEY)",
          "k numeric PRIMARY KEY)",
          "k char(4) PRIMARY KEY)",
          "k bigint PRIMARY KEY) PARTITION BY HASH (k); CREATE TABLE @_0 PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 0);"
              + " CREATE TABLE @_1 PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
          "k int UNIQUE, tenant int DEFAULT 1, PRIMARY KEY (tenant, k))",
          "k text UNIQUE, id uuid PRIMARY KEY DEFAULT gen_random_uuid())");

  /**
   * @param value holds the number {@code %}
   * @param merged an assignment that names the column, and still replaces its number
   */
  private record Holder(String type, String value, String merged) {}

  private static final List<Holder> HOLDERS =
      List.of(
          new Holder("int", "%", "greatest(v - 1000, #)"),
          new Holder("numeric", "%", "v * 0 + #"),
          new Holder("float8", "%", "v - v + #"),
          new Holder("text", "'n%'", "left(v, 0) || #"),
          new Holder("int[]", "ARRAY[%]", "v[0:0] || #"),
          new Holder("jsonb", "'{\"n\": %}'::jsonb", "v || #"),
          new Holder("hstore", "'n=>%'::hstore", "v || #"));

  // In the texts, @ is the table, ? the key, ^ the group, and # the new value.
  private static final String AROUND =
      """
      CREATE VIEW @_view AS SELECT k, v FROM @;
      CREATE TABLE @_label (grp int PRIMARY KEY);
      INSERT INTO @_label VALUES (1), (2), (3);
      CREATE FUNCTION @_save(key text, x holder) RETURNS void LANGUAGE sql AS $$ UPDATE @ SET v = x WHERE k::text = key $$;
      CREATE TABLE @_order (key text, x holder, id serial PRIMARY KEY);
      CREATE FUNCTION @_obey() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM @_save(NEW.key, NEW.x); RETURN NULL; END $$;
      CREATE TRIGGER obey AFTER INSERT ON @_order FOR EACH ROW EXECUTE FUNCTION @_obey();
      """;

  private static final String INSERT = "INSERT INTO @ (k, grp, v, n) VALUES (?, ^, #, 0)";
  private static final String UPSERT = INSERT + " ON CONFLICT (k) DO UPDATE SET v = excluded.v";
  private static final String UPDATE = "UPDATE @ SET v = # WHERE k = ?";
  private static final List<String> INSERTS =
      List.of(INSERT, UPSERT, "INSERT INTO @ (k, grp, v, n) SELECT ?, ^, #, 0");
  private static final List<String> SAVES =
      List.of(
          UPSERT,
          "UPDATE @ SET v = merged WHERE k = ?",
          "UPDATE @ SET v = # WHERE k::text = ?",
          "UPDATE @ SET v = s.x FROM (VALUES (#)) s (x) WHERE k = ?",
          "UPDATE @_view SET v = # WHERE k = ?",
          "WITH saved AS (" + UPDATE + " RETURNING k) TABLE saved",
          "MERGE INTO @ USING (SELECT) s ON k = ? WHEN MATCHED THEN UPDATE SET v = #",
          "SELECT @_save(?, #)",
          "INSERT INTO @_order VALUES (?, #)");

  record Query(String sql, Read read) {}

  /** The row is what its key holds afterwards, or null. */
  record Change(String sql, Write write, Row row) {}

  private final SplittableRandom random;
  private final String table;
  private final String layout;
  private final Holder holder;
  private final boolean hasIndex;
  private int lastValue;

  SaveProgram(int seed) {
    random = new SplittableRandom(seed);
    table = "t" + seed;
    layout = pick(LAYOUTS);
    holder = pick(HOLDERS);
    hasIndex = random.nextBoolean();
  }

  <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  String table() {
    return table;
  }

  String schema() {
    String own = "CREATE TABLE @ (v holder, grp int, n int, " + layout + ";";
    return sql(own + (hasIndex ? "CREATE INDEX ON @ (grp);" : "") + AROUND, 0, 0);
  }

  /** A query whose values are the keys, groups, numbers and counts of all rows, in order. */
  String dump() {
    return sql(
        "SELECT concat_ws(' ', k::text, grp, substring(v::text, '\\d+'), n) FROM @ ORDER BY k",
        0,
        0);
  }

  Query query() {
    int key = 1 + below(KEYS);
    int group = 1 + below(GROUPS);
    boolean isPrimary = !layout.contains("UNIQUE");
    BiPredicate<Integer, Row> byKey = (each, _) -> each == key;
    BiPredicate<Integer, Row> byGroup = (_, row) -> row.group() == group;
    UnaryOperator<Row> value = row -> new Row(0, row.value(), 0);
    UnaryOperator<Row> all = row -> row;
    Query template =
        switch (below(10)) {
          case 0, 1, 2 ->
              new Query("SELECT * FROM @ WHERE k = ?", new Read(byKey, all, 0, isPrimary, false));
          case 3 ->
              new Query(
                  "SELECT v FROM @ WHERE k = ? LIMIT 21",
                  new Read(byKey, value, 0, isPrimary, false));
          case 4 ->
              new Query(
                  "SELECT v FROM @_view WHERE k IN (?, '9')",
                  new Read(byKey, value, 0, false, false));
          case 5 ->
              new Query(
                  "SELECT * FROM @ WHERE grp = ^ ORDER BY k",
                  new Read(byGroup, all, group, false, false));
          case 6 ->
              new Query(
                  "SELECT * FROM @ WHERE grp = ^ ORDER BY n, k",
                  new Read(byGroup, all, group, false, true));
          case 7 ->
              new Query(
                  "SELECT t.* FROM @_label l JOIN @ t USING (grp) WHERE l.grp = ^ ORDER BY k",
                  new Read(byGroup, all, group, false, false));
          case 8 ->
              new Query(
                  "SELECT k, v, to_tsvector('simple', k::text) FROM @ ORDER BY k",
                  new Read((_, _) -> true, value, 0, false, false));
          default ->
              new Query(
                  "SELECT * FROM (SELECT * FROM @) s WHERE k <= ? ORDER BY k",
                  new Read((each, _) -> each <= key, all, 0, false, false));
        };
    return new Query(sql(template.sql, key, group), template.read);
  }

  /** It always changes one row. */
  Change change(Map<Integer, Row> rows) {
    int key = 1 + below(KEYS);
    Row row = rows.get(key);
    int value = ++lastValue;
    if (row == null) {
      return change(pick(INSERTS), Act.INSERT, key, new Row(1 + below(GROUPS), value, 0));
    }
    Row saved = new Row(row.group(), value, row.count());
    return switch (below(8)) {
      case 0 -> change("DELETE FROM @ WHERE k = ?", Act.CHANGE, key, null);
      case 1 ->
          change(
              "UPDATE @ SET n = n + 1 WHERE k = ?",
              Act.ADD,
              key,
              new Row(row.group(), row.value(), row.count() + 1));
      case 2, 3, 4 -> change(UPDATE, Act.REPLACE_BY_KEY, key, saved);
      default -> change(pick(SAVES), Act.CHANGE, key, saved);
    };
  }

  /** Home also moves rows between groups. */
  Change changeAtHome(Map<Integer, Row> rows) {
    int key = 1 + below(KEYS);
    Row row = rows.get(key);
    return row == null || below(5) > 0
        ? change(rows)
        : change(
            "UPDATE @ SET grp = ^ WHERE k = ?",
            Act.CHANGE,
            key,
            new Row(row.group() % GROUPS + 1, row.value(), row.count()));
  }

  private Change change(String template, Act act, int key, Row row) {
    int group = row == null ? 0 : row.group();
    return new Change(sql(template, key, group), new Write(act, key, group), row);
  }

  private String sql(String template, int key, int group) {
    return template
        .replace("merged", holder.merged)
        .replace("holder", holder.type)
        .replace("#", holder.value.replace("%", Integer.toString(lastValue)))
        .replace("?", "'" + key + "'")
        .replace("^", Integer.toString(group))
        .replace("@", table);
  }
}
