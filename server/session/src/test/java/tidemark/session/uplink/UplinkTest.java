package tidemark.session.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.net.Ration;
import tidemark.net.SiteRelay;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Note.Need;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.RoleNews;
import tidemark.passthrough.wire.TriggerRun;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Which reads a site refuses by itself, with a home that admits logins and answers nothing else.
 */
class UplinkTest {
  private final World world = new World(1);
  private final SimNode home = world.start("db-1", "home");
  private final SimNode node = world.start("eu-1", "eu");
  private final Uplink uplink =
      new Uplink(
          node,
          node,
          List.of(home.self()),
          home::self,
          () -> Uplink.Mode.POSTGRES,
          new SharedTokens(node, node, SiteRelay.NONE),
          world.newRandom());
  private final List<LoginShare> sessions = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private long grant = Ration.UNLIMITED;
  private Executor answering = Runnable::run;
  private Note answer = admitted(Note.Watch.BY_TRYING);

  private static Note admitted(Note.Watch watch) {
    Profile profile = new Profile(true, Map.of(), Map.of(), Map.of(), Map.of());
    return new Note.Admitted(
        profile, TriggerRun.NONE, 0, false, 0, watch, "", 0, new byte[0], true);
  }

  private record Admitting(Stream stream, Note answer, Executor answering)
      implements Stream.Listener {
    @Override
    public void onBytes(byte[] bytes) {
      answering.execute(() -> stream.write(answer.message().bytes()));
    }

    @Override
    public void onConsumed(long totalBytes) {}

    @Override
    public void onEnd() {}
  }

  @BeforeEach
  void logInAHundred() {
    world.links().setRoundTrip("eu", 80 * MILLIS);
    var _ =
        new HomeEnd(
            home,
            home,
            world.newRandom(),
            (_, wishes) -> Collections.nCopies(wishes.size(), grant),
            (_, stream) -> new Admitting(stream, answer, answering));
    PostgresLogin login = new PostgresLogin("app", "shop", "", Map.of());
    for (int i = 0; i < 100; i++) {
      logIn(login, false);
    }
    world.runFor(SECONDS);
    assertEquals(100, sessions.size());
  }

  private void logIn(PostgresLogin login, boolean isRepeat) {
    long asOfNanos = node.nowNanos() - (isRepeat ? 2 * SECONDS : 0);
    uplink.logIn(
        login,
        isRepeat,
        Recency.exact(asOfNanos),
        node,
        () -> {},
        Reply.of(sessions::add, _ -> {}));
  }

  /** Gives the SQLSTATEs that come back within a millisecond. */
  private List<String> open(List<LoginShare> some, Need need) {
    refusals.clear();
    Pipe.Listener listener =
        new Pipe.Listener() {
          @Override
          public void onBytes(byte[] bytes) {
            Note note = Note.read(new FramedMessage(Note.TYPE, bytes, true, true));
            refusals.add(((Note.Refused) note).reason().state());
          }

          @Override
          public void onEnd(boolean wasOpen) {}
        };
    some.forEach(session -> uplink.open(node, 4 * SECONDS, session, need, listener));
    world.runFor(MILLIS);
    return refusals;
  }

  @Test
  void aNodeKnowsItsDatabaseTheMomentThatItHasJoinedTheLog() {
    SimNode starting = world.start("eu-2", "eu");
    AtomicReference<Uplink.Mode> known = new AtomicReference<>(Uplink.Mode.UNKNOWN);
    Uplink fresh =
        new Uplink(
            starting,
            starting,
            List.of(),
            home::self,
            known::get,
            new SharedTokens(starting, starting, SiteRelay.NONE),
            world.newRandom());
    known.set(Uplink.Mode.POSTGRES);
    assertEquals(Uplink.Mode.POSTGRES, fresh.mode());
  }

  @Test
  void aNodeThatCannotJoinLearnsItsDatabaseFromThePool() {
    SimNode starting = world.start("eu-2", "eu");
    Uplink fresh =
        new Uplink(
            starting,
            starting,
            List.of(home.self()),
            home::self,
            () -> Uplink.Mode.UNKNOWN,
            new SharedTokens(starting, starting, SiteRelay.NONE),
            world.newRandom());
    world.runFor(2 * SECONDS);
    assertEquals(Uplink.Mode.POSTGRES, fresh.mode());
  }

  @Test
  void aTokenThatHasJustBeenWithdrawnAdmitsNoNewSession() {
    PostgresLogin login = new PostgresLogin("web", "shop", "token", Map.of());
    sessions.clear();
    for (Note next :
        List.of(admitted(Note.Watch.ROLE_ONLY), Note.Refused.of(new SqlException("28000", "")))) {
      answer = next;
      logIn(login, false);
      world.runFor(SECONDS);
    }
    assertEquals(1, sessions.size(), "sessions of the token");
  }

