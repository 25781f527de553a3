package tidemark.drivers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.net.HttpCookie;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.ErrorPage;
import org.apache.tomcat.util.descriptor.web.FilterDef;
import org.apache.tomcat.util.descriptor.web.FilterMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;
import org.springframework.stereotype.Controller;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestAttribute;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.ResponseBody;
import org.springframework.web.context.support.GenericWebApplicationContext;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.DispatcherServlet;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;
import recipes.TidemarkTokens;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;

/** The Spring recipe in Spring MVC on Tomcat, writing at one site and reading at another. */
class SpringRecipeTest {
  private static final String WRITE = "update stock set n = n + 1 returning n";
  private static final String READ = "select n from stock where id = 1";

  @AutoClose private static final HttpClient HTTP = HttpClient.newHttpClient();
  @AutoClose private static HikariDataSource near;
  @AutoClose private static HikariDataSource far;
  private static Tomcat tomcat;
  private static volatile int written;

  /** Has a permit once the recipe is done with a request for an export. */
  private static final Semaphore FILTERED = new Semaphore(0);

  /** The browser's. */
  private final Map<String, String> cookies = new LinkedHashMap<>();

  @Controller
  public static class Shop {
    private final JdbcTemplate writes = new JdbcTemplate(new TokenDataSource(near));
    private final JdbcTemplate reads = new JdbcTemplate(new TokenDataSource(far));

    private void write() {
      written = writes.queryForObject(WRITE, Integer.class);
    }

    @RequestMapping("/read")
    @ResponseBody
    public String read() {
      return reads.queryForObject(READ, String.class);
    }

    @RequestMapping("/write/{ending}")
    public String writeAndEnd(@PathVariable("ending") String ending) {
      write();
      return switch (ending) {
        case "redirect" -> "redirect:/read";
        case "refuse" -> throw new ResponseStatusException(HttpStatus.PAYMENT_REQUIRED);
        case "fail" -> throw new IllegalStateException("as the test wants");
        default -> "forward:/page";
      };
    }

    /** As when a transaction commits after its method has answered. */
    @RequestMapping("/write/after-{answer}")
    public void answerAndWrite(@PathVariable("answer") String answer, HttpServletResponse response)
        throws IOException {
      switch (answer) {
        case "redirect" -> response.sendRedirect("/read");
        case "error" -> response.sendError(402);
        default -> {
          response.getWriter().print("a page");
          response.flushBuffer();
        }
      }
      write();
    }

    @RequestMapping("/later/{task}")
    @ResponseBody
    public Callable<String> later(
        @PathVariable("task") String task, @RequestAttribute("tidemark_token") UserToken token) {
      return () -> {
        if (task.equals("read")) {
          return askAs(token, far, READ);
        }
        written = Integer.parseInt(askAs(token, near, WRITE));
        if (task.equals("fail")) {
          throw new IllegalStateException("as the test wants");
        }
        return "a page";
      };
    }

    /** The built-in database takes no position, so a new token stands for one that covers it. */
    @RequestMapping("/covering")
    @ResponseBody
    public Callable<String> cover(HttpServletRequest request) {
      return () -> {
        try (UserToken token = UserToken.open(null)) {
          write();
          request.setAttribute("tidemark_token", token);
        }
        return "a page";
      };
    }

    private static String askAs(UserToken token, HikariDataSource pool, String sql)
        throws SQLException {
      try (Connection connection = new TokenDataSource(pool).getConnection(token)) {
        return new JdbcTemplate(new SingleConnectionDataSource(connection, true))
            .queryForObject(sql, String.class);
      }
    }

    @RequestMapping("/guarded")
    public ResponseEntity<String> redirectAndGoOn(HttpServletResponse response) throws IOException {
      response.sendRedirect("/read");
      return ResponseEntity.ok("members only");
    }

    @RequestMapping("/export/stream")
    public StreamingResponseBody stream(HttpServletResponse response) throws IOException {
      // Some versions of Spring take it this early themselves.
      OutputStream body = response.getOutputStream();
      return _ -> {
        awaitRelease();
        body.write("first,last".getBytes(StandardCharsets.UTF_8));
      };
    }

