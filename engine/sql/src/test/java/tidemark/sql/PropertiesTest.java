package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.KeyRange;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.catalog.TableStatistics;
import tidemark.sql.patch.Ranker;
import tidemark.sql.patch.Ranking;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.Informed;

/** What must hold for every statement. {@code -Dsql.seeds=N} runs more seeds. */
class PropertiesTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sql.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWriteThatChangesAResultMatchesWhatItsQueryRead(long seed) {
    writesMatchWhatWasRead(seed, random -> random.query(false), 750);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWriteThatChangesTheResultOfAComposedQueryMatchesWhatThatRead(long seed) {
    writesMatchWhatWasRead(seed, RandomStatements::composedQuery, 600);
  }

  private static void writesMatchWhatWasRead(
      long seed, Function<RandomStatements, String> queries, int leastSpared) {
    RandomStatements random = new RandomStatements(seed);
    Hotels database = filled(seed, true);
    int changed = 0;
    int spared = 0;
    for (int i = 0; i < 100; i++) {
      String query = queries.apply(random);
      Observed before = Observed.of(database, query);
      for (int j = 0; j < 15; j++) {
        String write = random.smallWrite();
        boolean hit = before.isHitBy(database, write);
        Observed after = Observed.of(database, query);
        boolean differs = !Arrays.equals(before.rows().bytes(), after.rows().bytes());
        assertTrue(hit || !differs, () -> query + " missed " + write);
        changed += differs ? 1 : 0;
        spared += hit ? 0 : 1;
        // As in a cache, a result that is spared keeps its first ranges.
        before = hit ? after : before;
      }
    }
    assertTrue(changed > 10 && spared > leastSpared, changed + " changed, " + spared + " spared");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPatchedRankingHasTheRowsOfAWholeRun(long seed) {
    RandomStatements random = new RandomStatements(seed);
    Hotels database = filled(seed, true);
    int changed = 0;
    for (int ranked = 0; ranked < 40; ) {
      Call call = database.call(random.query(false));
      Query query = (Query) database.tables.plan(call.shape());
      if (query.ranker() != null) {
        changed += patchThroughWrites(database, call, query, random);
        ranked++;
      }
    }
    assertTrue(changed > 10, changed + " changed");
  }

  /** Gives how many patches changed the rows. */
  private static int patchThroughWrites(
      Hotels database, Call call, Query query, RandomStatements random) {
    Ranker ranker = query.ranker();
    List<Scanned> scanned = new ArrayList<>();
    Ranking ranking = ranker.run(call, database.tables, scanned);
    int changed = 0;
    for (int i = 0; i < 30 && ranking != null; i++) {
      ResultRows rows = ranking.rows();
      assertArrayEquals(database.tables.execute(call).bytes(), rows.bytes(), call.shape().sql());
      Set<byte[]> touched = new TreeSet<>(Arrays::compareUnsigned);
      for (Observed.Hit hit :
          new Observed(call, rows, scanned, query.filters(call))
              .hitsOf(database, random.smallWrite())) {
        touched.add(
            hit.range().scan() == Ranker.DRIVING_SCAN ? hit.key() : hit.range().drivingKey());
      }
      ranking = ranker.patch(ranking, List.copyOf(touched), call, database.tables, scanned);
      changed += ranking == null || Arrays.equals(ranking.rows().bytes(), rows.bytes()) ? 0 : 1;
    }
    return changed;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void indexesAndLiftedLiteralsChangeNoResult(long seed) {
    plansAgree(seed, random -> random.query(true), query -> query);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void droppingRepeatsWithinAJoinChangesNoResult(long seed) {
    RandomStatements random = new RandomStatements(seed);
    Hotels database = filled(seed, true);
    for (int i = 0; i < 10; i++) {
      String join = random.repetitiveJoin();
      String early = "SELECT DISTINCT %s ORDER BY 1, 2".formatted(join);
      String late = "SELECT DISTINCT * FROM (SELECT %s OFFSET 0) z ORDER BY 1, 2".formatted(join);
      assertArrayEquals(
          Observed.of(database, late).rows().bytes(),
          Observed.of(database, early).rows().bytes(),
          early);
    }
  }

  /** The statistics are made up, so that every kind of plan is chosen now and then. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyPlanThatStatisticsAllowGivesTheSameRowsAndKnowsWhatChangesThem(long seed) {
    RandomStatements random = new RandomStatements(seed);
    Hotels indexed = filled(seed, true);
    Hotels plain = filled(seed, false);
    int rivals = 0;
    for (int i = 0; i < 45; i++) {
      String sql =
          i % 3 == 0 ? random.query(true) : i % 3 == 1 ? random.composedQuery() : random.search();
      Call call = indexed.call(sql);
      TableStatistics ofA = random.statistics();
      TableStatistics ofB = random.statistics();
      List<Query> plans =
          new Informed(indexed.tables, table -> table.name().equals("a") ? ofA : ofB)
              .allPlans(call.shape());
      rivals += plans.size() - 1;
      for (Query plan : plans) {
        Observed before = Observed.of(indexed, call, plan);
        for (int j = 0; j < 5; j++) {
          String write = random.smallWrite();
          boolean hit = before.isHitBy(indexed, write);
          plain.run(RandomStatements.unlessPresent(write));
          before = hit ? Observed.of(indexed, call, plan) : before;
          assertEquals(plain.tables.execute(plain.call(sql)).decode(), before.rows().decode(), sql);
        }
      }
    }
    assertTrue(rivals > 3, rivals + " rivals");
  }

  /** An {@code OFFSET} keeps the conditions around a subquery out of it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void conditionsThatArePushedIntoSubqueriesChangeNoRows(long seed) {
    plansAgree(
        seed,
        RandomStatements::composedQuery,
        query -> query.replaceAll("\\) ([ab] |SELECT a)", " OFFSET 0) $1"));
  }

  private static void plansAgree(
      long seed, Function<RandomStatements, String> queries, UnaryOperator<String> plainly) {
    RandomStatements random = new RandomStatements(seed);
    Hotels indexed = filled(seed, true);
    Hotels plain = filled(seed, false);
    int withRows = 0;
    for (int i = 0; i < 200; i++) {
      String query = queries.apply(random);
      Call unlifted =
          new Call(new Shape(plainly.apply(query), List.of()), new byte[0], plain.timeZone, 0);
      List<List<Object>> expected = plain.tables.execute(unlifted).decode();
      assertEquals(expected, indexed.tables.execute(indexed.call(query)).decode(), query);
      withRows += expected.isEmpty() ? 0 : 1;
    }
    assertTrue(withRows > 40, withRows + " had rows");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRewriteDoesToEachRowWhatItsStatementDoes(long seed) {
    RandomStatements random = new RandomStatements(seed);
    for (int i = 0; i < 20; i++) {
      Hotels database = filled(seed, true);
      Table table = database.tables.catalog().requireTable("a");
      KeyRange all = KeyRange.all(table.primaryKey().id());
      String write = random.bulkWrite();
      Call call = database.call(write);
      RowRewrite rewrite = ((Mutation) database.tables.plan(call.shape())).asRewrite(call);
      List<byte[]> expected = new ArrayList<>();
      for (byte[] row : database.tables.entries(all).values()) {
        boolean selected = rewrite.selects(row, 0, row.length);
        for (Index index : table.indexes()) {
          KeyRange own = KeyRange.prefix(index.id(), table.key(index, row, 0, row.length));
          assertTrue(!selected || rewrite.maySelect(own), write);
        }
        expected.add(selected ? rewrite.rewrite(row, 0, row.length) : row);
      }
      expected.removeIf(Objects::isNull);
      database.tables.execute(call);
      assertArrayEquals(expected.toArray(), database.tables.entries(all).values().toArray(), write);
    }
  }

  private static Hotels filled(long seed, boolean indexed) {
    Hotels database = new Hotels();
    database.timeZone = "Pacific/Auckland";
    RandomStatements schemas = new RandomStatements(~seed);
    RandomStatements rows = new RandomStatements(seed + 1_000_003);
    for (String table : List.of("a", "b")) {
      database.run(schemas.schema(table, indexed));
      for (int key = 0; key < 20; key++) {
        if (rows.usually()) {
          database.run(rows.insert(table, key / 4, key % 4));
        }
      }
    }
    return database;
  }
}
