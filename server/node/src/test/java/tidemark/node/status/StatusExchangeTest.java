package tidemark.node.status;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import tidemark.core.Reign;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.node.status.NodeState.Lag;
import tidemark.node.status.NodeState.State;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.mirror.MirrorStatus;
import tidemark.postgres.mirror.MirrorStatus.TableStatus;
import tidemark.session.queries.Cause;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Place;
import tidemark.sql.catalog.TakenOut;
import tidemark.testkit.World;

class StatusExchangeTest {
  private static final long SECOND = Scheduler.SECONDS;
  private static final Peer LEADER = TestNode.peer("db-1");

  private final World world = new World(1);
  private final TestNode home = start("db-1");

  @Test
  void aFarNodeSeesEverySiteWithItsWorstLagAndItsSummedRates() {
    world.links().setRoundTrip("eu", 80 * Scheduler.MILLIS);
    TestNode eu = startBusy("eu-1", 10);
    startBusy("eu-2", 30);
    startBusy("ap-1", 5);
    world.runFor(20 * SECOND);

    Overview overview = eu.overview();

    assertTrue(overview.wholeCluster());
    assertEquals(List.of(), overview.problems());
    assertEquals(
        List.of(
            new Overview.Site(
                "ap",
                1,
                1,
                List.of(5L, 95L),
                new Lag(95, List.of()),
                new Traffic(10, 5, 0, 5, 5, 0)),
            new Overview.Site(
                "eu",
                2,
                2,
                List.of(30L, 90L),
                new Lag(90, List.of()),
                new Traffic(80, 40, 0, 40, 40, 0))),
        overview.sites());
    assertEquals(1, overview.queries().size());
    QueryLoad load = overview.queries().getFirst();
    assertEquals(
        List.of("SELECT ?", 45L, "a write"),
        List.of(load.sql(), load.invalidations(), load.invalidatedBy()));
    assertEquals(45, load.callsPerSecond(), 3);
    assertEquals(new QueryLoad.Shares(0, 0, 0, 1), load.shares());
    assertEquals("it is far", load.whyNotLocal());
    assertEquals(300, load.p99Ms(), 1);
  }

  @Test
  void aHealthyNodeAloneHasNoProblem() {
    TestNode eu = start("eu-1");
    world.runFor(2 * SECOND);

    assertEquals(List.of(), Overview.ofOneNode(eu.own()).problems());
  }

  @Test
  void aReadThatIsSentToPostgresIsEitherAnsweredOrRefused() {
    TestNode eu = start("eu-1");
    eu.gauge("tidemark_passed_through_total", "", rising(eu, 6), "kind", "read");
    eu.gauge("tidemark_reads_refused_total", "", rising(eu, 5));
    eu.sim.repeat(SECOND, eu.tallies::onReadFromPostgres);
    world.runFor(20 * SECOND);

    assertEquals(new Traffic(0, 1, 5, 0, 0, 1), home.overview().sites().getFirst().perSecond());
  }

  @Test
  void aRareWriteThatCostsMostLeadsItsSitesWaitsAndStaysForMinutes() {
    TestNode eu = start("eu-1");
    TestNode ap = start("ap-1");
    for (int shape = 0; shape < 100; shape++) {
      String sql = "SELECT busy" + shape;
      eu.sim.repeat(SECOND / 10, () -> eu.tallies.of(sql, Kind.READ).addHit(1_000));
    }
    waitForWrite(eu, "UPDATE stock SET n = $1", 6);
    eu.tallies.onLogin(Cause.LOGIN, 4 * SECOND);
    waitForWrite(ap, "DELETE FROM cart", 1);
    world.runFor(120 * SECOND);

    List<SiteWaits> sites = home.overview().waits();

    assertEquals(List.of("eu", "ap"), sites.stream().map(SiteWaits::site).toList());
    assertEquals(List.of("DELETE FROM cart"), statementsOf(sites.getLast()));
    assertEquals(List.of("UPDATE stock SET n = ?", "(logins)"), statementsOf(sites.getFirst()));
    SiteWaits.ByStatement update = sites.getFirst().statements().getFirst();
    assertEquals(6_000 / Math.E, update.waitedMs(), 50);
    assertEquals(0.59, update.share(), 0.01);
    assertEquals(1 / Math.E, update.roundTrips(), 0.01);
    assertTrue(update.remedy().startsWith("Forward the request"));
    List<SiteWaits.ByCause> causes = sites.getFirst().causes();
    assertEquals(
        List.of("writes in a transaction", "logins", "answers in the site"),
        causes.stream().map(SiteWaits.ByCause::cause).toList());
    assertTrue(causes.get(1).remedy().contains("login_staleness"));
  }

  @Test
  void aRefusedSaveIsShownWithItsTableForAMinute() {
    TestNode cache = start("eu-1");
    cache.tallies.onRefusedSave(cache.tallies.of("DELETE FROM cart", Kind.WRITE), "public.cart");
    world.runFor(55 * SECOND);
    assertEquals(
        List.of("Stale saves get 40001 at eu-1: 1 in the last minute, such as one to public.cart."),
        home.problems());

    world.runFor(10 * SECOND);
    assertEquals(List.of(), home.problems());
  }

