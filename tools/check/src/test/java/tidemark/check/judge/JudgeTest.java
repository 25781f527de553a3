package tidemark.check.judge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.check.judge.Story.CACHE;
import static tidemark.check.judge.Story.DB;
import static tidemark.check.judge.Story.amountIs;
import static tidemark.check.judge.Story.change;
import static tidemark.check.judge.Story.unanswered;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Fault;
import tidemark.check.history.Event.Followed;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Repeated;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Watermark;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Event.Write;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** Each bad history must break its own promise and no other, and its good twin none. */
class JudgeTest {
  private static final Step ADD_FIVE = change(1, Form.ADD, 0, 1, 5);
  private static final Step EMPTY_RANGE = new Step(Statement.of(Form.RANGE, 0, 48, 51), List.of());

  private static void assertBreaks(Story story, Promise... promises) {
    assertEquals(List.of(promises), Judge.judge(story.end()).broken());
  }

  private static Story afterAddingFiveAt20() {
    return new Story().commit(20, ADD_FIVE);
  }

  private static Story inDoubt(Step step) {
    return new Story().commit(11).commit(12).write(Outcome.UNKNOWN, "08007", 0, true, step);
  }

  @Test
  void aResultMustBeThatOfItsLabel() {
    assertBreaks(afterAddingFiveAt20().read(19, amountIs(37)).read(20, amountIs(42)));
    assertBreaks(afterAddingFiveAt20().read(20, amountIs(37)), Promise.SNAPSHOT);
    assertBreaks(afterAddingFiveAt20().read(19, amountIs(42)), Promise.SNAPSHOT);
  }

  @Test
  void aWriteInDoubtMustNotCommitAfterItsClientsNext() {
    for (boolean isSameSession : List.of(true, false)) {
      for (long position : List.of(30L, 50L)) {
        Story story =
            new Story()
                .write(Outcome.UNKNOWN, "08007", 0, true)
                .commit(40)
                .add(new Followed(2, 3, isSameSession))
                .add(new Witnessed(position, List.of(Statement.of(Form.SIGN, 2))))
                .add(new Witnessed(40, List.of(Statement.of(Form.SIGN, 3))));
        Findings findings = new Findings();
        WriteOrder.judgeWitnessed(story.soFar(), findings);
        assertEquals(position > 40 ? List.of(Promise.WRITE_ORDER) : List.of(), findings.broken());
      }
    }
  }

  @Test
  void theReceiptOfAWriteInDoubtMayNotBeMissingAtTheNextAndThenAppear() {
    for (long missedTs : List.of(39L, 40L)) {
      Story story =
          new Story()
              .write(Outcome.UNKNOWN, "08007", 0, true)
              .withReceipt(1)
              .commit(40)
              .add(new Followed(2, 3, true))
              .read(missedTs, new Step(Statement.of(Form.RECEIPTS, 2), List.of()));
      assertEquals(missedTs == 40, Judge.judge(story.end()).broken().contains(Promise.WRITE_ORDER));
    }
  }

  /** PostgreSQL's account: heartbeats at 11, 15, 21 and 1000, and five added at that position. */
  private static Story witnessed(long position, Statement... receipts) {
    List<Statement> stock =
        List.of(
            Statement.of(Form.BUILD_SHELVES),
            Statement.of(Form.FILL, 0, 0),
            Statement.of(Form.SIGN, 1));
    return new Story()
        .add(new Witnessed(9, stock))
        .add(new Witnessed(11, List.of()))
        .add(new Witnessed(15, List.of()))
        .add(
            new Witnessed(
                position,
                Stream.concat(Stream.of(ADD_FIVE.statement()), Stream.of(receipts)).toList()))
        .add(new Witnessed(21, List.of()))
        .add(new Witnessed(1000, List.of()))
        .commit(20, ADD_FIVE);
  }

  @Test
  void inFrontOfPostgresALabelStandsForExactlyTheCommitsUpToIt() {
    Statement sign = Statement.of(Form.SIGN, 2);
    assertBreaks(witnessed(18, sign).read(17, amountIs(37)).read(19, amountIs(42)));
    assertBreaks(witnessed(18, sign).read(19, amountIs(37)), Promise.SNAPSHOT);
    assertBreaks(witnessed(18, sign).read(17, amountIs(42)), Promise.SNAPSHOT);
  }

