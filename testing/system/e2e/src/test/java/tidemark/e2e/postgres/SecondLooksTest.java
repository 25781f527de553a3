package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.testkit.KnownBug;

/**
 * What an application itself does after a read in the site must not spoil that read's second look.
 * The log is held from before each read, so only PostgreSQL can give that look.
 */
class SecondLooksTest {
  private static final String SCHEMA =
      """
      CREATE TABLE cart (id int PRIMARY KEY, total int, note text);
      INSERT INTO cart VALUES (1, 0, 'a');
      CREATE VIEW carts AS TABLE cart;
      CREATE FUNCTION lock_carts() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK cart; END';
      CREATE FUNCTION seize() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN LOCK cart; RETURN NEW; END';
      CREATE TABLE sale (id int);
      CREATE TRIGGER seize BEFORE INSERT ON sale FOR EACH ROW EXECUTE FUNCTION seize()""";

  private static final String BY_KEY = "SELECT total AS %s FROM cart WHERE id = 1";

  /** Sites cannot run it, so they keep PostgreSQL's answer. */
  private static final String KEPT =
      "SELECT id, total, to_tsvector('simple', note) AS %s FROM cart";

  private static final String SAVE = "UPDATE cart SET total = 1 WHERE id = 1";
  private static final String ADD = "UPDATE cart SET total = total + 10";

  private static Fronted fronted;

  private interface Sequel {
    /** Gives its errors. */
    String run(RawClient reader) throws Exception;
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 20, 8, SCHEMA);
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @Test
  void aTransactionMayLockTheTableThatItsSessionHasRead() throws Exception {
    for (String lock :
        List.of("LOCK cart", "LOCK carts", "SELECT lock_carts()", "DO 'BEGIN LOCK cart; END'")) {
      // On a busy machine any look can come too late. Behind the lock, all of them would.
      Eventually.expect(
          "a commit after " + lock,
          () -> afterRead(KEPT, "", reader -> save(reader, lock)).isEmpty());
    }
  }

  @Test
  void butItStillFailsIfThatReadWasStale() throws Exception {
    String error = afterRead(KEPT, ADD, reader -> save(reader, "SELECT lock_carts()"));
    assertEquals("refused", error.replaceAll("40001|53000", "refused"));
    assertEquals("10", fronted.direct("SELECT total FROM cart"));
  }

  @KnownBug(failsWith = "the save ==> expected: <> but was: <(53000|40001)")
  void aTriggerMayTakeThatLockToo() throws Exception {
    String sale = "INSERT INTO sale VALUES (1)";
    assertEquals("", afterRead(KEPT, "", reader -> save(reader, sale)), "the save");
  }

  @KnownBug(failsWith = "the saves ==> expected: <> but was: <(40001|53000)")
  void aPoolsOwnNextWriteIsNotOneThatItsReadHasMissed() throws Exception {
    try (RawClient mate = far()) {
      String next = "UPDATE cart SET total = 2 WHERE id = 1";
      Sequel saves = reader -> errorsOf(mate, SAVE) + errorsOf(reader, next);
      assertEquals("", afterRead(BY_KEY, "", saves), "the saves");
    }
  }

  private static String save(RawClient reader, String lock) throws IOException {
    return errorsOf(reader, "BEGIN", lock, SAVE, "COMMIT");
  }

  /** Has the site answer a read that misses a change, if there is one, and plays what follows. */
  private static String afterRead(String template, String change, Sequel sequel) throws Exception {
    AtomicReference<String> errors = new AtomicReference<>();
    Eventually.expect(
        "the site to answer " + template,
        () -> {
          // A shape that has caused a failure would wait for the log.
          String read = template.formatted(Names.fresh("value"));
          String answer = reset(read);
          try (RawClient reader = far()) {
            return whileLogIsHeld(
                () -> {
                  fronted.direct(change);
                  if (!RawClient.valuesIn(reader.run(read)).equals(answer) || !isLocal(reader)) {
                    return false;
                  }
                  errors.set(sequel.run(reader));
                  return true;
                });
          }
        });
    return errors.get();
  }

  /** Gives the read's answer. The note tells the row from those of earlier tries. */
  private static String reset(String read) throws Exception {
    String note = Names.fresh("note");
    fronted.direct("UPDATE cart SET total = 0, note = '" + note + "'");
    try (RawClient scout = far()) {
      Eventually.expect(
          "the site to have " + note,
          () ->
              RawClient.valuesIn(scout.run("SELECT note FROM cart")).equals(note)
                  && isLocal(scout)
                  && errorsOf(scout, read).isEmpty()
                  && isLocal(scout));
      return RawClient.valuesIn(scout.run(read));
    }
  }

  private static boolean whileLogIsHeld(Callable<Boolean> story) throws Exception {
    String sender = fronted.direct("SELECT active_pid FROM pg_replication_slots WHERE active");
    try {
      return signal("STOP", sender) && story.call();
    } finally {
      signal("CONT", sender);
    }
  }

  private static boolean signal(String name, String pid) throws Exception {
    return new ProcessBuilder("kill", "-" + name, pid).start().waitFor() == 0;
  }

  private static String errorsOf(RawClient client, String... statements) throws IOException {
    List<String> replies = new ArrayList<>();
    for (String sql : statements) {
      replies.addAll(client.run(sql));
    }
    return RawClient.valuesIn(replies.stream().filter(line -> line.startsWith("E ")).toList());
  }

  private static boolean isLocal(RawClient client) {
    return !"postgres".equals(client.parameters.get("tidemark.source"));
  }

  private static RawClient far() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }
}
