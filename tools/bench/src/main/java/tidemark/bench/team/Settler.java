package tidemark.bench.team;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tidemark.bench.data.Database;
import tidemark.bench.model.Chapter;
import tidemark.bench.model.Chronicle;
import tidemark.bench.model.Commit;
import tidemark.bench.model.Model;
import tidemark.bench.model.Write;
import tidemark.bench.workload.Workload;

/**
 * Ends the doubt that a write of unknown outcome leaves: once it can no longer commit, its rows are
 * read at the database and entered in the chronicle.
 */
final class Settler {
  /** Twice the age at which the database refuses to start a write. */
  private static final Duration DELAY = Duration.ofSeconds(20);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);
  private static final int WRITES_PER_SNAPSHOT = 250;
  private static final int MAX_WAITING = 1_000_000;

  private record Unsettled(long[] words, long dueNanos) {}

  private final Database database;
  private final Workload workload;
  private final Chronicle chronicle;
  private final Consumer<String> log;
  private final BlockingDeque<Unsettled> waiting = new LinkedBlockingDeque<>(MAX_WAITING);

  Settler(Database database, Workload workload, Chronicle chronicle, Consumer<String> log) {
    this.database = database;
    this.workload = workload;
    this.chronicle = chronicle;
    this.log = log;
  }

  /** Writes that find no room stay in doubt. */
  void onChapter(Chapter chapter) {
    for (Commit commit : chapter.commits()) {
      if (commit.kind() == Commit.Kind.UNKNOWN) {
        waiting.offer(new Unsettled(commit.words(), System.nanoTime() + DELAY.toNanos()));
      }
    }
  }

  void runUntilInterrupted() {
    try {
      while (true) {
        List<Unsettled> due = new ArrayList<>(List.of(waiting.take()));
        TimeUnit.NANOSECONDS.sleep(due.getFirst().dueNanos() - System.nanoTime());
        while (due.size() < WRITES_PER_SNAPSHOT
            && !waiting.isEmpty()
            && System.nanoTime() - waiting.element().dueNanos() >= 0) {
          due.add(waiting.remove());
        }
        if (!settle(due.stream().map(each -> workload.write(each.words())).toList())) {
          due.reversed().forEach(waiting::offerFirst);
          Thread.sleep(PAUSE_AFTER_FAILURE);
        }
        // Lets a chapter go out between pauses.
        Thread.sleep(Team.INTERVAL.multipliedBy(2));
      }
    } catch (InterruptedException runEnded) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean settle(List<Write> writes) {
    List<Commit> settlements = new ArrayList<>();
    long token = chronicle.pause();
    try {
      if (token != Long.MAX_VALUE) {
        var found = new Model(workload.cells());
        long label =
            database.surveyAtOneSnapshot(
                writes.stream().flatMap(write -> workload.surveys(write).stream()).toList(),
                token,
                found);
        for (Write write : writes) {
          settlements.add(
              new Commit(label, Commit.Kind.SETTLED, write.words(), found.inspect(write.effect())));
        }
      }
      return true;
    } catch (SQLException e) {
      log.accept("cannot yet settle writes of unknown outcome: " + e.getMessage());
      return false;
    } finally {
      chronicle.resume(settlements);
    }
  }
}
