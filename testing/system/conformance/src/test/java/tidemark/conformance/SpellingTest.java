package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.conformance.Referee.Ruling;
import tidemark.conformance.Referee.Verdict;
import tidemark.testkit.Postgres;

/** However a statement is written, it means what it means in PostgreSQL, or gives 0A000. */
class SpellingTest {
  private static final int STATEMENTS_PER_SEED = 1000;

  /** All of PostgreSQL's, but for the functions whose value depends on the session. */
  private static final String KEYWORDS =
      "select word from pg_get_keywords() where word !~ '^(current_|localtime)|user$' order by 1";

  @AutoClose private static Postgres server;
  @AutoClose private static JdbcEngine forwards;
  @AutoClose private static JdbcEngine backwards;
  private static Referee referee;
  private static List<String> keywords;
  private static List<String> corpus;
  private static List<String> constructs;

  @BeforeAll
  static void startServer() throws Exception {
    server = Postgres.start();
    forwards = JdbcEngine.to(server, false);
    forwards.run(Step.of("create database backwards"));
    backwards = new JdbcEngine(server.port(), "backwards", false);
    referee = new Referee(forwards, backwards);
    keywords =
        ((Outcome.Success) forwards.run(Step.of(KEYWORDS)))
            .rows().stream().map(List::getFirst).toList();
    corpus = statementsIn("/spellings.sql");
    constructs = statementsIn("/constructs.sql");
  }

  private static List<String> statementsIn(String resource) throws IOException {
    try (InputStream file = SpellingTest.class.getResourceAsStream(resource)) {
      String text = new String(file.readAllBytes(), StandardCharsets.UTF_8);
      return text.lines().filter(line -> !line.startsWith("--")).toList();
    }
  }

  @Test
  void eachConstructGivesTheSameRowsInTheSameOrder() {
    assertAll(
        constructs.stream()
            .map(
                sql ->
                    () -> {
                      Ruling ruling = referee.judge(sql);
                      assertTrue(
                          ruling.verdict() == Verdict.SAME_ERROR
                              || ruling.expected().equals(ruling.actual()),
                          () -> describe(sql, ruling));
                    }));
  }

  @Test
  void mutatedConstructsNeverMeanSomethingElse() {
    // A recursive query that is changed may never end.
    List<String> finite = constructs.stream().filter(sql -> !sql.contains("recursive")).toList();
    judgeRandom(List.of(dice -> altered(dice.pick(finite), true, dice)));
  }

  @Test
  void theCorpusHasTheSameOutcomes() {
    assertAll(
        corpus.stream()
            .map(sql -> () -> assertVerdict(sql, Verdict.SAME_ANSWER, Verdict.SAME_ERROR)));
  }

  /** PostgreSQL runs most of these, though some only in its later versions. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select count(*) from (select 1)",
        "select count(distinct t.*) from t",
        "select count(*) from (t join u using (id)) j",
        "select 1_000",
        "select 0x10",
        "select 1234::numeric(3, -2)",
        "select 'a'\n'b'",
        "select (select xmin from t limit 1) from (select 1 as xmin) s",
        "select (select public.t.a from u t limit 1) from t",
        "select (select t) from t",
        "select normalize(s, nfd) from t",
        "select row_to_json(x) from t x (p, q)",
        "select t.count from t",
        "select * from pg_stat_activity",
        "update t set a = 5 returning old.a, new.a",
        "select (select 1 where t.a = 1) from t group by (select 1 where t.a = 1)",
        "select 1 as a, 1 as a from t order by a",
        "insert into t values (1) on conflict (id) do update set a = public.excluded.a",
        "select 1 + 2 at",
        "select 1 as one group by rollup(one)",
        "insert into t as excluded values (1) on conflict (id) do update set a = 3",
        "prepare p as select $1",
        "copy t from stdin (on_error ignore)"
      })
  void whatTidemarkCannotReadAsPostgresDoesIsUnsupported(String sql) {
    Outcome.Failure failure =
        assertInstanceOf(Outcome.Failure.class, Referee.tidemark().run(Step.of(sql)));
    assertEquals("0A000", failure.state(), failure.message());
  }

  @Test
  void respelledAndMutatedStatementsNeverMeanSomethingElse() {
    // Most mutants are errors, so a second batch is only respelled.
    judgeRandom(List.of(SpellingTest::statement, SpellingTest::respelled));
  }

  private static void judgeRandom(List<Function<Dice, String>> batches) {
    Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
    List<String> wrong = new ArrayList<>();
    long[] seeds = Scenario.seeds(6);
    for (long seed : seeds) {
      Dice dice = new Dice(seed);
      for (int i = 0; i < batches.size() * STATEMENTS_PER_SEED; i++) {
        String sql = batches.get(i / STATEMENTS_PER_SEED).apply(dice);
        Ruling ruling = referee.judge(sql);
        counts.merge(ruling.verdict(), 1, Integer::sum);
        if (ruling.verdict() == Verdict.WRONG) {
          wrong.add("seed " + seed + ": " + describe(sql, ruling));
        }
      }
    }
    System.out.println(counts);
    wrong.sort(Comparator.comparingInt(String::length));
    assertTrue(wrong.isEmpty(), String.join("\n", wrong.stream().limit(200).toList()));
    int answered = counts.get(Verdict.SAME_ANSWER);
    assertTrue(
        answered * 5 > seeds.length * batches.size() * STATEMENTS_PER_SEED,
        "too few were answered");
    assertTrue(counts.get(Verdict.UNSUPPORTED) * 4 < answered, "too many were unsupported");
  }

  private static String statement(Dice dice) {
    boolean fromCorpus = dice.percent(65);
    return altered(fromCorpus ? dice.pick(corpus) : new Shadows(dice).query(), fromCorpus, dice);
  }

  private static String respelled(Dice dice) {
    Respelling text = new Respelling(dice.pick(corpus), keywords, dice);
    text.respell();
    return text.text();
  }

  private static String altered(String sql, boolean fromCorpus, Dice dice) {
    Respelling text = new Respelling(sql, keywords, dice);
    for (int left = dice.between(0, fromCorpus ? 2 : 1); left > 0; left--) {
      text.respell();
    }
    for (int left = dice.percent(fromCorpus ? 60 : 15) ? dice.pick(List.of(1, 1, 2)) : 0;
        left > 0;
        left--) {
      text.mutate();
    }
    return text.text();
  }

  private static void assertVerdict(String sql, Verdict... allowed) {
    Ruling ruling = referee.judge(sql);
    assertTrue(Set.of(allowed).contains(ruling.verdict()), () -> describe(sql, ruling));
  }

  private static String describe(String sql, Ruling ruling) {
    return "%s\n    PostgreSQL: %.400s\n    Tidemark:   %.400s"
        .formatted(
            sql.replace("\n", "\\n"),
            ruling.expected().toString().replace('\n', ' '),
            ruling.actual());
  }
}