    @RequestMapping("/export/writer")
    public void writeLater(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      PrintWriter body = response.getWriter();
      body.print("first,");
      AsyncContext later = request.startAsync();
      later.start(
          () -> {
            awaitRelease();
            body.print("last");
            later.complete();
          });
    }

    @RequestMapping("/export/by-itself/{ending}")
    public void writeInATask(
        @PathVariable("ending") String ending,
        @RequestAttribute("tidemark_token") UserToken token,
        HttpServletRequest request,
        HttpServletResponse response) {
      AsyncContext later = request.startAsync();
      later.start(
          () -> {
            awaitRelease();
            try {
              written = Integer.parseInt(askAs(token, near, WRITE));
              switch (ending) {
                case "writer" -> later.getResponse().getWriter().append("a page").flush();
                case "stream" -> response.getOutputStream().write(new byte[100_000]);
                case "redirect" -> response.sendRedirect("/read");
                default -> response.setStatus(204);
              }
            } catch (IOException | SQLException e) {
              throw new IllegalStateException(e);
            }
            later.complete();
          });
    }

    @RequestMapping("/export/included")
    public void include(HttpServletRequest request, HttpServletResponse response)
        throws IOException, ServletException {
      response.getOutputStream().print("fir");
      request.getRequestDispatcher("/export/part").include(request, response);
      response.getOutputStream().print("last");
    }

    @RequestMapping("/export/part")
    public void part(HttpServletResponse response) throws IOException {
      response.getOutputStream().print("st,");
    }

    private static void awaitRelease() {
      FILTERED.acquireUninterruptibly();
    }

    @RequestMapping("/page")
    @ResponseBody
    public String page() {
      return "a page";
    }
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    Sites.prepare("create table stock (id int primary key, n int)");
    Sites.prepare("insert into stock values (1, 0)");
    near = Sites.pool(Sites.NEAR);
    far = Sites.pool(Sites.FAR);
    tomcat = new Tomcat();
    tomcat.setBaseDir(dir.toString());
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    Context context = tomcat.addContext("", null);
    GenericWebApplicationContext beans = new GenericWebApplicationContext();
    beans.registerBean(Shop.class, Shop::new);
    Tomcat.addServlet(context, "spring", new DispatcherServlet(beans)).setAsyncSupported(true);
    context.addServletMappingDecoded("/", "spring");
    ErrorPage errors = new ErrorPage();
    errors.setLocation("/page");
    context.addErrorPage(errors);
    FilterDef filter = new FilterDef();
    filter.setFilterName("tokens");
    filter.setAsyncSupported("true");
    TidemarkTokens recipe = new TidemarkTokens();
    filter.setFilter(
        (request, response, chain) -> {
          recipe.doFilter(request, response, chain);
          boolean isExport = ((HttpServletRequest) request).getRequestURI().startsWith("/export");
          FILTERED.release(isExport && request.isAsyncStarted() ? 1 : 0);
        });
    context.addFilterDef(filter);
    FilterMap everywhere = new FilterMap();
    everywhere.setFilterName("tokens");
    everywhere.addURLPatternDecoded("/*");
    // Spring Boot maps such a filter to these too.
    everywhere.setDispatcher("REQUEST");
    everywhere.setDispatcher("ASYNC");
    context.addFilterMap(everywhere);
    tomcat.start();
  }

  @AfterAll
  static void stop() throws LifecycleException {
    tomcat.stop();
    tomcat.destroy();
  }

  private HttpResponse<String> send(String path) throws Exception {
    return send("GET", path);
  }

