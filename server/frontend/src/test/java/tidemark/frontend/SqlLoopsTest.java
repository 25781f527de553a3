package tidemark.frontend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.frontend.clients.Client;
import tidemark.frontend.clients.Clients;

/** A SQL port on two loops of its own, which take connections in turn. */
@Timeout(30)
class SqlLoopsTest {
  private final EventLoopGroup main = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final EventLoopGroup own = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
  private final Map<EventLoop, FakeBackend> backends = new HashMap<>();
  private Frontend frontend;
  private int port;

  @BeforeEach
  void start() throws IOException {
    Frontend.SqlLoops loops =
        new Frontend.SqlLoops(
            own,
            loop -> backends.computeIfAbsent(loop, _ -> FakeBackend.withHotels()),
            (_, _) -> {});
    frontend =
        new Frontend(
            main,
            NioServerSocketChannel.class,
            FakeBackend.withHotels(),
            loops,
            Metrics.NONE,
            null);
    port = frontend.listenSql(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  @AfterEach
  void stop() {
    own.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    main.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aCancelRequestOnOneLoopReachesAStatementOnTheOther() throws Exception {
    backends.values().forEach(backend -> backend.holding = true);
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      FutureTask<Boolean> query = new FutureTask<>(() -> statement.execute("SELECT * FROM hotels"));
      Thread.ofPlatform().start(query);
      while (backends.keySet().stream().allMatch(this::holdsNothing)) {
        Thread.sleep(5);
      }
      statement.cancel();
      Throwable cause = assertThrows(ExecutionException.class, query::get).getCause();
      assertEquals("57014", assertInstanceOf(SQLException.class, cause).getSQLState());
    }
  }

  @Test
  void drainingWaitsForATransactionOnEitherLoop() throws Exception {
    try (Connection idle = connect();
        Connection busy = connect();
        Statement statement = busy.createStatement()) {
      busy.setAutoCommit(false);
      statement.execute("DELETE FROM hotels");
      CompletableFuture<Void> drained = frontend.drain();
      while (idle.isValid(0)) {
        Thread.sleep(5);
      }
      assertFalse(drained.isDone());
      busy.commit();
      drained.get();
    }
  }

  @Test
  void theLimitOnConnectionsIsShared() {
    Client client = named("only", new ArrayList<>());
    Clients first = new Clients(1, 1 << 20, Metrics.NONE);
    Clients second = first.beside(Runnable::run);
    Clients.Account only = first.admit(client);
    assertNull(second.admit(client));
    only.close();
    assertNotNull(second.admit(client));
  }

  @Test
  void loopsShareOneBudgetOfMemoryAndTheLargestConnectionOfAnyGoes() {
    List<String> evicted = new ArrayList<>();
    Clients first = new Clients(10, 8 << 20, Metrics.NONE);
    Clients second = first.beside(Runnable::run);
    first.admit(named("large", evicted)).hold(7 << 20);
    assertEquals(List.of(), evicted);
    second.admit(named("small", evicted)).hold(2 << 20);
    assertEquals(List.of("large"), evicted);
  }

  private static Client named(String name, List<String> evicted) {
    return new Client() {
      @Override
      public void closeWhenIdle() {}

      @Override
      public void evict(SqlException reason) {
        evicted.add(name);
      }
    };
  }

  private boolean holdsNothing(EventLoop loop) {
    return loop.submit(() -> backends.get(loop).held.isEmpty()).syncUninterruptibly().getNow();
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://localhost:" + port + "/tidemark?user=u&sslmode=disable");
  }
}
