package tidemark.node;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.frontend.http.HttpRoute;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.node.status.Gathered;
import tidemark.node.status.Overview;
import tidemark.node.status.StatusExchange;

/** The HTTP pages for operators. Only their figures are taken on the node's thread. */
final class Pages {
  private static final Logger LOG = LoggerFactory.getLogger(Pages.class);
  private static final int MAX_WAITING = 32;
  private static final String PLOTS = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final String SCRIPT = "text/javascript; charset=utf-8";
  private static final String STYLE = "text/css; charset=utf-8";

  private final Executor worker =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("pages").daemon().factory());
  private final Executor node;
  private final PrometheusMetrics metrics;
  private final StatusExchange status;

  Pages(Executor node, PrometheusMetrics metrics, StatusExchange status) {
    this.node = node;
    this.metrics = metrics;
    this.status = status;
  }

  List<HttpRoute> routes() {
    return List.of(
        get("/metrics", onNode((_, respond) -> metrics(respond))),
        get(
            "/v1/cluster",
            onNode(
                (_, respond) ->
                    status.gather(heard -> overview(() -> Overview.of(heard), respond)))),
        get("/v1/node", onNode((_, respond) -> ownOverview(status.own(), respond))),
        new HttpRoute("POST", "/v1/forget", false, onNode(this::forget)),
        file("/", "text/html; charset=utf-8", "page/index.html"),
        file("/status.js", SCRIPT, "page/status.js"),
        file("/cells.js", SCRIPT, "page/cells.js"),
        file("/plots.js", SCRIPT, "page/plots.js"),
        file("/redraw.js", SCRIPT, "page/redraw.js"),
        file("/waits.js", SCRIPT, "page/waits.js"),
        file("/status.css", STYLE, "page/status.css"),
        file("/uplot.js", SCRIPT, PLOTS + "uPlot.iife.min.js"),
        file("/uplot.css", STYLE, PLOTS + "uPlot.min.css"));
  }

  private HttpRoute.Handler onNode(HttpRoute.Handler handler) {
    return (request, respond) -> node.execute(() -> handler.handle(request, respond));
  }

  private void forget(HttpRoute.Request request, Consumer<Response> respond) {
    String node = request.query().getOrDefault("node", "");
    if (node.isEmpty()) {
      respond.accept(failure(400, "name the node, as in /v1/forget?node=eu-3"));
    } else {
      status.forget(
          node,
          outcome -> respond.accept(Response.text(outcome.httpStatus(), outcome.about(node))));
    }
  }

  private void metrics(Consumer<Response> respond) {
    List<PrometheusMetrics.Sample> samples = metrics.sample();
    render(respond, PrometheusMetrics.CONTENT_TYPE, () -> PrometheusMetrics.render(samples));
  }

  private void ownOverview(Gathered own, Consumer<Response> respond) {
    overview(() -> Overview.ofOneNode(own), respond);
  }

  private void overview(Supplier<Overview> overview, Consumer<Response> respond) {
    render(respond, "application/json", () -> overview.get().toJson());
  }

  private HttpRoute file(String path, String contentType, String resource) {
    return get(path, (_, respond) -> render(respond, contentType, () -> read(resource)));
  }

  private static byte[] read(String resource) throws IOException {
    try (InputStream in = Pages.class.getResourceAsStream(resource)) {
      return in.readAllBytes();
    }
  }

  private static HttpRoute get(String path, HttpRoute.Handler handler) {
    return new HttpRoute("GET", path, false, handler);
  }

  private void render(Consumer<Response> respond, String contentType, Callable<byte[]> body) {
    try {
      worker.execute(() -> respond.accept(response(contentType, body)));
    } catch (RejectedExecutionException _) {
      respond.accept(failure(503, "too many requests are waiting"));
    }
  }

  private static Response response(String contentType, Callable<byte[]> body) {
    try {
      return new Response(200, contentType, body.call());
    } catch (Exception e) {
      LOG.error("Could not put a page together", e);
      return failure(500, "the node's log has the cause");
    }
  }

  private static Response failure(int status, String message) {
    return new Response(status, "text/plain", message.getBytes(StandardCharsets.UTF_8));
  }
}