  private HttpResponse<String> send(String method, String path) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort() + path);
    String header =
        cookies.entrySet().stream().map(Object::toString).collect(Collectors.joining("; "));
    return HTTP.send(
        HttpRequest.newBuilder(uri)
            .header("Cookie", header)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> receive(HttpResponse<String> response) {
    for (String header : response.headers().allValues("Set-Cookie")) {
      HttpCookie cookie = HttpCookie.parse(header).getFirst();
      cookies.compute(cookie.getName(), (_, _) -> cookie.hasExpired() ? null : cookie.getValue());
    }
    return response;
  }

  private void assertReadsItsWrite() throws Exception {
    assertEquals(Integer.toString(written), receive(send("/read")).body());
  }

  @ParameterizedTest
  @CsvSource({
    "plain, 200",
    "redirect, 302",
    "refuse, 402",
    "fail, 500",
    "after-redirect, 302",
    "after-error, 402",
    "after-body, 200"
  })
  void everyWayOutOfARequestSavesTheToken(String ending, int status) throws Exception {
    send("/read");
    HttpResponse<String> response = receive(send("/write/" + ending));
    assertEquals(status, response.statusCode());
    assertEquals(status == 302 ? "" : "a page", response.body());
    assertEquals(status == 302, response.headers().firstValue("Location").isPresent());
    assertEquals(1, cookies.size());
    assertReadsItsWrite();
  }

  @ParameterizedTest
  @CsvSource({"write, 200", "fail, 500"})
  void anAsynchronousEndpointHasTheTokenAndSavesIt(String task, int status) throws Exception {
    send("/read");
    assertEquals(status, receive(send("/later/" + task)).statusCode());
    assertEquals(1, cookies.size());
    assertEquals(Integer.toString(written), send("/later/read").body());
  }

  @ParameterizedTest
  @CsvSource({"writer, 200", "stream, 200", "redirect, 302", "nothing, 204"})
  void aTaskThatWritesTheResponseItselfHasTheTokenAndSavesIt(String ending, int status)
      throws Exception {
    assertEquals(status, receive(send("/export/by-itself/" + ending)).statusCode());
    assertEquals(1, cookies.size());
    assertReadsItsWrite();
  }

  @Test
  void aPostSeesAnotherVisitorsWrite() throws Exception {
    for (int i = 0; i < 3; i++) {
      send("/read");
      send("/write/plain");
      assertEquals(Integer.toString(written), send("POST", "/read").body());
    }
  }

  @ParameterizedTest
  @CsvSource({"tidemark_token_direct, 0/1", "tidemark_token, 1"})
  void aResponseDeletesNoCookieThatAnotherMayHaveSetAgain(String name, String value)
      throws Exception {
    cookies.put(name, value);
    receive(send("/covering"));
    assertEquals(value, cookies.remove(name));
    assertTrue(cookies.toString().matches("\\{tidemark_token_\\d+=\\d+}"), cookies::toString);
    assertReadsItsWrite();
  }

  @ParameterizedTest
  @CsvSource({"/read", "/page"})
  void aSlowerRequestTakesNoTokenAway(String slow) throws Exception {
    for (int i = 0; i < 5; i++) {
      HttpResponse<String> late = send(slow);
      receive(send("/write/plain"));
      receive(late);
      assertReadsItsWrite();
      assertTrue(cookies.size() <= 2, cookies.toString());
    }
  }

  @ParameterizedTest
  @CsvSource({"stream", "writer", "included"})
  void aBodyThatIsWrittenLaterArrivesWhole(String kind) throws Exception {
    assertEquals("first,last", send("/export/" + kind).body());
  }

  @Test
  void aRedirectEndsTheResponse() throws Exception {
    HttpResponse<String> response = send("/guarded");
    assertEquals("302 ", response.statusCode() + " " + response.body());
  }

  @Test
  void theCookiesOfABurstOfRequestsFailNoResponse() throws Exception {
    for (int token = 1; token <= 150; token++) {
      cookies.put("tidemark_token_" + token, Integer.toString(token));
    }
    assertEquals(200, receive(send("/write/plain")).statusCode());
    assertTrue(cookies.size() < 150);
    assertReadsItsWrite();
  }

  @Test
  void aCookieThatIsNoTokenIsIgnored() throws Exception {
    cookies.put("tidemark_token", "9".repeat(19));
    cookies.put("tidemark_token_1", "junk");
    assertEquals(200, send("/read").statusCode());
  }
}
