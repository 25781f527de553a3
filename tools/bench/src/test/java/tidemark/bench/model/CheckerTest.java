package tidemark.bench.model;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;

class CheckerTest {
  private static final int HOTEL = 3;
  private static final int NIGHT = 10;

  private final Fernway fernway = new Fernway(0.0002, 1);
  private final Read availability = fernway.availability(HOTEL, NIGHT, 1);
  private final Ledger ledger = new Ledger();
  private final Chronicle chronicle = new Chronicle();
  private final Checker checker = new Checker(new Model(fernway.cells()), fernway::write, ledger);
  private final Checker.Inlet inlet = checker.newInlet();

  CheckerTest() {
    chronicle.add(0);
  }

  @Test
  void acceptsEachVersionAtItsOwnLabelsOnly() {
    commit(price(500), 100);
    commit(price(600), 200);

    answer(availability, rowsAfter(availability), 99);
    answer(availability, rowsAfter(availability, price(500)), 100);
    answer(availability, rowsAfter(availability, price(500)), 199);
    answer(availability, rowsAfter(availability, price(600)), 200);

    answer(availability, rowsAfter(availability, price(500)), 200);
    answer(availability, rowsAfter(availability, price(600)), 199);
    assertCounts(4, 2, 0, 0);
    assertTrue(checker.verdict().examples().getFirst().contains("\t600\t"));
  }

  @Test
  void catchesASearchThatMissedAHotelBecomingCheapest() {
    Read search = fernway.search(1, NIGHT, 1);
    Write bargain =
        IntStream.range(1, fernway.hotels())
            .mapToObj(hotel -> fernway.setPrice(hotel, NIGHT, 1))
            .filter(write -> !Arrays.equals(rowsAfter(search), rowsAfter(search, write)))
            .findFirst()
            .orElseThrow();
    commit(bargain, 100);

    answer(search, rowsAfter(search), 100);

    assertCounts(0, 1, 0, 0);
  }

  @Test
  void inFrontOfPostgresAnAnswerMayBeOfALaterSealButNeverOfAnEarlierOne() {
    checker.expectSeals();
    commit(price(500), 100);
    commit(price(600), 200);
    commit(price(700), 300);
    commit(fernway.setPrice(HOTEL + 1, NIGHT, 1), 400);
    answer(availability, rowsAfter(availability, price(700)), 101);
    answer(availability, rowsAfter(availability, price(600)), 300);
    ledger.close();
    assertCounts(1, 1, 0, 0);
  }

  @Test
  void inFrontOfPostgresWritesThatOverlapMayHaveCommittedInEitherOrder() {
    checker.expectSeals();
    Ledger.Entry first = send(price(500));
    commit(price(600), 200);
    ledger.committed(first, 100);
    answer(availability, rowsAfter(availability, price(500)), 200);
    ledger.close();
    assertCounts(0, 0, 1, 0);
  }

  @Test
  void catchesHalfOfATransaction() {
    Write booking = fernway.traffic(new SplittableRandom(1)).userWrite(5, Workload.FIRST_NEW_ID, 0);
    commit(booking, 100);

    answer(booking.readBack(), rowsAfter(booking.readBack(), booking), 100);
    answer(booking.readBack(), rowsAfter(booking.readBack()), 100);

    assertCounts(1, 1, 0, 0);
  }

  @Test
  void catchesRightRowsUnderALabelBelowTheTokenOrTheFreshnessBound() {
    byte[] rows = rowsAfter(availability);

    inlet.submit(
        new ArrayList<>(
            List.of(
                new Answer(availability, rows, 100, 101, 0, "eu-1", "node"),
                new Answer(availability, rows, 100, 0, 101, "eu-1", "node"),
                new Answer(availability, rows, 100, 100, 100, "eu-1", "node"))),
        0);

    assertCounts(1, 2, 0, 0);
  }

  @Test
  void waitsForAWriteInFlightAndAppliesWritesInCommitOrder() {
    Ledger.Entry slowReply = send(price(500));
    commit(price(600), 200);
    answer(availability, rowsAfter(availability, price(500)), 150);
    answer(availability, rowsAfter(availability, price(600)), 250);
    assertCounts(0, 0, 0, 2);

    ledger.committed(slowReply, 100);

    assertCounts(2, 0, 0, 0);
  }

  @Test
  void ignoresAWriteThatFailed() {
    ledger.failed(send(price(500)));

    answer(availability, rowsAfter(availability, price(500)), 100);

    assertCounts(0, 1, 0, 0);
  }

  @Test
  void anUnknownOutcomePutsOnlyItsOwnRowsInDoubtAndOnlyFromThenOn() {
    Read otherNight = fernway.availability(HOTEL, NIGHT + 1, 1);
    ledger.saw(50);
    ledger.outcomeUnknown(send(price(500)));
    commit(price(600), 200);

    answer(availability, rowsAfter(availability, price(500)), 50);
    answer(availability, rowsAfter(availability, price(500)), 300);
    answer(otherNight, rowsAfter(otherNight), 300);

    assertCounts(1, 1, 1, 0);
  }

