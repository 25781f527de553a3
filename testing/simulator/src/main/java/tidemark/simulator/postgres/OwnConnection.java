package tidemark.simulator.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.simulator.machine.Strands;
import tidemark.simulator.postgres.Server.Role;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** One of the connections that Tidemark has for itself. Each call blocks for a round trip. */
final class OwnConnection implements Server.Worker {
  private static final int CONNECT_SECONDS = 5;
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);
  private static final long STATEMENT_NANOS = 30_000;

  final Server server;
  final Strands machine;
  private final SimNode client;
  private final OwnStatements statements;
  private CompletableFuture<Boolean> reply = new CompletableFuture<>();
  private boolean isEnded;
  private boolean isClosed;

  private OwnConnection(Server server, SimNode client, Strands machine) {
    this.server = server;
    this.client = client;
    this.machine = machine;
    statements = new OwnStatements(server);
    server.processes.add(this);
  }

  static OwnConnection open(
      Postgres postgres, int port, SimNode client, Strands machine, boolean needsPrimary)
      throws SQLException {
    long roundTripNanos = 2 * postgres.shape.oneWayNanos();
    machine.awaitUninterruptibly(new CompletableFuture<>(), Duration.ofNanos(2 * roundTripNanos));
    for (int i = 0; i < CONNECT_SECONDS && postgres.at(port).role == Role.SILENT; i++) {
      machine.awaitUninterruptibly(new CompletableFuture<>(), Duration.ofSeconds(1));
    }
    Server server = postgres.at(port);
    if (!server.answers() || (needsPrimary && server.role == Role.STANDBY)) {
      throw new SQLException("the connection attempt failed", "08001");
    }
    return new OwnConnection(server, client, machine);
  }

  /** Gives the rows of each statement in the text. */
  List<List<List<@Nullable Object>>> run(String text, List<Object> arguments) throws SQLException {
    List<List<List<@Nullable Object>>> results = new ArrayList<>();
    List<SQLException> failures = new ArrayList<>();
    call(
        text.contains("pg_sleep") ? Scheduler.MILLIS : 0,
        (waitedNanos, done) -> {
          try {
            for (String sql : text.split(";", -1)) {
              results.add(statements.run(sql.strip(), arguments, waitedNanos));
            }
          } catch (SQLException e) {
            failures.add(e);
          }
          if (text.startsWith("CREATE_REPLICATION_SLOT")) {
            server.afterCommitsSoFar(done);
          } else {
            done.run();
          }
        });
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return results;
  }

  /** Has the server work out a value. */
  <T> T ask(Supplier<T> question) throws SQLException {
    List<T> answers = new ArrayList<>();
    call(
        0,
        (_, done) -> {
          answers.add(question.get());
          done.run();
        });
    return answers.getFirst();
  }

  /**
   * @param work is told how long it has slept and waited for a core, and runs its task to reply
   */
  void call(long sleepNanos, BiConsumer<Long, Runnable> work) throws SQLException {
    World world = server.postgres.world;
    long oneWayNanos = server.postgres.shape.oneWayNanos();
    long arrivalNanos = world.nowNanos() + oneWayNanos;
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    reply = own;
    Runnable run =
        () -> {
          if (!isEnded) {
            work.accept(
                world.nowNanos() - arrivalNanos,
                () -> world.after(oneWayNanos, () -> own.complete(true)));
          } else {
            resetOnceReachable(own);
          }
        };
    if (!isClosed) {
      world.after(oneWayNanos + sleepNanos, () -> server.processors.work(STATEMENT_NANOS, run));
      machine.awaitUninterruptibly(own, SOCKET_TIMEOUT);
    }
    if (!own.getNow(false)) {
      close();
      throw new SQLException("the connection has been lost", "08006");
    }
  }

  /** TCP sends again until the machine is back, and that knows nothing of the connection. */
  private void resetOnceReachable(CompletableFuture<Boolean> awaited) {
    if (server.role != Role.SILENT) {
      awaited.complete(false);
    } else if (!awaited.isDone()) {
      server.postgres.world.after(Scheduler.SECONDS, () -> resetOnceReachable(awaited));
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    reply.complete(false);
    end(0);
  }

  @Override
  public String name() {
    return statements.applicationName();
  }

  @Override
  public SimNode client() {
    return client;
  }

  @Override
  public boolean locks(long table) {
    return statements.locks(table);
  }

  @Override
  public void end(long delayNanos) {
    isEnded = true;
    server.processes.remove(this);
    server.postgres.world.after(delayNanos, () -> reply.complete(false));
  }
}
