package tidemark.check.run;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.model.Warehouse;

/**
 * In front of PostgreSQL: changes the tables under the other clients. It records nothing, since the
 * {@link Witness} tells the judge of every row that it has changed.
 */
final class Migrator implements Client {
  private static final Statement FILL = Statement.of(Form.FILL, 0, Warehouse.SHELVES - 1);
  private static final Statement REPRICE =
      Statement.of(Form.REPRICE, 0, Warehouse.SHELVES - 1, 0, 1);

  /** No added column is a bigint, so the witness leaves them out. */
  private static final List<String> MIGRATIONS =
      List.of(
          "ALTER TABLE check_items ADD IF NOT EXISTS note text DEFAULT 'none'",
          "ALTER TABLE check_items ADD IF NOT EXISTS spare int; " + REPRICE,
          "ALTER TABLE check_items ADD IF NOT EXISTS drawn float8 DEFAULT random()",
          "ALTER TABLE check_items DROP IF EXISTS note",
          REPRICE + "; ALTER TABLE check_items DROP IF EXISTS spare, DROP IF EXISTS drawn",
          "CREATE INDEX IF NOT EXISTS check_by_slot ON check_items (slot, tag)",
          "DROP INDEX IF EXISTS check_by_slot",
          "DROP INDEX check_by_tag; CREATE INDEX check_by_tag ON check_items (tag)",
          "TRUNCATE check_items; " + FILL,
          "VACUUM FULL check_items",
          "BEGIN; SAVEPOINT s; DELETE FROM check_items; %s; ROLLBACK TO s; %s; COMMIT"
              .formatted(FILL, Statement.of(Form.ROTATE_TAGS, 0, 0)),
          """
          SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name)
          FROM pg_replication_slots WHERE database = current_database() AND slot_name ~ '^tidemark_'""");

  private final RandomGenerator random;
  private final LongAdder confirmed;
  private final List<String> due = new ArrayList<>();

  Migrator(RandomGenerator random, LongAdder confirmed) {
    this.random = random;
    this.confirmed = confirmed;
  }

  /** One that fails costs the connection, which rolls it back. */
  @Override
  public void act(Session session) throws SQLException {
    if (due.isEmpty()) {
      due.addAll(MIGRATIONS);
      Collections.shuffle(due, random);
    }
    // Every other statement on the table queues behind one that waits for its lock.
    session.execute("SET lock_timeout = '2s'");
    session.execute(due.removeLast());
    confirmed.increment();
  }
}
