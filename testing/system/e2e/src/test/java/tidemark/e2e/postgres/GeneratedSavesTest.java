package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;

/**
 * Makes up tables, and programs that load a row and save it just after a commit at home. Each runs
 * in a far site and straight against PostgreSQL, and must leave the same rows. Run more with {@code
 * -Dseed} and {@code -Dseeds}.
 */
class GeneratedSavesTest {
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final int PROGRAMS = Integer.getInteger("seeds", 72);
  private static final int ROLES = 12;

  // In all of these, @ is the table, % the number that is saved, and # the value that holds that.
  private static final List<String> KEYS =
      List.of(
          "k int PRIMARY KEY",
          "k text PRIMARY KEY",
          "k numeric PRIMARY KEY",
          "k int, tenant int DEFAULT 1, PRIMARY KEY (tenant, k), UNIQUE (k)",
          "k int UNIQUE, id serial PRIMARY KEY",
          "k text UNIQUE, id uuid PRIMARY KEY DEFAULT gen_random_uuid()");

  /**
   * @param merged an assignment that names the column, and still replaces its number
   */
  private record Holder(String type, String value, String merged) {}

  private static final List<Holder> HOLDERS =
      List.of(
          new Holder("int", "%", "least(v + 100, #)"),
          new Holder("numeric", "%", "v * 0 + #"),
          new Holder("float8", "%", "v - v + #"),
          new Holder("text", "'n%'", "left(v, 0) || #"),
          new Holder("int[]", "ARRAY[%]", "v[0:0] || #"),
          new Holder("jsonb", "'{\"n\": %}'::jsonb", "v || #"),
          new Holder("hstore", "'n=>%'::hstore", "v || #"));

  private static final List<String> READS =
      List.of(
          "SELECT v FROM @ WHERE k = '1'",
          "SELECT v, * FROM @ WHERE k = '1' LIMIT 21",
          "SELECT v, k FROM @ WHERE k < '2' ORDER BY k",
          "SELECT v, * FROM @ WHERE note = 'first'",
          "SELECT v FROM @_view WHERE k = '1'",
          "SELECT t.v, l.id FROM @_label l JOIN @ t USING (note)",
          "SELECT a.v, b.k FROM @ a, @ b WHERE a.k = '1' AND b.k = '2'",
          "SELECT v FROM (SELECT * FROM @) s WHERE k IN ('1', '3')");

  private static final String INSERT = "INSERT INTO @ (k, v, note) VALUES ('1', #, 'first')";
  private static final String UPDATE = "UPDATE @ SET v = # WHERE k = '1'";
  private static final String DELETE = "DELETE FROM @ WHERE k = '1'";
  private static final String UPSERT = INSERT + " ON CONFLICT (k) DO UPDATE SET v = excluded.v";

  private static final List<String> SAVES =
      List.of(
          UPDATE,
          UPSERT,
          "UPDATE @ SET v = merged WHERE k = '1'",
          "UPDATE @ SET v = merged WHERE note = 'first'",
          "UPDATE @ SET v = CASE WHEN k = '1' THEN # ELSE v END",
          "UPDATE @ SET v = s.x FROM (VALUES (#)) s (x) WHERE k = '1'",
          "UPDATE @ SET copied = % WHERE k = '1'",
          "UPDATE @_view SET v = # WHERE k = '1'",
          "WITH saved AS (" + UPDATE + " RETURNING k) TABLE saved",
          "MERGE INTO @ USING (SELECT) s ON k = '1' WHEN MATCHED THEN UPDATE SET v = #",
          DELETE + "; " + INSERT,
          "SELECT @_save(#)",
          "INSERT INTO @_order VALUES (#)");

  private static final String AROUND =
      """
      CREATE VIEW @_view AS SELECT k, v FROM @;
      CREATE TABLE @_label (id int PRIMARY KEY, note text);
      INSERT INTO @_label VALUES (1, 'first');
      CREATE FUNCTION @_save(x holder) RETURNS void LANGUAGE sql AS $$ UPDATE @ SET v = x WHERE k = '1' $$;
      CREATE TABLE @_order (x holder, id serial PRIMARY KEY);
      CREATE FUNCTION @_obey() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE @ SET v = NEW.x WHERE k = '1'; RETURN NULL; END $$;
      CREATE TRIGGER obey AFTER INSERT ON @_order FOR EACH ROW EXECUTE FUNCTION @_obey();
      """;

  /** What a program sends before its read, between that and its save, and after the save. */
  private record Frame(String before, String between, String after) {}

