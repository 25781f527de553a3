package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;

/**
 * A write to a row that the site has just read has to have that read judged. Home does so if its
 * log shows no change to the row, and otherwise that takes a second round trip.
 */
class WatchedRowsTest {
  private static final long TRIP_NANOS = 150 * MILLIS;
  private static final int KEY = 1;

  private static final Setup SETUP =
      new Setup(
          1,
          1,
          TRIP_NANOS,
          100,
          new Postgres.Shape(1, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          2,
          0,
          0,
          0,
          0,
          0);

  @ParameterizedTest
  @EnumSource(Line.Form.class)
  void aSaveHoldsNoLockDuringTheSecondTrip(Line.Form form) {
    var _ = RoutedRun.run(1, _ -> SETUP, run -> play(run, form, /* isPooled= */ false));
  }

  @ParameterizedTest
  @EnumSource(Line.Form.class)
  void norDoesOneOnAnotherConnection(Line.Form form) {
    var _ = RoutedRun.run(1, _ -> SETUP, run -> play(run, form, /* isPooled= */ true));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void theSaveOfAnUnchangedRowTakesOneTrip(Line.Form form, boolean isPooled) {
    var _ =
        RoutedRun.run(
            1,
            _ -> SETUP,
            run -> {
              Client writer = load(run, form, isPooled, () -> {});
              long sentNanos = run.world.nowNanos();
              send(run, writer, save(run), form);
              long nanos = run.world.nowNanos() - sentNanos;
              assertTrue(nanos < 1.1 * TRIP_NANOS, "took " + nanos / MILLIS + " ms");
            });
  }

  @ParameterizedTest
  @MethodSource("ways")
  void homeDoesNotClearARowWhoseChangeHasYetToReachItsLog(Line.Form form, boolean isPooled) {
    var _ =
        RoutedRun.run(
            1,
            _ -> SETUP,
            run -> {
              Runnable changeUnseen =
                  () -> {
                    Client other = FullPoolTest.connect(run);
                    other.send(List.of(save(run)), form, reply -> assertNull(reply.error()));
                    run.world.runFor(TRIP_NANOS / 3);
                    // It ends a moment after the save has come home.
                    run.postgres.stallStream(TRIP_NANOS / 3 + TRIP_NANOS / 2 + 20 * MILLIS);
                    run.world.runFor(TRIP_NANOS / 3);
                  };
              List<Line.Reply> replies = new ArrayList<>();
              load(run, form, isPooled, changeUnseen).send(List.of(save(run)), form, replies::add);
              assertTrue(run.world.runUntil(() -> !replies.isEmpty(), 5 * SECONDS));
              assertEquals("40001", Objects.requireNonNull(replies.getFirst().error()).state());
            });
  }

  static Stream<Arguments> ways() {
    return Stream.of(Line.Form.values())
        .flatMap(form -> Stream.of(Arguments.of(form, false), Arguments.of(form, true)));
  }

  /** Reads the row in the site, and gives the client that is to save it. */
  private static Client load(RoutedRun run, Line.Form form, boolean isPooled, Runnable justBefore) {
    run.awaitService();
    Client reader = FullPoolTest.connect(run);
    Client writer = isPooled ? FullPoolTest.connect(run) : reader;
    Step read = Step.read(Query.ONE, "t0", KEY);
    send(run, writer, FullPoolTest.write(run, KEY), form);
    send(run, reader, read, form);
    run.world.runFor(3 * SECONDS);
    justBefore.run();
    send(run, reader, read, form);
    assertEquals("node", reader.line.source);
    return writer;
  }

  private static Step save(RoutedRun run) {
    int write = run.context.history().newWrite();
    return Step.of(
        new Step.Write(write), Command.UPDATE.template, "t0", Command.UPDATE.arrange(KEY, write));
  }

  private static void play(RoutedRun run, Line.Form form, boolean isPooled) {
    Client writer = load(run, form, isPooled, () -> {});
    // Home gives up on its own log just before this ends.
    run.postgres.stallStream(TRIP_NANOS / 2 + 55 * MILLIS);
    List<Line.Reply> replies = new ArrayList<>();
    writer.send(List.of(save(run)), form, replies::add);
    long lockedNanos = 0;
    for (long nanos = 0; nanos < 5 * TRIP_NANOS / 2; nanos += MILLIS) {
      run.world.runFor(MILLIS);
      lockedNanos += run.postgres.isLocked("t0", KEY) ? MILLIS : 0;
    }
    assertEquals(1, replies.size(), "answers in two and a half round trips");
    assertNull(replies.getFirst().error());
    assertTrue(lockedNanos < TRIP_NANOS / 10, "locked for " + lockedNanos / MILLIS + " ms");
  }

  private static void send(RoutedRun run, Client client, Step step, Line.Form form) {
    List<Line.Reply> replies = new ArrayList<>();
    client.send(List.of(step), form, replies::add);
    assertTrue(run.world.runUntil(() -> !replies.isEmpty(), 5 * SECONDS));
    assertNull(replies.getFirst().error());
  }
}
