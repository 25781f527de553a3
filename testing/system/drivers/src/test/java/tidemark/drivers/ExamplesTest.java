package tidemark.drivers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Cookie;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import tidemark.harness.Browser;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

/**
 * Runs what is in clients/examples/: the Node and Python recipes, with their drivers, and the page.
 */
class ExamplesTest {
  /** A page that is being replaced loses its elements while they are read. */
  private static final Predicate<Exception> IS_LOADING = WebDriverException.class::isInstance;

  @TempDir Path folder;

  @Test
  void theNodeExamplesTypeCheck() throws Exception {
    requireNode();
    assertEquals("", Programs.run(Sites.program("node_modules/.bin/tsc")).requireSuccess());
  }

  @Test
  void nodePostgresAndPostgresJsWork() throws Exception {
    requireNode();
    String output =
        Programs.run(Sites.program("node", "--test", "--test-reporter=tap", "node/tokens.test.js"))
            .requireSuccess();
    assertTrue(output.contains("# pass 12\n"), output);
  }

  @Test
  void psycopgWorks() throws Exception {
    String python = null;
    // A distribution's psycopg belongs to its own Python, which may not be the first on the PATH.
    for (String candidate : List.of("/usr/bin/python3", "python3")) {
      if (Programs.find(candidate).isPresent() || Files.isExecutable(Path.of(candidate))) {
        if (Programs.run(new ProcessBuilder(candidate, "-c", "import psycopg_pool")).exitCode()
            == 0) {
          python = candidate;
        }
      }
    }
    assumeTrue(python != null, "psycopg and psycopg_pool are not installed");
    String output =
        Programs.run(Sites.program(python, "-B", "-m", "unittest", "discover", "python"))
            .requireSuccess();
    assertTrue(output.contains("Ran 4 tests"), output);
  }

  @Test
  void aBookingMadeThroughOneSiteIsOnThePageAtAnother() throws Exception {
    requireNode();
    ChromeDriver browser = Browser.open();
    List<Process> servers = new ArrayList<>();
    try {
      Sites.prepare(Files.readString(Sites.EXAMPLES.resolve("booking/schema.sql")));
      String near = serve(Sites.cluster().node(Sites.NEAR).sqlPort(), servers);
      String far = serve(Sites.cluster().node(Sites.FAR).sqlPort(), servers);
      Eventually.expect(
          "the far site to cache the page",
          () -> {
            browser.get(far);
            return texts(browser, "footer").stream().anyMatch(text -> text.endsWith("node"));
          });
      assertEquals(List.of(), texts(browser, "#stays li"));

      String guest = "<b>Zoë</b> O'Neil";
      browser.get(near);
      browser.findElement(By.name("guest")).sendKeys(guest);
      // With its log stalled, the far site would show the old page for up to 2 s but for the token.
      Sites.cluster().fault("stall", "ap");
      browser.findElement(By.cssSelector("button[value='2']")).click();
      Eventually.despite(IS_LOADING, "the booking", () -> texts(browser, "#stays li").size() == 1);
      long token =
          browser.manage().getCookies().stream()
              .filter(cookie -> cookie.getName().startsWith("tidemark_token"))
              .mapToLong(cookie -> Long.parseLong(cookie.getValue()))
              .max()
              .orElseThrow();

      browser.get(far);
      assertEquals(List.of(guest + " at Harbour Lights, Bergen"), texts(browser, "#stays li"));
      assertEquals(List.of("4", "2", "1"), texts(browser, "td.free"));
      assertTrue(Long.parseLong(texts(browser, "#snapshot").getFirst()) >= token);

      // A token that the database never issued is dropped, and does not lock the visitor out.
      browser.manage().addCookie(new Cookie("tidemark_token", "999999999999999999"));
      browser.get(far);
      assertEquals(3, texts(browser, "td.free").size());
    } finally {
      browser.quit();
      servers.forEach(Process::destroy);
      Sites.cluster().fault("heal");
    }
  }

