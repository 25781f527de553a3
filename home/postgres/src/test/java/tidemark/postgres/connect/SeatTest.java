package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.ServerRecord;
import tidemark.postgres.connect.PostgresUrl.Host;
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
        Seat.adopt(green, url, /* isWholeList= */ false, null);
        Seat adopted = Seat.read(green);

        assertNotEquals(0, adopted.reign().adoption());
        assertEquals(adopted, Seat.read(blue));
        try (Link later = Link.open(url.forCluster(new ClusterName("later")))) {
          assertEquals(adopted, Seat.nearest(later));
        }
      }
    }
  }

  @Test
  void onlyAnAdoptionChangesTheHostsOfTheRecord() throws Exception {
    try (Postgres server = Postgres.start()) {
      String own = "127.0.0.1:" + server.port();
      PostgresUrl url = PostgresUrl.parse("postgresql://tidemark@%s/postgres".formatted(own));
      PostgresUrl wider = url.at(List.of(url.hosts().getFirst(), new Host("127.0.0.1", 1)));
      try (Link link = Link.open(url)) {
        link.execute("CREATE PUBLICATION tidemark");
        Seat used = new Seat(own, link.primary(), link.reign());
        Seat.record(link, url, used);
        ServerRecord first = Seat.read(link).record();
        assertEquals(List.of(own), first.hosts());
        Seat.record(link, wider, used);
        Seat.reserve(link);
        assertEquals(first, Seat.read(link).record());

        Seat.adopt(link, wider, /* isWholeList= */ false, null);
        Seat.record(link, url, used.with(first));
        Seat.adopt(link, url, /* isWholeList= */ false, null);
        ServerRecord last = Seat.read(link).record();
        assertTrue(last.replaces(first));
        assertEquals(List.of(own, "127.0.0.1:1"), last.hosts());

        link.execute("COMMENT ON PUBLICATION tidemark IS NULL");
        Seat.adopt(link, url, /* isWholeList= */ false, first.id());
        assertTrue(Seat.read(link).record().replaces(first));
      }
    }
  }
}
