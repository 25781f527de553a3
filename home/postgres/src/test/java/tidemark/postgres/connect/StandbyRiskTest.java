package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.admin.StandbyRisk.Kind;
import tidemark.testkit.Postgres;

class StandbyRiskTest {
  @Test
  void aStandbyIsFoundToLackTheSlotAndThenToRefuseNewLogins() throws Exception {
    try (Postgres primary = Postgres.startLogical(Postgres.versions().getLast());
        Postgres standby = primary.startStandby()) {
      PostgresUrl url =
          PostgresUrl.parse(
              "postgresql://tidemark@127.0.0.1:%d,127.0.0.1:%d/postgres"
                  .formatted(primary.port(), standby.port()),
              _ -> null);
      assertEquals(List.of(Kind.LACKS_SLOT), kindsAt(url));

      try (Link open = Link.openUnguarded(url, url.hosts().getLast())) {
        if (Integer.parseInt(open.setting("server_version_num")) >= 17_0000) {
          synchronise(url, open);
        }
        Files.writeString(
            standby.data().resolve("pg_hba.conf"), "host all all 127.0.0.1/32 reject\n");
        open.execute("SELECT pg_reload_conf()");
        await(() -> kindsAt(url).equals(List.of(Kind.REFUSES_HOME)));
      }
    }
  }

  /** Follows the advice, until the risk has gone. */
  private static void synchronise(PostgresUrl url, Link standby) throws Exception {
    try (Link primary = Link.open(url)) {
      primary.execute("SELECT pg_create_physical_replication_slot('standby')");
      for (String setting :
          List.of(
              "sync_replication_slots = on",
              "hot_standby_feedback = on",
              "primary_slot_name = standby",
              "primary_conninfo = "
                  + Link.literal(standby.setting("primary_conninfo") + " dbname=postgres"))) {
        standby.execute("ALTER SYSTEM SET " + setting);
      }
      standby.execute("SELECT pg_reload_conf()");
      String slot = Link.literal(Slot.of(primary).name());
      primary.execute(
          "SELECT pg_create_logical_replication_slot(%s, 'pgoutput', failover => true)"
              .formatted(slot));
      await(() -> kindsAt(url).isEmpty());
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    for (int looks = 0; !condition.getAsBoolean(); looks++) {
      assertTrue(looks < 600, "it never happened");
      Thread.sleep(100);
    }
  }

  private static List<Kind> kindsAt(PostgresUrl url) {
    return StandbyRisk.find(url).stream().map(StandbyRisk::kind).toList();
  }
}
