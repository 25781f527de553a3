package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Session;

class ClockTest {
  private static final String SCHEMA =
      "CREATE TABLE pass (id int PRIMARY KEY, ends timestamptz); INSERT INTO pass VALUES (1, 'infinity')";
  private static final String VALID = "SELECT count(*) FROM pass WHERE ends > now()";
  private static final String NOW = "SELECT extract(epoch FROM now()) FROM pass";

  @Test
  void aSitesTimeIsOneThatPostgresHasHadSinceEveryWriteItShows(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 40, 4, SCHEMA);
        Session far = fronted.far();
        Session admin = fronted.admin()) {
      fronted.awaitLocal(VALID);
      int local = 0;
      for (int i = 0; i < 30; i++) {
        Session writer = i % 2 == 0 ? far : admin;
        if (writer.equals(admin)) {
          // The last read would count as having missed this write, and the next would be refused.
          fronted.closeReads();
        }
        writer.read("UPDATE pass SET ends = clock_timestamp() RETURNING id");
        String token = i % 2 == 0 ? "0" : admin.read("SELECT pg_current_wal_insert_lsn()");
        assertEquals("0", far.read("/* tidemark.token=" + token + " */ " + VALID));
        local += far.source().equals("postgres") ? 0 : 1;
      }
      assertTrue(local > 0);

      // With no writes, it goes on for longer than it may lag.
      BigDecimal last = BigDecimal.ZERO;
      for (int i = 0; i < 30; i++) {
        BigDecimal before = new BigDecimal(admin.read(NOW + ", pg_sleep(0.1)"));
        BigDecimal sites = new BigDecimal(far.read(NOW));
        assertTrue(
            sites.compareTo(last.max(before.subtract(BigDecimal.TWO))) >= 0,
            sites + " at " + before);
        assertTrue(sites.compareTo(new BigDecimal(admin.read(NOW))) <= 0);
        last = far.source().equals("postgres") ? last : sites;
      }
      fronted.awaitLocal(NOW);

      // Nor does it go back from a time that PostgreSQL itself has told the session.
      for (int i = 0; i < 10; i++) {
        BigDecimal told = new BigDecimal(far.read("SELECT extract(epoch FROM now())"));
        BigDecimal sites = new BigDecimal(far.read(NOW));
        assertTrue(sites.compareTo(told) >= 0, sites + " after " + told);
      }
      fronted.awaitLocal(NOW);

      // A subscription's commits bear the time of the server that they came from.
      admin.read(
          "SELECT pg_replication_origin_create('up'), pg_replication_origin_session_setup('up')");
      for (int i = 0; i < 5; i++) {
        admin.read(
            "UPDATE pass SET id = 1 RETURNING pg_replication_origin_xact_setup('0/1', now() + '1 hour')");
        String token = admin.read("SELECT pg_current_wal_insert_lsn()");
        BigDecimal sites = new BigDecimal(far.read("/* tidemark.token=" + token + " */ " + NOW));
        assertTrue(sites.compareTo(new BigDecimal(admin.read(NOW))) <= 0);
      }
    }
  }
}
