package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import tidemark.postgres.connect.Link;

class ComparisonTurnsTest extends MirrorTest {
  private final Queue<Runnable> workers = new ArrayDeque<>();
  private final ComparisonTurns turns = new ComparisonTurns(workers::add, 1);
  private final List<String> order = new ArrayList<>();

  @Test
  void theTableWithMostReadsForItsSizeGoesFirstAndWritesDoNotCount() throws Exception {
    order.clear();
    add("begun", 1_000);
    add("written", 11);
    add("large", 100);
    add("small", 5);
    add("popular", 10);
    Link link = closing(Link.open(url()));
    turns.countReads(link);
    app.run(
        """
        DO $$ BEGIN FOR i IN 1..500 LOOP
          PERFORM FROM popular; PERFORM FROM large; UPDATE written SET id = 1; UPDATE written SET id = 1;
        END LOOP; END $$
        """,
        "SELECT pg_stat_force_next_flush()",
        "SELECT 1");
    turns.countReads(link);
    while (!workers.isEmpty()) {
      workers.remove().run();
    }
    assertEquals(List.of("begun", "popular", "large", "small", "written"), order);
  }

  private void add(String table, int stepsLeft) throws SQLException {
    app.run("CREATE TABLE %s AS SELECT 1 AS id".formatted(table));
    long oid = Long.parseLong(app.select("SELECT '%s'::regclass::oid".formatted(table)));
    turns.add(new ComparisonTurns.LongStep(List.of(oid), stepsLeft, () -> order.add(table)));
  }
}
