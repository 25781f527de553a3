package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Test;
import tidemark.testkit.Postgres;

class SeatTest {
  @Test
  void anAdoptionCountsForEveryClusterAndForOneThatIsSetUpLater() throws Exception {
    try (Postgres server = Postgres.start()) {
      PostgresUrl url =
          PostgresUrl.parse("postgresql://tidemark@127.0.0.1:%d/postgres".formatted(server.port()));
      try (Link blue = Link.open(url);
          Link green = Link.open(url.forCluster(new ClusterName("green-2")))) {
        blue.execute("CREATE PUBLICATION tidemark; CREATE PUBLICATION tidemark_cluster_green_2");
        Seat.adopt(green, url.hosts().getFirst());
        Seat adopted = Seat.read(green);

        assertNotEquals(0, adopted.adoption());
        assertEquals(adopted, Seat.read(blue));
        assertEquals(
            adopted,
            blue.one(
                Seat.NEAREST_COMMENT,
                row -> Seat.parse(row.getString(1)),
                new ClusterName("later").publication()));
      }
    }
  }
}
