package tidemark.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.bench.data.Database;

/**
 * Runs {@code tidemark fault} on a dev cluster. For any other cluster it asks the operator to act.
 */
final class Faults implements Consumer<List<String>> {
  private final Path launcher;
  private final @Nullable Path dir;
  private final PrintWriter out;
  private final List<Process> started = new ArrayList<>();
  private volatile @Nullable SQLException failure;

  Faults(Path launcher, @Nullable Path dir, PrintWriter out) {
    this.launcher = launcher;
    this.dir = dir;
    this.out = out;
  }

  @Override
  public void accept(List<String> action) {
    out.println((dir == null ? "cause this fault now: " : "fault: ") + String.join(" ", action));
    if (dir != null) {
      List<String> command =
          new ArrayList<>(List.of(launcher.toString(), "fault", "--dir", dir.toString()));
      command.addAll(action);
      try {
        started.add(new ProcessBuilder(command).inheritIO().start());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Runs a statement beside the load. */
  void run(String sql, Database database) {
    out.println("statement: " + sql.lines().findFirst().orElse(""));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              long startNanos = System.nanoTime();
              try {
                database.execute(sql);
                out.printf(
                    "the statement took %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
              } catch (SQLException e) {
                failure = e;
              }
            });
  }

  /** A scenario whose fault never happened would report a false success. */
  void throwIfAnyFailed() throws IOException {
    SQLException failed = failure;
    if (failed != null) {
      throw new IOException("the scenario's statement failed: " + failed.getMessage(), failed);
    }
    if (started.stream().anyMatch(process -> !process.isAlive() && process.exitValue() != 0)) {
      throw new IOException("the scenario's fault could not be caused");
    }
  }
}
