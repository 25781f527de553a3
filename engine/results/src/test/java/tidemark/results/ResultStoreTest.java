package tidemark.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.log.ProvenResult;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;

class ResultStoreTest {
  private static final String SQL = "SELECT $1::bigint";

  private final MemoryTables tables = new MemoryTables();
  private final Query query = (Query) tables.plan(new Shape(SQL, List.of()));

  @Test
  void behavesAsAMapWhileAllFits() {
    ResultStore store = new ResultStore(Long.MAX_VALUE);
    Map<Integer, ProvenResult> model = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 300_000; step++) {
      int id = random.nextInt(10_000);
      // Spells of mostly adding and mostly removing make the tables grow and shrink.
      if (random.nextInt(10) < (step / 50_000 % 2 == 0 ? 9 : 1)) {
        model.put(id, result(id, step));
        store.put(key(id), model.get(id));
      } else {
        model.remove(id);
        store.remove(key(id));
      }
      int other = random.nextInt(10_000);
      assertSame(model.get(other), store.get(key(other)));
    }
    assertEquals(model.size(), store.size());
    long results = model.values().stream().mapToLong(ProvenResult::weight).sum();
    assertEquals(results + result(0, 0).planWeight(), store.bytes());
  }

  @Test
  void anOlderResultDoesNotReplaceANewerOne() {
    ResultStore store = new ResultStore(1 << 20);
    store.put(key(1), result(1, 20));
    store.put(key(1), result(1, 10));
    assertEquals(20, store.get(key(1)).throughTs());
  }

  @Test
  void whatIsReadOftenOutlivesAStreamOfWhatIsReadOnce() {
    long budget = 2000L * result(0, 0).weight();
    ResultStore store = new ResultStore(budget);
    for (int hot = 0; hot < 200; hot++) {
      store.put(key(hot), result(hot, 0));
    }
    for (int cold = 1000; cold < 50_000; cold++) {
      store.put(key(cold), result(cold, 0));
      assertNotNull(store.get(key(cold % 200)));
      assertTrue(store.bytes() <= budget);
    }
    store.setBudget(0);
    assertEquals(0, store.size());
  }

  private ResultKey key(int id) {
    return new ResultKey(query, tables.call(SQL, id));
  }

  private ProvenResult result(int id, long throughTs) {
    ResultRows none = new ResultRows(0, new byte[0]);
    return new ProvenResult(query, tables.call(SQL, id), none, List.of(), 0, throughTs, 1);
  }
}
