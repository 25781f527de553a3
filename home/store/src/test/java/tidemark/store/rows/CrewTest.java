package tidemark.store.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Crew;
import tidemark.core.Scheduler;
import tidemark.store.rocks.RocksStorage;

class CrewTest {
  @Test
  void workKeepsItsOrderAndIsDoneEvenOnceTheHelpersHaveGone(@TempDir Path directory)
      throws IOException {
    List<Integer> items = IntStream.range(0, 1_000).boxed().toList();
    Crew crew;
    try (RocksStorage storage = new RocksStorage(directory, 1 << 20)) {
      crew = storage.crew();
      assertEquals(
          items,
          crew.map(Crew.slices(items, 7), List::copyOf).stream().flatMap(List::stream).toList());
    }
    assertEquals(items, crew.map(items, item -> item));
  }

  @Test
  void aFailureReachesTheCallerOnlyWhenNoTaskRuns(@TempDir Path directory) throws IOException {
    AtomicInteger ended = new AtomicInteger();
    try (RocksStorage storage = new RocksStorage(directory, 1 << 20)) {
      assertThrows(
          IllegalStateException.class,
          () ->
              storage
                  .crew()
                  .run(
                      6,
                      task -> {
                        if (task == 0) {
                          throw new IllegalStateException();
                        }
                        LockSupport.parkNanos(20 * Scheduler.MILLIS);
                        ended.incrementAndGet();
                      }));
      assertEquals(5, ended.get());
    }
  }
}
