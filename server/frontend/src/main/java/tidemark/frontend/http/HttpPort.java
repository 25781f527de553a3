package tidemark.frontend.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.session.Parsers;
import tidemark.builtin.session.Sessions;
import tidemark.core.SqlException;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.frontend.security.Security;
import tidemark.origin.Backend;
import tidemark.session.base.Routing;

/** HTTP/1.1, or with security HTTPS, on each channel that it is given. All share one thread. */
public final class HttpPort extends ChannelInitializer<Channel> {
  static final String QUERY_PATH = "/v1/query";

  final Sessions sessions;
  final Clients clients;
  final @Nullable Security security;
  final HostNames names;
  @Nullable Routing routing;
  Parsers parsers = Parsers.INLINE;
  final List<HttpRoute> routes = new ArrayList<>();
  private Probes probes = new Probes();
  private BooleanSupplier passesThrough = () -> false;

  public HttpPort(
      Sessions sessions,
      Clients clients,
      @Nullable Security security,
      List<String> names,
      Backend backend,
      List<HttpRoute> moreRoutes) {
    this.sessions = sessions;
    this.clients = clients;
    this.security = security;
    this.names = new HostNames(names);
    routes.add(probe("/healthz", () -> Response.text(200, "ok")));
    routes.add(probe("/readyz", () -> readiness(backend)));
    routes.addAll(moreRoutes);
  }

  /** Lets it serve in front of PostgreSQL. Call it before the first connection. */
  public void routeWith(Routing given) {
    routing = given;
  }

  /** Moves the parsing of long texts off its thread. Call it before the first connection. */
  public void parseOn(Parsers given) {
    parsers = given;
  }

  /** Call it before the first connection. */
  public void countIn(Probes given) {
    probes = given;
  }

  /** A balancer that dropped every node while reads fall back would make that an outage. */
  public void stayReadyWhile(BooleanSupplier given) {
    passesThrough = given;
  }

  private static HttpRoute probe(String path, Supplier<Response> answer) {
    return new HttpRoute("GET", path, true, (request, respond) -> respond.accept(answer.get()));
  }

  private Response readiness(Backend backend) {
    if (probes.onProbe(System.nanoTime())
        && !clients.isDraining()
        && (security == null || security.users().isReadable())
        && (backend.isReady() || passesThrough.getAsBoolean())) {
      return backend.isCold()
          ? QueryJson.error(
              new SqlException("57P03", "the node is still warming, and a neighbour is ready"), 0)
          : Response.text(200, "ok");
    }
    String obstacle = backend.obstacle();
    String message = "the node cannot answer reads" + (obstacle == null ? "" : ". " + obstacle);
    return QueryJson.error(new SqlException("57P03", message), 0);
  }

  @Override
  protected void initChannel(Channel channel) {
    RequestReader reader = new RequestReader();
    HttpConnection connection = new HttpConnection(this, channel, reader);
    if (!connection.admit()) {
      Sockets.close(channel);
      return;
    }
    if (security != null) {
      channel.pipeline().addLast(security.newTlsHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new HttpServerCodec(), reader, connection);
  }
}
