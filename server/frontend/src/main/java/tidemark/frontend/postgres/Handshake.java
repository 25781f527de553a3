package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.builtin.session.Identity;
import tidemark.builtin.session.LoopSharing;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TextFormat;
import tidemark.frontend.clients.Client;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.security.Login;
import tidemark.frontend.security.ScramExchange;
import tidemark.frontend.security.Security;
import tidemark.frontend.security.Users;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.session.Logins;
import tidemark.session.Router;
import tidemark.session.base.ClientSession;
import tidemark.session.base.SiteSessions.Signal;
import tidemark.session.uplink.Uplink;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Output;

/**
 * Takes a connection up to its first ReadyForQuery, and then makes way for a {@link Connection}.
 *
 * <pre>
 * [SSLRequest -> S, TLS | N]  StartupMessage  [-> AuthenticationSASL, two rounds of SCRAM]
 * [SSLRequest -> S, TLS | N]  CancelRequest
 * </pre>
 *
 * <p>A client may also start with TLS itself. In front of PostgreSQL, SCRAM takes the role's
 * verifier. Where home cannot read that, it asks for the password, which only PostgreSQL can check.
 */
final class Handshake extends ByteToMessageDecoder implements Client {
  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);

  private static final int MAX_MESSAGE_BYTES = 10_000;

  /** As in PostgreSQL, which allows for long tokens. */
  private static final int MAX_PASSWORD_BYTES = 65_535;

  private static final int MAX_EARLY_BYTES = 64 << 10;
  private static final long TIME_LIMIT_MILLIS = 10_000;
  private static final long MODE_LOOK_MILLIS = 50;
  private static final int MODE_LOOKS = 60;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final int TLS_HANDSHAKE = 22;
  private static final int CLEAR_PASSWORD = 3;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  private final SqlPort port;
  private final Channel channel;
  private final Clients.@Nullable Account account;
  private final Future<?> deadline;
  private final Output out = new Output(128);
  private final Set<Integer> encryptionRequests = new HashSet<>();

  private boolean encrypted;
  private boolean over;
  private boolean awaitsHome;
  private @Nullable StartupOptions startup;
  private @Nullable ScramExchange scram;
  private String offeredVerifier = "";

  Handshake(SqlPort port, Channel channel) {
    this.port = port;
    this.channel = channel;
    Clients.Account admitted = port.clients.admit(this);
    account = admitted;
    deadline = Sockets.closeIn(channel, admitted == null ? 1000 : TIME_LIMIT_MILLIS);
    if (admitted != null) {
      channel.closeFuture().addListener(closed -> admitted.close());
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (account == null && !port.clients.mayAwaitRefusal(channel)) {
      over = true;
      Sockets.send(channel, Unpooled.wrappedBuffer(SqlPort.fatal(port.clients.tooMany())));
      Sockets.close(channel);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (startsTls(in)) {
      shakeHandsDirectly(in.readBytes(in.readableBytes()));
      return;
    }
    try {
      byte[] body = over || awaitsHome ? null : nextBody(in);
      if (body != null && startup == null) {
        onOpening(new Fields(body), in.isReadable());
      } else if (body != null) {
        onPassword(new Fields(body));
      }
    } catch (SqlException refusal) {
      refuse(refusal);
    }
    if (over) {
      in.skipBytes(in.readableBytes());
    } else if (awaitsHome && in.readableBytes() > MAX_EARLY_BYTES) {
      Sockets.close(channel);
    }
  }

  /** No start-up message is long enough to begin with this byte. */
  private boolean startsTls(ByteBuf in) {
    return port.security != null
        && !over
        && startup == null
        && encryptionRequests.isEmpty()
        && in.getByte(in.readerIndex()) == TLS_HANDSHAKE;
  }

  /** libpq's {@code sslnegotiation=direct}, which insists on the protocol's name. */
  private void shakeHandsDirectly(ByteBuf hello) {
    encryptionRequests.add(SSL_REQUEST);
    SSLEngine engine = startTls().engine();
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"postgresql"});
    engine.setSSLParameters(parameters);
    channel.pipeline().fireChannelRead(hello);
  }

  private SslHandler startTls() {
    SslHandler handler = Objects.requireNonNull(port.security).newTlsHandler(channel.alloc());
    channel.pipeline().addFirst(handler);
    encrypted = true;
    return handler;
  }

  private void refuse(SqlException refusal) {
    over = true;
    out.clear();
    Sockets.closeAfter(channel, Unpooled.wrappedBuffer(SqlPort.fatal(refusal)));
  }

  /** Only the first message has no type byte. */
  private byte @Nullable [] nextBody(ByteBuf in) {
    int header = (startup == null ? 0 : 1) + Integer.BYTES;
    if (in.readableBytes() < header) {
      return null;
    }
    if (startup != null && in.getByte(in.readerIndex()) != 'p') {
      throw Fields.violation("expected a password or a SASL response");
    }
    int length = in.getInt(in.readerIndex() + header - Integer.BYTES);
    int limit = startup != null && scram == null ? MAX_PASSWORD_BYTES : MAX_MESSAGE_BYTES;
    if (length < Integer.BYTES || length > limit) {
      throw Fields.violation("invalid length of start-up message: this port speaks PostgreSQL");
    }
    if (in.readableBytes() - header < length - Integer.BYTES) {
      return null;
    }
    byte[] body = new byte[length - Integer.BYTES];
    in.skipBytes(header).readBytes(body);
    return body;
  }

  private void onOpening(Fields fields, boolean moreFollows) {
    int code = fields.int32();
    if (code == CANCEL_REQUEST) {
      port.cancelKeys.signal(
          fields.int32(), fields.int32(), Signal.CANCEL, () -> Sockets.close(channel));
      over = true;
    } else if ((code == SSL_REQUEST || code == GSS_REQUEST) && encryptionRequests.add(code)) {
      onEncryptionRequest(code == SSL_REQUEST, moreFollows);
    } else if (code >>> 16 == 3) {
      onStartup(new StartupOptions(fields), code & 0xFFFF);
    } else {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: only 3.0 is".formatted(code >>> 16, code & 0xFFFF));
    }
  }

  private void onEncryptionRequest(boolean tls, boolean moreFollows) {
    Security security = port.security;
    if (!tls || security == null) {
      send(out.int8('N'));
      return;
    }
    // Otherwise someone on the path could slip in a message that would pass for an encrypted one.
    if (moreFollows) {
      throw Fields.violation("received unencrypted data after the SSL request");
    }
    send(out.int8('S'));
    startTls();
  }

  private void onStartup(StartupOptions options, int minorVersion) {
    if (account == null) {
      throw port.clients.tooMany();
    }
    if (minorVersion > 0 || !options.extensions.isEmpty()) {
      out.begin('v').int32(3 << 16).int32(options.extensions.size());
      options.extensions.forEach(out::string);
      out.end();
      send(out);
    }
    startup = options;
    chooseDatabase(options, MODE_LOOKS);
  }

  /**
   * A node that has only just started does not know what a database named like the built-in one is.
   */
  private void chooseDatabase(StartupOptions options, int looksLeft) {
    awaitsHome =
        looksLeft > 0 && port.mode() == Uplink.Mode.UNKNOWN && options.asksForBuiltInDatabase();
    if (!awaitsHome) {
      authenticate(options);
      return;
    }
    Runnable again =
        () -> {
          try {
            if (channel.isActive()) {
              chooseDatabase(options, looksLeft - 1);
            }
          } catch (SqlException refusal) {
            refuse(refusal);
          }
        };
    var _ = channel.eventLoop().schedule(again, MODE_LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void authenticate(StartupOptions options) {
    Security security = port.security;
    if ((security == null || encrypted) && isForPostgres(options)) {
      logInToPostgres("");
    } else if (security == null) {
      logIn(true);
    } else if (encrypted) {
      offer(security.users().newExchange(options.user));
    } else {
      throw new SqlException("28000", "this node requires TLS: connect with sslmode=verify-full");
    }
  }

  private void offer(ScramExchange exchange) {
    scram = exchange;
    out.begin('R').int32(SASL);
    exchange.mechanisms().forEach(out::string);
    out.int8(0).end();
    send(out);
  }

  /** A node that has not heard from home goes by the database's name. */
  private boolean isForPostgres(StartupOptions options) {
    Uplink.Mode mode = port.mode();
    return mode == Uplink.Mode.POSTGRES
        || (mode == Uplink.Mode.UNKNOWN && !options.asksForBuiltInDatabase());
  }

  private void logInToPostgres(String password) {
    StartupOptions options = Objects.requireNonNull(startup);
    requireNotDraining();
    if (port.security != null) {
      port.security.users().admit(null, channel, Objects.requireNonNull(account)::evict);
    }
    awaitsHome = true;
    Connection connection = new Connection(port, channel, Objects.requireNonNull(account));
    Logins.open(
        Objects.requireNonNull(port.routing),
        new PostgresLogin(options.user, database(), password, options.forPostgres()),
        connection::wake,
        Reply.of(session -> onAdmitted(connection, session), this::onNotAdmitted));
  }

  private String database() {
    StartupOptions options = Objects.requireNonNull(startup);
    return options.database.isEmpty() ? options.user : options.database;
  }

  private void onAdmitted(Connection connection, Router session) {
    if (!channel.isActive()) {
      session.close();
      return;
    }
    Uplink uplink = Objects.requireNonNull(port.routing).uplink();
    // The client may just have written by another way, of which no shared token tells.
    if (port.bypass.isRecent(uplink.nowNanos()) || uplink.bearings().isShared()) {
      session.state.demandProofFromNow();
    }
    handOver(connection, session, port.cancelKeys.newProcessId());
    connection.wake();
  }

  private void handOver(Connection connection, ClientSession<?> session, int processId) {
    deadline.cancel(false);
    Objects.requireNonNull(account).handOver(connection);
    String user = Objects.requireNonNull(startup).user;
    port.openSessions.add(
        processId,
        new OpenSessions.Open(channel, account, session, user, database(), System.nanoTime()));
    Consumer<Signal> onSignal =
        signal -> {
          switch (signal) {
            case CANCEL -> session.cancel();
            case TERMINATE -> Objects.requireNonNull(account).evict(OpenSessions.terminated());
          }
        };
    connection.greet(
        session, processId, port.cancelKeys.register(processId, user, channel, onSignal));
    channel.pipeline().addLast(connection).remove(this);
  }

  private void onNotAdmitted(SqlException refusal) {
    awaitsHome = false;
    if (Note.PasswordWanted.is(refusal)) {
      String verifier =
          Objects.requireNonNull(port.routing)
              .uplink()
              .verifierOf(Objects.requireNonNull(startup).user, database());
      if (verifier.isEmpty() || scram != null) {
        askInClear();
      } else {
        offeredVerifier = verifier;
        offer(ScramExchange.ofRole(verifier, certificate()));
      }
    } else if (scram != null && refusal.is("28P01")) {
      onScramFailed();
    } else {
      turnAway(refusal);
    }
  }

  private void turnAway(SqlException refusal) {
    LOG.info("No login on {}: {}", this, refusal.state());
    refuse(refusal);
  }

  /**
   * The password is wrong, unless the verifier was replaced a moment ago. A proof says nothing
   * under another salt, and clients take no second exchange, so only then is it asked for.
   */
  private void onScramFailed() {
    String user = Objects.requireNonNull(startup).user;
    awaitsHome = true;
    Reply<String> judge =
        Reply.of(
            newest -> {
              awaitsHome = false;
              if (newest.equals(offeredVerifier)) {
                turnAway(Users.wrongPassword(user));
              } else {
                askInClear();
              }
            },
            this::turnAway);
    Objects.requireNonNull(port.routing)
        .uplink()
        .fetchVerifier(user, database(), channel.eventLoop(), judge);
  }

  private void askInClear() {
    scram = null;
    out.begin('R').int32(CLEAR_PASSWORD).end();
    send(out);
  }

  private @Nullable X509Certificate certificate() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null
        ? null
        : (X509Certificate) tls.engine().getSession().getLocalCertificates()[0];
  }

  private void onPassword(Fields fields) {
    ScramExchange exchange = scram;
    if (exchange == null) {
      String password = fields.string();
      if (password.isEmpty()) {
        throw Users.wrongPassword(Objects.requireNonNull(startup).user);
      }
      logInToPostgres(password);
      return;
    }
    if (!exchange.hasChallenged()) {
      String mechanism = fields.string();
      if (fields.int32() != fields.remaining()) {
        throw Fields.violation("expected the first message of " + ScramExchange.MECHANISM);
      }
      sendSasl(SASL_CONTINUE, exchange.challenge(mechanism, rest(fields)));
      return;
    }
    String signature = exchange.verify(rest(fields));
    Login login = exchange.login();
    if (login == null) {
      onRoleProof(exchange, signature);
      return;
    }
    if (signature == null) {
      LOG.info("Wrong user or password on {}", this);
      throw Users.wrongPassword(Objects.requireNonNull(startup).user);
    }
    Users users = Objects.requireNonNull(port.security).users();
    users.admit(login, channel, Objects.requireNonNull(account)::evict);
    sendSasl(SASL_FINAL, signature);
    logIn(login.mayWrite());
  }

  private void onRoleProof(ScramExchange exchange, @Nullable String signature) {
    if (signature == null) {
      onScramFailed();
    } else {
      sendSasl(SASL_FINAL, signature);
      logInToPostgres(PostgresLogin.passwordOf(exchange.keys()));
    }
  }

  private static String rest(Fields fields) {
    return TextFormat.utf8(fields.array(), fields.position(), fields.remaining());
  }

  private void sendSasl(int step, String text) {
    out.begin('R').int32(step).raw(text.getBytes(StandardCharsets.UTF_8)).end();
    send(out);
  }

  private void logIn(boolean mayWrite) {
    StartupOptions options = Objects.requireNonNull(startup);
    if (!options.asksForBuiltInDatabase()) {
      throw new SqlException(
          "3D000",
          "database \"%s\" does not exist: the only one is \"%s\""
              .formatted(options.database, Identity.DATABASE));
    }
    requireNotDraining();
    Identity identity = new Identity(options.user, mayWrite, port.cancelKeys.newProcessId());
    Connection connection = new Connection(port, channel, Objects.requireNonNull(account));
    LoopSharing sharing =
        new LoopSharing(() -> connection.wakeAfter(0), port.parsers, channel.eventLoop());
    ClientSession<?> session =
        port.sessions.open(
            identity,
            options.settings,
            () -> port.mode() == Uplink.Mode.BUILT_IN,
            connection::wake,
            sharing);
    handOver(connection, session, identity.processId());
    endIfMistaken(connection);
  }

  /** A session of the wrong database would give errors for as long as its client kept it. */
  private void endIfMistaken(Connection connection) {
    if (port.mode() == Uplink.Mode.POSTGRES) {
      connection.evict(
          new SqlException("57P01", "this node has now heard from home: connect again"));
    } else if (port.mode() == Uplink.Mode.UNKNOWN && channel.isActive()) {
      var _ =
          channel
              .eventLoop()
              .schedule(() -> endIfMistaken(connection), MODE_LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void requireNotDraining() {
    if (port.clients.isDraining()) {
      throw new SqlException("57P03", Clients.shuttingDown().getMessage());
    }
  }

  private void send(Output messages) {
    Sockets.send(channel, messages.drain(channel.alloc()));
  }

  @Override
  public void closeWhenIdle() {
    // Logging in fails from now on, with an error that sends the client elsewhere.
  }

  @Override
  public void evict(SqlException reason) {
    Sockets.close(channel);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Lost {}", this, cause);
    Sockets.close(channel);
  }

  @Override
  public String toString() {
    return "the new SQL connection from " + channel.remoteAddress();
  }
}