  @Test
  void thePageSurvivesItsNodeAndSaysWhatIsKnown() throws Exception {
    requireNode();
    ChromeDriver browser = Browser.open();
    List<Process> servers = new ArrayList<>();
    try (CommitCutter cutter = new CommitCutter(Sites.cluster().node(Sites.NEAR).sqlPort())) {
      Sites.prepare(Files.readString(Sites.EXAMPLES.resolve("booking/schema.sql")));
      String page = serve(cutter.port(), servers);
      browser.get(page + "?from=an-advert");
      String guest = "\"Zoë\" <i>";
      browser.findElement(By.name("guest")).sendKeys(guest + Keys.ENTER);
      browser.findElement(By.cssSelector("button[value='3']")).click();

      // The commit arrives, and the connection ends before its answer does.
      Eventually.despite(
          IS_LOADING, "the notice", () -> texts(browser, "[role=alert]").size() == 1);
      assertTrue(texts(browser, "[role=alert]").getFirst().contains("may have gone through"));
      assertEquals(1, texts(browser, "meta[name=viewport]").size());
      browser.findElement(By.tagName("button")).click();
      Eventually.despite(IS_LOADING, "the booking", () -> !texts(browser, "#stays li").isEmpty());
      assertEquals(List.of(guest + " at Cedar House, Nara"), texts(browser, "#stays li"));

      cutter.fallSilent();
      browser.get(page);
      assertTrue(texts(browser, "[role=alert]").getFirst().contains("cannot be reached"));
    } finally {
      browser.quit();
      servers.forEach(Process::destroy);
      Sites.prepare("DROP TABLE IF EXISTS inns; DROP TABLE IF EXISTS stays");
    }
  }

  @Test
  void aFormThatIsSentTwiceWithoutCookiesBooksOnce() throws Exception {
    requireNode();
    List<Process> servers = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient();
        Session session = Sites.cluster().session(Sites.NEAR)) {
      Sites.prepare(Files.readString(Sites.EXAMPLES.resolve("booking/schema.sql")));
      String page = serve(Sites.cluster().node(Sites.NEAR).sqlPort(), servers);
      String form = "inn=1&guest=Twice&stay=" + UUID.randomUUID();
      HttpRequest post =
          HttpRequest.newBuilder(URI.create(page)).POST(BodyPublishers.ofString(form)).build();
      assertEquals(303, http.send(post, BodyHandlers.discarding()).statusCode());
      assertEquals(303, http.send(post, BodyHandlers.discarding()).statusCode());
      session.write("SET tidemark.max_staleness = 0");
      assertEquals("1", session.read("SELECT count(*) FROM stays WHERE guest = 'Twice'"));
    } finally {
      servers.forEach(Process::destroy);
      Sites.prepare("DROP TABLE IF EXISTS inns; DROP TABLE IF EXISTS stays");
    }
  }

  /** Starts the page's server beside a node, and gives its address. */
  private String serve(int sqlPort, List<Process> servers) throws Exception {
    ProcessBuilder server = Sites.program("node", "booking/server.js", "0");
    server.environment().put("PGPORT", Integer.toString(sqlPort));
    Path output = folder.resolve("beside-" + sqlPort);
    servers.add(Programs.start(server, output));
    Eventually.expect("the page's server", () -> Files.readString(output).contains("\n"));
    return Files.readString(output).strip();
  }

  private static List<String> texts(ChromeDriver browser, String selector) {
    return browser.findElements(By.cssSelector(selector)).stream()
        .map(WebElement::getText)
        .toList();
  }

  private static void requireNode() {
    assumeTrue(
        Programs.find("node").isPresent()
            && Files.isDirectory(Sites.EXAMPLES.resolve("node_modules")),
        "needs Node.js, and `npm ci` in clients/examples/");
  }
}
