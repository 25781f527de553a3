package tidemark.bench.data;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import tidemark.bench.model.Model;
import tidemark.bench.model.TextRows;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.Reply;
import tidemark.bench.workload.DataSet;
import tidemark.bench.workload.Workload;

/**
 * Loads a workload's tables and learns what earlier runs did to them. A row of the table {@code
 * bench_data} names each loaded data set; tables without such a row are never dropped.
 */
public final class Database {
  private static final int ROWS_PER_TRANSACTION = 20_000;
  private static final int STILL_LOADING = -1;
  private static final int MAX_ATTEMPTS = 50;
  private static final int SNAPSHOT_TIMEOUT_MILLIS = 10_000;

  /** After a workload's name, in a second row. It changes whenever the tables' definitions do. */
  private static final String LAYOUT = " in layout 2";

  /**
   * A loaded data set, and how many runs have written to it.
   *
   * @param hasLayout whether its tables have the indexes and constraints that this release gives
   */
  public record Contents(DataSet dataSet, int runs, boolean hasLayout) {
    public boolean complete() {
      return runs != STILL_LOADING;
    }

    public boolean isUsable() {
      return complete() && hasLayout;
    }
  }

  private interface Job {
    void run(Connection connection) throws SQLException, IOException;
  }

  private final InetSocketAddress address;
  private final Login login;
  private final int connections;

  public Database(InetSocketAddress address, Login login, int connections) {
    this.address = address;
    this.login = login;
    this.connections = connections;
  }

  /** Whether the server labels its answers, as Tidemark does and plain PostgreSQL does not. */
  public boolean labelsAnswers() throws SQLException {
    try (Connection connection = login.connect(address)) {
      return connection.unwrap(PGConnection.class).getParameterStatus("tidemark.token") != null;
    }
  }

  /** Whether the server is Tidemark in front of PostgreSQL. */
  public boolean passesThrough() throws SQLException {
    try (Connection connection = login.connect(address)) {
      execute(connection, "SELECT pg_catalog.pg_backend_pid()");
      return Reply.PASSED_THROUGH.equals(
          connection.unwrap(PGConnection.class).getParameterStatus("tidemark.source"));
    }
  }

  public void execute(String sql) throws SQLException {
    try (Connection connection = login.connect(address)) {
      execute(connection, sql);
    }
  }

  public Optional<Contents> contents(String workload) throws SQLException {
    try (Connection connection = login.connect(address)) {
      execute(
          connection,
          """
          CREATE TABLE IF NOT EXISTS bench_data (workload text PRIMARY KEY,
            scale double precision NOT NULL, seed bigint NOT NULL, runs integer NOT NULL)""");
      try (PreparedStatement query =
          connection.prepareStatement(
              """
              SELECT loaded.scale, loaded.seed, loaded.runs, mark.workload IS NOT NULL
              FROM bench_data loaded LEFT JOIN bench_data mark ON mark.workload = ?
              WHERE loaded.workload = ?""")) {
        query.setString(1, workload + LAYOUT);
        query.setString(2, workload);
        ResultSet row = query.executeQuery();
        return row.next()
            ? Optional.of(
                new Contents(
                    new DataSet(workload, row.getDouble(1), row.getLong(2)),
                    row.getInt(3),
                    row.getBoolean(4)))
            : Optional.empty();
      }
    }
  }

  /** Replaces any earlier data of this workload. Tells {@code onRows} the running count of rows. */
  public void load(DataSet dataSet, LongConsumer onRows) throws SQLException {
    List<Workload.Table> tables = dataSet.create().tables();
    createTables(dataSet, tables);
    var rows = new AtomicLong();
    List<Job> jobs = new ArrayList<>();
    for (Workload.Table table : tables) {
      int step = Math.max(1, ROWS_PER_TRANSACTION / table.rowsPerGroup());
      for (int first = 0; first < table.groups(); first += step) {
        IntStream groups = IntStream.range(first, Math.min(table.groups(), first + step));
        jobs.add(connection -> onRows.accept(rows.addAndGet(copy(connection, table, groups))));
      }
    }
    runInParallel(jobs);
    setRuns(dataSet, 0);
  }

