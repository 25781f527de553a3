package tidemark.bench.hits;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tidemark.bench.pg.PostgresDialect;

/** {@code tidemark bench hits}. */
@Command(
    name = "hits",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Reads evenly drawn keys from a server on this machine as fast as it answers, and prints the"
          + " reads per second.",
      "It speaks to PostgreSQL, Tidemark and Valkey alike, so that they meet the same client."
    })
@SuppressWarnings("NullAway.Init")
public final class HitsCommand implements Callable<Integer> {
  private static final int MAX_KEYS = 10_000_000;

  @Spec private CommandSpec spec;

  @Option(names = "--port", required = true, description = "The server's port.")
  private int port;

  @Option(
      names = "--sql",
      description = "A query that gives one row for each key, $1. Without it, Valkey's GET.")
  private @Nullable String sql;

  @Option(names = "--binary", description = "Ask for the rows in binary.")
  private boolean binary;

  @Option(names = "--keys", description = "How many keys there are, from 1.")
  private int keys = 10_000;

  @Option(names = "--pipeline", description = "Reads that are sent together.")
  private int pipeline = 1;

  @Option(names = "--clients", description = "Connections.")
  private int clients = 32;

  @Option(names = "--threads", description = "Threads that share them.")
  private int threads = 4;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Untimed.")
  private int warmUpSeconds = 1;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Timed.")
  private int seconds = 5;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (keys > MAX_KEYS
        || List.of(keys, pipeline, clients, threads, seconds).stream().anyMatch(n -> n < 1)) {
      throw new ParameterException(
          spec.commandLine(), "counts must be at least 1, and --keys at most " + MAX_KEYS);
    }
    Dialect dialect = sql == null ? new ValkeyDialect() : new PostgresDialect(sql, binary);
    Asker.Run run =
        new Asker.Run(
            dialect, requests(dialect), pipeline, new LongAdder(), new CompletableFuture<>());
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(threads, EpollIoHandler.newFactory());
    try {
      for (int i = 0; i < clients; i++) {
        new Bootstrap()
            .group(loops)
            .channel(EpollSocketChannel.class)
            .handler(new Asker(run))
            .connect(InetAddress.getLoopbackAddress(), port)
            .sync();
      }
      letRun(run, warmUpSeconds);
      long startNanos = System.nanoTime();
      long before = run.answered().sum();
      letRun(run, seconds);
      long reads = run.answered().sum() - before;
      spec.commandLine()
          .getOut()
          .println(Math.round(1e9 * reads / (System.nanoTime() - startNanos)));
      return 0;
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private List<byte[]> requests(Dialect dialect) {
    List<byte[]> requests = new ArrayList<>(keys);
    ByteBuf out = Unpooled.buffer();
    for (int key = 1; key <= keys; key++) {
      dialect.ask(out.clear(), key);
      requests.add(ByteBufUtil.getBytes(out));
    }
    return requests;
  }

  private static void letRun(Asker.Run run, int seconds)
      throws InterruptedException, ExecutionException {
    Throwable failure =
        run.failure().copy().completeOnTimeout(null, seconds, TimeUnit.SECONDS).get();
    if (failure != null) {
      throw new IllegalStateException(failure.getMessage(), failure);
    }
  }
}
