package tidemark.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;

/** A site is told a commit's id only if no reply tells of anything later. */
class CommitIdTest {
  private static final String SCHEMA =
      """
      SET search_path = public;
      CREATE ROLE app LOGIN PASSWORD 'secret';
      CREATE TABLE item (id int PRIMARY KEY, n int);
      CREATE TABLE once (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
      INSERT INTO item VALUES (1, 0);
      GRANT ALL ON item, once TO app;
      CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS 'UPDATE item SET n = n + 1';
      CREATE PROCEDURE bump_and_read() LANGUAGE plpgsql
        AS 'BEGIN UPDATE item SET n = n + 1; COMMIT; PERFORM FROM item; END'
      """;

  private static final String WRITE = "UPDATE item SET n = n + 1";

  /** A bar separates groups, and W stands for the write. */
  private static final String NAMED =
      """
      W
      W RETURNING n
      SELECT bump()
      W; W
      BEGIN; W; COMMIT
      BEGIN | W | COMMIT
      BEGIN | W | SELECT 1 | END
      BEGIN; W | W; COMMIT
      BEGIN; W; COMMIT; W
      BEGIN; W; COMMIT; BEGIN; W; COMMIT
      """;

  private static final String UNNAMED =
      """
      SELECT n FROM item
      W WHERE false
      W; SELECT 1 / 0
      W; INSERT INTO once VALUES (1), (1)
      BEGIN | INSERT INTO once VALUES (1), (1) | COMMIT
      BEGIN; W; ROLLBACK
      BEGIN | W | SELECT 1 / 0 | COMMIT
      BEGIN; W; COMMIT; SELECT n FROM item
      BEGIN; W; COMMIT; SELECT 1 / 0
      BEGIN; W; COMMIT; W WHERE false
      BEGIN; W; COMMIT; BEGIN; SELECT n FROM item; COMMIT
      BEGIN; W; COMMIT; BEGIN | SELECT n FROM item | COMMIT
      BEGIN; W; COMMIT AND CHAIN | SELECT n FROM item | ROLLBACK
      CALL bump_and_read()
      """;

  /** How a group of statements is sent. */
  private enum Protocol {
    SIMPLE,
    EXTENDED
  }

  private final List<AutoCloseable> opened = new ArrayList<>();
  private long statements;

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void aCommitIsNamedOnlyIfItIsTheLastThingThatTheRepliesTellOf(Path programs) throws Exception {
    PostgresUrl url = start(programs);
    Link admin = keep(Link.open(url));
    LoneGateway.Session session = keep(keep(new LoneGateway(url)).open("app", "secret"));
    for (Protocol protocol : Protocol.values()) {
      for (String groups : NAMED.lines().toList()) {
        int told = xidIn(run(session, protocol, groups));
        assertEquals(lastWriter(admin), told, protocol + ": " + groups);
      }
      for (String groups : UNNAMED.lines().toList()) {
        assertEquals(0, xidIn(run(session, protocol, groups)), protocol + ": " + groups);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void aRoleThatMayNotAskForTheIdCommitsAllTheSame(Path programs) throws Exception {
    PostgresUrl url = start(programs);
    Link admin = keep(Link.open(url));
    admin.execute("REVOKE EXECUTE ON FUNCTION pg_current_xact_id_if_assigned FROM PUBLIC");
    LoneGateway.Session session = keep(keep(new LoneGateway(url)).open("app", "secret"));

    assertEquals("UPDATE 1, I", outcomeOf(run(session, Protocol.SIMPLE, "W")));
  }

  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void anErrorInTheQuestionEndsTheTransactionAsAFailedCommitWould(Path programs) throws Exception {
    PostgresUrl url = start(programs);
    Link admin = keep(Link.open(url));
    LoneGateway.Session session = keep(keep(new LoneGateway(url)).open("app", "secret"));
    run(session, Protocol.SIMPLE, "BEGIN | W");
    admin.execute("REVOKE EXECUTE ON FUNCTION pg_current_xact_id_if_assigned FROM PUBLIC");
    // A new lock has the backend take in the change of rights.
    run(session, Protocol.SIMPLE, "SELECT FROM once");

    assertEquals("42501, I", outcomeOf(run(session, Protocol.SIMPLE, "COMMIT")));
    assertEquals("UPDATE 1, I", outcomeOf(run(session, Protocol.SIMPLE, "W")));
    assertEquals(1, admin.<Integer>one("SELECT n FROM public.item", row -> row.getInt(1)));
  }

  private PostgresUrl start(Path programs) throws IOException, SQLException {
    PostgresUrl url =
        PostgresUrl.parse(
            "postgresql://tidemark@127.0.0.1:%d/postgres"
                .formatted(keep(Postgres.start(programs)).port()));
    try (Link admin = Link.open(url)) {
      admin.execute(SCHEMA);
    }
    return url;
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.add(resource);
    return resource;
  }

  /** Gives the replies to the last group. */
  private List<FramedMessage> run(LoneGateway.Session session, Protocol protocol, String groups)
      throws InterruptedException {
    List<FramedMessage> replies = List.of();
    for (String group : groups.replaceAll("\\bW\\b", WRITE).split("\\|", -1)) {
      replies =
          session.exchange(
              protocol == Protocol.SIMPLE ? List.of(FramedMessage.query(group)) : extended(group));
    }
    return replies;
  }

  private List<FramedMessage> extended(String group) {
    List<FramedMessage> messages = new ArrayList<>();
    for (String sql : group.split(";", -1)) {
      byte[] parse = FramedMessage.parse("", sql, List.of()).bytes();
      messages.add(new Note.Prepare(++statements, parse, Note.Prepare.Use.ASKED, 0).message());
      messages.add(FramedMessage.bind("", "", List.of()));
      messages.add(FramedMessage.EXECUTE);
    }
    messages.add(FramedMessage.SYNC);
    return messages;
  }

  private static int xidIn(List<FramedMessage> replies) {
    return replies.stream()
        .filter(reply -> reply.type() == Note.TYPE)
        .map(Note::read)
        .filter(Note.Settled.class::isInstance)
        .mapToInt(note -> ((Note.Settled) note).coverage().xid())
        .findFirst()
        .orElseThrow();
  }

  private static String outcomeOf(List<FramedMessage> replies) {
    return replies.stream()
        .filter(reply -> reply.type() != Note.TYPE)
        .map(
            reply ->
                switch (reply.type()) {
                  case 'C' -> FramedMessage.string(reply.body());
                  case 'E' -> reply.field('C');
                  case 'Z' -> String.valueOf(reply.status());
                  default -> String.valueOf(reply.type());
                })
        .collect(Collectors.joining(", "));
  }

  private static int lastWriter(Link admin) throws SQLException {
    return admin.one("SELECT xmin::text::int FROM public.item", row -> row.getInt(1));
  }
}
