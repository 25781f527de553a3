package tidemark.pgclient.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.passwords.Authentication;
import tidemark.pgclient.passwords.ConnectionLimit;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.Tls;

/** Opens connections, to the first of the URL's hosts that is the primary. */
public final class Dialler {
  private static final Logger LOG = LoggerFactory.getLogger(Dialler.class);
  private static final long LOGIN_NANOS = 10 * Scheduler.SECONDS;
  private static final long RECANCEL_NANOS = 100 * Scheduler.MILLIS;
  private static final int SSL_REQUEST = 80877103;
  private static final int PROTOCOL = 3 << 16;

  /** How a connection's TLS was set up, if it has any. */
  private static final AttributeKey<Function<Channel, SslHandler>> TLS =
      AttributeKey.valueOf("tls");

  private static final AttributeKey<PostgresUrl.Host> HOST = AttributeKey.valueOf("host");

  private final GatewayThread scheduler;
  private final PostgresUrl url;
  private final Tls tls;
  private final boolean requiresPassword;
  private final boolean wantsStandby;

  /** For what would hold up the pool's thread: name look-ups, files and password hashes. */
  private final Executor slowWork;

  /** Where the last attempt succeeded, and so where the next starts. */
  private int firstHost;

  /**
   * @param requiresPassword whether to refuse a login that PostgreSQL would take on trust. It only
   *     sees this node's address, so that would let in anyone who can reach a site.
   */
  public Dialler(GatewayThread scheduler, PostgresUrl url, boolean requiresPassword) {
    this(scheduler, url, requiresPassword, false);
  }

  /** For a site's standby, and for logins that the primary has taken already. */
  public static Dialler ofStandby(GatewayThread scheduler, PostgresUrl url) {
    return new Dialler(scheduler, url, false, true);
  }

  private Dialler(
      GatewayThread scheduler, PostgresUrl url, boolean requiresPassword, boolean wantsStandby) {
    this.wantsStandby = wantsStandby;
    this.scheduler = scheduler;
    this.url = url;
    this.requiresPassword = requiresPassword;
    tls = new Tls(url.parameters());
    slowWork = task -> url.machine().start("pool-dialler", task);
  }

  public void dial(PostgresLogin login, Reply<ServerConnection> reply) {
    dial(login, _ -> {}, reply);
  }

  /** With start-up parameters besides the login's own. */
  public void dialWith(
      PostgresLogin login,
      Map<String, String> more,
      Consumer<Authentication> onExchange,
      Reply<ServerConnection> reply) {
    new Attempt(login, more, firstHost, url.hosts().size() - 1, onExchange, reply).start();
  }

  /** Also gives the exchange of passwords as it begins, which tells how far a failure got. */
  public void dial(
      PostgresLogin login, Consumer<Authentication> onExchange, Reply<ServerConnection> reply) {
    dialWith(login, Map.of(), onExchange, reply);
  }

  public boolean hasStandbys() {
    return url.hosts().size() > 1;
  }

  /** Says whether no standby had taken over from a connection's server by now. */
  public void confirmPrimary(ServerConnection connection, Consumer<Boolean> then) {

    var _ =
        url.primaryChoice()
            .confirm(connection.channel.attr(HOST).get())
            .thenAccept(isPrimary -> scheduler.execute(() -> then.accept(isPrimary)));
  }

  /** Says whether a new connection may be used, now that its server is known. */
  public boolean identify(ServerConnection connection, String server) {
    return url.primaryChoice()
        .connections
        .identify(connection.channel, server, scheduler.nowNanos());
  }

  /** Asks PostgreSQL to cancel what a connection is running, and says when it has or cannot. */
  public void cancel(ServerConnection target, Runnable then) {
    scheduler
        .connect(target.channel.remoteAddress())
        .addListener(
            (ChannelFuture connected) -> {
              Channel channel = connected.channel();
              channel.closeFuture().addListener(_ -> scheduler.guarded(then));
              ServerConnection.closeSoon(scheduler, channel);
              scheduler.guarded(() -> new Cancellation(target, channel).start());
            });
  }

  /** For a closing connection that can commit nothing. PostgreSQL ignores some such requests. */
  public void cancelUntilClosed(ServerConnection target) {
    if (target.channel.isOpen()) {
      cancel(target, () -> scheduler.schedule(RECANCEL_NANOS, () -> cancelUntilClosed(target)));
    }
  }

  private static String plainly(@Nullable Throwable failure) {
    String message = failure == null ? "it did not answer" : String.valueOf(failure.getMessage());
    return message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }

  private static FramedMessage untyped(Consumer<ByteWriter> body) {
    byte[] typed = FramedMessage.of('?', body).bytes();
    return new FramedMessage('?', Arrays.copyOfRange(typed, 1, typed.length), true, true);
  }

  private static FramedMessage sslRequest() {
    return untyped(out -> out.bigEndian(SSL_REQUEST, Integer.BYTES));
  }

