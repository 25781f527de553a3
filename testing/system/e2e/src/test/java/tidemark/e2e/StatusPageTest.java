package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import tidemark.core.Keys;
import tidemark.harness.Browser;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** The status page, in a real browser. */
class StatusPageTest {
  private static final String MARKUP = "<img src=x id=injected>";
  private static final String SECRET = "hunter2";

  private static DevCluster cluster;
  private static ChromeDriver browser;

  @BeforeAll
  static void openBrowser() throws Exception {
    browser = Browser.open();
    cluster = SharedCluster.get();
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void anyNodesPageShowsEverySiteAndWhichPartitionLags() throws Exception {
    for (String node : List.of("eu-2", "db-1")) {
      browser.get(cluster.url(node, "/").toString());
      Eventually.expect(
          "three sites", () -> count("#sites .partitions span") == 3 * Keys.PARTITIONS);
      assertEquals(4, count(".plot canvas"));
      assertEquals(cluster.nodes().size(), count("#nodes tr"));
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
              count("#sites [data-lag=stuck]") == 1
                  && count("#sites tr:first-child [data-lag=stuck][title^='partition 17:']") == 1);
    } finally {
      cluster.fault("heal");
    }
    Eventually.expect("no stuck partition", () -> count("#sites [data-lag=stuck]") == 0);
  }

  @Test
  void aBusyQueryIsShownAsTextWithItsCauseAndWithoutItsValues() throws Exception {
    browser.get(cluster.url("db-1", "/").toString());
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
            return text("#queries").matches("(?s).*" + MARKUP + "[^\n]*\t[^\n]*login.*");
          });
      assertEquals(0, count("#injected"));
    }
  }

  private static int count(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  private static String text(String selector) {
    return browser.findElement(By.cssSelector(selector)).getDomProperty("innerText");
  }
}
