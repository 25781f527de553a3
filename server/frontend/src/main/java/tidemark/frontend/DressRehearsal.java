package tidemark.frontend;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.util.concurrent.EventExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.postgres.SqlPort;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;

/**
 * Sends real reads through real sockets, loops and rows, so that the compiler meets what clients
 * will bring. Its port on the loopback address asks for no password, and so takes only the sockets
 * that it holds itself. Nothing that enters there can reach PostgreSQL. It is for one thread, which
 * it blocks.
 */
public final class DressRehearsal implements Closeable {
  private static final int PLAYERS = 17;

  /** How many of them ask at once. */
  private static final int TOGETHER = 2;

  private record Asked(Player player, Shape shape) {}

  private final Plans plans;
  private final Duration patience;
  private final @Nullable SSLSocketFactory tls;
  private final List<Channel> listeners = new ArrayList<>();
  private final InetSocketAddress address;
  private final Set<SocketAddress> invited = ConcurrentHashMap.newKeySet();
  private final ArrayDeque<Player> idle = new ArrayDeque<>();
  private final ArrayDeque<Asked> asked = new ArrayDeque<>();
  private final Map<Shape, List<SqlType>> types = new HashMap<>();
  private final Set<Shape> failed = new HashSet<>();
  private int turn;
  private long answered;

  DressRehearsal(
      Frontend frontend,
      Map<EventExecutor, SqlPort> ports,
      Catalog catalog,
      boolean usesTls,
      Duration patience)
      throws IOException {
    this.patience = patience;
    tls = usesTls ? Player.trustingAnyone() : null;
    plans = new Plans(catalog);
    ChannelInitializer<Channel> door =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (invited.contains(channel.remoteAddress())) {
              channel.pipeline().addLast(ports.get(channel.eventLoop()));
            } else {
              Sockets.close(channel);
            }
          }
        };
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = frontend.listenSql(new InetSocketAddress(loopback, 0), door, listeners);
    address = new InetSocketAddress(loopback, port);
  }

  public InetSocketAddress address() {
    return address;
  }

  public long answered() {
    return answered;
  }

  /** Asks each once, unless its statement has failed before. It stops early if one does. */
  public void play(List<Call> calls) throws IOException {
    while (idle.size() < PLAYERS) {
      idle.add(newPlayer());
    }
    int failures = failed.size();
    for (int i = 0; i < calls.size() && failed.size() == failures; i++) {
      ask(calls.get(i));
      if (asked.size() == TOGETHER) {
        hear();
      }
    }
    hear();
    // Coming and going need compiling too.
    idle.remove().close();
  }

  private Player newPlayer() throws IOException {
    Player player = new Player(patience);
    invited.add(player.address());
    try {
      player.logIn(address, tls);
      return player;
    } catch (IOException e) {
      player.close();
      throw e;
    } finally {
      invited.clear();
    }
  }

  private void ask(Call call) throws IOException {
    Shape shape = call.shape();
    if (failed.contains(shape)) {
      return;
    }
    Player player = idle.remove();
    try {
      player.ask(call, types.computeIfAbsent(shape, it -> plans.plan(it).parameterTypes()), turn++);
      asked.add(new Asked(player, shape));
    } catch (IOException | SqlException _) {
      failed.add(shape);
      player.close();
    }
  }

  private void hear() throws IOException {
    for (Asked one = asked.poll(); one != null; one = asked.poll()) {
      try {
        one.player.awaitReply();
        idle.add(one.player);
        answered++;
      } catch (IOException _) {
        failed.add(one.shape);
        one.player.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    listeners.forEach(Sockets::close);
    for (Player player : idle) {
      player.close();
    }
  }
}
