package tidemark.frontend.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.builtin.session.Identity;
import tidemark.builtin.session.LoopSharing;
import tidemark.builtin.session.ParserTask;
import tidemark.builtin.session.Parsers;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.clients.Client;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.frontend.http.RequestReader.Received;
import tidemark.frontend.security.Security;
import tidemark.frontend.security.Users;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.session.Logins;
import tidemark.session.base.ClientSession;
import tidemark.session.base.Routing;
import tidemark.session.requests.LoopShare;
import tidemark.session.requests.Turn;
import tidemark.session.uplink.Uplink;

/** Answers one connection's requests, one at a time and in order. */
final class HttpConnection extends ChannelInboundHandlerAdapter implements Client {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final long IDLE_SECONDS = 60;

  /** A body earns the time that it takes at this rate. */
  private static final long SLOWEST_BYTES_PER_SECOND = 3 << 10;

  private static final int REQUEST_OVERHEAD_BYTES = 1024;
  private static final long MODE_LOOK_MILLIS = 50;
  private static final int MODE_LOOKS = 60;
  private static final Identity ANYONE = new Identity("tidemark", true, 0);

  private final HttpPort port;
  private final Channel channel;
  private final RequestReader reader;
  private final ArrayDeque<Object> waiting = new ArrayDeque<>();

  /** The reading of a long body. */
  private @Nullable ParserTask<HttpQuery.Asked> reading;

  private Clients.@Nullable Account account;
  private long waitingBytes;
  private @Nullable Received current;
  private @Nullable HttpQuery query;

  /** The last that PostgreSQL took. Later requests with it go on as an open session would. */
  private @Nullable BasicLogin lastLogin;

  /** If so it gets one answer, and runs no query. */
  private boolean isBeyondLimit;

  private boolean advancing;
  private boolean closing;

  /** Checks for idleness since a request last began or was answered. */
  private int quietChecks;

  private long checkedRequests;
  private int responseBytes;

  HttpConnection(HttpPort port, Channel channel, RequestReader reader) {
    this.port = port;
    this.channel = channel;
    this.reader = reader;
  }

