package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.StandbySlot;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.TimelineFile;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** A server that is no longer the primary. */
class FormerPrimaryTest extends MirrorTest {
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
          "the promotion", () -> Files.readAllLines(folder.resolve("TIMELINES")).size() == 2);
    }
    standby.stop();

    PostgresUrl after = url(standby);
    new TimelineFile(folder, after).keep();
    closing(new HostWatch(after));
    assertThrows(SQLException.class, () -> Link.open(after));

    PostgresUrl withoutSuccessor = url();
    new TimelineFile(folder, withoutSuccessor).keep();
    Link.open(withoutSuccessor).close();
  }

  @Test
  @KnownBug(failsWith = "the old primary is still used")
  void isNotUsedWhenItsSuccessorWasNeverInReach() throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    standby.promote();
    standby.stop();
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    assertThrows(SQLException.class, () -> Link.open(url).close(), "the old primary is still used");
  }

  @Test
  void losesItsSlotOnceThatHasRestedOnTheStandby() throws Exception {
    comeBackAsAStandbyWithTheSlot();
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
  void losesItsSlotWhenTidemarkIsRemoved() throws Exception {
    comeBackAsAStandbyWithTheSlot();
    assertTrue(Installation.removeFromStandbys(url(), _ -> {}));
    assertEquals("0", app.select(SLOTS));
  }

  private void comeBackAsAStandbyWithTheSlot() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    home.close();
    server.stop();
    Path signal = Files.createFile(server.data().resolve("standby.signal"));
    Files.setOwner(signal, Files.getOwner(server.data()));
    server.resume();
    app = connect("app");
  }
}