  private void createTables(DataSet dataSet, List<Workload.Table> tables) throws SQLException {
    boolean ours = contents(dataSet.workload()).isPresent();
    try (Connection connection = login.connect(address)) {
      if (ours) {
        setRuns(dataSet, STILL_LOADING);
        for (Workload.Table table : tables) {
          execute(connection, "DROP TABLE IF EXISTS " + table.name());
        }
      }
      for (Workload.Table table : tables) {
        for (String ddl : table.ddl()) {
          execute(connection, ddl);
        }
      }
      // Only now: if a table of the user's had one of these names, creating ours has failed.
      for (String name : List.of(dataSet.workload(), dataSet.workload() + LAYOUT)) {
        execute(connection, "DELETE FROM bench_data WHERE workload = ?", name);
        execute(
            connection,
            "INSERT INTO bench_data VALUES (?, ?, ?, ?)",
            name,
            dataSet.scale(),
            dataSet.seed(),
            STILL_LOADING);
      }
    }
  }

  public void setRuns(DataSet dataSet, int runs) throws SQLException {
    try (Connection connection = login.connect(address)) {
      execute(
          connection,
          "UPDATE bench_data SET runs = ? WHERE workload = ?",
          runs,
          dataSet.workload());
    }
  }

  /** Enters in the model, as its starting state, whatever differs from the loaded data. */
  public void survey(Workload workload, Model model) throws SQLException {
    runInParallel(
        workload.surveys().stream()
            .<Job>map(survey -> connection -> survey(connection, survey, model))
            .toList());
  }

  /** Runs each distinct survey at one snapshot, not below {@code token}, and returns its label. */
  public long surveyAtOneSnapshot(List<Workload.Survey> surveys, long token, Model model)
      throws SQLException {
    try (Connection connection = login.connect(address)) {
      connection.setNetworkTimeout(Runnable::run, SNAPSHOT_TIMEOUT_MILLIS);
      execute(connection, "SET tidemark.token = '" + token + "'");
      execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      Set<String> done = new HashSet<>();
      for (Workload.Survey survey : surveys) {
        if (done.add(survey.sql())) {
          survey(connection, survey, model);
        }
      }
      String label = connection.unwrap(PGConnection.class).getParameterStatus("tidemark.snapshot");
      if (label == null || label.isEmpty()) {
        throw new SQLException("the rows were read in PostgreSQL, which gives them no label");
      }
      return Long.parseLong(label);
    }
  }

  public static void survey(Connection connection, Workload.Survey survey, Model model)
      throws SQLException {
    List<String[]> rows = query(connection, survey.sql());
    synchronized (model) {
      model.apply(changes -> rows.forEach(row -> survey.adopt().accept(changes, row)));
    }
  }

  private static long copy(Connection connection, Workload.Table table, IntStream groups)
      throws SQLException, IOException {
    var text = new TextRows();
    groups.forEach(group -> table.writer().write(group, text));
    byte[] bytes = text.take();
    for (int attempt = 1; ; attempt++) {
      try {
        return connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + table.name() + " FROM STDIN", new ByteArrayInputStream(bytes));
      } catch (SQLException e) {
        // Both codes promise that nothing was done.
        if (attempt == MAX_ATTEMPTS
            || !("53000".equals(e.getSQLState()) || "40001".equals(e.getSQLState()))) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20L * attempt));
      }
    }
  }

  private void runInParallel(List<Job> jobs) throws SQLException {
    Queue<Job> remaining = new ConcurrentLinkedQueue<>(jobs);
    Callable<Boolean> worker =
        () -> {
          try (Connection connection = login.connect(address)) {
            for (Job job = remaining.poll(); job != null; job = remaining.poll()) {
              job.run(connection);
            }
            return true;
          } finally {
            remaining.clear();
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(connections, worker))) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SQLException cause ? cause : new SQLException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted", e);
    }
  }

  private static List<String[]> query(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet result = statement.executeQuery()) {
      int columns = result.getMetaData().getColumnCount();
      List<String[]> rows = new ArrayList<>();
      while (result.next()) {
        String[] row = new String[columns];
        for (int column = 0; column < columns; column++) {
          row[column] = result.getString(column + 1);
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private static void execute(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      statement.execute();
    }
  }
}
