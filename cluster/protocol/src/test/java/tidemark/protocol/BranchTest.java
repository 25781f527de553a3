package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.Epochs;
import tidemark.origin.LogMark;

/** A home that is resumed from a snapshot gives a second log in the same epoch. */
class BranchTest {
  private static final UUID EPOCH = new UUID(1, 1);
  private static final Epochs EPOCHS = Epochs.startingWith(EPOCH);
  private static final long PARTED_TS = 100;
  private static final long END_TS = 200;

  private final SplittableRandom random = new SplittableRandom(1);

  private static Branch newBranch() {
    return new Branch(new UUID(2, 2), EPOCHS, 1, () -> 0);
  }

  /** Its batches end at random after the parting, often where the other log's do. */
  private Chain newLog() {
    Chain log = new Chain();
    for (long ts = 0; ts < END_TS; ) {
      long next = ts + (ts < PARTED_TS ? 5 : random.nextLong(1, 6));
      log.add(new Chain.Link(ts, next, ts < PARTED_TS ? next : random.nextLong()));
      ts = next;
    }
    return log;
  }

  private static boolean takesPiece(Branch branch, Chain log, long afterTs, long closedTs) {
    ByteWriter out = new ByteWriter();
    Chain.write(log.linksOf(afterTs, closedTs), afterTs, out);
    return branch.admits(EPOCHS, closedTs, Chain.read(afterTs, new ByteReader(out.toBytes())));
  }

  private static UUID historyOfRows(Branch branch, Chain log, long ts) {
    return branch.historyOf(EPOCH, ts, log.linksAt(LongStream.of(ts)));
  }

  @Test
  void aPieceOfOneLogContinuesAnotherOnlyUpToTheirParting() {
    for (int i = 0; i < 2_000; i++) {
      Branch branch = newBranch();
      long positionTs = random.nextLong(2, END_TS - 10);
      assertTrue(takesPiece(branch, newLog(), 1, positionTs));
      long afterTs = positionTs - random.nextLong(2);
      assertEquals(
          positionTs <= PARTED_TS,
          takesPiece(branch, newLog(), afterTs, positionTs + random.nextLong(1, 10)));
    }
  }

  @Test
  void rowsOfOneLogAndAPieceOfAnotherThatCoversThemAreNeverBothTakenIn() {
    for (int i = 0; i < 2_000; i++) {
      long ts = random.nextLong(2, END_TS - 10);
      long closedTs = ts + random.nextLong(3);
      Branch withRows = newBranch();
      assertEquals(withRows.name(), historyOfRows(withRows, newLog(), ts));
      assertEquals(ts <= PARTED_TS, takesPiece(withRows, newLog(), 1, closedTs));

      Branch withLog = newBranch();
      assertTrue(takesPiece(withLog, newLog(), 1, closedTs));
      assertEquals(ts <= PARTED_TS, historyOfRows(withLog, newLog(), ts).equals(withLog.name()));
    }
  }

  @Test
  void allOfOneLogIsTakenInAnyOrder() {
    Branch branch = newBranch();
    Chain log = newLog();
    for (int i = 0; i < 500; i++) {
      long ts = random.nextLong(1, END_TS - 10);
      assertEquals(branch.name(), historyOfRows(branch, log, ts));
      assertTrue(takesPiece(branch, log, ts, ts + random.nextLong(1, 10)));
    }
    assertEquals(List.of(), branch.unchecked().toProbe());
  }

  @Test
  void aNeighbourKeepsNothingThatItsSenderHasRefused() {
    Branch sender = newBranch();
    assertTrue(takesPiece(sender, newLog(), 1, END_TS));
    UUID passedOn = sender.epochOf(historyOfRows(sender, newLog(), 150));
    Branch neighbour = newBranch();
    assertNotEquals(neighbour.name(), neighbour.historyOf(passedOn, 150, List.of()));
  }

  @Test
  void homeIsAskedAboutTheMarkThatAPieceClashesWith() {
    Branch branch = newBranch();
    Chain lost = newLog();
    Chain resumed = newLog();
    var _ = historyOfRows(branch, lost, 150);
    assertFalse(takesPiece(branch, resumed, 1, END_TS));
    List<LogMark> asked = new ArrayList<>(branch.unchecked().toProbe());
    asked.removeIf(mark -> !mark.epoch().equals(EPOCH) || !lost.has(mark) || resumed.has(mark));
    assertEquals(1, asked.size());
  }
}
