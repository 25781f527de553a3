package tidemark.postgres.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Snapshot;

/** A stream that delivers 100,000 rows a second, of one byte of WAL each, from table 7. */
class BacklogTest {
  private static final long TABLE = 7;
  private static final int XID = 50;
  private static final int ROWS_PER_TICK = 1_000;
  private static final long TICK_NANOS = 10 * Scheduler.MILLIS;

  private Set<Long> resting = Set.of();
  private long tableRows;
  private final Assembler assembler =
      new Assembler(
          new StreamLimits(Integer.MAX_VALUE, Long.MAX_VALUE, 900 * Scheduler.MILLIS),
          _ -> tableRows,
          tables -> resting = tables);
  private long nanos;
  private long read;
  private long written;
  private int bytesPerRow = 1;
  private int insertBytes = 32;
  private final TreeMap<Long, Long> writtenNanos = new TreeMap<>();

  @Test
  void aTransactionThatOutrunsTheStreamRestsItsTableUntilItEnds() {
    stream(1.2, 3_000, true);
    assertEquals(Set.of(), resting);
    stream(3, 400, true);
    assertEquals(Set.of(TABLE), resting);
    send(message('A').putInt(XID).putInt(XID));
    assertEquals(Set.of(), resting);
  }

  @Test
  void aTransactionThatHasJustBegunMayLeaveTheStreamFurtherBehind() {
    stream(2, 1_300, true);
    assertEquals(Set.of(), resting);
    stream(2, 400, true);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void aTransactionOnALargeTableGetsNoSuchPatience() {
    tableRows = 2_000_000;
    stream(2, 800, true);
    assertEquals(Set.of(), resting);
    stream(2, 300, true);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void aLargeTableIsNotRestedUntilATransactionHasChangedManyRows() {
    tableRows = 70_000_000;
    stream(2, 3_900, true);
    assertEquals(Set.of(), resting);
    stream(2, 400, true);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void aLargeTableIsNotRestedUntilBatchesHaveChangedAFiftiethOfIt() {
    tableRows = 10_000_000;
    batches(3, 1_900);
    assertEquals(Set.of(), resting);
    batches(3, 400);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void oneSlowMomentRestsNothing() {
    written = 30_000;
    stream(1, 1_000, true);
    nanos += 500 * Scheduler.MILLIS;
    stream(1, 1_000, true);
    assertEquals(Set.of(), resting);
  }

  @Test
  void aTransactionThatHasCommittedIsFollowedHoweverFarBehindTheStreamIs() {
    written = 1_000_000;
    stream(0, 3_000, false);
    assertEquals(Set.of(), resting);
  }

  @Test
  void batchesThatOutrunTheStreamRestTheirTableForAWhile() {
    batches(3, 1_000);
    assertEquals(Set.of(TABLE), resting);
    read = written;
    nanos += 31 * Scheduler.SECONDS;
    batches(1, 200);
    assertEquals(Set.of(), resting);
  }

  @Test
  void oneLargeCommitIsNoRunOfBatchesAndNoSurge() {
    keepUp(100, 3_000);
    stream(2, 1_000, true);
    send(message('c').putInt(XID));
    smallCommits(2, 100, 200);
    assertEquals(Set.of(), resting);
  }

  @Test
  void aRestEndsSoonAfterTheBatchesDo() {
    batches(3, 1_000);
    batches(1.5, 3_000);
    read = written;
    batches(0.5, 600);
    assertEquals(Set.of(TABLE), resting);

    batches(0.5, 900);
    assertEquals(Set.of(), resting);
  }

  @Test
  void catchingUpAfterAStopRestsNothing() {
    written = 1_000_000;
    batches(0.5, 3_000);
    assertEquals(Set.of(), resting);
  }

  @Test
  void smallCommitsThatOutrunTheStreamRestTheirTable() {
    keepUp(100, 3_000);
    smallCommits(4, ROWS_PER_TICK, 200);
    assertEquals(Set.of(), resting);
    smallCommits(4, ROWS_PER_TICK, 500);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void aFewRowsWithLongValuesThatOutrunTheStreamRestTheirTable() {
    keepUp(100, 3_000);
    insertBytes = 100_000;
    bytesPerRow = ROWS_PER_TICK / 10;
    smallCommits(4, 10, 1_000);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void aBusyTableIsNotBlamedWhenSomethingElseSlowsTheStream() {
    keepUp(ROWS_PER_TICK, 3_000);
    smallCommits(1, ROWS_PER_TICK / 2, 10_000);
    assertEquals(Set.of(), resting);
  }

  @Test
  void aNewOrStalledStreamHasTimeToGetGoing() {
    written = 300_000;
    smallCommits(3, ROWS_PER_TICK, 3_000);
    keepUp(100, 3_000);
    nanos += 3 * Scheduler.SECONDS;
    written += 300_000;
    smallCommits(3, ROWS_PER_TICK, 3_000);
    assertEquals(Set.of(), resting);
  }

  @Test
  void aMildSurgeIsBorneForAMinute() {
    keepUp(100, 3_000);
    smallCommits(1.5, ROWS_PER_TICK, 55_000);
    assertEquals(Set.of(), resting);
    smallCommits(1.5, ROWS_PER_TICK, 7_000);
    assertEquals(Set.of(TABLE), resting);
  }

  @Test
  void theWholePagesAfterACheckpointAreNoSurge() {
    keepUp(100, 3_000);
    smallCommits(1.2, ROWS_PER_TICK, 3_000);
    smallCommits(30, ROWS_PER_TICK, 600);
    bytesPerRow = 30;
    smallCommits(30, ROWS_PER_TICK, 600);
    assertEquals(Set.of(), resting);
  }

  private void keepUp(int rowsPerTick, int millis) {
    read = written;
    smallCommits((double) rowsPerTick / ROWS_PER_TICK, rowsPerTick, millis);
  }

  private void smallCommits(double speed, int rowsPerTick, int millis) {
    for (int tick = 0; tick < millis / 10; tick++) {
      tick(speed, XID + 1);
      for (int rows = 0; rows < rowsPerTick; rows += 10) {
        commit(10);
      }
    }
  }

  /** Blocks of one transaction, while the server writes so many times as fast as it sends. */
  private void stream(double speed, int millis, boolean isRunning) {
    for (int tick = 0; tick < millis / 10; tick++) {
      tick(speed, isRunning ? XID : XID + 1);
      send(message('S').putInt(XID));
      send(describe(message('R').putInt(XID)));
      rows(message('I').putInt(XID).putInt((int) TABLE), ROWS_PER_TICK);
      send(message('E'));
    }
  }

  private void batches(double speed, int millis) {
    for (int tick = 0; tick < millis / 10; tick++) {
      tick(speed, XID + 1);
      commit(ROWS_PER_TICK);
    }
  }

  private void commit(int rows) {
    send(message('B').putLong(0).putLong(0).putInt(XID));
    send(describe(message('R')));
    rows(ByteBuffer.allocate(insertBytes).put((byte) 'I').putInt((int) TABLE), rows);
    send(
        message('C')
            .put((byte) 0)
            .putLong(0)
            .putLong(0)
            .putLong(writtenNanos.ceilingEntry(Math.min(read, written)).getValue() / 1_000));
  }

  private void tick(double speed, long firstUnfinishedXid) {
    nanos += TICK_NANOS;
    written += (long) (speed * ROWS_PER_TICK);
    writtenNanos.put(written, nanos);
    assembler.onServer(written, new Snapshot(firstUnfinishedXid, Set.of()));
  }

  private static ByteBuffer message(char kind) {
    return ByteBuffer.allocate(32).put((byte) kind);
  }

  /** A table with no name and no columns. */
  private static ByteBuffer describe(ByteBuffer message) {
    return message
        .putInt((int) TABLE)
        .put((byte) 0)
        .put((byte) 0)
        .put((byte) 'd')
        .put((byte) 0)
        .put((byte) 0);
  }

  private void rows(ByteBuffer message, int count) {
    for (int i = 0; i < count; i++) {
      read += bytesPerRow;
      send(message);
    }
  }

  private void send(ByteBuffer message) {
    var _ = assembler.accept(message.duplicate().clear());
    assembler.onRead(read, nanos);
  }
}
