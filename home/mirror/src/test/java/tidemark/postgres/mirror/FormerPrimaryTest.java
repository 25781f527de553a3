package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.StandbySlot;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.PrimaryRecord;
import tidemark.postgres.connect.TimelineFile;
import tidemark.testkit.FreePorts;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** A server that is no longer the primary. */
class FormerPrimaryTest extends MirrorTest {
  private static final String SENDERS = "SELECT count(*) FROM pg_stat_replication";
  private static final String ALL = "SELECT * FROM t ORDER BY id";
  private static final String SLOTS = "SELECT count(*) FROM pg_replication_slots";

  @Test
  void isNotUsedAfterARestartWhileItsSuccessorIsDown(@TempDir Path folder) throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    PostgresUrl before = url(standby);
    new TimelineFile(folder, before).keep();
    try (HostWatch _ = new HostWatch(before)) {
      standby.promote();
      Wait.until(
          "the promotion",
          () ->
              Files.readString(folder.resolve("TIMELINES"))
                  .contains(standby.port() + " on timeline 2"));
    }
    standby.stop();

    PostgresUrl after = url(standby);
    new TimelineFile(folder, after).keep();
    closing(new HostWatch(after));
    String why = assertThrows(SQLException.class, () -> Link.open(after)).getMessage();
    assertTrue(why.contains(standby.port() + " has replaced it"), why);

