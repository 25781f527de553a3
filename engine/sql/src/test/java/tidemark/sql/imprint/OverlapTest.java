package tidemark.sql.imprint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Parsed;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Statement;

class OverlapTest {
  private static final List<String> WRITES =
      List.of(
          "UPDATE t SET a = # WHERE id = #",
          "UPDATE t SET b = # WHERE t.id = #",
          "UPDATE t SET a = a + 1, n = # WHERE # = id AND b < #",
          "UPDATE t SET n = n + 1 WHERE id = #",
          "UPDATE t SET n = n + 1 WHERE a = # AND b BETWEEN # AND #",
          "UPDATE t SET n = #, b = NULL WHERE id IN (#, #)",
          "UPDATE t SET n = n + 1 WHERE id = ANY ('{#,#}'::int[]) OR a = #",
          "UPDATE t SET n = n + 1 WHERE # > id AND id > #",
          "UPDATE t SET id = # WHERE id = #",
          "UPDATE t SET id = id + 1 WHERE id = #",
          "UPDATE t SET s = 's#   ' WHERE id = #",
          "UPDATE t SET s = 's#' WHERE s = 's#'",
          "DELETE FROM t WHERE id = #",
          "DELETE FROM t WHERE a = # AND b >= #",
          "INSERT INTO t VALUES (#, #, #, #, 's#')",
          "INSERT INTO t (id, b) VALUES (#, #), (#.5, DEFAULT) ON CONFLICT DO NOTHING",
          "INSERT INTO t VALUES (#, #, #) ON CONFLICT (id) DO UPDATE SET a = excluded.b, n = #");
  private static final List<String> READS =
      List.of(
          "SELECT * FROM t WHERE id = #",
          "SELECT a FROM t WHERE id = #",
          "SELECT id, n FROM t WHERE a = # ORDER BY id",
          "SELECT id, n FROM t WHERE a = # AND b = # ORDER BY id",
          "SELECT count(*) FROM t WHERE a = # AND b > #",
          "SELECT id FROM t WHERE s = 's#' ORDER BY id",
          "SELECT n FROM t WHERE id >= # ORDER BY id LIMIT 1",
          "SELECT u.n FROM t JOIN t u ON u.id = t.a WHERE t.id = #");

  private MemoryTables tables = withRows("(1, 1, 1, 0, 's1'), (2, 2, 2, 0, 's2')");

  @Test
  void aGrowingOverlapReachesWhatEachOfItsWritesDoes() {
    Random random = new Random(2);
    int passed = 0;
    int reachedNeedlessly = 0;
    for (int round = 0; round < 1_000; round++) {
      tables =
          withRows(filled("(0, #, #, #, 's#'), (1, #, #, #, 's#'), (3, #, #, #, 's#')", random));
      List<Imprint> pending = new ArrayList<>();
      Overlap reach = Overlap.NOTHING;
      for (int step = 0; step < 8; step++) {
        String sql = filled(WRITES.get(random.nextInt(WRITES.size())), random);
        for (Imprint imprint : imprintsOf(List.of(sql), 0)) {
          pending.add(imprint);
          reach = reach.with(imprint, this::find);
        }
        for (String template : READS) {
          String read = filled(template, random);
          boolean isReached = judge(read, reach::mayAffect);
          boolean expected =
              judge(
                  read,
                  (scanned, filters) ->
                      scanned.stream()
                          .anyMatch(
                              one ->
                                  NaiveOverlap.mayAffect(
                                      pending, List.of(one), filters, this::find)));
          assertTrue(isReached || !expected, "round " + round + ": " + read);
          passed += expected ? 0 : 1;
          reachedNeedlessly += isReached && !expected ? 1 : 0;
        }
      }
    }
    assertTrue(reachedNeedlessly < passed / 200, reachedNeedlessly + " of " + passed);
  }