  @Test
  void inFrontOfPostgresAWriteMustCommitOnceAndBelowItsToken() {
    Statement sign = Statement.of(Form.SIGN, 2);
    assertBreaks(witnessed(18, sign, sign), Promise.AT_MOST_ONCE);
    assertBreaks(witnessed(21, sign), Promise.TOKEN);
    assertBreaks(witnessed(18), Promise.SAVED, Promise.SNAPSHOT);
  }

  @Test
  void aPhantomMustNotBeMissed() {
    Step insert = change(1, Form.INSERT, 0, 50, 7, 7);
    assertBreaks(new Story().commit(20, insert).read(19, EMPTY_RANGE));
    assertBreaks(new Story().commit(20, insert).read(20, EMPTY_RANGE), Promise.SNAPSHOT);
  }

  @Test
  void halfOfABulkWriteIsNoSnapshot() {
    Step reprice = change(48, Form.REPRICE, 0, 0, 0, 1);
    Statement range = Statement.of(Form.RANGE, 0, 0, 1);
    Step whole = new Step(range, List.of(List.of(0L, 0L, 1L), List.of(1L, 1L, 38L)));
    Step torn = new Step(range, List.of(List.of(0L, 0L, 1L), List.of(1L, 1L, 37L)));
    assertBreaks(new Story().commit(20, reprice).read(20, whole));
    assertBreaks(new Story().commit(20, reprice).read(20, torn), Promise.SNAPSHOT);
  }

  @Test
  void aLabelMustReachTheToken() {
    assertBreaks(afterAddingFiveAt20().read(19, 20, 0, amountIs(37)), Promise.TOKEN);
  }

  @Test
  void aWriteMustShowAfterTwoSeconds() {
    assertBreaks(afterAddingFiveAt20().waitMillis(1999).read(19, amountIs(37)));
    assertBreaks(afterAddingFiveAt20().waitMillis(2000).read(19, amountIs(37)), Promise.FRESH);
  }

  @Test
  void aPinnedSnapshotMustNotMove() {
    assertBreaks(afterAddingFiveAt20().read(19, 0, 19, amountIs(37)));
    assertBreaks(afterAddingFiveAt20().read(20, 0, 19, amountIs(42)), Promise.PINNED);
  }

  @Test
  void noLaterLabelMayBeBelowARecoveredWatermark() {
    Story before = new Story().read(14, amountIs(37));
    assertBreaks(before.add(new Watermark(CACHE, before.nowUs(), 15)));
    assertBreaks(
        new Story().add(new Watermark(CACHE, 0, 15)).read(14, amountIs(37)), Promise.REJOIN);
  }

  @Test
  void aCommitMustBeAboveEveryLabelSeenBeforeIt() {
    assertBreaks(new Story().read(30, EMPTY_RANGE).commit(25, ADD_FIVE), Promise.ONE_ORDER);
  }

  @Test
  void aLostUpdateIsNotSerializable() {
    Step put38 = change(1, Form.PUT, 0, 1, 1, 38);
    assertBreaks(
        new Story()
            .commit(20, amountIs(37), put38)
            .commit(21, amountIs(38), change(1, Form.PUT, 0, 1, 1, 39)));
    assertBreaks(
        new Story().commit(20, amountIs(37), put38).commit(21, amountIs(37), put38),
        Promise.SERIALIZABLE);
  }

  @Test
  void writeSkewIsNotSerializable() {
    assertBreaks(
        new Story()
            .commit(20, EMPTY_RANGE, change(1, Form.INSERT, 0, 48, 7, 7))
            .commit(21, EMPTY_RANGE, change(1, Form.INSERT, 0, 49, 7, 7)),
        Promise.SERIALIZABLE);
  }

  @Test
  void aCommitMustNotBreakAKey() {
    assertBreaks(new Story().commit(20, change(1, Form.MOVE, 0, 1, 0, 2)), Promise.SERIALIZABLE);
  }

  @Test
  void aConfirmedWriteMustBeAppliedExactlyOnce() {
    assertBreaks(afterAddingFiveAt20().withReceipt(0), Promise.SAVED);
    assertBreaks(afterAddingFiveAt20().withReceipt(2), Promise.AT_MOST_ONCE);
  }

