package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.Visit.firstErrorIn;
import static tidemark.e2e.postgres.Visit.handToken;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.e2e.postgres.SaveProgram.Change;
import tidemark.e2e.postgres.SaveProgram.Query;
import tidemark.e2e.postgres.SaveRule.Row;
import tidemark.e2e.postgres.SaveRule.Verdict;

/**
 * Makes up tables, and pools that read and write them while the site lacks some commits. Each write
 * must pass or be refused as {@link SaveRule} says. Run more with {@code -Dseed} and {@code
 * -Dseeds}.
 */
class GeneratedSavesTest extends ShopTest {
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final int PROGRAMS = Integer.getInteger("seeds", 40);
  private static final int ROUNDS = 3;

  private final Map<Verdict, Integer> verdicts = new EnumMap<>(Verdict.class);

  @Test
  void noSaveThatTheRuleCoversUndoesACommitAndNoOtherIsRefused() throws Exception {
    List<SaveProgram> programs =
        IntStream.range(FIRST_SEED, FIRST_SEED + PROGRAMS).mapToObj(SaveProgram::new).toList();
    for (SaveProgram program : programs) {
      shop.fronted.direct("SET ROLE app;" + program.schema());
    }
    assertAll(programs.stream().map(program -> () -> play(program)));
    System.out.println(verdicts);
    assertTrue(
        verdicts.containsKey(Verdict.REFUSED) && verdicts.containsKey(Verdict.PASSES),
        verdicts::toString);
  }

  private void play(SaveProgram program) throws Exception {
    try (Visit visit = shop.visit()) {
      Pool pool = new Pool(program, visit);
      for (int round = 0; round < ROUNDS; round++) {
        pool.playRound();
      }
    }
  }

  /** A commit at home, between two tokens. */
  private record Commit(long afterTs, long throughTs) {}

  /** One program's connections, and all that has happened to its table. */
  private final class Pool {
    private final SaveProgram program;
    private final Visit visit;
    private final SaveRule rule = new SaveRule();
    private final List<RawClient> clients = new ArrayList<>();
    private final Map<Integer, Row> rows = new TreeMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private final List<String> story = new ArrayList<>();

    /** It covers the commits that the site was last kept from. */
    private long sealedTs;

    Pool(SaveProgram program, Visit visit) throws IOException {
      this.program = program;
      this.visit = visit;
      for (int i = program.below(3); i >= 0; i--) {
        clients.add(visit.connect());
      }
      story.add(program.schema().lines().findFirst().orElseThrow());
      for (int i = 0; i < 6; i++) {
        commitAtHome();
      }
    }

    void playRound() throws Exception {
      Form form = program.pick(List.of(Form.QUERIES, Form.PREPARED));
      List<Query> queries = Stream.generate(program::query).limit(1 + program.below(4)).toList();
      visit.cache(form, queries.stream().map(Query::sql).toList());
      long heldTs = shop.fronted.position();
      for (RawClient client : clients) {
        handToken(client, heldTs);
      }
      visit.gate.holdLog();
      story.add("-- the log is held");
      Map<Integer, Row> old = new TreeMap<>(rows);
      Set<Integer> missed = new HashSet<>();
      for (int i = program.below(4); i > 0; i--) {
        long afterTs = shop.fronted.position();
        missed.add(commitAtHome());
        commits.add(new Commit(afterTs, shop.fronted.position()));
      }
      sealedTs = visit.gate.seal();
      for (Query query : queries) {
        read(program.below(clients.size()), query, form, old, missed);
      }
      if (program.below(2) == 0) {
        visit.gate.releaseLog();
        story.add("-- the log has come");
      }
      for (int i = 1 + program.below(5); i > 0; i--) {
        write(program.below(clients.size()));
      }
      for (int connection = 0; connection < clients.size(); connection++) {
        endTransaction(connection);
      }
    }

