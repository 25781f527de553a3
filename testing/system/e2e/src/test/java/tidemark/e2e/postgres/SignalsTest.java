package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.Groups.answers;
import static tidemark.e2e.postgres.Groups.ask;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Postgres;

/** {@code pg_cancel_backend} and {@code pg_terminate_backend} take the process id of a login. */
@SharesCluster
class SignalsTest {
  private static final String SCHEMA = "CREATE TABLE job (id int PRIMARY KEY)";
  private static final String ROLES =
      """
      CREATE ROLE stranger LOGIN; CREATE ROLE heir LOGIN IN ROLE app;
      CREATE ROLE cousin LOGIN NOINHERIT IN ROLE app; CREATE ROLE boss LOGIN SUPERUSER;
      CREATE ROLE warden LOGIN IN ROLE pg_signal_backend; GRANT stranger TO heir""";

  private static Fronted fronted;
  private RawClient writer;
  private Session holder;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(dir, Postgres.versions().getLast(), "", 2, 16, SCHEMA, "--site-nodes=eu=2");
    fronted.direct(ROLES);
    fronted.trustEveryone();
  }

  @BeforeEach
  void connect() throws Exception {
    fronted.direct("DELETE FROM job");
    writer = at(Fronted.FAR);
    holder = fronted.admin();
    holder.read("SELECT pg_advisory_lock(1)");
  }

  @AfterEach
  void disconnect() throws Exception {
    writer.close();
    holder.close();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient at(String cache) throws IOException {
    return new RawClient(fronted.port(cache), "app");
  }

  private static void startWrite(RawClient client) throws Exception {
    client.send(query("INSERT INTO job SELECT 1 FROM pg_advisory_xact_lock(1)"));
    awaitWaiters(1);
  }

  private static void awaitWaiters(int count) throws Exception {
    Eventually.expect(
        count + " writes to wait",
        () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("" + count));
  }

  private static String cancelOf(RawClient target) {
    return "SELECT pg_cancel_backend(" + target.processId() + ")";
  }

  @ParameterizedTest
  @ValueSource(strings = {Fronted.FAR, "eu-2"})
  void aWriteIsCancelledByAParameterFromAnyCacheOfItsSite(String cache) throws Exception {
    startWrite(writer);
    try (RawClient caller = at(cache)) {
      List<String> replies =
          caller.exchange(
              parse("", "SELECT pg_cancel_backend($1);"),
              bind("", "", "" + writer.processId()),
              execute("", 0),
              FramedMessage.SYNC);
      assertEquals(List.of(), replies.stream().filter(reply -> reply.startsWith("N")).toList());
      assertEquals("t", RawClient.valuesIn(replies));
    }
    assertEquals(List.of("57014"), answers(writer));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_cancel_backend(%d)",
        "/* timeout */ select PG_CATALOG.pg_cancel_backend('%d'::int4) as \"was it\";",
        "SELECT * FROM pg_cancel_backend(CAST(%d AS integer))"
      })
  void aWriteIsCancelledByALiteral(String call) throws Exception {
    startWrite(writer);
    try (RawClient caller = at("eu-2")) {
      assertEquals("t", last(caller, call.formatted(writer.processId())));
    }
    assertEquals(List.of("57014"), answers(writer));
  }

  @Test
  void aPreparedCallCancelsAgainAndAgainInBinaryAndInATransaction() throws Exception {
    try (Session caller = fronted.far();
        PreparedStatement call = caller.jdbc().prepareStatement("SELECT pg_cancel_backend(?)")) {
      caller.jdbc().setAutoCommit(false);
      call.unwrap(PGStatement.class).setPrepareThreshold(-1);
      call.setInt(1, writer.processId());
      for (int i = 0; i < 3; i++) {
        startWrite(writer);
        try (ResultSet rows = call.executeQuery()) {
          assertTrue(rows.next() && rows.getBoolean(1));
        }
        assertEquals(List.of("57014"), answers(writer));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {Fronted.FAR, "eu-2"})
  void aTerminatedSessionEndsAndItsTransactionIsRolledBack(String cache) throws Exception {
    last(writer, "BEGIN; INSERT INTO job VALUES (2)");
    startWrite(writer);
    try (RawClient caller = at(cache)) {
      assertEquals("t", last(caller, "SELECT pg_terminate_backend(" + writer.processId() + ", 5)"));
      assertEquals(List.of("57P01"), answers(writer));
      awaitWaiters(0);
      assertEquals("INSERT 0 1", last(caller, "INSERT INTO job VALUES (2)"));
    }
  }

  @Test
  void aCommitWhoseTagIsHeldBackIsNotReportedAsUndone() throws Exception {
    // PostgreSQL sends its first block, whose whole messages are too few to fill the site's.
    Groups.send(
        writer,
        false,
        "DO 'BEGIN INSERT INTO job VALUES (1); COMMIT; END'",
        "BEGIN",
        "SELECT repeat('x', 3000) FROM generate_series(1, 5)",
        "SELECT pg_advisory_xact_lock(1)");
    awaitWaiters(1);
    try (RawClient caller = at(Fronted.FAR)) {
      assertEquals("t", last(caller, "SELECT pg_terminate_backend(" + writer.processId() + ")"));
    }

    assertEquals("1", fronted.direct("SELECT count(*) FROM job"));
    assertEquals(List.of("08007"), answers(writer));
    awaitWaiters(0);
  }

  @Test
  void theRolesThatMaySignalAreThoseThatMayInPostgres() throws Exception {
    List<String> direct = outcomesAt(fronted.server().port(), fronted.server().port());
    assertTrue(direct.containsAll(List.of("heir, app: t", "warden, boss: 42501")), "" + direct);
    assertEquals(direct, outcomesAt(fronted.port(Fronted.FAR), fronted.port("eu-2")));
  }

  private static List<String> outcomesAt(int callersPort, int targetsPort) throws IOException {
    List<String> outcomes = new ArrayList<>();
    for (String role : List.of("app", "boss")) {
      try (RawClient target = new RawClient(targetsPort, role)) {
        for (String name : List.of("app", "stranger", "heir", "cousin", "warden", "boss")) {
          try (RawClient caller = new RawClient(callersPort, name)) {
            outcomes.add(name + ", " + role + ": " + last(caller, cancelOf(target)));
            if (last(caller, "SET ROLE stranger").equals("SET")) {
              outcomes.add(name + " as stranger: " + ask(caller, false, cancelOf(target)));
            }
          }
        }
      }
    }
    return outcomes;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedCallFailsItsTransactionAndStopsNothing(boolean isSimple) throws Exception {
    startWrite(writer);
    try (RawClient caller = new RawClient(fronted.port("eu-2"), "stranger")) {
      last(caller, "BEGIN");
      String call = "SELECT pg_terminate_backend(" + writer.processId() + ")";
      assertEquals(List.of("42501"), ask(caller, isSimple, call));
      assertEquals('E', caller.status);
    }
    requireUndisturbed();
  }

  @Test
  void aCallThatIsSkippedOrOnlyBoundStopsNothing() throws Exception {
    startWrite(writer);
    try (RawClient caller = at("eu-2")) {
      assertEquals(List.of("22012"), ask(caller, false, "SELECT 1 / 0", cancelOf(writer)));
      caller.exchange(parse("", cancelOf(writer)), bind("", ""), FramedMessage.SYNC);
      assertEquals(List.of("f"), ask(caller, false, "SELECT random() < 0"));
    }
    requireUndisturbed();
  }

  @Test
  void aRoleThatMayNotExecuteTheFunctionStopsNothing() throws Exception {
    startWrite(writer);
    fronted.direct("REVOKE EXECUTE ON FUNCTION pg_cancel_backend FROM PUBLIC");
    try (RawClient caller = at("eu-2")) {
      assertEquals("42501", last(caller, cancelOf(writer)));
    } finally {
      fronted.direct("GRANT EXECUTE ON FUNCTION pg_cancel_backend TO PUBLIC");
    }
    requireUndisturbed();
  }

  @Test
  void theIdOfAnIdleSessionDoesNotHitWhoeverHasItsLastConnection() throws Exception {
    try (RawClient idle = at(Fronted.FAR);
        RawClient caller = at("eu-2")) {
      last(idle, "INSERT INTO job VALUES (2)");
      startWrite(writer);
      assertEquals("t", last(caller, "SELECT pg_terminate_backend(" + idle.processId() + ")"));
      assertEquals(List.of("57P01"), answers(idle));
      Eventually.expect("the id to be unknown", () -> last(caller, cancelOf(idle)).equals("f"));
    }
    requireUndisturbed();
  }

  @Test
  void theIdsOfPostgresOwnProcessesStillWork() throws Exception {
    try (RawClient caller = at("eu-2")) {
      last(writer, "BEGIN");
      String process = last(writer, "SELECT pg_backend_pid()");
      startWrite(writer);
      assertEquals("t", last(caller, "SELECT pg_cancel_backend(" + process + ")"));
      assertEquals(List.of("57014"), answers(writer));
      last(writer, "ROLLBACK");
      startWrite(writer);
      assertEquals(
          "t",
          last(
              caller,
              "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'advisory'"));
      assertEquals(List.of("57014"), answers(writer));
    }
  }

  private void requireUndisturbed() throws Exception {
    holder.read("SELECT pg_advisory_unlock_all()");
    assertEquals(List.of("INSERT 0 1"), answers(writer));
  }
}