  @Test
  void aLargeSitesLastCacheReportsAllItsCausesAndItsCostliestStatement() {
    TestNode first = start("eu-1");
    TestNode last = start("eu-z");
    last.neighbours = Collections.nCopies(149, first.sim.self());
    run(last, "SELECT busy", 100, Place.NODE);
    waitForWrite(first, "DELETE FROM minor", 1);
    waitForWrite(last, "DELETE FROM minor", 2);
    waitForWrite(last, "DELETE FROM major", 7);
    world.runFor(2 * SECOND);

    SiteWaits site = home.overview().waits().getFirst();

    assertEquals(10_000, site.waitedMs(), 200);
    assertEquals(List.of("DELETE FROM major", "DELETE FROM minor"), statementsOf(site));
    assertEquals(1_000, site.statements().getLast().waitedMs(), 20);
    assertTrue(site.statements().getLast().isPartial());
  }

  @Test
  void aFailoverIsRememberedForADayAndASecondPrimaryWhileItRuns() {
    home.primary = new Observed.Primary("a:5432", new Reign(7, 1));
    world.runFor(2 * SECOND);
    home.primary = null;
    world.runFor(2 * SECOND);
    assertEquals(List.of(), home.overview().events());

    home.primary = new Observed.Primary("b:5432", new Reign(7, 2));
    home.unusedPrimaries = List.of("a:5432");
    world.runFor(3_600 * SECOND);
    Event event = home.overview().events().getFirst();
    assertEquals("PostgreSQL failed over to b:5432, on timeline 2.", event.text());
    assertEquals(3_600_000.0, (double) event.millisAgo(), 2_000);
    assertEquals(List.of("a:5432 runs as a primary, but is not used by db-1."), home.problems());

    home.unusedPrimaries = List.of();
    world.runFor(86_400 * SECOND);
    assertEquals(List.of(), home.overview().events());
    assertEquals(List.of(), home.problems());
  }

  @Test
  void anExpiredCertificateIsAProblem() {
    start("eu-1").set("tidemark_certificates_expired", 0);
    start("eu-2").set("tidemark_certificates_expired", 1);
    world.runFor(20 * SECOND);

    assertEquals(List.of("A certificate has expired at eu-2."), home.problems());
  }

  @Test
  void aSitesRefusalsAreSummedToo() {
    for (TestNode node : List.of(start("eu-1"), start("eu-2"))) {
      node.gauge("tidemark_reads_refused_total", "", rising(node, 20));
    }
    world.runFor(20 * SECOND);

    assertEquals(new Traffic(0, 0, 40, 0, 0, 0), home.overview().sites().getFirst().perSecond());
  }

  @Test
  void aCutSiteIsMissingAtHomeWithNoFiguresAndSeesOnlyItself() {
    TestNode eu = startBusy("eu-1", 10);
    world.runFor(3 * SECOND);
    world.links().cutSite("eu");
    eu.isReady = false;
    world.runFor(4 * SECOND);

    Overview fromHome = home.overview();
    assertEquals(
        List.of(State.READY, State.MISSING),
        fromHome.nodes().stream().map(NodeState::state).toList());
    assertNull(fromHome.nodes().getLast().perSecond());
    assertEquals(List.of(new Overview.Site("eu", 1, 0, List.of(), null, null)), fromHome.sites());

    Overview fromEu = eu.overview();
    assertFalse(fromEu.wholeCluster());
    assertEquals(
        List.of("db-1 unknown", "eu-1 not ready"),
        fromEu.nodes().stream().map(node -> node.name() + " " + node.state()).toList());
    assertEquals(
        List.of("eu-1 refuses reads.", "eu-1 reaches no leading home node."), eu.problems());
  }

  @Test
  void aNewlyHotShapeLeadsAtOnceAndOneThatLeavesTheSiteIsNotCrowdedOut() {
    TestNode eu = start("eu-1");
    for (int shape = 0; shape < 40; shape++) {
      run(eu, "SELECT old" + shape, 20, Place.NODE);
    }
    run(eu, "SELECT rare", 1, Place.HOME);
    world.runFor(120 * SECOND);
    run(eu, "SELECT fresh", 200, Place.NODE);
    world.runFor(2 * SECOND);

    List<QueryLoad> queries = home.overview().queries();
    assertEquals("SELECT fresh", queries.getFirst().sql());
    assertEquals("SELECT rare", queries.getLast().sql());
  }

