package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tidemark.core.Keys;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.harness.StatusPage;

/** The status page, in a real browser. */
@ExtendWith(SharedCluster.class)
class StatusPageTest {
  private static final String MARKUP = "<img src=x id=injected>";
  private static final String SECRET = "hunter2";

  private static DevCluster cluster;
  private static StatusPage page;

  @BeforeAll
  static void openBrowser() throws Exception {
    page = new StatusPage();
    cluster = SharedCluster.get();
  }

  @AfterAll
  static void closeBrowser() {
    if (page != null) {
      page.close();
    }
  }

  @Test
  void anyNodesPageShowsEverySiteAndWhichPartitionLags() throws Exception {
    for (String node : List.of("eu-2", "db-1")) {
      page.visit(cluster, node);
      Eventually.expect(
          "three sites", () -> page.count("#sites .partitions span") == 3 * Keys.PARTITIONS);
      assertEquals(4, page.count(".plot canvas"));
      assertEquals(cluster.nodes().size(), page.count("#nodes tbody tr"));
    }
    cluster.fault("lag", "ap", "17");
    try (Session home = cluster.session("home-1")) {
      home.write("CREATE TABLE everywhere (id int PRIMARY KEY)");
      home.write(
          "INSERT INTO everywhere VALUES "
              + IntStream.range(0, 1000)
                  .mapToObj(id -> "(" + id + ")")
                  .collect(Collectors.joining(",")));
      Eventually.expect(
          "one stuck partition",
          () ->
              page.count("#sites [data-lag=stuck]") == 1
                  && page.count("#sites tr:first-child [data-lag=stuck][title='partition 17']")
                      == 1);
      page.await("#problems", "Partition 17 is \\d+ s behind at ap-1\\.");
      page.await("#sites tbody tr", "^ap.*\\d+ s in partition 17");
      page.await("#nodes tbody tr", "^ap-1\\tap\\trelay\\tready\\t\\d+ s in partition 17");
      page.await("#lag .u-legend", "ap\\s*[\\d,]{5,} ms");
      page.assertNothingIsClipped();
      assertSelectionOutlastsReports("#problems .warning strong", "Partition 17 is ");
      assertSelectionOutlastsReports("#nodes tbody td", "ap-1");
    } finally {
      cluster.fault("heal");
    }
    Eventually.expect("no stuck partition", () -> page.count("#sites [data-lag=stuck]") == 0);
    page.await("#problems", "^Nothing is wrong");
  }

  private static void assertSelectionOutlastsReports(String selector, String start)
      throws InterruptedException {
    page.run(
        """
        const text = document.querySelector(arguments[0]).firstChild;
        getSelection().setBaseAndExtent(text, 0, text, arguments[1]);
        """,
        selector,
        start.length());
    for (int reports = 0; reports < 2; reports++) {
      String before = page.text("#lag .u-legend");
      Eventually.expect("a report", () -> !page.text("#lag .u-legend").equals(before));
    }
    assertEquals(start, page.run("return getSelection().getRangeAt(0).toString()"));
  }

  @Test
  void newlyHotQueriesAreListedApartThoughTheyDifferOnlyInTheMiddle() throws Exception {
    page.visit(cluster, "db-1");
    String padding = ", name".repeat(100);
    try (Session home = cluster.session("home-1")) {
      for (int call = 0; call < 40 * 20; call++) {
        home.read("SELECT name AS old" + call % 40 + " FROM hotels WHERE id = 7");
      }
      Eventually.expect(
          "both queries",
          () -> {
            for (String column : List.of("id", "stars")) {
              home.read(
                  "SELECT id AS fresh"
                      + padding
                      + ", "
                      + column
                      + padding
                      + " FROM hotels WHERE id = 7");
            }
            return page.text("#queries").split("AS fresh", -1).length == 3;
          });
    }
    page.await(
        "#queries",
        "AS fresh[^\\t]*\\t[\\d.,]+\\t[\\d,]+\\t[\\d.]+ ms\\t[\\d.]+ ms\\s+node [\\d.]+%");
    page.assertNothingIsClipped();
  }

  @Test
  void aBusyQueryIsShownAsTextWithItsCauseAndWithoutItsValues() throws Exception {
    page.visit(cluster, "db-1");
    try (Session home = cluster.session("home-1")) {
      home.write("CREATE TABLE login (name text PRIMARY KEY, visits int)");
      home.write("INSERT INTO login VALUES ('" + SECRET + "', 0)");
      Eventually.expect(
          "the query and what invalidates it",
          () -> {
            for (int i = 0; i < 10; i++) {
              home.write("UPDATE login SET visits = visits + 1");
              home.read(
                  "SELECT visits AS \"" + MARKUP + "\" FROM login WHERE name = '" + SECRET + "'");
              home.read(
                  "SELECT visits FROM login WHERE name = ? OR name = '" + SECRET + "'", SECRET);
            }
            String everything = cluster.get("db-1", "/v1/cluster").body();
            assertFalse(everything.contains(SECRET), everything);
            return page.text("#queries")
                .matches("(?s).*" + MARKUP + "[^\t]*invalidated by login.*");
          });
      assertEquals(0, page.count("#injected"));
    }
  }
}
