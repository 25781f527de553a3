package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tidemark.cache.Scene.text;

import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.cache.fetch.Holdings;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.sql.Call;
import tidemark.sql.Shape;

/** One legal statement costs at most its own answer. A node that halts fails the scene. */
class HeavyRequestsTest {
  @Test
  void aBulkUpdateByALongListIsNotRepeatedOnEachPage() {
    Scene scene = held();
    long before = scene.fetchedRanges();
    long token = scene.write("UPDATE item SET n = n + 1 WHERE id % 2 = 0");
    assertEquals("[[1]]", text(scene.read(0, "SELECT n FROM item WHERE id = 2", token)));
    assertEquals(before, scene.fetchedRanges());
    String ids =
        IntStream.range(0, 10_000).mapToObj(i -> "" + 2 * i).collect(Collectors.joining(","));
    token = scene.write("UPDATE item SET n = n + 1 WHERE id = ANY ('{" + ids + "}')");
    assertEquals("[[2]]", text(scene.read(0, "SELECT n FROM item WHERE id = 2", token)));
    scene.pass(3_000);
    assertNotEquals(before, scene.fetchedRanges());
  }

  @ParameterizedTest
  @ValueSource(strings = {"n + 0 <> ALL (%s)", "id = ANY (%s)"})
  void aBulkUpdateThatComputesItsListIsNotRepeatedOnEachPage(String condition) {
    Scene scene = held();
    long before = scene.fetchedRanges();
    String list = "string_to_array(repeat('7,', 100000) || '2', ',')::int[]";
    String all = condition.formatted(list) + " OR id > 0";
    long token = scene.write("UPDATE item SET n = n + 1 WHERE " + all);
    assertEquals("[[1]]", text(scene.read(0, "SELECT n FROM item WHERE id = 2", token)));
    scene.pass(3_000);
    assertEquals("[[1]]", text(scene.read(0, "SELECT n FROM item WHERE id = 19000", token)));
    assertNotEquals(before, scene.fetchedRanges());
  }

  @Test
  void aBugInARunFailsOnlyItsRead() {
    Scene scene = held();
    Shape shape = new Shape("SELECT n + $1 FROM item WHERE id = 1", List.of(SqlType.INTEGER));
    // No session sends a text for a number, so the executor does not expect one.
    Call call = new Call(shape, Rows.encode(new Object[] {"text"}), "UTC", 0);
    Scene.Pending<ReadResult> answer = new Scene.Pending<>();
    scene.cache(0).read(new Read(call, 0, Read.MAX_STALENESS_NANOS, 0), 0, answer);
    assertEquals("XX000", assertThrows(SqlException.class, () -> scene.await(answer)).state());
    assertEquals("[[0]]", text(scene.read(0, "SELECT n FROM item WHERE id = 1", 0)));
  }

  @Test
  void aReadMayAskForAnIndexThatHasJustGone() throws Exception {
    Scene scene = held();
    Field field = CacheNode.class.getDeclaredField("holdings");
    field.setAccessible(true);
    Holdings held = (Holdings) field.get(scene.cache(0));
    AtomicBoolean isOver = new AtomicBoolean();
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      // This is all that a join under an earlier catalog does to what the node holds.
      Future<?> reader =
          threads.submit(
              () -> {
                for (int i = 0; !isOver.get(); i++) {
                  held.rows.index(1_000 + i % 64);
                }
              });
      try {
        scene.pass(600_000);
      } finally {
        isOver.set(true);
      }
      reader.get();
    }
    assertEquals("[[0]]", text(scene.read(0, "SELECT n FROM item WHERE id = 1", 0)));
  }

  private static Scene held() {
    Scene scene = Scene.withRows(1, 1 << 26);
    scene.write("CREATE TABLE item (id int PRIMARY KEY, n int)");
    scene.write("INSERT INTO item SELECT g, 0 FROM generate_series(0, 19999) g");
    scene.pass(2_500);
    IntStream.range(0, 40)
        .forEach(id -> scene.read(0, "SELECT n FROM item WHERE id = " + id * 400, 0));
    scene.pass(5_000);
    return scene;
  }
}
