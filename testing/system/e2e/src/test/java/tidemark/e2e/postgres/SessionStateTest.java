package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;

/** Sessions share one connection to PostgreSQL, and none can tell. */
@SharesCluster
class SessionStateTest {
  /** Is passed through, and so has the one connection go to another session. */
  private static final String ELSEWHERE = " FROM pg_sleep(0)";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            4,
            1,
            """
            CREATE TABLE note (id int PRIMARY KEY, tenant text);
            INSERT INTO note VALUES (1, 'a'), (2, 'b');
            CREATE VIEW mine AS SELECT id FROM note WHERE tenant = current_setting('app.tenant');
            CREATE TABLE visit (id serial PRIMARY KEY, tenant text);
            CREATE TABLE counter (id int PRIMARY KEY, n int);
            INSERT INTO counter VALUES (1, 0);
            CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql
              AS $$BEGIN PERFORM set_config('app.tenant', NEW.tenant, false); RETURN NEW; END$$;
            CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE sql
              AS $$SELECT current_setting('app.tenant')$$;
            CREATE FUNCTION planned() RETURNS int LANGUAGE plpgsql
              AS 'BEGIN RETURN (SELECT id FROM note WHERE tenant = tenant()); END';
            CREATE SCHEMA billing;
            CREATE FUNCTION billing.reverse(int) RETURNS int LANGUAGE sql
              AS 'UPDATE counter SET n = n + 1 RETURNING length(pg_sleep($1)::text)';
            CREATE VIEW reversal AS SELECT billing.reverse(0);
            CREATE UNLOGGED TABLE unlogged (id int);
            """);
    // Its work can pass for a brief view or trigger, and so cost the pool its one connection.
    fronted.direct("ALTER SYSTEM SET autovacuum = off");
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT n FROM counter");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient connect(String user, String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), user, options);
  }

  /** The first value of each row, or the code of an error. */
  private static String ask(RawClient client, String sql) throws IOException {
    return valuesIn(client.run(sql));
  }

  private static String askOnce(String user, String sql) throws IOException {
    try (RawClient client = connect(user)) {
      return ask(client, sql);
    }
  }

  @Test
  void aTriggerThatWasMadeAMomentAgoMovesOnlyItsOwnSession() throws Exception {
    String kept = "SELECT mode() WITHIN GROUP (ORDER BY id) FROM mine";
    try (RawClient moved = connect("app");
        RawClient stayed = connect("app")) {
      moved.run("SET app.tenant = 'a'; INSERT INTO visit (tenant) VALUES ('b')");
      stayed.run("SET app.tenant = 'a'");
      fronted.direct(
          "CREATE TRIGGER enter AFTER INSERT ON visit FOR EACH ROW EXECUTE FUNCTION enter()");
      moved.run("INSERT INTO visit (tenant) VALUES ('b')");
      fronted.direct("DROP TRIGGER enter ON visit");
      for (int i = 0; i < 5; i++) {
        assertEquals("2 2", ask(moved, kept) + " " + ask(moved, "TABLE mine"));
        assertEquals("1 1", ask(stayed, kept) + " " + ask(stayed, "TABLE mine"));
      }
    }
  }

  @Test
  void aFunctionThatIsGoneBeforeItsCallerCommitsMovesOnlyItsOwnSession() throws Exception {
    String memory = "SELECT current_setting('work_mem')" + ELSEWHERE;
    String usual = askOnce("app", memory);
    try (RawClient moved = connect("app")) {
      fronted.direct(
          "CREATE FUNCTION brief() RETURNS text RETURN set_config('work_mem', '7MB', false)");
      moved.send(
          RawClient.parse("", "SELECT brief()"),
          RawClient.bind("", ""),
          RawClient.execute("", 0),
          FramedMessage.FLUSH);
      moved.until("C");
      fronted.direct("DROP FUNCTION brief");
      moved.exchange(FramedMessage.SYNC);
      assertEquals(usual, askOnce("app", memory));
      assertEquals("7MB", ask(moved, memory));
    }
  }

  @Test
  void aViewThatIsDroppedAsItsReaderCommitsMovesOnlyItsOwnSession() throws Exception {
    for (int i = 0; i < 5; i++) {
      String name = "brief.n" + i;
      String read = "SELECT coalesce(current_setting('%s', true), 'none')".formatted(name);
      try (RawClient moved = connect("app");
          RawClient owner = new RawClient(fronted.server().port(), "app")) {
        moved.run("BEGIN; SET LOCAL work_mem = '5MB'");
        owner.run("CREATE VIEW brief AS SELECT set_config('%s', 'moved', false)".formatted(name));
        // With no rows to send, home takes no look before the end.
        moved.run("UPDATE counter SET n = n WHERE (TABLE brief) = 'moved'");
        owner.send(RawClient.query("DROP VIEW brief"));
        awaitWaiting("relation");
        // The drop ends while the session's last statement is still running.
        moved.run("END; UPDATE counter SET n = n WHERE pg_sleep(0.05) IS NULL");
        owner.until("Z");
        assertEquals("moved", ask(moved, read + ELSEWHERE));
        assertEquals("none", askOnce("app", read + ELSEWHERE));
      }
    }
  }

  @Test
  void aViewThatOnlyNamesANewSettingCostsNoConnection() throws Exception {
    String pid = "SELECT pg_backend_pid()";
    // No other test's change to a role's defaults is then still to be noticed.
    awaitLoginCheck();
    awaitLoginCheck();
    try (RawClient client = connect("app")) {
      String before = ask(client, pid);
      fronted.direct("CREATE VIEW naming AS SELECT current_setting('never.given', true)");
      for (int i = 0; i < 4; i++) {
        awaitLoginCheck();
        assertEquals(before, ask(client, pid));
      }
    } finally {
      fronted.direct("DROP VIEW naming");
    }
  }

  /** Home shares the check of a login for 2 s, and nothing shows when it makes the next. */
  private static void awaitLoginCheck() throws Exception {
    Thread.sleep(2_500);
    connect("app").close();
  }

  @Test
  void nothingOfOneSessionIsLeftForTheNext() throws Exception {
    assertEquals("1", askOnce("app", "SET app.tenant = 'a'; SELECT planned()"));
    try (RawClient next = connect("app")) {
      next.run("SET app.tenant = 'b'");
      assertEquals("2", ask(next, "SELECT planned()"));
    }
    assertEquals(
        "t", askOnce("app", "SELECT current_setting('app.tenant', true) IS NULL" + ELSEWHERE));
    askOnce("app", "INSERT INTO visit DEFAULT VALUES");
    assertEquals("55000", askOnce("app", "SELECT lastval()"));
    askOnce("app", "CREATE TEMP TABLE t AS SELECT 1; DROP TABLE t");
    assertEquals("64MB", askOnce("app", "SET temp_buffers = '64MB'; SHOW temp_buffers"));
  }

  @Test
  void sessionsThatPrepareOneTextShareItsPlanAndCannotSeeIt() throws Exception {
    askOnce("app", "SELECT 1" + ELSEWHERE);
    String write = "UPDATE counter SET n = n";
    try (RawClient one = connect("app");
        RawClient other = connect("app")) {
      // PostgreSQL tells of each parse and plan. A counting function would have its plans
      // discarded.
      String tell = "SET debug_print_parse = on; SET debug_print_plan = on";
      one.run(tell + "; SET client_min_messages = log");
      other.run(tell + "; SET client_min_messages = log");
      one.exchange(RawClient.parse("mine", write), FramedMessage.SYNC);
      other.exchange(RawClient.parse("theirs", write), FramedMessage.SYNC);
      // The site answers the second Parse, so the connection still has the first as a session's
      // own.
      askOnce("app", "SELECT 1" + ELSEWHERE);
      List<String> replies = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        replies.addAll(run(one, "mine"));
        replies.addAll(run(other, "theirs"));
      }
      assertEquals(40, Collections.frequency(replies, "C UPDATE 1|"));
      assertEquals(1, replies.stream().filter(line -> line.contains("Mparse tree:")).count());
      assertEquals(1, replies.stream().filter(line -> line.contains("Mplan:")).count());
      assertEquals("26000", valuesIn(run(other, "mine")));
      assertEquals("0", askOnce("app", "SELECT count(*) FROM pg_prepared_statements"));
    }
  }

  private static List<String> run(RawClient client, String statement) throws IOException {
    return client.exchange(
        RawClient.bind("", statement), RawClient.execute("", 0), FramedMessage.SYNC);
  }

  @Test
  void aCopyWithAMessageForEachRowArrivesWhole() throws Exception {
    try (RawClient client = connect("app")) {
      client.send(RawClient.query("COPY visit (tenant) FROM STDIN"));
      client.until("G");
      for (int row = 0; row < 20_000; row++) {
        client.send(RawClient.copyData("copied\n"));
      }
      client.send(RawClient.copyDone());
      assertEquals(List.of("C COPY 20000|", "Z I"), client.until("Z"));
    }
  }

  @Test
  void aRoleHoldsThoughAnotherLoginStartsInIt() throws Exception {
    fronted.direct("CREATE ROLE guest; GRANT guest TO app");
    try (RawClient client = connect("app")) {
      connect("app", "options", "-c role=guest").close();
      client.run("SET ROLE guest");
      assertEquals("app", askOnce("app", "SELECT current_user" + ELSEWHERE));
      assertEquals("42501", ask(client, "SELECT n FROM counter"));
      assertEquals("42501", ask(client, "UPDATE counter SET n = 0"));
    }
  }

  @Test
  void aRolesNewDefaultsReachOnlyNewSessions() throws Exception {
    String all = "SELECT current_setting('timezone') || current_setting('work_mem')" + ELSEWHERE;
    fronted.direct("CREATE ROLE clock LOGIN; ALTER ROLE clock SET timezone = 'Asia/Tokyo'");
    try (RawClient old = connect("clock")) {
      String before = ask(old, all);
      fronted.direct(
          "ALTER ROLE clock SET timezone = 'Asia/Dubai'; ALTER ROLE clock SET work_mem = '9MB'");
      Eventually.expect("the new defaults", () -> askOnce("clock", all).equals("Asia/Dubai9MB"));
      assertEquals(before, ask(old, all));
      assertEquals("Asia/Tokyo", ask(old, "SHOW timezone"));
      assertEquals(before, ask(old, "BEGIN; RESET timezone; RESET ALL;" + all + "; COMMIT"));
      assertEquals(before, ask(old, all));
      fronted.direct("ALTER ROLE clock RESET ALL");
      String usual = askOnce("app", all);
      Eventually.expect("no defaults", () -> askOnce("clock", all).equals(usual));
      assertEquals(before, ask(old, "RESET ALL;" + all));
      assertEquals(usual, askOnce("clock", "RESET ALL;" + all));
    }
  }

  @Test
  void whatALoginTriggerSetsHoldsUntilTheSessionResetsIt() throws Exception {
    assumeTrue(
        Integer.parseInt(fronted.direct("SELECT current_setting('server_version_num')"))
            >= 170_000);
    fronted.direct(
        """
        CREATE ROLE masked; CREATE ROLE analyst LOGIN IN ROLE masked; GRANT ALL ON counter TO analyst;
        CREATE FUNCTION confine() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          IF session_user = 'analyst' THEN SET app.region = 'eu'; SET ROLE masked; END IF; END $$;
        CREATE EVENT TRIGGER confine ON login EXECUTE FUNCTION confine()
        """);
    String who = "SELECT current_user || current_setting('app.region')" + ELSEWHERE;
    try (RawClient confined = connect("analyst");
        RawClient freed = connect("analyst")) {
      freed.run("RESET ROLE; RESET ALL");
      assertEquals("maskedeu", ask(confined, who));
      assertEquals("analyst", ask(freed, who));
      assertEquals("42501", ask(confined, "SELECT n FROM counter"));
      assertEquals("42501", ask(confined, "UPDATE counter SET n = 0"));
    } finally {
      fronted.direct("DROP EVENT TRIGGER confine");
    }
  }

  @Test
  void onlyAQueryThatMayWriteIsInDoubtIfItsConnectionIsLost() throws Exception {
    for (String sql :
        List.of("SELECT billing.reverse(0)", "TABLE reversal", "SELECT * FROM unlogged")) {
      try (RawClient client = connect("app");
          Session locker = fronted.admin()) {
        locker.jdbc().createStatement().execute("BEGIN; LOCK counter, unlogged");
        client.send(RawClient.query(sql));
        awaitWaiting("relation");

        fronted.cluster().fault("kill", "db-1");
        fronted.cluster().fault("start", "db-1");
        boolean goesOn = sql.endsWith("unlogged");
        assertEquals(goesOn ? "72000" : "08007", valuesIn(client.until(goesOn ? "Z" : "E")));
      }
      Eventually.expect(
          "home to be back", () -> askOnce("app", "SELECT 1" + ELSEWHERE).equals("1"));
    }
  }

  @Test
  void aCacheThatHasNotHeardFromHomeKeepsNoSessionInTheWrongDatabase() throws Exception {
    fronted.direct("CREATE DATABASE tidemark");
    fronted.cluster().fault("pause", "db-1");
    List<Session> early = new ArrayList<>();
    try {
      fronted.cluster().fault("kill", Fronted.FAR);
      fronted.cluster().fault("start", Fronted.FAR);
      Eventually.expect(
          "a login",
          () ->
              early.add(
                  new Session(
                      Fronted.connect(fronted.port(Fronted.FAR), "tidemark", "app", "secret"))));
      for (String sql : List.of("DO 'BEGIN END'", "SELECT tidemark.use_token('0/1')")) {
        assertEquals(
            "72000",
            assertThrows(SQLException.class, () -> early.getFirst().read(sql)).getSQLState());
      }
    } finally {
      fronted.cluster().fault("resume", "db-1");
    }
    try (Session session = early.getFirst()) {
      Eventually.expect("the session to end", () -> !session.jdbc().isValid(0));
    }
    fronted.awaitLocal("SELECT n FROM counter");
  }

  @Test
  void readsGoOnWhileHomesOwnRoleCannotConnect() throws Exception {
    fronted.direct("CREATE ROLE visitor LOGIN");
    String own = " FROM pg_stat_activity WHERE usename = 'app' AND application_name = 'tidemark'";
    try (RawClient client = connect("visitor")) {
      client.run("BEGIN; SET LOCAL work_mem = '5MB'");
      fronted.direct("ALTER ROLE app CONNECTION LIMIT 0");
      fronted.direct("SELECT count(pg_terminate_backend(pid, 5000))" + own);
      assertEquals("1", ask(client, "SELECT 1" + ELSEWHERE));
      assertEquals("2", ask(client, "ROLLBACK; SELECT 2" + ELSEWHERE));
    } finally {
      fronted.direct("ALTER ROLE app CONNECTION LIMIT -1");
    }
    fronted.awaitLocal("SELECT n FROM counter");
  }

  @Test
  void aQueryThatWritesUnexpectedlyRunsOnceAndInItsPlace() throws Exception {
    try (RawClient client = connect("app")) {
      int before = Integer.parseInt(ask(client, "SELECT n FROM counter"));
      List<FramedMessage> pipeline = new ArrayList<>();
      for (String sql :
          List.of(
              "TABLE unlogged",
              "SELECT 7 FROM reversal r(x) WHERE x = 0",
              "SELECT n FROM counter")) {
        pipeline.addAll(
            List.of(RawClient.parse("", sql), RawClient.bind("", ""), RawClient.execute("", 0)));
      }
      pipeline.add(FramedMessage.SYNC);
      assertEquals(
          "7 " + (before + 1), valuesIn(client.exchange(pipeline.toArray(FramedMessage[]::new))));
    }
  }

  @Test
  void aClientThatHangsUpLeavesAnUnreplicatedCommitInvisible() throws Exception {
    String count = "SELECT count(*) FROM visit WHERE tenant = 'unreplicated'";
    try (RawClient client = connect("app")) {
      client.run("SELECT 1" + ELSEWHERE);
      fronted.direct("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      fronted.direct("SELECT pg_reload_conf(), pg_sleep(0.3)");
      client.send(RawClient.query("INSERT INTO visit (tenant) VALUES ('unreplicated')"));
      awaitWaiting("SyncRep");
    }
    try {
      Thread.sleep(2_500);
      assertEquals("0", fronted.direct(count));
    } finally {
      fronted.direct("ALTER SYSTEM RESET synchronous_standby_names");
      fronted.direct("SELECT pg_reload_conf()");
    }
    Eventually.expect("the commit", () -> fronted.direct(count).equals("1"));
  }

  private static void awaitWaiting(String event) throws Exception {
    String waiting =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = '%s' AND application_name = ''"
            .formatted(event);
    Eventually.expect(event, () -> !fronted.direct(waiting).equals("0"));
  }
}