  @Test
  void aResultThatWritesDoNotReachIsTheSameAfterThem() {
    Random random = new Random(1);
    int unchanged = 0;
    int passed = 0;
    for (int round = 0; round < 6_000; round++) {
      tables =
          withRows(filled("(0, #, #, #, 's#'), (1, #, #, #, 's#'), (3, #, #, #, 's#')", random));
      List<String> writes = new ArrayList<>();
      for (int i = random.nextInt(4); i >= 0; i--) {
        writes.add(filled(WRITES.get(random.nextInt(WRITES.size())), random));
      }
      List<String> reads = READS.stream().map(read -> filled(read, random)).toList();
      List<Boolean> reached = reads.stream().map(read -> reaches(writes, read)).toList();
      List<?> before = reads.stream().map(tables::execute).toList();
      writes.forEach(this::tryToRun);
      for (int i = 0; i < reads.size(); i++) {
        boolean isSame = before.get(i).equals(tables.execute(reads.get(i)));
        assertTrue(isSame || reached.get(i), writes + " changed " + reads.get(i));
        unchanged += isSame ? 1 : 0;
        passed += reached.get(i) ? 0 : 1;
      }
    }
    assertTrue(passed > unchanged / 3, passed + " of " + unchanged);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE t SET n = 1 WHERE id = 1 | SELECT n FROM t WHERE id = 1 | true
          UPDATE t SET n = 1 WHERE id = 1 | SELECT n FROM t WHERE id = 2 | false
          UPDATE t SET n = 1 WHERE id = 1 | SELECT sum(a) FROM t | false
          UPDATE t SET n = 1 WHERE id = 1 | SELECT n FROM t WHERE a = 2 | false
          UPDATE t SET n = 1 WHERE id = 7 | SELECT n FROM t WHERE a = 2 | true
          UPDATE t SET a = 3, b = 3, n = 3 WHERE id = 1 | SELECT * FROM t WHERE a = 2 | false
          UPDATE t SET a = 2 WHERE id = 1 | SELECT id FROM t WHERE a = 2 | true
          UPDATE t SET a = 5 WHERE id = 1; UPDATE t SET b = 6 WHERE id = 1 | SELECT id FROM t WHERE a = 5 AND b = 6 | true
          INSERT INTO t (id, a) VALUES (9, 1) | SELECT id FROM t WHERE a = 2 | false
          INSERT INTO t (id) VALUES (9) | SELECT id FROM t WHERE a = 2 | true
          DELETE FROM t WHERE id < 2 | SELECT n FROM t WHERE id = 2 | false
          """)
  void onlyAReadOfWhatWasWrittenIsReached(String writes, String read, boolean isReached) {
    assertEquals(isReached, reaches(List.of(writes.split("; ", -1)), read));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | DELETE FROM t WHERE a = 1 | SELECT n FROM t WHERE a = 2 | true
          2 | UPDATE t SET other = 2 WHERE id = 1 | SELECT id FROM t WHERE a = 2 | true
          2 | UPDATE t SET a = 5 WHERE id = 1 | SELECT n FROM t WHERE id = 2 | false
          2 | INSERT INTO t VALUES (9, 1) | SELECT id FROM t WHERE a = 2 | true
          3 | INSERT INTO t VALUES (9, 1, 1) | SELECT id FROM t WHERE a = 2 | false
          4 | INSERT INTO t VALUES (9, 1, 1, 1, NULL) | SELECT id FROM t WHERE s > '' | true
          6 | INSERT INTO t (id, added) VALUES (9, 1) | SELECT n FROM t WHERE id = 2 | false
          """)
  void anAlteredColumnGivesNoBoundsAndTheOthersDo(
      int number, String write, String read, boolean isReached) {
    assertEquals(isReached, reach(imprintsOf(List.of(write), Table.bit(number)), read));
  }

