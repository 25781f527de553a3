package tidemark.node;

import com.github.luben.zstd.Zstd;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.quic.Quic;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;
import tidemark.sql.planner.Statements;

/**
 * Loads a node's libraries side by side while its command line is being read. One after another,
 * they take most of the time before its first packet. See journal/start-up.md.
 */
public final class HeadStart {
  private static final Executor NEW_THREAD =
      task -> Thread.ofPlatform().name("warm-up").daemon().start(task);

  private static final CompletableFuture<?> LOGGING =
      CompletableFuture.supplyAsync(LoggerFactory::getILoggerFactory, NEW_THREAD);
  private static final CompletableFuture<?> PARSER =
      CompletableFuture.runAsync(Statements::warmUp, NEW_THREAD);

  private HeadStart() {}

  /** A library that fails here fails again where it is needed, which reports it. */
  public static void begin() {
    var _ = CompletableFuture.supplyAsync(() -> Zstd.compress(new byte[1]), NEW_THREAD);
    var _ = LOGGING.thenApplyAsync(_ -> Epoll.isAvailable() && Quic.isAvailable(), NEW_THREAD);
  }

  /** A logger that is asked for any earlier is only a stand-in. */
  public static void awaitLogging() {
    LOGGING.join();
  }

  static CompletableFuture<?> afterParser(Runnable task) {
    return PARSER.thenRunAsync(task, NEW_THREAD);
  }
}