  @Test
  void aTryThatHadBegunBeforeTheClientCameAdmitsNoNewSession() {
    PostgresLogin login = new PostgresLogin("web", "shop", "token", Map.of());
    sessions.clear();
    answer = admitted(Note.Watch.ROLE_ONLY);
    logIn(login, false);
    world.runFor(60 * MILLIS);
    answer = Note.Refused.of(new SqlException("28000", ""));
    logIn(login, false);
    world.runFor(SECONDS);
    assertEquals(1, sessions.size());
  }

  @Test
  void aConnectionThatRepeatsItsTokenDoesNotWaitForHome() {
    PostgresLogin login = new PostgresLogin("web", "shop", "token", Map.of());
    sessions.clear();
    answer = admitted(Note.Watch.ROLE_ONLY);
    logIn(login, false);
    world.runFor(SECONDS);
    logIn(login, true);
    world.runFor(MILLIS);
    assertEquals(2, sessions.size());
  }

  @Test
  void aKnownLoginNeedsOnlyNewsFromAfterItCame() {
    PostgresLogin login = new PostgresLogin("app", "shop", "", Map.of());
    sessions.clear();
    for (long ageNanos : new long[] {0, 1}) {
      answer = new Note.Roles(new RoleNews(0, ageNanos, 0, Map.of()));
      logIn(login, false);
      world.runFor(SECONDS);
      assertEquals(1, sessions.size());
    }
  }

  @Test
  void aProvisionalSessionEndsIfHomeIsSilentAndOlderNewsAdmitsNone() {
    world.links().cutSite("eu");
    PostgresLogin login = sessions.getFirst().login();
    sessions.clear();
    for (int i = 0; i < 2; i++) {
      Recency recency = new Recency(node.nowNanos(), _ -> 2 * SECONDS);
      uplink.logIn(login, false, recency, node, () -> {}, Reply.of(sessions::add, _ -> {}));
      world.runFor(2 * SECONDS);
    }
    assertEquals(List.of(true), sessions.stream().map(LoginShare::isProvisional).toList());
    world.runFor(SECONDS);
    assertEquals("57P01", Objects.requireNonNull(sessions.getFirst().whyEnded()).state());
  }

  @Test
  void aCrowdOfKnownLoginsNeedsNoTry() {
    PostgresLogin login = sessions.getFirst().login();
    sessions.clear();
    answer = new Note.Roles(new RoleNews(0, 0, 0, Map.of()));
    for (int i = 0; i < 1_000; i++) {
      logIn(login, false);
    }
    world.runFor(120 * MILLIS);
    assertEquals(1_000, sessions.size());
  }

  @Test
  void aNewSessionIsRefusedInTimeIfHomeIsSilent() {
    world.links().cutSite("eu");
    uplink.logIn(
        sessions.getFirst().login(),
        false,
        Recency.exact(node.nowNanos()),
        node,
        () -> {},
        Reply.of(sessions::add, refusal -> refusals.add(refusal.state())));
    world.runFor(5 * SECONDS);
    assertEquals(List.of("57P03"), refusals);
    world.runFor(20 * SECONDS);
    assertEquals(List.of("57P03"), refusals);
  }

  @Test
  void aQueryGivesUpOnASlowLoginInTimeWhileASessionWaitsForIt() {
    answering = task -> home.schedule(6 * SECONDS, task);
    PostgresLogin login = new PostgresLogin("clerk", "shop", "", Map.of());
    sessions.clear();
    Reply<LoginShare> reply = Reply.of(sessions::add, refusal -> refusals.add(refusal.state()));
    long nowNanos = node.nowNanos();
    uplink.logIn(login, false, Recency.ofQuery(nowNanos, nowNanos), node, () -> {}, reply);
    uplink.logIn(login, false, Recency.exact(nowNanos), node, () -> {}, reply);
    world.runFor(4 * SECONDS);
    assertEquals(List.of(), refusals);
    world.runFor(SECONDS);
    assertEquals(List.of("57P03"), refusals);
    world.runFor(2 * SECONDS);
    assertEquals(1, sessions.size());
  }

  @Test
  void aLoginGoesToAnotherHomeNodeIfTheOneThatWasAskedFallsSilent() {
    SimNode second = world.start("db-2", "home");
    var _ =
        new HomeEnd(
            second,
            second,
            world.newRandom(),
            (_, wishes) -> wishes,
            (_, stream) -> new Admitting(stream, answer, answering));
    SimNode cache = world.start("eu-2", "eu");
    Uplink ofTwo =
        new Uplink(
            cache,
            cache,
            List.of(home.self(), second.self()),
            home::self,
            () -> Uplink.Mode.POSTGRES,
            new SharedTokens(cache, cache, SiteRelay.NONE),
            world.newRandom());
    PostgresLogin login = sessions.getFirst().login();
    sessions.clear();
    Reply<LoginShare> reply = Reply.of(sessions::add, refusal -> refusals.add(refusal.state()));
    ofTwo.logIn(login, false, Recency.exact(cache.nowNanos()), cache, () -> {}, reply);
    world.runFor(2 * SECONDS);
    assertEquals(1, sessions.size());

    home.pause();
    ofTwo.logIn(login, false, Recency.exact(cache.nowNanos()), cache, () -> {}, reply);
    world.runFor(SiteEnd.GIVE_UP_NANOS - SECONDS);
    assertEquals(List.of(), refusals);
    assertEquals(2, sessions.size(), "sessions before the silent node is given up");
  }

