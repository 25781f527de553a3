package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Postgres;

/**
 * Holds a site against PostgreSQL on random queries of generated columns, citext, ranges, JSON
 * paths and the users' functions, while rows, functions, rights and search paths change.
 */
class OrdinarySqlTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 120);
  private static final int QUERIES_PER_ROUND = 16;

  private final List<String> history = new ArrayList<>();
  private final Random random = new Random();
  private final FormFile forms = new FormFile("ordinary-forms.txt", random);
  private int answered;

  OrdinarySqlTest() throws IOException {}

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSiteAgreesOrPassesThrough(int seed, @TempDir Path dir) throws Exception {
    random.setSeed(seed);
    history.add("seed " + seed);
    try (Fronted fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "LOCALE 'en_US.UTF-8'",
            2,
            8,
            ProofTest.resource("ordinary.sql"))) {
      fronted.direct(
          """
          CREATE ROLE web LOGIN; CREATE ROLE clerk LOGIN; CREATE ROLE staff;
          CREATE FUNCTION other.first(int, numeric) RETURNS numeric RETURN $1
          """);
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT count(*) FROM person, task, member");
      try (Pair web = new Pair(fronted, "web");
          Pair clerk = new Pair(fronted, "clerk")) {
        web.set("SET app.tenant = '1'");
        clerk.set("SET app.tenant = '1'");
        for (int round = 0; round < ROUNDS; round++) {
          play(fronted, random.nextBoolean() ? web : clerk);
        }
      }
    }
    assertTrue(answered > ROUNDS * QUERIES_PER_ROUND / 4, "only " + answered + " were answered");
  }

  private void play(Fronted fronted, Pair sessions) throws Exception {
    for (String section : List.of("migration", "write", "write")) {
      String change = forms.make(section);
      try {
        fronted.direct(change);
        history.add(change);
      } catch (SQLException _) {
        // The forms do not know what exists.
      }
    }
    history.add(forms.make("session"));
    sessions.set(history.getLast());
    sessions.ours.run(
        "SET tidemark.token = '" + fronted.direct("SELECT pg_current_wal_insert_lsn()") + "'");
    for (int i = 0; i < QUERIES_PER_ROUND; i++) {
      compare(forms.make("query"), sessions);
    }
  }

  private void compare(String sql, Pair sessions) throws IOException {
    FramedMessage[] messages =
        random.nextBoolean()
            ? new FramedMessage[] {RawClient.query(sql)}
            : MixedTypesTest.withParameters(sql, random.nextInt(2));
    List<String> actual = sessions.ours.exchange(messages);
    if (actual.stream().noneMatch(line -> line.startsWith("E "))
        && !sessions.ours.parameters.get("tidemark.source").equals("postgres")) {
      answered++;
      assertEquals(
          sessions.theirs.exchange(messages),
          actual,
          () -> String.join(";\n", history) + ";\n" + sql);
    }
  }

  /** One role's sessions at the site and in PostgreSQL. */
  private record Pair(RawClient ours, RawClient theirs) implements AutoCloseable {
    Pair(Fronted fronted, String role) throws IOException {
      this(
          new RawClient(fronted.port(Fronted.FAR), role),
          new RawClient(fronted.server().port(), role));
    }

    void set(String sql) throws IOException {
      assertEquals(Set.copyOf(theirs.run(sql)), Set.copyOf(ours.run(sql)), sql);
    }

    @Override
    public void close() throws IOException {
      ours.close();
      theirs.close();
    }
  }
}