  @Test
  void theReplayWaitsForASlowAnswerWithAnOldLabel() {
    commit(price(500), 100);
    commit(price(600), 200);
    answer(availability, rowsAfter(availability, price(600)), 200);
    assertCountsWithLabelsToCome(150, 0, 0, 0, 1);

    answer(availability, rowsAfter(availability, price(500)), 150);

    assertCounts(2, 0, 0, 0);
  }

  @Test
  void waitsForTheOtherGeneratorsWrites() {
    chronicle.add(1);
    answer(availability, rowsAfter(availability, price(500)), 100);
    chronicle.onProgress(1, new Progress(List.of(price(500).words()), List.of(), 99, 120));
    assertCounts(0, 0, 0, 1);

    var ending = new Progress.Ending(0, Progress.Outcome.CONFIRMED, 100);
    chronicle.onProgress(1, new Progress(List.of(), List.of(ending), 120, 120));

    assertCounts(1, 0, 0, 0);
    assertEquals(100, ledger.highestConfirmed());
  }

  @Test
  void aLostGeneratorLeavesInDoubtOnlyWhatItHadPlanned() {
    Read otherNight = fernway.availability(HOTEL, NIGHT + 1, 1);
    chronicle.add(1);
    chronicle.onProgress(1, new Progress(List.of(price(500).words()), List.of(), 99, 99));
    answer(availability, rowsAfter(availability, price(500)), 99);
    answer(availability, rowsAfter(availability, price(500)), 100);
    answer(otherNight, rowsAfter(otherNight), 100);

    chronicle.lose(1);

    assertCounts(1, 1, 1, 0);
  }

  @Test
  void aSettlementEndsTheDoubtOnceEveryUnknownWriteToTheRowIsSettled() {
    ledger.outcomeUnknown(send(price(500)));
    ledger.outcomeUnknown(send(price(600)));
    settle(price(500), 100, price(500));
    settle(price(600), 200, price(600));

    answer(availability, rowsAfter(availability, price(500)), 199);
    answer(availability, rowsAfter(availability, price(600)), 200);
    answer(availability, rowsAfter(availability, price(500)), 200);

    assertCounts(1, 1, 1, 0);
  }

  @Test
  void aSettlementKeepsAnInsertedRowOnlyIfItWasFound() {
    Workload.Traffic traffic = fernway.traffic(new SplittableRandom(1));
    Write landed = traffic.userWrite(5, Workload.FIRST_NEW_ID, 0);
    Write lost = traffic.userWrite(5, Workload.FIRST_NEW_ID + 1, 0);
    Read bookings = landed.readBack();
    ledger.outcomeUnknown(send(landed));
    ledger.outcomeUnknown(send(lost));
    settle(landed, 100, landed);
    settle(lost, 100, landed);

    answer(bookings, rowsAfter(bookings), 99);
    answer(bookings, rowsAfter(bookings, landed), 100);
    answer(bookings, rowsAfter(bookings, landed, lost), 100);
    answer(bookings, rowsAfter(bookings), 100);

    assertCounts(1, 2, 1, 0);
  }

  private void settle(Write write, long ts, Write inTheDatabase) {
    var found = new Model(fernway.cells());
    found.apply(inTheDatabase.effect());
    chronicle.pause();
    chronicle.resume(
        List.of(new Commit(ts, Commit.Kind.SETTLED, write.words(), found.inspect(write.effect()))));
  }

  private Ledger.Entry send(Write write) {
    return ledger.sending(ledger.plan(write));
  }

  private Write price(int cents) {
    return fernway.setPrice(HOTEL, NIGHT, cents);
  }

  private void commit(Write write, long commitTs) {
    ledger.committed(send(write), commitTs);
  }

  private byte[] rowsAfter(Read read, Write... writes) {
    var model = new Model(fernway.cells());
    Arrays.stream(writes).forEach(write -> model.apply(write.effect()));
    return model.answer(read, new TextRows());
  }

  private void answer(Read read, byte[] rows, long label) {
    inlet.submit(new ArrayList<>(List.of(new Answer(read, rows, label, 0, 0, "eu-1", "node"))), 0);
  }

  private void assertCounts(long right, long wrong, long inDoubt, long waiting) {
    assertCountsWithLabelsToCome(Long.MAX_VALUE, right, wrong, inDoubt, waiting);
  }

  private void exchange() {
    chronicle.onProgress(0, ledger.takeProgress());
    checker.onChapter(chronicle.nextChapter());
  }

  private void assertCountsWithLabelsToCome(
      long lowest, long right, long wrong, long inDoubt, long waiting) {
    inlet.submit(new ArrayList<>(), lowest);
    exchange();
    checker.advance();
    Verdict verdict = checker.verdict();
    assertEquals(
        List.of(right, wrong, inDoubt, waiting),
        List.of(verdict.right(), verdict.wrong(), verdict.inDoubt(), verdict.skipped()));
  }
}