  /**
   * Its key lets anyone cancel the connection's statements, so it has TLS if the connection has.
   * PostgreSQL does not answer it, and may reset its connection.
   */
  private static final class Cancellation extends ChannelInboundHandlerAdapter {
    private final ServerConnection target;
    private final Channel channel;
    private final @Nullable Function<Channel, SslHandler> targetsTls;

    Cancellation(ServerConnection target, Channel channel) {
      this.target = target;
      this.channel = channel;
      targetsTls = target.channel.attr(TLS).get();
    }

    void start() {
      channel.pipeline().addLast(this);
      send(targetsTls == null ? target.cancelRequest() : sslRequest().bytes());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
      ByteBuf answer = (ByteBuf) read;
      boolean agrees = answer.readableBytes() == 1 && answer.readByte() == 'S';
      answer.release();
      if (agrees && targetsTls != null && channel.pipeline().get(SslHandler.class) == null) {
        channel.pipeline().addFirst(targetsTls.apply(channel));
        send(target.cancelRequest());
      } else {
        var _ = context.close();
      }
    }

    private void send(byte[] bytes) {
      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  /** One login at one host. */
  private final class Attempt implements ServerConnection.Listener {
    private final PostgresLogin login;
    private final Map<String, String> more;
    private final int hostIndex;
    private final PostgresUrl.Host host;
    private final int hostsLeft;
    private final Consumer<Authentication> onExchange;
    private final Reply<ServerConnection> reply;
    private @Nullable ServerConnection connection;
    private @Nullable Authentication authentication;
    private boolean isOver;
    private boolean isSecure;
    private boolean hasHeardRequest;

    /** Set if this is the second try at its host, with TLS if the first had none or the reverse. */
    private @Nullable SqlException firstRefusal;

    Attempt(
        PostgresLogin login,
        Map<String, String> more,
        int hostIndex,
        int hostsLeft,
        Consumer<Authentication> onExchange,
        Reply<ServerConnection> reply) {
      this.onExchange = onExchange;
      this.login = login;
      this.more = more;
      this.hostIndex = hostIndex;
      this.hostsLeft = hostsLeft;
      this.reply = reply;
      host = url.hosts().get(hostIndex);
    }

    void start() {
      if (!url.primaryChoice().allows(host)) {
        tryNextHost(unreachable("it is not the primary of the latest timeline"));
        return;
      }
      scheduler.schedule(LOGIN_NANOS, () -> tryNextHost(unreachable("it did not answer")));
      slowly(
          () -> new InetSocketAddress(scheduler.resolve(host.name()), host.port()),
          address ->
              scheduler
                  .connect(address)
                  .addListener((ChannelFuture done) -> scheduler.guarded(() -> onConnect(done))));
    }

    private <T> void slowly(Callable<T> work, Consumer<T> then) {
      slowWork.execute(
          () -> {
            try {
              T result = work.call();
              scheduler.execute(() -> then.accept(result));
            } catch (SqlException refusal) {
              scheduler.execute(() -> fail(refusal));
            } catch (Exception problem) {
              scheduler.execute(() -> tryNextHost(unreachable(problem.toString())));
            }
          });
    }

    private void onConnect(ChannelFuture connected) {
      Channel channel = connected.channel();
      if (!connected.isSuccess() || isOver) {
        // One for which no file could be opened has no event loop to close it.
        if (channel.isRegistered()) {
          var _ = channel.close();
        }
        tryNextHost(unreachable(plainly(connected.cause())));
        return;
      }
      ServerConnection opened = new ServerConnection(scheduler, channel, login, this);
      connection = opened;
      opened.startedWith = more;
      channel.attr(HOST).set(host);
      url.primaryChoice()
          .connections
          .enter(
              channel,
              host,
              () -> {
                var _ = channel.close();
              });
      channel.closeFuture().addListener(_ -> url.primaryChoice().connections.leave(channel));
      if (tls.isTriedFirst() == (firstRefusal == null)) {
        opened.awaitByte(answer -> onTlsAnswer(opened, answer));
        opened.sendNow(sslRequest());
      } else {
        startUp(opened, null);
      }
    }

    private void onTlsAnswer(ServerConnection opened, int answer) {
      if (answer == 'S') {
        slowly(() -> tls.contextFor(host), context -> shakeHands(opened, context));
      } else if (answer == 'N' && tls.isOptional()) {
        startUp(opened, null);
      } else {
        tryNextHost(unreachable("it does not take TLS"));
      }
    }

    private void shakeHands(ServerConnection opened, SslContext context) {
      Function<Channel, SslHandler> secure =
          channel -> context.newHandler(channel.alloc(), host.name(), host.port());
      opened.channel.attr(TLS).set(secure);
      SslHandler handler = secure.apply(opened.channel);
      opened.channel.pipeline().addFirst(handler);
      handler
          .handshakeFuture()
          .addListener(
              done -> {
                if (done.isSuccess()) {
                  var shown = handler.engine().getSession().getPeerCertificates()[0];
                  scheduler.guarded(() -> startUp(opened, (X509Certificate) shown));
                } else {
                  scheduler.guarded(() -> tryNextHost(unreachable(done.cause().toString())));
                }
              });
    }

    private void startUp(ServerConnection opened, @Nullable X509Certificate certificate) {
      isSecure = certificate != null;
      String binding = url.parameters().getOrDefault("channel_binding", "prefer");
      authentication = new Authentication(login, certificate, binding);
      onExchange.accept(authentication);
      Map<String, String> parameters = new LinkedHashMap<>(login.parameters());
      parameters.putAll(more);
      parameters.put("user", login.user());
      parameters.put("database", login.database());
      opened.sendNow(
          untyped(
              out -> {
                out.bigEndian(PROTOCOL, Integer.BYTES);
                parameters.forEach(
                    (name, value) ->
                        FramedMessage.put(
                            FramedMessage.put(out, FramedMessage.fromText(name)),
                            FramedMessage.fromText(value)));
                out.int8(0);
              }));
    }

    @Override
    public void onMessage(FramedMessage message) {
      ServerConnection opened = Objects.requireNonNull(connection);
      switch (message.type()) {
        case 'R' -> authenticate(opened, message);
        case 'S', 'K' -> opened.learn(message);
        case 'E' -> {
          if (message.field('C').equals("57P03")) {
            tryNextHost(message.asError());
          } else if (message.field('C').equals("28000") && !hasHeardRequest) {
            onNotAdmitted(message.asError());
          } else {
            if (authentication != null) {
              authentication.hasMetTrigger = opened.pid() != 0;
              authentication.limitMet = ConnectionLimit.behind(message, login);
            }
            fail(message.asError());
          }
        }
        case 'Z' -> onReady(opened);
        default -> {}
      }
    }

    /** The rules of {@code pg_hba.conf} may differ with TLS and without. No password was sent. */
    private void onNotAdmitted(SqlException refusal) {
      if (firstRefusal != null) {
        fail(firstRefusal);
      } else if (!tls.isOptional() || isSecure != tls.isTriedFirst()) {
        fail(refusal);
      } else if (giveUp()) {
        Attempt second = new Attempt(login, more, hostIndex, hostsLeft, onExchange, reply);
        second.firstRefusal = refusal;
        second.start();
      }
    }

    private void authenticate(ServerConnection opened, FramedMessage request) {
      hasHeardRequest = true;
      Authentication exchange = Objects.requireNonNull(authentication);
      opened.pause();
      slowly(
          () -> Optional.ofNullable(exchange.answer(request)),
          answer -> {
            answer.ifPresent(opened::sendNow);
            if (request.body().getInt() == Authentication.OK) {
              admit(exchange);
            }
            opened.resume();
          });
    }

    private void admit(Authentication passed) {
      if (requiresPassword && !passed.wasAskedForPassword()) {
        fail(
            new SqlException(
                "28000",
                "PostgreSQL asks no password of \"%s\" from Tidemark's address: see its pg_hba.conf"
                    .formatted(login.user())));
      } else {
        passed.hasPassed = true;
      }
    }

    private void onReady(ServerConnection opened) {
      if ("on".equals(opened.reported.get("in_hot_standby")) != wantsStandby) {
        tryNextHost(unreachable(wantsStandby ? "it is no standby" : "it is a standby"));
      } else if (!Objects.requireNonNull(authentication).hasPassed) {
        tryNextHost(unreachable("it skipped the authentication"));
      } else if (!opened.channel.isOpen()) {
        onClosed();
      } else if (!isOver) {
        // However it is closed, even by a kill. A FIN would wait behind what PostgreSQL has not
        // read.
        opened.channel.config().setOption(ChannelOption.SO_LINGER, 0);
        scheduler.offload(opened.channel, () -> onOffloaded(opened));
      }
    }

    private void onOffloaded(ServerConnection opened) {
      if (!opened.channel.isOpen()) {
        onClosed();
      } else if (!isOver) {
        isOver = true;
        firstHost = hostIndex;
        reply.succeed(opened);
      }
    }

    @Override
    public void onClosed() {
      tryNextHost(unreachable("it closed the connection"));
    }

    private SqlException unreachable(String cause) {
      return new SqlException("57P03", "cannot use PostgreSQL at " + host + ": " + cause);
    }

    private void tryNextHost(SqlException cause) {
      if (hostsLeft == 0) {
        String objection = url.primaryChoice().objection();
        fail(
            objection == null
                ? cause
                : new SqlException(cause.state(), cause.getMessage() + ". " + objection));
      } else if (giveUp()) {
        new Attempt(
                login, more, (hostIndex + 1) % url.hosts().size(), hostsLeft - 1, onExchange, reply)
            .start();
      }
    }

    private void fail(SqlException cause) {
      if (giveUp()) {
        LOG.debug("No connection for {}: {}", login, cause.getMessage());
        reply.fail(cause);
      }
    }

    private boolean giveUp() {
      boolean wasUnderWay = !isOver;
      isOver = true;
      if (wasUnderWay && connection != null) {
        connection.close(() -> {});
      }
      return wasUnderWay;
    }
  }
}
