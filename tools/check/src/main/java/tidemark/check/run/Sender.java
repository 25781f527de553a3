package tidemark.check.run;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import tidemark.check.history.Recorder;

/**
 * In front of PostgreSQL: writes numbered letters by {@code COPY} and over HTTP, and a trigger
 * announces each to the {@link Listener}s. It repeats a letter whose error says that nothing was
 * done, so they hear it twice if that was false.
 */
final class Sender implements Client {
  /** The {@link Witness} would take a name that starts with {@code check_} for the model's. */
  static final List<String> SCHEMA =
      List.of(
          "DROP TABLE IF EXISTS checked_letters",
          "CREATE TABLE checked_letters (id serial PRIMARY KEY, letter text)",
          "CREATE INDEX ON checked_letters (letter)",
          """
          CREATE OR REPLACE FUNCTION check_announce() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_notify(''letters'', NEW.letter); RETURN NULL; END'""",
          """
          CREATE TRIGGER announce AFTER INSERT ON checked_letters
          FOR EACH ROW EXECUTE FUNCTION check_announce()""");

  private static final Set<String> NOT_DONE = Set.of("53000", "72000", "57P01", "57P03");

  /** One whose write was confirmed. */
  record Letter(String text, long sentUs, long confirmedUs) {}

  private final Endpoint node;
  private final Monitor monitor;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final Queue<Letter> confirmed;
  private int number;

  Sender(
      Endpoint node,
      Monitor monitor,
      Recorder recorder,
      RandomGenerator random,
      Queue<Letter> confirmed) {
    this.node = node;
    this.monitor = monitor;
    this.recorder = recorder;
    this.random = random;
    this.confirmed = confirmed;
  }

  @Override
  public void act(Session session) throws SQLException, InterruptedException {
    String text = node.name() + "/" + number;
    long sentUs = recorder.nowUs();
    try {
      if (random.nextBoolean()) {
        session.copy("COPY checked_letters (letter) FROM STDIN", text + "\n");
      } else {
        monitor.query(node, "INSERT INTO checked_letters (letter) VALUES ('%s')".formatted(text));
      }
      confirmed.add(new Letter(text, sentUs, recorder.nowUs()));
    } catch (SQLException e) {
      if (NOT_DONE.contains(Session.failureOf(e).code())) {
        return;
      }
    } catch (IOException _) {
      // It may have committed.
    }
    number++;
  }
}
