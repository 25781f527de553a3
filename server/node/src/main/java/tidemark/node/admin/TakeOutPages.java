package tidemark.node.admin;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Promises;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.frontend.http.HttpRoute;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.node.admin.Orders.Kind;
import tidemark.node.admin.Orders.Subject;
import tidemark.origin.Backend;
import tidemark.postgres.catalog.TakingOut;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Origin;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Redaction;

/** The HTTP requests that take a table or a statement out of the sites, and put it back. */
public final class TakeOutPages {
  private static final Logger LOG = LoggerFactory.getLogger(TakeOutPages.class);
  private static final long LOOK_NANOS = 100 * Scheduler.MILLIS;
  private static final long PATIENCE_NANOS = 20 * Scheduler.SECONDS;

  /** The bound on staleness. No site answers by a catalog that was replaced longer ago. */
  private static final long SPREADING_NANOS = Promises.STALENESS_NANOS;

  private static final Pattern QUERY = Pattern.compile("(?is)[( ]*(select|with|values|table)\\b.*");

  private final Scheduler scheduler;
  private final OrderExchange exchange;
  private final Backend backend;

  public TakeOutPages(Scheduler scheduler, OrderExchange exchange, Backend backend) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    this.backend = backend;
  }

  /** Their handlers are for the scheduler's thread. The body of a POST is the name or the SQL. */
  public List<HttpRoute> routes() {
    List<HttpRoute> routes = new ArrayList<>();
    routes.add(
        new HttpRoute(
            "GET",
            "/v1/taken-out",
            false,
            (_, respond) ->
                respond.accept(
                    new Response(
                        200, "application/json", AdminJson.write(exchange.orders().standing())))));
    for (Kind kind : Kind.values()) {
      routes.add(
          new HttpRoute(
              "POST",
              "/v1/take-out/" + kind,
              false,
              (request, respond) -> takeOut(subjectOf(kind, request), respond)));
      routes.add(
          new HttpRoute(
              "POST",
              "/v1/put-back/" + kind,
              false,
              (request, respond) -> putBack(subjectOf(kind, request), respond)));
    }
    return routes;
  }

  private static Subject subjectOf(Kind kind, HttpRoute.Request request) {
    String text = new String(request.body(), StandardCharsets.UTF_8).strip();
    // A shape that has lost its middle may have lost a quote with it.
    boolean isShape =
        text.length() <= Redaction.MAX_SHAPE_CHARS && Redaction.GAP.matcher(text).find();
    return new Subject(kind, kind == Kind.TABLE || isShape ? text : Redaction.shapeOf(text));
  }

  private void takeOut(Subject subject, Consumer<Response> respond) {
    Catalog catalog = backend.catalogAt(0);
    String objection = catalog == null ? null : objectionTo(subject, catalog.origin());
    if (catalog == null) {
      respond.accept(Response.text(503, "this node has not heard from home yet: ask another"));
    } else if (objection != null) {
      respond.accept(Response.text(400, objection));
    } else {
      give(subject, /* isOut= */ true, respond);
    }
  }

  private @Nullable String objectionTo(Subject subject, @Nullable Origin origin) {
    String text = subject.text();
    Orders standing = exchange.orders().standing();
    if (origin == null) {
      return "only a cluster in front of PostgreSQL can take something out of its sites";
    } else if (standing.all().size() >= Orders.MAX_OUT && !subject.isIn(standing.takenOut())) {
      return "%d tables and statements are out already: put one back first"
          .formatted(Orders.MAX_OUT);
    } else if (subject.kind() == Kind.STATEMENT) {
      return QUERY.matcher(text).matches()
              && !text.endsWith("…")
              && !Lexemes.of(text, _ -> {}).has(";")
          ? null
          : "give one whole query, as the application sends it or as tidemark.queries shows it. Sites answer no other statement";
    } else if (subject.isTooWide()) {
      return "a table's pattern has at most %d characters and %d stars"
          .formatted(Orders.MAX_PATTERN_CHARS, Orders.MAX_WILDCARDS);
    }
    return TakingOut.namesAny(text, origin.definitions())
        ? null
        : "no table or view is named %s. Write it without quotes, and name a partition's root"
            .formatted(text);
  }

  private void putBack(Subject subject, Consumer<Response> respond) {
    if (subject.isIn(exchange.orders().takenOut())) {
      give(subject, /* isOut= */ false, respond);
    } else {
      respond.accept(
          Response.text(
              404, "that %s is not among those that are taken out".formatted(subject.kind())));
    }
  }

  private void give(Subject subject, boolean isOut, Consumer<Response> respond) {
    LOG.info(
        "An administrator {} the {} {}",
        isOut ? "takes out" : "puts back",
        subject.kind(),
        subject.text().replaceAll("\\p{Cc}", " "));
    exchange.give(subject, isOut, System.currentTimeMillis());
    new Confirmation(subject, isOut, respond).look();
  }

  /** Responds once an order binds every site. */
  private final class Confirmation {
    private final Subject subject;
    private final boolean isOut;
    private final Consumer<Response> respond;
    private final long startNanos = scheduler.nowNanos();

    Confirmation(Subject subject, boolean isOut, Consumer<Response> respond) {
      this.subject = subject;
      this.isOut = isOut;
      this.respond = respond;
    }

    void look() {
      backend.catalog(0, 0, 0, Reply.of(this::onCatalog, _ -> lookLater()));
    }

    private void onCatalog(Catalog fresh) {
      Origin origin = fresh.origin();
      if (origin == null || subject.isIn(origin.definitions().takenOut()) != isOut) {
        lookLater();
        return;
      }
      String done = (isOut ? "Taken out of every site: " : "Put back: ") + subject.text();
      scheduler.schedule(SPREADING_NANOS, () -> respond.accept(Response.text(200, done)));
    }

    private void lookLater() {
      if (scheduler.nowNanos() - startNanos < PATIENCE_NANOS) {
        scheduler.schedule(LOOK_NANOS, this::look);
      } else {
        respond.accept(
            Response.text(
                504,
                "home has not confirmed it. It acts once this node reaches a home that follows PostgreSQL, unless this node stops first"));
      }
    }
  }
}
