package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.origin.Database;
import tidemark.origin.Extract;
import tidemark.origin.Layout;
import tidemark.store.rows.StoreLimits;

class ServingCachesTest {
  private final SimulatedReplicas db =
      new SimulatedReplicas(
          3, 2, new StoreLimits(600, 2_000, 256 << 10, 256 << 20, 5_000_000, 50_000));
  private int indexId;

  @BeforeEach
  void createTable() {
    db.run("CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))");
    indexId = db.database().catalog().requireTable("t").primaryKey().id();
  }

  private void load(int from, int to) {
    List<Object[]> rows =
        IntStream.range(from, to).mapToObj(i -> new Object[] {i / 10, i}).toList();
    assertNull(db.write(Sql.whole(Sql.copy("INSERT INTO t VALUES ($1, $2)", rows))).error());
    db.world.runFor(Scheduler.SECONDS);
  }

  private Answer<Frame> readLog(long afterTs) {
    return db.await(reply -> db.database().readLog(afterTs, 1 << 20, reply));
  }

  @Test
  void idleBatchesFollowTheClockAndOnlyTheLeaderProves() {
    db.world.runFor(Scheduler.SECONDS);
    assertTrue(db.wallMicros() - db.database().closedTs() < 55_000);
    long askedTs = db.wallMicros();
    long provedTs = db.get(db.database()::prove);
    assertTrue(provedTs >= askedTs && provedTs <= db.database().closedTs());
    assertEquals(
        Database.UNAVAILABLE, db.<Long>await(db.members.getLast().replica::prove).error.state());
  }

  @Test
  void anEpochEndsBeforeItsTimestampsLeapWithTheClockAndWhenItIsAskedTo() {
    UUID first = db.database().history().epochs().current();
    long laterTs = db.wallMicros() + 1_000_000;
    db.clockErrorMicros = 3_600_000_000L;
    db.settle();
    assertTrue(db.database().closedTs() > laterTs);
    assertFalse(db.database().history().epochs().has(first, laterTs));

    UUID second = db.database().history().epochs().current();
    db.database().forgetEpochs();
    db.settle();
    db.members.forEach(each -> assertFalse(each.replica.history().epochs().has(second, laterTs)));

    UUID third = db.database().history().epochs().current();
    long thirdTs = db.database().closedTs();
    db.elect(db.members.getLast());
    db.settle();
    assertTrue(db.database().history().epochs().has(third, thirdTs));
  }

  @Test
  void anEpochEndsBeforeItsTimestampsLeapWithBothClocks() {
    UUID first = db.database().history().epochs().current();
    long laterTs = db.wallMicros() + 1_000_000;
    db.leader.pauseFor(6 * Scheduler.SECONDS);
    db.settle();
    assertTrue(db.database().closedTs() > laterTs);
    assertFalse(db.database().history().epochs().has(first, laterTs));
  }

  @Test
  void theLogIsKeptAcrossRestartsForABoundedTime() {
    long commitTs = db.run("INSERT INTO t VALUES (1, 1)");
    db.leader.flush();
    db.leader.crash();
    db.world.runFor(3 * Scheduler.SECONDS);
    Frame frame = readLog(commitTs - 1).value;
    assertEquals(commitTs - 1, frame.afterTs());
    assertEquals(List.of(commitTs), frame.records().stream().map(LogRecord::commitTs).toList());
    db.world.runFor(4 * Scheduler.SECONDS);
    assertEquals("72000", readLog(commitTs - 1).error.state());
  }

  @Test
  void theLogIsKeptUpToABoundedSize() {
    long startTs = db.database().closedTs();
    load(0, 1_000);
    assertNull(readLog(startTs).error);
    load(1_000, 2_900);
    assertEquals("72000", readLog(startTs).error.state());
  }

  @Test
  void slicesThatEndEarlyJoinUpAndAMissingIndexGetsNone() {
    load(0, 500);
    ByteWriter joined = new ByteWriter();
    KeyRange all = KeyRange.all(indexId);
    int fetches = 0;
    for (byte[] low = all.low(); !Arrays.equals(low, all.high()); fetches++) {
      List<KeyRange> ranges = List.of(KeyRange.all(999), new KeyRange(indexId, low, all.high()));
      List<Extract> slices = new ArrayList<>();
      db.<byte[]>get(
          reply ->
              db.database()
                  .fetch(
                      Extract.Batch.ofRows(ranges, 1_000),
                      got -> new byte[slices.addAll(got) ? 1 : 0],
                      reply));
      assertEquals(1, slices.size());
      joined.raw(slices.getFirst().slice().entries());
      low = slices.getFirst().slice().range().high();
    }
    assertTrue(fetches > 3);
    assertEquals(2 * fetches, db.leader.metrics.value("tidemark_db_reads_total"));
    assertArrayEquals(db.contents(db.database(), indexId), joined.toBytes());
  }

  @Test
  void layoutsHaveHundredsOfBlocksAndKeepTheirSplitsAsDataGrows() {
    load(0, 200);
    assertEquals(20, layout().splits().size());
    load(200, 130_000);
    Layout before = layout();
    assertTrue(before.splits().size() >= 300 && before.splits().size() < 700);
    assertEquals(1, (double) before.bytes() / db.contents(db.database(), indexId).length, 0.2);
    before
        .splits()
        .forEach(
            split -> assertEquals(split.length, Keys.firstColumnLength(split, 0, split.length)));
    load(130_000, 135_000);
    List<byte[]> after = layout().splits();
    assertArrayEquals(
        before.splits().toArray(), after.subList(0, before.splits().size()).toArray());
  }

  private Layout layout() {
    return db.get(reply -> db.database().layout(indexId, reply));
  }
}