    /** Gives the key that it has changed. */
    private int commitAtHome() throws IOException {
      Change change = program.changeAtHome(rows);
      story.add("home: " + change.sql());
      visit.atHome(change.sql());
      apply(change);
      return change.write().key();
    }

    private void read(
        int connection, Query query, Form form, Map<Integer, Row> old, Set<Integer> missed)
        throws IOException {
      RawClient client = clients.get(connection);
      if (client.status == 'I' && program.below(3) == 0) {
        send(connection, Form.QUERIES, List.of("BEGIN"));
      }
      long sentNanos = System.nanoTime();
      assertEquals("", firstErrorIn(send(connection, form, List.of(query.sql()))), this::told);
      // A read that follows a refusal goes home, and may refresh what later ones get.
      String label = client.parameters.get("tidemark.snapshot");
      boolean isFresh = label.isEmpty() || Long.parseLong(label) >= sealedTs;
      story.add(isFresh ? "-- that was fresh" : "-- that lacked the held commits");
      rule.onRead(
          connection,
          query.read(),
          client.status == 'T',
          sentNanos,
          isFresh ? rows : old,
          rows,
          isFresh ? Set.of() : missed);
    }

    private void write(int connection) throws Exception {
      Change change = program.change(rows);
      boolean isBlock = clients.get(connection).status == 'I' && program.below(3) == 0;
      List<String> statements =
          isBlock ? List.of("BEGIN", change.sql(), "COMMIT") : List.of(change.sql());
      Form form = program.pick(List.of(Form.values()));
      List<String> replies = visit.aheadOfLog(() -> send(connection, form, statements));
      Verdict verdict = rule.on(connection, change.write());
      verdicts.merge(verdict, 1, Integer::sum);
      boolean isRefused = !firstErrorIn(replies).isEmpty();
      assertNotEquals(isRefused ? Verdict.PASSES : Verdict.REFUSED, verdict, this::told);
      endTransaction(connection);
      if (isRefused) {
        Refusal refusal = Refusal.in(replies);
        assertTrue(
            !refusal.isOfWholeTable()
                && refusal.table().startsWith("public." + program.table())
                && commits.stream()
                    .anyMatch(commit -> refusal.namesCommitIn(commit.afterTs, commit.throughTs)),
            this::told);
        rule.onWritten(change.write().key());
      } else {
        apply(change);
      }
      assertEquals(expectedDump(), visit.atHome(program.dump()), this::told);
      if (program.below(3) == 0) {
        readFresh(connection);
      }
    }

    private void readFresh(int connection) throws Exception {
      handToken(clients.get(connection), shop.fronted.position());
      read(connection, program.query(), Form.QUERIES, rows, Set.of());
      endTransaction(connection);
    }

    private void endTransaction(int connection) throws IOException {
      if (clients.get(connection).status != 'I') {
        assertEquals(
            "", firstErrorIn(send(connection, Form.QUERIES, List.of("COMMIT"))), this::told);
      }
      rule.onTransactionEnd(connection);
    }

    private void apply(Change change) {
      rows.compute(change.write().key(), (_, _) -> change.row());
      rule.onWritten(change.write().key());
    }

    private String expectedDump() {
      return rows.entrySet().stream()
          .map(
              row ->
                  "%d %d %d %d"
                      .formatted(
                          row.getKey(),
                          row.getValue().group(),
                          row.getValue().value(),
                          row.getValue().count()))
          .collect(Collectors.joining(" "));
    }

    private List<String> send(int connection, Form form, List<String> statements)
        throws IOException {
      List<String> replies = form.send(clients.get(connection), statements);
      story.add(
          "%d, as %s: %s %s"
              .formatted(
                  connection,
                  form,
                  statements,
                  replies.stream().filter(line -> line.startsWith("E ")).toList()));
      return replies;
    }

    private String told() {
      return String.join("\n", story) + "\n";
    }
  }
}