  @Test
  void anImprintOutlastsANewColumnAndANewIndex() {
    Imprint earlier = imprintsOf(List.of("UPDATE t SET n = 7 WHERE id = 1"), 0).getFirst();
    tables.execute("ALTER TABLE t ADD COLUMN added int");
    tables.execute("CREATE INDEX ON t (n)");
    List<Imprint> later = List.of(earlier.under(table()));
    assertTrue(reach(later, "SELECT added FROM t WHERE id = 1"));
    assertTrue(reach(later, "SELECT id FROM t WHERE n = 7"));
    assertFalse(reach(later, "SELECT * FROM t WHERE id = 2"));
  }

  @Test
  void aParameterThatAnotherPlaceMayTypeIsNotRead() {
    String read = "SELECT id FROM t WHERE s = '7'";
    assertFalse(reachesWith("INSERT INTO t (id, s) VALUES (9, $1)", "007", read));
    assertTrue(reachesWith("INSERT INTO t (id, s) VALUES ($1, $1)", "007", read));
  }

  @Test
  void aBinaryValueIsReadAsItsColumnsType() {
    String write = "DELETE FROM t WHERE id = $1";
    byte[] one = {0, 0, 0, 1};
    assertTrue(reachesWith(write, one, "SELECT n FROM t WHERE id = 1"));
    assertFalse(reachesWith(write, one, "SELECT n FROM t WHERE id = 2"));
    assertTrue(reachesWith(write, new byte[3], "SELECT n FROM t WHERE id = 2"));
  }

  private boolean reachesWith(String write, Object argument, String read) {
    return reach(Imprints.of(new Shape(write, List.of()), List.of(argument), target(), 0), read);
  }

  private boolean reaches(List<String> writes, String read) {
    return reach(imprintsOf(writes, 0), read);
  }

  private List<Imprint> imprintsOf(List<String> writes, long alteredNumbers) {
    List<Imprint> imprints = new ArrayList<>();
    for (String write : writes) {
      Parsed parsed = Statements.simple(write).getFirst();
      Shape shape = ((Statement.Plannable) parsed.statement()).shape();
      imprints.addAll(Imprints.of(shape, parsed.literals(), target(), alteredNumbers));
    }
    return imprints;
  }

  private boolean reach(List<Imprint> imprints, String read) {
    Overlap reach = Overlap.NOTHING;
    for (Imprint imprint : imprints) {
      reach = reach.with(imprint, this::find);
    }
    return judge(read, reach::mayAffect);
  }

  private boolean judge(String read, BiPredicate<List<Scanned>, ScanFilters> judge) {
    Call call = tables.call(read);
    Query query = (Query) tables.plan(call.shape());
    List<Scanned> scanned = new ArrayList<>();
    query.execute(call, tables, scanned);
    return judge.test(scanned, query.filters(call));
  }

  private Object[] find(Table table, KeyRange key) {
    return tables.entries(key).values().stream()
        .map(row -> table.decode(row, 0, row.length))
        .findFirst()
        .orElse(null);
  }

  private Targets.Target target() {
    return new Targets.Target(
        table(), 1, "public", "t", null, List.of(1, 2, 3, 4, 5), List.of(), Set.of());
  }

  private Table table() {
    return tables.catalog().requireTable("t");
  }

  private void tryToRun(String write) {
    try {
      tables.execute(write);
    } catch (SqlException duplicate) {
      assertEquals("23505", duplicate.state(), write);
    }
  }

  private static MemoryTables withRows(String rows) {
    MemoryTables tables = new MemoryTables();
    tables.execute(
        "CREATE TABLE t (id int PRIMARY KEY, a int DEFAULT 2, b int, n int, s varchar(2))");
    tables.execute("CREATE INDEX ON t (a, b)");
    tables.execute("CREATE INDEX ON t (s)");
    tables.execute("INSERT INTO t VALUES " + rows);
    return tables;
  }

  private static String filled(String template, Random random) {
    return Pattern.compile("#").matcher(template).replaceAll(_ -> "" + random.nextInt(5));
  }
}
