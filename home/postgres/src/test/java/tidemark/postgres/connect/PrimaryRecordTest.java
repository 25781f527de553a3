package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.ServerRecord;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.testkit.Postgres;

class PrimaryRecordTest {
  @Test
  void anAdoptionCountsForEveryClusterAndForOneThatIsSetUpLater() throws Exception {
    try (Postgres server = Postgres.start()) {
      PostgresUrl url =
          PostgresUrl.parse("postgresql://tidemark@127.0.0.1:%d/postgres".formatted(server.port()));
      try (Link blue = Link.open(url);
          Link green = Link.open(url.forCluster(new ClusterName("green-2")))) {
        blue.execute("CREATE PUBLICATION tidemark; CREATE PUBLICATION tidemark_cluster_green_2");
        PrimaryRecord.adopt(green, url, /* isWholeList= */ false, null);
        PrimaryRecord adopted = PrimaryRecord.read(green);

        assertNotEquals(0, adopted.reign().adoption());
        assertEquals(adopted, PrimaryRecord.read(blue));
        try (Link later = Link.open(url.forCluster(new ClusterName("later")))) {
          assertEquals(adopted, PrimaryRecord.nearest(later));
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
        PrimaryRecord used = new PrimaryRecord(own, link.primary(), link.reign());
        PrimaryRecord.record(link, url, used);
        ServerRecord first = PrimaryRecord.read(link).record();
        assertEquals(List.of(own), first.hosts());
        PrimaryRecord.record(link, wider, used);
        PrimaryRecord.reserve(link);
        assertEquals(first, PrimaryRecord.read(link).record());

        PrimaryRecord.adopt(link, wider, /* isWholeList= */ false, null);
        PrimaryRecord.record(link, url, used.with(first));
        PrimaryRecord.adopt(link, url, /* isWholeList= */ false, null);
        ServerRecord last = PrimaryRecord.read(link).record();
        assertTrue(last.replaces(first));
        assertEquals(List.of(own, "127.0.0.1:1"), last.hosts());

        link.execute("COMMENT ON PUBLICATION tidemark IS NULL");
        PrimaryRecord.adopt(link, url, /* isWholeList= */ false, first.id());
        assertTrue(PrimaryRecord.read(link).record().replaces(first));
      }
    }
  }
}