  @Test
  void readsThatFallBackLeaveAQuarterOfTheConnectionsForOthers() {
    sessions.forEach(session -> session.onAnswered(node.nowNanos() + 60 * SECONDS));
    assertEquals(Collections.nCopies(25, "53000"), open(sessions, Need.FALLBACK));
    assertEquals(List.of(), open(sessions.subList(75, 100), Need.READ));
    sessions.subList(75, 100).forEach(LoginShare::comeBack);
    sessions.subList(0, 10).forEach(LoginShare::comeBack);
    assertEquals(15, open(sessions.subList(75, 100), Need.FALLBACK).size());
  }

  @Test
  void writesAndConnectionsThatHaveLainIdleCountToo() {
    sessions.forEach(session -> session.onAnswered(node.nowNanos()));
    world.runFor(2 * SECONDS);
    sessions.getFirst().onAnswered(node.nowNanos());
    assertEquals(List.of(), open(sessions.subList(0, 30), Need.WRITE));
    assertEquals(25, open(sessions.subList(30, 100), Need.FALLBACK).size());
  }

  @Test
  void readsThatFallBackLeaveRoomForWritesThoughTheSiteAnswersNothing() {
    open(sessions, Need.WRITE);
    sessions.forEach(LoginShare::comeBack);
    assertEquals(25, open(sessions, Need.FALLBACK).size());
  }

  @Test
  void readsThatFallBackMayTakeAllConnectionsIfTheSiteAnswersNothingOnThem() {
    assertEquals(List.of(), open(sessions, Need.FALLBACK));
  }

  @Test
  void aStallHoldsReadsBackUntilPostgresAnswersPromptly() {
    LoginShare next = sessions.getLast();
    open(sessions.subList(0, FallbackThrottle.LEAST_WINDOW - 1), Need.FALLBACK);
    assertFalse(uplink.holdsBack(next));
    open(sessions.subList(0, FallbackThrottle.LEAST_WINDOW), Need.FALLBACK);
    assertTrue(uplink.holdsBack(next));
    uplink.throttle.onAnswer(0);
    assertFalse(uplink.holdsBack(next));
    uplink.throttle.onAnswer(SECONDS);
    assertTrue(uplink.holdsBack(next));
  }

  @Test
  void aLongOneIsShedAndOnlyCalmBringsAnotherRespite() {
    LoginShare next = sessions.getLast();
    open(sessions.subList(0, FallbackThrottle.LEAST_WINDOW), Need.FALLBACK);
    for (long nanos = 0; nanos < 20 * SECONDS; nanos += SECONDS) {
      assertEquals(nanos < FallbackThrottle.LENGTH_NANOS, uplink.holdsBack(next));
      world.runFor(SECONDS);
    }
    world.runFor(FallbackThrottle.CALM_NANOS);
    assertTrue(uplink.holdsBack(next));
  }

  @Test
  void briefNeedsBeforeAStallLeaveItAWholeRespite() {
    for (int i = 0; i < 10; i++) {
      assertTrue(uplink.throttle.covers(uplink.nowNanos()));
      world.runFor(3 * SECONDS);
    }
    for (long nanos = 0; nanos < 6 * SECONDS; nanos += 100 * MILLIS) {
      assertEquals(
          nanos < FallbackThrottle.LENGTH_NANOS, uplink.throttle.covers(uplink.nowNanos()));
      world.runFor(100 * MILLIS);
    }
  }

  @Test
  void aRationBindsReadsAndNoWritesUntilItIsLifted() {
    grant = 100;
    open(sessions, Need.READ);
    world.runFor(300 * MILLIS);
    assertEquals(90, open(sessions, Need.READ).size());
    assertEquals(List.of(), open(sessions, Need.WRITE));
    grant = Ration.UNLIMITED;
    world.runFor(300 * MILLIS);
    assertEquals(List.of(), open(sessions, Need.READ));
  }

  @Test
  void fewReadsWaitForASilentHome() {
    world.links().cutSite("eu");
    world.runFor(2 * SECONDS);
    assertEquals(List.of(), open(sessions.subList(0, 32), Need.READ));
    world.runFor(200 * MILLIS);
    assertEquals(List.of("72000"), open(sessions.subList(32, 33), Need.READ));
    assertEquals(List.of(), open(sessions.subList(33, 34), Need.WRITE));
  }
}