  @Test
  void aWriteThatFailedMustNotCommit() {
    assertBreaks(afterAddingFiveAt20().write(Outcome.FAILED, "53000", 0, true));
    assertBreaks(
        afterAddingFiveAt20().write(Outcome.FAILED, "53000", 0, true).withReceipt(1),
        Promise.FAILED_WRITE);
  }

  @Test
  void aWriteInDoubtMayCommitAtAnyOneTimeOrNever() {
    Step add = unanswered(Form.ADD, 0, 1, 5);
    assertBreaks(inDoubt(add).read(30, amountIs(37)).read(1000, amountIs(37)));
    assertBreaks(inDoubt(add).withReceipt(1).read(30, amountIs(37)).read(31, amountIs(42)));
    assertBreaks(
        inDoubt(add).withReceipt(1).read(30, amountIs(42)).read(31, amountIs(37)),
        Promise.SNAPSHOT);
    assertBreaks(inDoubt(add).withReceipt(1).read(1000, amountIs(37)), Promise.SNAPSHOT);
    assertBreaks(inDoubt(add).read(30, amountIs(42)), Promise.SNAPSHOT);
    assertBreaks(inDoubt(add).withReceipt(1).read(12, amountIs(42)), Promise.SNAPSHOT);
  }

  @Test
  void writesInDoubtMayComeInEitherOrder() {
    for (long amount : new long[] {100, 105, 42}) {
      Story story =
          inDoubt(unanswered(Form.ADD, 0, 1, 5))
              .withReceipt(1)
              .write(Outcome.UNKNOWN, "08006", 0, true, unanswered(Form.PUT, 0, 1, 1, 100))
              .withReceipt(1)
              .read(1000, amountIs(amount));
      assertEquals(
          amount == 42 ? List.of(Promise.SNAPSHOT) : List.of(), Judge.judge(story.end()).broken());
    }
  }

  @Test
  void aWriteInDoubtMustNotComeAndGo() {
    Step found = new Step(Statement.of(Form.RECEIPTS, 4), List.of(List.of(4L, 1L)));
    assertBreaks(inDoubt(unanswered(Form.DELETE, 9, 9)).read(30, found), Promise.UNKNOWN_WRITE);
  }

  private static Story inDoubtWithNoReceipt() {
    return new Story()
        .commit(11)
        .alone(Outcome.UNKNOWN, "08007", 0, unanswered(Form.REPRICE, 0, 0, 0, 5));
  }

  @Test
  void aWriteInDoubtWithNoReceiptIsAppliedOnceOrNotAtAll() {
    assertBreaks(inDoubtWithNoReceipt().read(20, amountIs(37)).read(30, amountIs(37)));
    assertBreaks(inDoubtWithNoReceipt().read(20, amountIs(37)).read(30, amountIs(42)));
    assertBreaks(inDoubtWithNoReceipt().read(11, amountIs(42)), Promise.SNAPSHOT);
    assertBreaks(
        inDoubtWithNoReceipt().read(20, amountIs(42)).read(30, amountIs(37)), Promise.SNAPSHOT);
    assertBreaks(
        inDoubtWithNoReceipt().read(20, amountIs(42)).read(30, amountIs(47)), Promise.SNAPSHOT);
  }

  @Test
  void doubtAboutAWriteWithNoReceiptEnds() {
    assertBreaks(
        inDoubtWithNoReceipt()
            .waitMillis(21_000)
            .commit(20)
            .read(20, amountIs(37))
            .read(30, amountIs(42)),
        Promise.SNAPSHOT);
  }

  @Test
  void aWriteThatChangesNothingMustHaveHadNothingToChange() {
    assertBreaks(
        afterAddingFiveAt20().alone(Outcome.NO_CHANGE, null, 20, change(0, Form.CLEAR, 0, 0, 48)));
    assertBreaks(
        afterAddingFiveAt20().alone(Outcome.NO_CHANGE, null, 20, change(0, Form.CLEAR, 0, 0, 47)),
        Promise.SERIALIZABLE);
  }

