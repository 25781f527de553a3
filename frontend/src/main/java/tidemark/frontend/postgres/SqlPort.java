package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.security.Security;
import tidemark.frontend.session.Sessions;

/** The PostgreSQL protocol, version 3, on each channel that it is given. All share one thread. */
public final class SqlPort extends ChannelInitializer<Channel> {
  final Sessions sessions;
  final Clients clients;
  final @Nullable Security security;
  final Output output = new Output();
  final Shortcut shortcut = new Shortcut();
  final RowFormat.Recent rowFormats = new RowFormat.Recent();

  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Cancellable> byProcessId = new HashMap<>();
  private int lastProcessId;

  private record Cancellable(Connection connection, int secretKey) {}

  /** Without security, anyone may connect in the clear under any name, and write. */
  public SqlPort(Sessions sessions, Clients clients, @Nullable Security security) {
    this.sessions = sessions;
    this.clients = clients;
    this.security = security;
  }

  @Override
  protected void initChannel(Channel channel) {
    channel.pipeline().addLast(new Handshake(this, channel));
  }

  int newProcessId() {
    do {
      lastProcessId = lastProcessId % Integer.MAX_VALUE + 1;
    } while (byProcessId.containsKey(lastProcessId));
    return lastProcessId;
  }

  /** Lets the connection be cancelled until its channel closes, with the key that this gives. */
  int register(Connection connection, Channel channel) {
    int processId = connection.parameters().identity().processId();
    int secretKey = random.nextInt();
    byProcessId.put(processId, new Cancellable(connection, secretKey));
    channel.closeFuture().addListener(closed -> byProcessId.remove(processId));
    return secretKey;
  }

  void cancel(int processId, int secretKey) {
    Cancellable target = byProcessId.get(processId);
    if (target != null && target.secretKey == secretKey) {
      target.connection.cancel("user request");
    }
  }

  static ByteBuf fatal(Channel channel, SqlException reason) {
    Output out = new Output(256);
    out.fatal(reason);
    return out.drain(channel.alloc());
  }
}
