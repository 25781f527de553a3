package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.session.Parsers;
import tidemark.builtin.session.Sessions;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.frontend.clients.Bypass;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.security.Security;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.session.base.Routing;
import tidemark.session.uplink.Uplink;
import tidemark.session.wire.Output;

/** The PostgreSQL protocol, version 3, on each channel that it is given. All share one thread. */
public final class SqlPort extends ChannelInitializer<Channel> {
  final Sessions sessions;
  final Clients clients;
  final @Nullable Security security;
  final Output output = new Output();
  final DirectIo io = new DirectIo();

  final CancelKeys cancelKeys;
  OpenSessions openSessions = new OpenSessions();
  @Nullable Routing routing;
  final LongTurns longTurns = new LongTurns();
  BiConsumer<Channel, BooleanSupplier> directReads = (_, _) -> {};
  Parsers parsers = Parsers.INLINE;
  Bypass bypass = new Bypass();

  /** Without security, anyone may connect in the clear under any name, and write. */
  public SqlPort(Sessions sessions, Clients clients, @Nullable Security security) {
    this(sessions, clients, security, new CancelKeys());
  }

  private SqlPort(
      Sessions sessions, Clients clients, @Nullable Security security, CancelKeys cancelKeys) {
    this.sessions = sessions;
    this.clients = clients;
    this.security = security;
    this.cancelKeys = cancelKeys;
  }

  /** The same port for another thread. A connection of either can cancel one of the other. */
  public SqlPort beside(Sessions otherSessions, Clients otherClients) {
    return new SqlPort(otherSessions, otherClients, security, cancelKeys);
  }

  /** Lets it serve in front of PostgreSQL. Call it before the first connection. */
  public void routeWith(Routing given) {
    routing = given;
    given.sessions = cancelKeys;
  }

  /** Call it on the scheduler's thread, before the first connection of this or one beside it. */
  public void shareCancels(Scheduler scheduler, Network network, Supplier<List<Peer>> neighbours) {
    cancelKeys.shareThrough(
        new CancelRelay(scheduler, network, neighbours, cancelKeys), network.self().name());
  }

  /** Has a connection asked first whenever its socket is ready. Call it before the first one. */
  public void readDirectlyThrough(BiConsumer<Channel, BooleanSupplier> given) {
    directReads = given;
  }

  /** Moves the parsing of long texts off its thread. Call it before the first connection. */
  public void parseOn(Parsers given) {
    parsers = given;
  }

  /** Call it before the first connection. */
  public void giveWayDuring(Bypass given) {
    bypass = given;
  }

  /** Call it before the first connection. */
  public void listSessionsIn(OpenSessions given) {
    openSessions = given;
  }

  @Override
  protected void initChannel(Channel channel) {
    channel.pipeline().addLast(new Handshake(this, channel));
  }

  Uplink.Mode mode() {
    return routing == null ? Uplink.Mode.BUILT_IN : routing.mode();
  }

  static byte[] fatal(SqlException reason) {
    Output out = new Output(256);
    out.fatal(reason);
    return out.since(0);
  }
}
