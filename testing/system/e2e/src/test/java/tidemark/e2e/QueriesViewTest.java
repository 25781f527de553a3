package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

@ExtendWith(SharedCluster.class)
class QueriesViewTest {
  private static final String CALLS =
      "SELECT kind, calls FROM tidemark.queries WHERE query LIKE ? ORDER BY kind";

  @Test
  void aCacheCountsForItsWholeSiteAndNoOther() throws Exception {
    DevCluster cluster = SharedCluster.get();
    try (Session one = cluster.session("eu-1");
        Session other = cluster.session("eu-2");
        Session far = cluster.session("ap-1")) {
      one.write("CREATE TABLE counted (id int PRIMARY KEY)");
      other.withToken(one.write("INSERT INTO counted VALUES (1)"));
      for (int i = 0; i < 100; i++) {
        one.read("SELECT id FROM counted WHERE id = ?", 1);
        other.read("SELECT id FROM counted WHERE id = 1");
      }
      Eventually.expect(
          "both nodes' calls", () -> one.read(CALLS, "%counted WHERE%").equals("read|200"));
      assertEquals("write|1", other.read(CALLS, "INSERT INTO counted%"));
      assertEquals("", far.read(CALLS, "%counted%"));
    }
  }
}