  @Test
  void onlyAStepwiseTransactionMayLoseAConflict() {
    assertBreaks(afterAddingFiveAt20().write(Outcome.FAILED, "40001", 0, false));
    assertBreaks(afterAddingFiveAt20().write(Outcome.FAILED, "40001", 0, true), Promise.ERRORS);
    assertBreaks(new Story().failedRead("XX000", 1), Promise.ERRORS);
    assertBreaks(witnessed(18, Statement.of(Form.SIGN, 2)).failedRead("08007", 1), Promise.ERRORS);
  }

  @Test
  void onlyANodeThatIsNotRunningMayAnswerLate() {
    assertBreaks(new Story().failedRead("72000", 5000));
    assertBreaks(new Story().failedRead("72000", 6000), Promise.IN_TIME);
    assertBreaks(new Story().add(fault("pause-cache", 1000)).failedRead("72000", 6000));
    assertBreaks(
        new Story().add(fault("cut-site", 1000)).failedRead("72000", 6000), Promise.IN_TIME);
  }

  private static List<Promise> brokenByAWriteThatWaits(long millis, String faultKind) {
    return brokenByAWriteThatWaits(millis, faultKind, 0);
  }

  private static List<Promise> brokenByAWriteThatWaits(
      long millis, String faultKind, long faultMillis) {
    Story story = new Story().add(new Witnessed(9, List.of()));
    long nowUs = story.nowUs();
    long faultUs = nowUs + faultMillis * 1000;
    story.add(new Fault(faultKind, List.of("ap-1"), faultUs, faultUs + 1000, faultUs + 1000));
    Failure refusal = new Failure("72000", "");
    story.add(
        new Write(
            Story.DB,
            nowUs,
            nowUs + millis * 1000,
            99,
            true,
            List.of(),
            millis * 1000,
            Outcome.FAILED,
            refusal,
            0));
    Findings findings = new Findings();
    Service.judge(story.soFar(), findings);
    return findings.broken().stream().filter(promise -> promise != Promise.SERVICE).toList();
  }

  @Test
  void inFrontOfPostgresOnlyALostNodesLocksExcuseALateWrite() {
    assertEquals(List.of(Promise.IN_TIME), brokenByAWriteThatWaits(6_000, "stall-log"));
    assertEquals(List.of(), brokenByAWriteThatWaits(7_000, "cut-site"));
    assertEquals(List.of(Promise.IN_TIME_OF_LOCKS), brokenByAWriteThatWaits(11_000, "cut-site"));
    assertEquals(List.of(Promise.IN_TIME), brokenByAWriteThatWaits(11_000, "cut-site", 6_000));
  }

  @Test
  void homeMustGoOnConfirmingWhileAFarSiteIsCut() {
    Fault cut = fault("cut-site", 4000);
    assertBreaks(new Story().add(cut).commit(20).waitMillis(3000).commit(21));
    assertBreaks(new Story().add(cut).commit(20).waitMillis(4000).commit(21), Promise.HOME_ONLY);
  }

  @Test
  void aRunThatMostlyRefusesOrForwardsFails() {
    assertBreaks(
        new Story()
            .failedRead("72000", 1)
            .failedRead("53000", 1)
            .read(CACHE, 10, 0, 0, "home", amountIs(37)),
        Promise.SERVICE);
    assertBreaks(new Story().write(Outcome.FAILED, "53000", 0, true), Promise.SERVICE);
  }

  @Test
  void repeatedQueriesDoNotHideThatAllOthersAreForwarded() {
    assertBreaks(withHalfForwarded());
    assertBreaks(withHalfForwarded().add(new Repeated(amountIs(37).statement())), Promise.SERVICE);
  }

  private static Story withHalfForwarded() {
    Story story = new Story();
    for (int i = 0; i < 20; i++) {
      story.read(10, amountIs(37)).read(CACHE, 10, 10, 0, "home", amountIs(37));
    }
    return story;
  }

  @Test
  void aRunWithoutItsLastReadsFails() {
    assertEquals(
        List.of(Promise.SERVICE),
        Judge.judge(
                new Story().read(10, amountIs(37)).read(DB, 10, 0, 0, "home", amountIs(37)).soFar())
            .broken());
  }

  private static Fault fault(String kind, long millis) {
    long mendedUs = 10_000_000 + millis * 1000;
    return new Fault(kind, List.of(CACHE), 10_000_000, mendedUs, mendedUs);
  }
}
