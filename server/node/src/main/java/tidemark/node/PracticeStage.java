package tidemark.node;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.cache.read.Practice;
import tidemark.cache.rehearsal.MadeUpWrites;
import tidemark.frontend.DressRehearsal;
import tidemark.frontend.Frontend;
import tidemark.session.uplink.SharedTokens;
import tidemark.sql.Call;
import tidemark.transport.loop.EventLoopScheduler;

/** Plays a neighbour's reads through this node's frontend, until the compiler has little to do. */
record PracticeStage(Frontend frontend, SharedTokens siteWrites) implements Practice.Stage {
  private static final Logger LOG = LoggerFactory.getLogger(PracticeStage.class);
  private static final Duration LONGEST = Duration.ofSeconds(25);

  /** Longer than one compilation, whose time is counted only when it ends. */
  private static final Duration WINDOW = Duration.ofSeconds(2);

  private static final Duration LITTLE_COMPILING = WINDOW.dividedBy(6);

  @Override
  public void perform(Consumer<Consumer<List<Call>>> script, Runnable done) {
    Runnable work =
        () -> {
          try {
            var _ = MadeUpWrites.imprints();
            play(script);
          } catch (IOException e) {
            LOG.warn("Cannot practise, so the first reads will be slow: {}", e.toString());
          } finally {
            done.run();
          }
        };
    Thread.ofPlatform().name("practice").daemon().start(work);
  }

  private void play(Consumer<Consumer<List<Call>>> script) throws IOException {
    long startNanos = System.nanoTime();
    try (EventLoopScheduler rehearsalUplink = new EventLoopScheduler("offstage");
        DressRehearsal rehearsal =
            frontend.newRehearsal(rehearsalUplink, siteWrites, WINDOW.dividedBy(2))) {
      boolean helps = true;
      while (helps && System.nanoTime() - startNanos < LONGEST.toNanos()) {
        long before = compilingMillis();
        helps =
            playWindow(rehearsal, script)
                && compilingMillis() - before > LITTLE_COMPILING.toMillis();
      }
      LOG.info(
          "Practised {} of a neighbour's reads in {} ms",
          rehearsal.answered(),
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    } finally {
      siteWrites.echoTo(null);
    }
  }

  /** Gives false if there were no more reads. */
  private static boolean playWindow(DressRehearsal rehearsal, Consumer<Consumer<List<Call>>> script)
      throws IOException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < WINDOW.toNanos()) {
      List<Call> calls = next(script);
      if (calls.isEmpty()) {
        return false;
      }
      rehearsal.play(calls);
    }
    return true;
  }

  private static List<Call> next(Consumer<Consumer<List<Call>>> script) {
    CompletableFuture<List<Call>> calls = new CompletableFuture<>();
    script.accept(calls::complete);
    return calls.join();
  }

  private static long compilingMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}