  /** Gives false if the node has no room for the connection. */
  boolean admit() {
    isBeyondLimit = port.clients.isFull();
    Clients.Account admitted = port.clients.admitBriefly(this);
    if (admitted == null) {
      return false;
    }
    account = admitted;
    Future<?> idleCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::closeIfIdle, 0, IDLE_SECONDS, TimeUnit.SECONDS);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              idleCheck.cancel(false);
              admitted.close();
            });
    return true;
  }

  private void closeIfIdle() {
    if (current != null || checkedRequests != reader.begunRequests()) {
      quietChecks = 0;
      checkedRequests = reader.begunRequests();
    }
    int movingBytes = reader.bodyBytes() + (Clients.unsentBytes(channel) > 0 ? responseBytes : 0);
    if (IDLE_SECONDS * quietChecks++ > movingBytes / SLOWEST_BYTES_PER_SECOND) {
      Sockets.close(channel);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!closing) {
      waiting.add(message);
      waitingBytes += sizeOf(message);
    }
  }

  private static long sizeOf(Object message) {
    return REQUEST_OVERHEAD_BYTES + (message instanceof Received next ? next.body().length : 0L);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    advance();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    if (reading != null) {
      reading.drop();
    }
    if (query != null) {
      query.abandon();
      query = null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Lost {}", this, cause);
    Sockets.close(channel);
  }

  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    while (!closing && current == null && channel.isWritable() && !waiting.isEmpty()) {
      Object next = waiting.remove();
      waitingBytes -= sizeOf(next);
      if (next instanceof Received request) {
        current = request;
        guarded(() -> dispatch(request));
      } else {
        Sockets.send(
            channel,
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
    advancing = false;
    channel.config().setAutoRead(closing || waiting.isEmpty());
    long held = waitingBytes + reader.heldBytes() + Clients.unsentBytes(channel);
    held += query == null ? 0 : query.heldBytes();
    Objects.requireNonNull(account).hold(held + (current == null ? 0 : sizeOf(current)));
  }

  private void guarded(Runnable work) {
    try {
      work.run();
    } catch (SqlException error) {
      query = null;
      respond(QueryJson.error(error, 0));
    } catch (RuntimeException bug) {
      LOG.error("Closing {} after an internal error", this, bug);
      Sockets.close(channel);
    }
  }

  private void dispatch(Received request) {
    if (request.refusal() != null) {
      respond(request.refusal());
      return;
    }
    QueryStringDecoder url = decodeUrl(request.head());
    String verb = request.head().method().name();
    String method = verb.equals("HEAD") ? "GET" : verb;
    if (!method.equals("GET")) {
      requireSameOrigin(request.head().headers());
    }
    if (url.path().equals(HttpPort.QUERY_PATH) && method.equals("POST")) {
      if (isBeyondLimit) {
        throw port.clients.tooMany();
      }
      chooseDatabase(request, MODE_LOOKS);
      return;
    }
    boolean pathExists = url.path().equals(HttpPort.QUERY_PATH);
    for (HttpRoute route : port.routes) {
      pathExists |= route.path().equals(url.path());
      if (route.path().equals(url.path()) && route.method().equals(method)) {
        if (route.open()) {
          serve(route, url, request, ANYONE);
        } else {
          authenticate(request.head(), identity -> serve(route, url, request, identity));
        }
        return;
      }
    }
    String problem = pathExists ? "this path does not take " + method : "no such path";
    respond(
        QueryJson.error(
            pathExists ? 405 : 404, new SqlException(SqlState.PROTOCOL_VIOLATION, problem), 0));
  }

  /** A cache that cannot join the log has only a gateway's word for it. */
  private static @Nullable String databaseOf(Routing routing) {
    String told = routing.uplink.bearings().database();
    return told.isEmpty() ? routing.database() : told;
  }

  /** A node that has only just started does not know whose users may log in, and so waits. */
  private void chooseDatabase(Received request, int looksLeft) {
    Routing routing = port.routing;
    String database = routing == null ? null : databaseOf(routing);
    if (routing == null || routing.mode() == Uplink.Mode.BUILT_IN) {
      authenticate(
          request.head(),
          identity -> read(request, port.sessions, asked -> startQuery(identity, asked)));
    } else if (database != null) {
      if (port.security != null) {
        port.security.users().admit(null, channel, Objects.requireNonNull(account)::evict);
      }
      startRoutedQuery(routing, database, request);
    } else if (looksLeft == 0) {
      throw new SqlException(
          SqlState.OVERLOADED, "the statement was not run: this node has not heard from home yet");
    } else {
      Runnable again = () -> resume(() -> chooseDatabase(request, looksLeft - 1));
      var _ = channel.eventLoop().schedule(again, MODE_LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private static QueryStringDecoder decodeUrl(HttpRequest head) {
    try {
      QueryStringDecoder url = new QueryStringDecoder(head.uri());
      url.path();
      url.parameters();
      return url;
    } catch (IllegalArgumentException badEscape) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed URL");
    }
  }

  /** Otherwise any web page could make its visitor's browser write to a node that it can reach. */
  private static void requireSameOrigin(HttpHeaders headers) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.endsWith("://" + headers.get(HttpHeaderNames.HOST))) {
      throw new SqlException("42501", "requests from other sites' pages are refused");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void authenticate(HttpRequest head, Consumer<Identity> then) {
    Security security = port.security;
    if (security == null) {
      // With TLS a browser checks the name itself, and a strange page has no password.
      port.names.require(head.headers().get(HttpHeaderNames.HOST));
      then.accept(ANYONE);
      return;
    }
    BasicLogin login = BasicLogin.parse(head.headers().get(HttpHeaderNames.AUTHORIZATION));
    security
        .logIn(login.user(), login.password())
        .whenComplete(
            (accepted, failure) ->
                later(
                    () -> {
                      if (failure != null) {
                        Throwable cause =
                            failure instanceof CompletionException ? failure.getCause() : failure;
                        throw cause instanceof SqlException refusal
                            ? refusal
                            : Users.wrongPassword(login.user());
                      }
                      security
                          .users()
                          .admit(accepted, channel, Objects.requireNonNull(account)::evict);
                      then.accept(new Identity(login.user(), accepted.mayWrite(), 0));
                    }));
  }

  private void serve(HttpRoute route, QueryStringDecoder url, Received request, Identity identity) {
    if (!identity.mayWrite() && !route.method().equals("GET")) {
      throw new SqlException("42501", "permission denied: the user is read-only");
    }
    Map<String, String> parameters = new HashMap<>();
    url.parameters().forEach((name, values) -> parameters.put(name, values.getFirst()));
    route
        .handler()
        .handle(
            new HttpRoute.Request(parameters, request.body()),
            response -> later(() -> respond(response)));
  }

  /** A long body is read on a parser's thread. */
  private void read(Received request, LoopShare loop, Consumer<HttpQuery.Asked> then) {
    byte[] body = request.body();
    if (body.length < Parsers.LEAST_BYTES) {
      then.accept(HttpQuery.Asked.read(body, loop.texts));
      return;
    }
    Runnable takeBack =
        () -> {
          ParserTask<HttpQuery.Asked> done = Objects.requireNonNull(reading);
          reading = null;
          then.accept(done.get());
        };
    reading =
        new ParserTask<>(
            sharing(),
            port.sessions::nowNanos,
            body.length,
            () -> HttpQuery.Asked.read(body, null),
            () -> later(takeBack));
  }

  private LoopSharing sharing() {
    return new LoopSharing(this::yieldTurn, port.parsers, channel.eventLoop());
  }

  private void startQuery(Identity identity, HttpQuery.Asked asked) {
    startQuery(
        port.sessions.open(identity, asked.settings(), () -> true, this::wake, sharing()), asked);
  }

  private void startRoutedQuery(Routing routing, String database, Received request) {
    HttpHeaders headers = request.head().headers();
    if (port.security == null) {
      port.names.require(headers.get(HttpHeaderNames.HOST));
    }
    BasicLogin login = BasicLogin.parse(headers.get(HttpHeaderNames.AUTHORIZATION));
    read(request, routing, asked -> logIn(routing, database, login, asked));
  }

  private void logIn(Routing routing, String database, BasicLogin login, HttpQuery.Asked asked) {
    Map<String, String> parameters = new HashMap<>(asked.settings());
    parameters.put("client_encoding", "UTF8");
    long startNanos = routing.nowNanos();
    Logins.openForQuery(
        routing,
        new PostgresLogin(login.user(), database, login.password(), parameters),
        login.equals(lastLogin),
        asked.inText(),
        this::wake,
        Reply.of(
            session -> {
              lastLogin = login;
              session.countWait(routing.nowNanos() - startNanos);
              guarded(() -> startQuery(session, asked));
              advance();
            },
            refusal -> later(() -> respond(QueryJson.error(refusal, 0)))));
  }

  private void startQuery(ClientSession<?> session, HttpQuery.Asked asked) {
    query = new HttpQuery(session, asked, new Turn(port.sessions::nowNanos), this::yieldTurn);
    if (closing) {
      session.close();
    } else {
      continueQuery();
    }
  }

  private void wake() {
    later(this::continueQuery);
  }

  private void continueQuery() {
    Response response = query == null ? null : query.proceed();
    if (response != null) {
      query = null;
      respond(response);
    }
  }

  /** Unlike a plain task, a timer lets the loop poll its sockets first. */
  private void yieldTurn() {
    var _ =
        channel.eventLoop().schedule(() -> resume(this::continueQuery), 0, TimeUnit.NANOSECONDS);
  }

  /** Goes on with the current request, on the event loop, once the caller has returned. */
  private void later(Runnable work) {
    channel.eventLoop().execute(() -> resume(work));
  }

  private void resume(Runnable work) {
    if (!closing) {
      guarded(work);
      advance();
    }
  }

  private void respond(Response response) {
    Received request = Objects.requireNonNull(current);
    current = null;
    quietChecks = 0;
    responseBytes = response.body().length;
    closing =
        request.refusal() != null
            || isBeyondLimit
            || !HttpUtil.isKeepAlive(request.head())
            || port.clients.isDraining();
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.CONNECTION, closing ? "close" : "keep-alive");
    if (response.status() == HttpResponseStatus.UNAUTHORIZED.code()) {
      message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, BasicLogin.CHALLENGE);
    }
    if (closing) {
      Sockets.closeAfter(channel, message, 1000L * responseBytes / SLOWEST_BYTES_PER_SECOND);
    } else {
      Sockets.send(channel, message);
    }
  }

  /** A request that comes within a moment is still answered, and told to close. */
  @Override
  public void closeWhenIdle() {
    Runnable closeUnlessBusy =
        () -> {
          if (current == null && !closing) {
            closing = true;
            Sockets.closeAfter(channel, null);
          }
        };
    var _ = channel.eventLoop().schedule(closeUnlessBusy, 500, TimeUnit.MILLISECONDS);
  }

  @Override
  public void evict(SqlException reason) {
    closing = true;
    Sockets.close(channel);
  }

  @Override
  public String toString() {
    return "the HTTP connection from " + channel.remoteAddress();
  }
}
