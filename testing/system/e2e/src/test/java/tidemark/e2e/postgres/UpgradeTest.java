package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** The manual's upgrade: a second cluster starts beside the first, and takes its clients. */
class UpgradeTest {
  private static final int POOL_SIZE = 12;

  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, v int);
      INSERT INTO item SELECT generate_series(0, 9), 0;
      CREATE TABLE keyless (v int NOT NULL UNIQUE);
      INSERT INTO keyless VALUES (0);
      """;

  private static final String FOOTPRINT =
      """
      SELECT (SELECT string_agg(pubname, ',') FROM pg_publication),
        (SELECT string_agg(rtrim(slot_name, '0123456789'), ',') FROM pg_replication_slots),
        (SELECT string_agg(nspname, ',' ORDER BY nspname) FROM pg_namespace WHERE nspname ~ 'tidemark'),
        (SELECT relreplident FROM pg_class WHERE relname = 'keyless')
      """;

  @Test
  void noStatementFailsAndEveryUserReadsTheirWrites(@TempDir Path dir) throws Exception {
    Path oldest = Postgres.versions().getFirst();
    try (Fronted blue = Fronted.start(dir.resolve("blue"), oldest, "", 20, POOL_SIZE, SCHEMA)) {
      Programs.run(
              Programs.tidemark("postgres", "setup", "--scram-verifiers", url(blue, "tidemark")))
          .requireSuccess();
      blue.direct(
          "CREATE ROLE tenant LOGIN PASSWORD 'secret' ROLE app; GRANT CREATE ON SCHEMA public TO tenant");
      String identity = blue.direct("SELECT relreplident FROM pg_class WHERE relname = 'keyless'");
      try (RoamingUsers users = new RoamingUsers(blue);
          DevCluster second = startBeside(blue, dir.resolve("green"))) {
        Fronted green = new Fronted(blue.server(), second);
        green.awaitLocal("SELECT v FROM item WHERE id = 0");
        users.roamAmong(blue, green);
        Eventually.expect("one budget", () -> poolSize(blue) + poolSize(green) <= POOL_SIZE);
        migrate(blue, green, "app");
        migrate(green, blue, "tenant");
        postgres(blue, "pause", "--cluster=green").requireSuccess();
        blue.server().stop();
        blue.server().resume();
        users.roamAmong(blue, green);
        users.roamAmong(green);
        users.roamAmong(blue);
        moveWithoutToken(blue, green);
        users.roamAmong(green);

        blue.cluster().close();
        String printed = postgres(blue, "remove", "--cluster=").requireSuccess();
        assertTrue(printed.contains("[tidemark_cluster_green]"), printed);
        assertEquals(
            "tidemark_cluster_green|tidemark_green_|tidemark_cluster_green_migrations,tidemark_logins|"
                + identity,
            blue.direct(FOOTPRINT));
        blue.direct("UPDATE keyless SET v = 1");
        green.awaitLocal("SELECT v FROM keyless");
        users.roamAmong(green);
        users.finish();
      }
      Programs.run(
              Programs.tidemark("postgres", "remove", "--cluster=green", url(blue, "tidemark")))
          .requireSuccess();
      assertEquals("|||d", blue.direct(FOOTPRINT));
    }
  }

  /** Of a cluster of 0.2.0, another sees only the publication and the tokens. */
  @Test
  void aTokenOfAReleaseThatAgreesOnNoOffsetIsReflected(@TempDir Path dir) throws Exception {
    String read = "SELECT v FROM item WHERE id = 0";
    String schema = SCHEMA + "CREATE PUBLICATION tidemark_cluster_old";
    try (Fronted fronted = Fronted.start(dir, 250, POOL_SIZE, schema)) {
      fronted.awaitLocal(read);
      try (Session far = fronted.far();
          Session home =
              new Session(Fronted.connect(fronted.port("home-1"), "shop", "app", "secret"))) {
        for (int v = 1; v <= 5; v++) {
          far.read(read);
          long token = home.write("UPDATE item SET v = v + 1 WHERE id = 0");
          far.read("SELECT tidemark.use_token('%d')".formatted(token - (1L << 32)));
          assertEquals(Integer.toString(v), far.read(read));
        }
      }
    }
  }

  private static DevCluster startBeside(Fronted first, Path dir) throws Exception {
    return DevCluster.start(
        dir,
        "--cluster=green",
        "--postgres=" + url(first, "app:secret"),
        "--sites=eu=80",
        "--nodes=1",
        "--memory=64m",
        "--db-flag=--pool-size=" + POOL_SIZE);
  }

  /** PostgreSQL refuses the last two steps while either publication lists the table. */
  private static void migrate(Fronted through, Fronted other, String role) throws Exception {
    try (Session session =
        new Session(Fronted.connect(through.port(Fronted.FAR), "shop", role, "secret"))) {
      session.write(
          "CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1)".formatted(role));
      String listings =
          "SELECT count(*) FROM pg_publication_tables WHERE tablename = '%s'".formatted(role);
      Eventually.expect("both to publish it", () -> through.direct(listings).equals("2"));
      String functions = "SELECT count(*) FROM pg_proc WHERE proname = 'tidemark_unpublish'";
      Eventually.expect(
          "their functions", () -> role.equals("app") || through.direct(functions).equals("2"));
      other.awaitLocal("SELECT id FROM " + role);
      long token =
          session.write(
              "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey; UPDATE %1$s SET id = 2; ALTER TABLE %1$s SET UNLOGGED"
                  .formatted(role));
      try (Session reader = other.far()) {
        assertEquals("2", reader.withToken(token).read("SELECT id FROM " + role));
      }
    }
  }

  private static void moveWithoutToken(Fronted from, Fronted to) throws Exception {
    to.awaitLocal("SELECT v FROM item WHERE id = 0");
    try (Session before = from.far()) {
      to.gate().holdLog();
      before.write("UPDATE item SET v = 1 WHERE id = 0");
    }
    try (Session after = to.far()) {
      assertEquals("1", after.read("SELECT v FROM item WHERE id = 0"));
    }
    to.cluster().fault("heal");
  }

  private static double poolSize(Fronted fronted) throws Exception {
    return fronted.cluster().metric("db-1", "tidemark_pool_size");
  }

  private static Programs.Outcome postgres(Fronted fronted, String command, String flag)
      throws Exception {
    return Programs.run(Programs.tidemark("postgres", command, flag, url(fronted, "app:secret")));
  }

  private static String url(Fronted fronted, String login) {
    return "postgresql://%s@127.0.0.1:%d/shop".formatted(login, fronted.server().port());
  }
}