  @Test
  void callsAreSummedOverAllNodesOrMarkedAsPartial() {
    TestNode eu = start("eu-1");
    TestNode ap = start("ap-1");
    for (int shape = 0; shape < 16; shape++) {
      run(eu, "SELECT s" + shape, 100 + shape, Place.NODE);
      run(ap, "SELECT s" + shape, 100 - shape, Place.NODE);
    }
    world.runFor(2 * SECOND);
    List<QueryLoad> queries = home.overview().queries();
    LongSummaryStatistics calls = queries.stream().mapToLong(QueryLoad::calls).summaryStatistics();
    assertEquals(16, calls.getCount());
    assertTrue(20 * calls.getMin() > 19 * calls.getMax(), calls::toString);
    assertTrue(queries.stream().noneMatch(QueryLoad::isPartial));

    run(eu, "SELECT s0", 5000, Place.NODE);
    for (int shape = 0; shape < 40; shape++) {
      run(ap, "SELECT other" + shape, 500, Place.NODE);
    }
    world.runFor(2 * SECOND);
    assertTrue(home.overview().queries().getFirst().isPartial());
    assertFalse(home.overview().queries().get(1).isPartial());
  }

  @Test
  void eachTroubleOfACacheIsPutInWords() {
    start("ap-1").lags = List.of(3L, 125_000L, 9L);
    start("eu-1").lags = List.of(125_000L, 125_000L);
    TestNode cold = start("sa-1");
    cold.set("tidemark_planned_indexes", 2);
    cold.set("tidemark_warmth", 0.42);
    TestNode idle = start("sa-2");
    idle.set("tidemark_planned_indexes", 0);
    idle.set("tidemark_warmth", 0);
    idle.set("tidemark_disk_bytes", 0);
    idle.set("tidemark_disk_failures_total", 1);
    idle.gauge("tidemark_reads_refused_total", "", rising(idle, 7));
    home.set("tidemark_db_disk_free_bytes", 5 << 20);
    world.runFor(10 * SECOND + SECOND / 2);

    assertEquals(
        List.of(
            "sa-2 refuses some reads: 7 a second.",
            "db-1 has as little as 5 MB of disk left.",
            "Partition 1 is 2 min behind at ap-1.",
            "The whole log is 2 min behind at eu-1.",
            "The disk of sa-2 failed 9 s ago.",
            "sa-1 is cold, with 42% of its rows."),
        home.problems());
    world.runFor(900 * SECOND);
    assertFalse(home.problems().toString().contains("failed"));
  }

  @Test
  void eachTroubleOfTheMirrorIsPutInWords() {
    home.mirror =
        new MirrorStatus(
            null, 40, false, null, new Slot.Usage(9, 4L << 30, 8L << 30), List.of(), List.of());
    world.runFor(2 * SECOND);
    assertEquals(List.of(), home.problems());

    home.mirror =
        new MirrorStatus(
            null,
            61_000,
            false,
            "unpublish e (must be owner)",
            new Slot.Usage(3L << 30, 9L << 30, 10L << 30),
            List.of(
                new TableStatus("a", MirrorStatus.State.COPYING, ""),
                new TableStatus("b", MirrorStatus.State.COPYING, ""),
                new TableStatus("f", MirrorStatus.State.PASSED_THROUGH, TakenOut.REASON),
                new TableStatus("c", MirrorStatus.State.SERVED, ""),
                new TableStatus("d", MirrorStatus.State.PASSED_THROUGH, "")),
            List.of());
    world.runFor(2 * SECOND);
    assertEquals(
        List.of(
            "Home is 61 s behind PostgreSQL.",
            "Home's role may not unpublish e (must be owner).",
            "The replication slot is 3.0 GB of WAL behind.",
            "The replication slot retains 9.0 GB of WAL, of the 10.0 GB allowed.",
            "2 tables are being copied: a and b.",
            "1 table is passed through: d.",
            "1 table is taken out: f."),
        home.problems());
  }

  private TestNode start(String name) {
    return new TestNode(
        world, TestNode.peer(name), List.of(LEADER), () -> LEADER, new TestNode.Disk());
  }

  /** A node whose counters rise by {@code rate} each second. */
  private TestNode startBusy(String name, long rate) {
    TestNode node = start(name);
    node.lags = List.of(rate, 100 - rate);
    node.invalidations = List.of(new Observed.Invalidations("SELECT $1", rate, "a write"));
    for (String source : List.of("node", "site", "home")) {
      node.gauge("tidemark_reads_total", "", rising(node, rate), "source", source);
    }
    node.gauge("tidemark_db_commits_total", "", rising(node, rate));
    node.gauge("tidemark_db_reads_total", "", rising(node, rate));
    run(node, "SELECT $1", rate, Place.POSTGRES);
    return node;
  }

  private static void waitForWrite(TestNode node, String sql, long seconds) {
    node.tallies.of(sql, Kind.WRITE).addWait(Cause.WRITE_IN_TRANSACTION, seconds * SECOND, 1);
  }

  private static List<String> statementsOf(SiteWaits site) {
    return site.statements().stream().map(SiteWaits.ByStatement::sql).toList();
  }

  private static DoubleSupplier rising(TestNode node, long rate) {
    return () -> (double) (rate * Math.floorDiv(node.sim.nowNanos(), SECOND));
  }

  private static void run(TestNode node, String sql, long rate, Place place) {
    node.sim.repeat(
        SECOND / rate,
        () -> node.tallies.of(sql, Kind.READ).add(place, 260 * Scheduler.MILLIS, "it is far"));
  }
}
