package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.StreamLimits;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.RowKey;

/** With little memory, a table of a few megabytes is sorted on the disk, in several rounds. */
class SortedCopyTest extends MirrorTest {
  private static final int ROWS = 60_000;
  private static final int LAST_PART = 2 * Copier.LANES;

  private static final List<String> CHANGES =
      List.of(
          "UPDATE t SET a = a WHERE %s",
          "UPDATE t SET a = a + 1 WHERE %s",
          "UPDATE t SET note = left(note, 20 + a %% 400), b = b - 1 WHERE %s",
          "UPDATE t SET id = -id WHERE %s",
          "DELETE FROM t WHERE %s");

  @ParameterizedTest
  @ValueSource(ints = {4, 150})
  void everyIndexIsRightThoughTheRowsChangeMeanwhile(int rowsPerChange) throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, note text, body text)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
        """
        INSERT INTO t SELECT g * 7919 %% %1$d + 1, g %% 1000, -g, repeat(md5(g::text), 1 + g %% 14),
          CASE WHEN g %% 50 = 0 THEN repeat(md5(g::text), 300) END FROM generate_series(1, %1$d) g
        """
            .formatted(ROWS),
        "CREATE INDEX ON t (a)",
        "CREATE INDEX ON t (b)");
    AtomicBoolean isServed = new AtomicBoolean();
    Client writer = connect("app");
    CompletableFuture<Void> writes =
        inBackground(
            () -> {
              SplittableRandom random = new SplittableRandom(1);
              while (!isServed.get()) {
                int id = 1 + random.nextInt(ROWS);
                int kind = random.nextInt(random.nextInt(20) == 0 ? CHANGES.size() : 3);
                writer.run(
                    CHANGES
                        .get(kind)
                        .formatted("id >= %d AND id < %d".formatted(id, id + rowsPerChange)));
                Thread.sleep(10);
              }
              return null;
            });
    startWithLittleMemory();
    home.awaitServed("SELECT id FROM t WHERE id = 1");
    isServed.set(true);
    writes.join();
    new HeldRows(home, "t").catchUpAndCompare();
    assertEquals(List.of("public.t:0"), home.verify());
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  /**
   * PostgreSQL keeps long values apart, so a few of the table's own pages can lead to any amount.
   */
  @Test
  void longValuesDoNotTakeARoundBeyondItsBounds() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, a int, body text)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
        """
        INSERT INTO t SELECT -g, g, (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 16000) n)
        FROM generate_series(1, 100) g
        """,
        "INSERT INTO t SELECT g, g, repeat('x', 200) FROM generate_series(1, 30000) g",
        "CREATE INDEX ON t (a)");
    Client earlierWriter = connect("app");
    earlierWriter.run("BEGIN", "DELETE FROM t WHERE id = 1");
    startWithLittleMemory();
    LongAccumulator mostBytes = new LongAccumulator(Math::max, 0);
    home.beforeStreamCall = _ -> mostBytes.accumulate(bytesInSortingFiles());
    earlierWriter.run("COMMIT");
    home.awaitServed("SELECT id FROM t WHERE id = 2");

    assertTrue(mostBytes.get() > 0 && mostBytes.get() < 20 << 20, mostBytes + " bytes were sorted");
    assertMirrored("SELECT count(*), sum(length(body)) FROM t WHERE a < 1000");
    assertEquals(List.of("public.t:0"), home.verify());
  }

  /** Otherwise they would pile up through a long copy, until it was given up. */
  @Test
  void rowsThatLackTheirLongValuesAreReadAheadOfTheirPages() throws Exception {
    Client holder = holdUpACopyBefore(2_000, 150);
    String update = "UPDATE t%d SET a = a + id".formatted(LAST_PART);
    app.run(update);
    Wait.until("the rows to be read", () -> home.count("postgres_copied_rows") > 2_000);
    app.run(update + " WHERE id % 2 = 0");
    holder.run("COMMIT");

    assertMirrored("SELECT count(*), sum(a), sum(length(body)) FROM t WHERE a > 1000");
    assertEquals(List.of("public.t:0"), home.verify());
  }

  @Test
  void aCopyGoesOnThoughMoreRowsLackTheirLongValuesThanMemoryHolds() throws Exception {
    Client holder = holdUpACopyBefore(12_000, 70);
    int laterIndex = home.intake.newIndexId();
    // Most of them move to pages that the copy did not plan to read.
    app.run("UPDATE t%d SET a = id, id = id * (id %% 2 * 2 - 1)".formatted(LAST_PART));
    home.prove();
    holder.run("COMMIT");

    assertMirrored("SELECT part, id, a, left(body, 8) FROM t ORDER BY part, id");
    assertTrue(indexOf("t") < laterIndex, "the copy began again");
    assertEquals(List.of("public.t:0"), home.verify());
  }

  @Test
  void aCopyEndsThoughALongRowGetsANewKeyBeforeEverySeal() throws Exception {
    Client holder = holdUpACopyBefore(5, 150);
    Client mover = connect("app");
    String move = "UPDATE t%d SET id = id + 100, a = a + 1".formatted(LAST_PART);
    mover.run("SET synchronous_commit = off", move);
    AtomicBoolean isOver = new AtomicBoolean();
    CompletableFuture<Void> moving =
        inBackground(
            () -> {
              while (!isOver.get()) {
                mover.run(move);
              }
              return true;
            });
    try {
      holder.run("COMMIT");
      home.awaitServed("SELECT id FROM t WHERE a = -1");
    } finally {
      isOver.set(true);
      moving.join();
    }

    assertMirrored("SELECT part, id, a, left(body, 8) FROM t ORDER BY part, id");
    assertEquals(List.of("public.t:0"), home.verify());
  }

  @Test
  void aCopyEndsThoughLongRowsSwapTheirKeysBeforeEverySeal() throws Exception {
    Client holder = holdUpACopyBefore(5, 150);
    Client mover = connect("app");
    String swap =
        "UPDATE t%1$d SET id = -id; UPDATE t%1$d SET id = -id %% 5 + 1, a = a + 1"
            .formatted(LAST_PART);
    mover.run("SET synchronous_commit = off", swap);
    home.beforeStreamCall =
        call -> {
          if (call.equals("takeMicros")) {
            mover.run(swap);
          }
        };
    holder.run("COMMIT");
    home.awaitServed("SELECT id FROM t WHERE a = -1");
    home.beforeStreamCall = _ -> {};

    assertMirrored("SELECT part, id, a, left(body, 8) FROM t ORDER BY part, id");
    assertEquals(List.of("public.t:0"), home.verify());
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  @Test
  void aRowThatHasMovedIsKnownOnlyByItsKeyInTheSnapshot() throws Exception {
    serveSmallTable();
    Table table = home.catalog().requireTable("t");
    LongFunction<RowKey> keyOf =
        id -> new RowKey(table.key(table.primaryKey(), new Object[] {id, null}));
    Merge merge = new Merge(home.intake, 1 << 20);
    // Each move's transaction has the new key as its id.
    LongConsumer moveTo =
        id ->
            merge.putPartial(
                keyOf.apply(id - 1),
                keyOf.apply(id),
                new Object[] {id, Change.UNCHANGED},
                (int) id);
    merge.begin();
    moveTo.accept(10);
    merge.onSealed();
    assertTrue(merge.endPass());
    moveTo.accept(11);
    try (Merge.Window window = merge.open();
        Merge.Window round = merge.open(() -> {})) {
      BiPredicate<Merge.Window, Long> isFoundAt =
          (reading, id) -> {
            Delta read = new Delta(table);
            read.put(keyOf.apply(id), MirroredTable.encode(new Object[] {id, -id}));
            merge.store(reading, read, CopiedRows::new);
            return merge.isWhole();
          };
      moveTo.accept(12);
      window.onSnapshot(new Snapshot(12, Set.of()));
      moveTo.accept(13);
      merge.onSealed();
      for (long id : List.of(10L, 12L, 13L)) {
        assertFalse(isFoundAt.test(window, id), "another row had that key");
        assertFalse(isFoundAt.test(round, id), "another row may have had that key");
      }
      moveTo.accept(14);
      assertFalse(isFoundAt.test(window, 11L), "its move is not sealed");
      assertArrayEquals(new Object[] {14L, -11L}, merge.partial(keyOf.apply(14)));
      merge.onSealed();
      assertTrue(isFoundAt.test(window, 11L));
    }
  }

  /** Gives the transaction that keeps it from the last partition, which has these rows. */
  private Client holdUpACopyBefore(int rows, int hashesPerRow) throws Exception {
    app.run(
        "CREATE TABLE t (part int, id int, a int, body text, PRIMARY KEY (part, id)) PARTITION BY LIST (part)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
        "CREATE INDEX ON t (a)");
    for (int part = 0; part <= LAST_PART; part++) {
      app.run(
          "CREATE TABLE t%1$d PARTITION OF t FOR VALUES IN (%1$d)".formatted(part),
          "INSERT INTO t SELECT %d, g, 0, repeat(md5(g::text), %d) FROM generate_series(1, %d) g"
              .formatted(part, hashesPerRow, part == LAST_PART ? rows : 1));
    }
    Client holder = connect("app");
    Client earlierWriter = connect("app");
    earlierWriter.run("BEGIN", "UPDATE t0 SET a = 1");
    startWithLittleMemory();
    AtomicBoolean isHeld = new AtomicBoolean();
    // Each lane counts the rows of its first partition, and its second then waits for this lock.
    home.beforeCount =
        metric -> {
          if (metric.contains("copied_rows")) {
            synchronized (holder) {
              if (!isHeld.get()) {
                holder.run("BEGIN");
                for (int part = Copier.LANES; part < LAST_PART; part++) {
                  holder.run("LOCK t" + part);
                }
                isHeld.set(true);
              }
            }
          }
        };
    earlierWriter.run("COMMIT");
    Wait.until("the copy to be held up", isHeld::get);
    return holder;
  }

  @Test
  void aReadingThatOutlastsItsCopyStoresNothing() throws Exception {
    serveSmallTable();
    Table table = home.catalog().requireTable("t");
    Merge merge = new Merge(home.intake, 1 << 20);
    merge.begin();
    Merge.Window window = merge.open();
    Object[] old = {1L, 10L};
    Delta read = new Delta(table);
    read.put(new RowKey(table.key(table.primaryKey(), old)), MirroredTable.encode(old));

    assertTrue(merge.endPass());
    app.run("UPDATE t SET n = 11 WHERE id = 1");
    home.prove();
    merge.store(window, read, CopiedRows::new);

    assertEquals("11", home.select("SELECT n FROM t WHERE id = 1"));
  }

  private void startWithLittleMemory() throws Exception {
    startHome(
        1,
        new MirrorSettings(
            url(), TableFilter.ALL, new StreamLimits(ROWS, 8 << 20, Long.MAX_VALUE)));
  }

  /** They have no names, so only their descriptors lead to them. */
  private static long bytesInSortingFiles() {
    long bytes = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      try {
        String target = Files.readSymbolicLink(descriptor.toPath()).toString();
        bytes += target.matches(".*/runs\\d+ \\(deleted\\)") ? descriptor.length() : 0;
      } catch (IOException _) {
        // It has been closed meanwhile.
      }
    }
    return bytes;
  }
}