  private static final List<Frame> FRAMES =
      List.of(
          new Frame("", "", ""),
          new Frame("", "BEGIN", "COMMIT"),
          new Frame("BEGIN", "", "COMMIT"),
          new Frame("BEGIN", "COMMIT", ""));

  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private record Program(
      String key, Holder holder, String missed, String read, String save, Frame frame) {

    static Program of(int seed) {
      SplittableRandom random = new SplittableRandom(seed);
      return new Program(
          pick(KEYS, random),
          pick(HOLDERS, random),
          pick(List.of(UPDATE, UPDATE, UPDATE, DELETE, INSERT), random),
          pick(READS, random),
          pick(SAVES, random),
          pick(FRAMES, random));
    }

    private static <T> T pick(List<T> all, SplittableRandom random) {
      return all.get(random.nextInt(all.size()));
    }

    String schema(String table) {
      String own =
          "CREATE TABLE @ (v holder, note text, copied int, "
              + key
              + ");"
              + "INSERT INTO @ (k, v, note) VALUES ('2', #, 'second');";
      return sql(own + AROUND + (missed.equals(INSERT) ? "" : INSERT + ";"), table, 5);
    }

    String sql(String template, String table, int number) {
      return template
          .replace("merged", holder.merged)
          .replace("holder", holder.type)
          .replace("#", holder.value)
          .replace("%", Integer.toString(number))
          .replace("@", table);
    }

    /** Saves one more than it reads, by an upsert where the row may be gone. Gives the errors. */
    List<String> run(RawClient client, String table) throws IOException {
      client.run(frame.before);
      Matcher found = NUMBER.matcher(RawClient.valuesIn(client.run(sql(read, table, 0))));
      String write =
          found.find()
              ? sql(
                  missed.equals(DELETE) ? UPSERT : save, table, Integer.parseInt(found.group()) + 1)
              : sql(UPSERT, table, 1);
      List<String> replies = new ArrayList<>();
      for (String statement : List.of(frame.between, write, frame.after)) {
        replies.addAll(client.run(statement));
      }
      return replies.stream().filter(line -> line.startsWith("E ")).toList();
    }
  }

  private final AtomicInteger refusals = new AtomicInteger();

  @Test
  void aSaveLeavesWhatItLeavesOnADirectConnection(@TempDir Path dir) throws Exception {
    StringBuilder schema = new StringBuilder("CREATE EXTENSION hstore;");
    for (int seed = FIRST_SEED; seed < FIRST_SEED + PROGRAMS; seed++) {
      Program program = Program.of(seed);
      schema.append(program.schema("far" + seed)).append(program.schema("direct" + seed));
    }
    StringBuilder wrong = new StringBuilder();
    try (Fronted fronted = Fronted.start(dir, 200, 40, schema.toString());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      fronted.trustEveryone();
      List<Callable<String>> players = new ArrayList<>();
      // The connections of one role would keep each other's reads fresh.
      for (int role : IntStream.range(0, ROLES).toArray()) {
        fronted.direct("CREATE ROLE saver" + role + " LOGIN IN ROLE app");
        players.add(
            () -> {
              StringBuilder found = new StringBuilder();
              for (int at = role; at < PROGRAMS; at += ROLES) {
                found.append(play(fronted, "saver" + role, FIRST_SEED + at));
              }
              return found.toString();
            });
      }
      for (Future<String> player : threads.invokeAll(players)) {
        wrong.append(player.get());
      }
    }
    assertEquals("", wrong.toString());
    assertTrue(refusals.get() > 0, "no read was stale");
  }

  /** Gives what has gone wrong, if anything. */
  private String play(Fronted fronted, String role, int seed) throws Exception {
    Program program = Program.of(seed);
    String ours = "far" + seed;
    String theirs = "direct" + seed;
    try (RawClient home = new RawClient(fronted.server().port(), "app");
        RawClient far = new RawClient(fronted.port(Fronted.FAR), role)) {
      home.run(program.sql(program.missed, theirs, 15));
      assertEquals(List.of(), program.run(home, theirs), program.toString());

      Eventually.expect(
          "the site to answer for " + program,
          () -> {
            far.run(program.sql(program.read, ours, 0));
            return !"postgres".equals(far.parameters.get("tidemark.source"));
          });
      home.run(program.sql(program.missed, ours, 15));
      List<String> errors = program.run(far, ours);
      for (int tries = 0; tries < 5 && RawClient.valuesIn(errors).equals("53000"); tries++) {
        errors = program.run(far, ours);
      }
      if (RawClient.valuesIn(errors).equals("40001")) {
        refusals.incrementAndGet();
        errors = program.run(far, ours);
      }
      String rows = "SELECT k, v, note, copied FROM @ ORDER BY k";
      String left = RawClient.valuesIn(home.run(program.sql(rows, ours, 0)));
      String expected = RawClient.valuesIn(home.run(program.sql(rows, theirs, 0)));
      return errors.isEmpty() && left.equals(expected)
          ? ""
          : "\nseed %d, %s gives {%s %s} for %s".formatted(seed, program, errors, left, expected);
    }
  }
}
