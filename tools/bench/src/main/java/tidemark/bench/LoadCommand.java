package tidemark.bench;

import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tidemark.bench.data.Database;
import tidemark.bench.workload.DataSet;

/** {@code tidemark bench load}. */
@Command(
    name = "load",
    mixinStandardHelpOptions = true,
    description = "Loads a workload's data, replacing what bench loaded for it before.")
@SuppressWarnings("NullAway.Init")
final class LoadCommand implements Callable<Integer> {
  private static final long ROWS_PER_MESSAGE = 2_000_000;

  @Spec private CommandSpec spec;
  @Mixin private Connect connect;

  @Override
  public Integer call() throws Exception {
    Database database = connect.database();
    load(
        database,
        connect.dataSet(database.contents(connect.workload)),
        spec.commandLine().getOut());
    return 0;
  }

  static void load(Database database, DataSet dataSet, PrintWriter out) throws SQLException {
    out.println("loading " + dataSet);
    long startNanos = System.nanoTime();
    var total = new AtomicLong();
    database.load(
        dataSet,
        rows -> {
          if (rows / ROWS_PER_MESSAGE
              > total.getAndAccumulate(rows, Math::max) / ROWS_PER_MESSAGE) {
            out.printf(Locale.ROOT, "%,d rows%n", rows);
          }
        });
    out.printf(
        Locale.ROOT,
        "loaded %,d rows in %.1f s%n",
        total.get(),
        (System.nanoTime() - startNanos) / 1e9);
  }
}