    PostgresUrl withoutSuccessor = url();
    new TimelineFile(folder, withoutSuccessor).keep();
    Link.open(withoutSuccessor).close();
  }

  @Test
  void isLeftThoughItWasAdoptedBeforeTidemarkWasRemovedAndSetUpAgain(@TempDir Path folder)
      throws Exception {
    discardServerAfterwards();
    setUp();
    Link link = adopt();
    Postgres standby = closing(server.startStandby());
    PostgresUrl before = url(standby);
    new TimelineFile(folder, before).keep();
    try (HostWatch _ = new HostWatch(before)) {
      Wait.until("the adoption", () -> isAdopted(before));
    }
    assertTrue(Installation.remove(link, _ -> {}));
    setUp();
    app.run("CREATE TABLE replayed ()");
    Client successor = closing(new Client(standby.port(), database, "app"));
    Wait.forValue("the standby to catch up", () -> successor.select("TABLE replayed"));
    standby.promote();

    PostgresUrl after = url(standby);
    new TimelineFile(folder, after).keep();
    closing(new HostWatch(after));
    assertEquals(String.valueOf(standby.port()), closing(Link.open(after)).setting("port"));
  }

  @Test
  void isLeftForAStandbyThatHasNotReplayedItsAdoption(@TempDir Path folder) throws Exception {
    Postgres standby = startStandbyThatMissesAnAdoption();
    PostgresUrl both = url(standby);
    closing(watchUntilAdopted(both, folder));
    standby.promote();
    assertFalse(both.primaryChoice().confirm(both.hosts().getFirst()).get());
    assertEquals(String.valueOf(standby.port()), closing(Link.open(both)).setting("port"));
  }

  @Test
  void isLeftForSuchAStandbyIfHomeWasDownAtItsPromotion(@TempDir Path folder) throws Exception {
    Postgres standby = startStandbyThatMissesAnAdoption();
    watchUntilAdopted(url(standby), folder).close();
    standby.promote();
    PostgresUrl after = url(standby);
    closing(watchUntilAdopted(after, folder));
    assertFalse(
        after.primaryChoice().allows(after.hosts().getFirst()), "the old primary is still used");
  }

  private Postgres startStandbyThatMissesAnAdoption() throws Exception {
    discardServerAfterwards();
    setUp();
    closing(new HostWatch(url(), () -> _ -> {}));
    String seat = "SELECT count(obj_description(oid, 'pg_publication')) FROM pg_publication";
    Wait.until("the seat", () -> app.select(seat).equals("1"));
    Postgres standby = closing(server.startStandby());
    Client admin = closing(new Client(standby.port(), database, "tidemark"));
    admin.run("ALTER SYSTEM SET primary_conninfo = ''");
    standby.stop();
    standby.resume();
    adopt();
    return standby;
  }

  private Link adopt() throws SQLException {
    PostgresUrl url = url();
    Link link = closing(Link.open(url));
    PrimaryRecord.adopt(link, url, /* isWholeList= */ false, null);
    return link;
  }

  private static boolean isAdopted(PostgresUrl url) {
    PrimaryRecord seat = url.primaryChoice().seat();
    return seat != null && seat.reign().adoption() != 0;
  }

  private static HostWatch watchUntilAdopted(PostgresUrl url, Path folder) throws Exception {
    new TimelineFile(folder, url).keep();
    HostWatch watch = new HostWatch(url);
    Wait.until("the adoption", () -> isAdopted(url));
    url.primaryChoice().confirm(url.hosts().getFirst()).get();
    return watch;
  }

  @Test
  void aCopyFromBeforeHomeFirstRanFoolsNoNewNode() throws Exception {
    discardServerAfterwards();
    Installation.setUpForHome(closing(Link.open(url())), TableFilter.ALL, _ -> {});
    server.stop();
    server.saveDisk();
    PostgresUrl both = url(closing(server.startOnSavedDisk(FreePorts.one())));
    closing(new HostWatch(both, () -> _ -> {}));
    assertFalse(both.primaryChoice().allows(both.hosts().getLast()), "the copy is used");
  }

  @Test
  void aRefusedNoteOfThePrimaryIsNotTriedAgainEverySecond() throws Exception {
    setUp();
    app.run(
        """
        CREATE SEQUENCE tries;
        CREATE FUNCTION refuse() RETURNS event_trigger AS $$BEGIN
          RAISE 'no migrations now (%)', nextval('public.tries');
        END$$ LANGUAGE plpgsql
        """);
    connect("tidemark")
        .run("CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse()");
    closing(new HostWatch(url(), () -> _ -> {}));
    Wait.until("a try", () -> app.select("SELECT is_called::int FROM tries").equals("1"));
    Thread.sleep(2500);
    assertEquals("1", app.select("SELECT last_value FROM tries"));
  }

  @Test
  void isNotUsedWhileItsSuccessorTurnsUsAwayThoughAnotherReplicaStreams() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    standby.promote();
    standby.stop();
    Files.writeString(standby.data().resolve("pg_hba.conf"), "host all all 127.0.0.1/32 reject\n");
    standby.resume();
    closing(server.startStandby());
    Wait.until("the other replica", () -> "1".equals(app.select(SENDERS)));

    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    String why = assertThrows(SQLException.class, () -> Link.open(url)).getMessage();
    assertTrue(why.contains(standby.port() + " may have taken over"), why);
  }

  /** Home sees just what it does in the test above. */
  @KnownBug(failsWith = "the primary is not used")
  void aRealPrimaryIsUsedWhileItsStandbyTurnsUsAway() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    standby.stop();
    Files.writeString(standby.data().resolve("pg_hba.conf"), "host all all 127.0.0.1/32 reject\n");
    standby.resume();
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    Wait.until("the refusal", () -> url.primaryChoice().objection() != null);
    assertTrue(url.primaryChoice().allows(url.hosts().getFirst()), "the primary is not used");
  }

  @Test
  void isNotConfirmedBetweenTwoConnectionsToAStandby() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    Client superuser = closing(new Client(standby.port(), "postgres", "tidemark"));
    Files.writeString(standby.data().resolve("pg_hba.conf"), "host all all 127.0.0.1/32 reject\n");
    superuser.run("SELECT pg_reload_conf()");
    Wait.until("the new rules", () -> isTurnedAway(url));
    url.primaryChoice().confirm(url.hosts().getFirst()).get();

    long cutNanos = System.nanoTime();
    superuser.run(
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'app'");
    boolean isConfirmed = url.primaryChoice().confirm(url.hosts().getFirst()).get();
    // A standby that takes a second to answer counts as out of reach.
    assertTrue(!isConfirmed || System.nanoTime() - cutNanos > 900_000_000, "it was not asked");
  }

  private static boolean isTurnedAway(PostgresUrl url) {
    try (Link _ = Link.openUnguarded(url, url.hosts().getLast())) {
      return false;
    } catch (SQLException refusal) {
      return true;
    }
  }

  @Test
  void isLeftOnceAStandbyTurnsUsAway() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    Link link = closing(Link.open(url));

    standby.stop();
    Files.writeString(standby.data().resolve("pg_hba.conf"), "host all all 127.0.0.1/32 reject\n");
    standby.resume();
    Wait.until("the primary to be left", () -> link.jdbc().isClosed());
    standby.stop();
    Wait.until("the end of the doubt", () -> url.primaryChoice().objection() == null);
    Link.open(url).close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotUsedBesideAStandbyWhoseCertificateWeReject(boolean isOnlyMisnamed) throws Exception {
    discardServerAfterwards();
    String trusted = certify(server, "127.0.0.1");
    configure("ssl", "on");
    Postgres standby = closing(server.startStandby());
    standby.stop();
    String other = certify(standby, isOnlyMisnamed ? "127.0.0.9" : "127.0.0.1");
    standby.resume();
    Path roots = server.data().resolve("roots.crt");
    Files.writeString(roots, isOnlyMisnamed ? trusted + other : trusted);
    PostgresUrl plain = url(standby);
    PostgresUrl url =
        new PostgresUrl(
            plain.hosts(),
            database,
            plain.user(),
            plain.password().text(),
            Map.of("sslmode", "verify-full", "sslrootcert", roots.toString()),
            plain.primaryChoice(),
            plain.machine());
    closing(new HostWatch(url));
    String why = assertThrows(SQLException.class, () -> Link.open(url)).getMessage();
    assertTrue(why.contains(standby.port() + " may have taken over"), why);
  }

  /** Gives the new certificate. */
  private static String certify(Postgres which, String address) throws Exception {
    String make =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%d -addext subjectAltName=IP:%s -out server.crt -keyout server.key"
            .formatted(which.port(), address);
    ProcessBuilder openssl = new ProcessBuilder(make.split(" ", -1));
    assertEquals(0, openssl.directory(which.data().toFile()).start().waitFor());
    Files.setOwner(which.data().resolve("server.key"), Files.getOwner(which.data()));
    return Files.readString(which.data().resolve("server.crt"));
  }

  @Test
  void staysInUseThroughARestartBesideACopyThatWasStartedAsAPrimary() throws Exception {
    discardServerAfterwards();
    Postgres copy = closing(server.startStandby());
    PostgresUrl url = url(copy);
    closing(new HostWatch(url));
    copy.stop();
    Files.delete(copy.data().resolve("standby.signal"));
    copy.resume();
    server.stop();
    Wait.until(
        "the copy to be seen alone",
        () -> url.primaryChoice().primaries().equals(List.of(url.hosts().getLast())));
    String why = assertThrows(SQLException.class, () -> Link.open(url)).getMessage();
    assertTrue(why.contains("nothing shows that it has taken over"), why);
    server.resume();
    assertEquals(String.valueOf(server.port()), closing(Link.open(url)).setting("port"));
  }

  @Test
  void staysInUseWhenItsStandbysAddressMovesToSuchACopy() throws Exception {
    discardServerAfterwards();
    Postgres copy = closing(server.startStandby());
    copy.stop();
    Files.delete(copy.data().resolve("standby.signal"));
    copy.resume();
    MovingAddress address = closing(new MovingAddress(closing(server.startStandby()).port()));
    PostgresUrl.Host moving = new PostgresUrl.Host("127.0.0.1", address.port());
    PostgresUrl url = url().at(List.of(url().hosts().getFirst(), moving));
    closing(new HostWatch(url));

    address.moveTo(copy.port());
    Wait.until("the copy to be seen", () -> url.primaryChoice().primaries().contains(moving));
    assertEquals(String.valueOf(server.port()), closing(Link.open(url)).setting("port"));
  }

  @Test
  void isLeftOnceItsAddressLeadsToItsSuccessor() throws Exception {
    discardServerAfterwards();
    makeSmallTable();
    Postgres standby = closing(server.startStandby());
    MovingAddress address = closing(new MovingAddress(server.port()));
    PostgresUrl url = url().at(List.of(new PostgresUrl.Host("127.0.0.1", address.port())));
    closing(new HostWatch(url));
    startHome(1, new MirrorSettings(url, TableFilter.ALL, LIMITS));
    assertMirrored(ALL);

    standby.promote();
    address.moveTo(standby.port());
    closing(new Client(standby.port(), database, "app")).run("UPDATE t SET n = 1");
    Wait.until("the new primary's rows", () -> "1,1;2,1;3,1".equals(home.select(ALL)));
    address.moveTo(server.port());
    assertThrows(SQLException.class, () -> Link.open(url), "a cached name leads back");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isLeftOnceItsAddressLeadsToAStandbyThatIsYetToBePromoted(boolean isListed) throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    MovingAddress address = closing(new MovingAddress(server.port()));
    PostgresUrl.Host moving = new PostgresUrl.Host("127.0.0.1", address.port());
    PostgresUrl.Host other = new PostgresUrl.Host("127.0.0.1", standby.port());
    PostgresUrl url = url().at(isListed ? List.of(moving, other) : List.of(moving));
    closing(new HostWatch(url));
    Link link = closing(Link.open(url));

    address.moveTo(standby.port());
    Wait.until("the old server to be left", () -> link.jdbc().isClosed());
    standby.promote();
    Wait.until("the new one", () -> !url.primaryChoice().connections.reachedServer().isEmpty());
    assertEquals(String.valueOf(standby.port()), closing(Link.open(url)).setting("port"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOLOGIN", "CONNECTION LIMIT 0"})
  void isLeftOnceItsAddressLeadsToAServerThatRefusesUsButNotForRefusingUsItself(String bar)
      throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    MovingAddress address = closing(new MovingAddress(server.port()));
    PostgresUrl url = url().at(List.of(new PostgresUrl.Host("127.0.0.1", address.port())));
    closing(new HostWatch(url));
    Link link = closing(Link.open(url));
    Wait.until("a dial", () -> !url.primaryChoice().connections.reachedServer().isEmpty());
    administer("ALTER ROLE app " + bar);
    Wait.until("a refusal", () -> url.primaryChoice().connections.reachedServer().isEmpty());
    link.execute("SELECT pg_sleep(3)");

    standby.promote();
    address.moveTo(standby.port());
    Wait.until("the old server to be left", () -> link.jdbc().isClosed());
  }

  @Test
  void isNotUsedByARoleThatCannotWatch() throws Exception {
    discardServerAfterwards();
    Client owner = connect("tidemark");
    owner.run("REVOKE EXECUTE ON FUNCTION pg_walfile_name FROM PUBLIC");
    Postgres standby = closing(server.startStandby());
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    String why = assertThrows(SQLException.class, () -> Link.open(url)).getMessage();
    assertTrue(why.contains("pg_walfile_name"), why);

    owner.run("GRANT EXECUTE ON FUNCTION pg_walfile_name TO app");
    Wait.until("the primary", () -> url.primaryChoice().objection() == null);
    Link.open(url).close();
    standby.promote();
    Wait.until("the promotion", () -> !url.primaryChoice().allows(url.hosts().getFirst()));
  }

  @Test
  void aFormerPrimaryIsStillUsedIfItsSuccessorWasNeverInReach() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    standby.promote();
    standby.stop();
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    assertFalse(closing(Link.open(url)).jdbc().isClosed());
  }

  @KnownBug(failsWith = "the old primary is still used")
  void isNotUsedForAMomentAfterItsAddressHasMoved() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    standby.promote();
    // Any one move may be seen at once by chance.
    for (int i = 0; i < 15; i++) {
      MovingAddress address = closing(new MovingAddress(server.port()));
      PostgresUrl url = url().at(List.of(new PostgresUrl.Host("127.0.0.1", address.port())));
      closing(new HostWatch(url));
      Link link = closing(Link.open(url));
      address.moveTo(standby.port());
      url.primaryChoice().confirm(url.hosts().getFirst()).get();
      assertTrue(link.jdbc().isClosed(), "the old primary is still used");
    }
  }

  @Test
  void losesItsSlotOnceThatHasRestedOnTheStandby() throws Exception {
    comeBackAsAStandbyWithTheSlot(0);
    AtomicLong nanos = new AtomicLong();
    StandbySlot chore = new StandbySlot(nanos::get);
    Link link = closing(Link.open(url()));
    chore.run(link);
    assertEquals("1", app.select(SLOTS), "a failover tool may be moving it");
    nanos.set(Long.MAX_VALUE / 2);
    chore.run(link);
    assertEquals("0", app.select(SLOTS));
  }

  @Test
  void losesItsSlotAtOnceIfThatIsOverItsLimit() throws Exception {
    configure("max_slot_wal_keep_size", "-1");
    configure("max_wal_size", "32MB");
    comeBackAsAStandbyWithTheSlot(18);
    new StandbySlot(() -> 0).run(closing(Link.open(url())));
    assertEquals("0", app.select(SLOTS));
  }

  @Test
  void losesItsSlotThoughItIsTheOnlyHostOfAWaitingHome() throws Exception {
    configure("max_slot_wal_keep_size", "-1");
    configure("max_wal_size", "32MB");
    comeBackAsAStandbyWithTheSlot(18);
    closing(new HostWatch(url(), () -> new StandbySlot(() -> 0)));
    Wait.until("the slot to go", () -> app.select(SLOTS).equals("0"));
  }

  @Test
  void losesItsSlotWhenTidemarkIsRemoved() throws Exception {
    comeBackAsAStandbyWithTheSlot(0);
    assertTrue(Installation.removeFromStandbys(url(), _ -> {}));
    assertEquals("0", app.select(SLOTS));
  }

  private void comeBackAsAStandbyWithTheSlot(int laterSegments) throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    home.close();
    for (int i = 0; i < laterSegments; i++) {
      administer("SELECT pg_logical_emit_message(false, 'filler', '')", "SELECT pg_switch_wal()");
    }
    server.stop();
    Path signal = Files.createFile(server.data().resolve("standby.signal"));
    Files.setOwner(signal, Files.getOwner(server.data()));
    server.resume();
    app = connect("app");
  }
}
