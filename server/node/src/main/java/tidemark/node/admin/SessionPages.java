package tidemark.node.admin;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.http.HttpRoute;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.frontend.postgres.OpenSessions;
import tidemark.net.Peer;
import tidemark.node.admin.SessionExchange.Answers;
import tidemark.node.admin.SessionExchange.Question;

/** The HTTP requests that list the sessions of a node's site, and end one. */
public final class SessionPages {
  private static final Pattern ID = Pattern.compile("(.+)/(\\d{1,10})");

  private final SessionExchange exchange;
  private final Supplier<List<Peer>> neighbours;
  private final Supplier<List<Peer>> homeNodes;

  public SessionPages(
      SessionExchange exchange, Supplier<List<Peer>> neighbours, Supplier<List<Peer>> homeNodes) {
    this.exchange = exchange;
    this.neighbours = neighbours;
    this.homeNodes = homeNodes;
  }

  /**
   * Their handlers are for the exchange's thread. Both are POSTs, which no read-only user may send.
   */
  public List<HttpRoute> routes() {
    return List.of(
        new HttpRoute("POST", "/v1/sessions/list", false, (_, respond) -> list(respond)),
        new HttpRoute("POST", "/v1/sessions/end", false, this::end));
  }

  private List<Peer> site() {
    List<Peer> nodes = new ArrayList<>(neighbours.get());
    nodes.add(exchange.self());
    return nodes;
  }

  private void list(Consumer<Response> respond) {
    exchange.ask(
        site(),
        Question.SESSIONS,
        0,
        caches ->
            exchange.ask(
                homeNodes.get(),
                Question.PROCESSES,
                0,
                home ->
                    respond.accept(
                        new Response(
                            200, "application/json", AdminJson.write(joined(caches, home))))));
  }

  private static SessionList joined(Answers caches, Answers home) {
    Map<UUID, Integer> pids = new HashMap<>();
    home.given()
        .values()
        .forEach(answer -> answer.processes().forEach(held -> pids.put(held.stream(), held.pid())));
    List<SessionList.Row> rows = new ArrayList<>();
    caches
        .given()
        .forEach(
            (node, answer) -> {
              for (OpenSessions.Facts each : answer.sessions()) {
                rows.add(
                    new SessionList.Row(
                        node + "/" + each.id(),
                        each.client(),
                        each.user(),
                        each.database(),
                        each.application(),
                        each.state(),
                        each.ageSeconds(),
                        pids.get(each.stream())));
              }
            });
    rows.sort(Comparator.comparing(SessionList.Row::id));
    Set<String> silent = new TreeSet<>(caches.silent());
    silent.addAll(home.silent());
    return new SessionList(rows, List.copyOf(silent));
  }

  private void end(HttpRoute.Request request, Consumer<Response> respond) {
    Matcher id = ID.matcher(new String(request.body(), StandardCharsets.UTF_8).strip());
    if (!id.matches() || Long.parseLong(id.group(2)) > Integer.MAX_VALUE) {
      respond.accept(
          Response.text(400, "name the session as the list does, as in eu-1/1073741825"));
      return;
    }
    String name = id.group(1);
    List<Peer> owner = site().stream().filter(node -> node.name().equals(name)).toList();
    if (owner.isEmpty()) {
      respond.accept(
          Response.text(
              404,
              "%s is not running beside %s: ask a node of the session's own site"
                  .formatted(name, exchange.self().name())));
      return;
    }
    exchange.ask(
        owner,
        Question.END,
        Integer.parseInt(id.group(2)),
        answers -> respond.accept(outcome(id.group(), answers.given().get(name))));
  }

  private static Response outcome(String id, SessionExchange.@Nullable Answer answer) {
    if (answer == null) {
      return Response.text(
          504, "the node of %s has not answered, and may yet end it".formatted(id));
    }
    return answer.hasEnded()
        ? Response.text(200, "Ended the session " + id)
        : Response.text(404, "there is no session " + id);
  }
}
