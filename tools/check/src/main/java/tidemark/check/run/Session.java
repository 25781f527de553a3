package tidemark.check.run;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import tidemark.check.history.Event;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Recorder;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** A client's connection to one node. It keeps its own account of the token, and records reads. */
final class Session implements AutoCloseable {
  static final String CONNECTION_LOST = "08006";
  static final int DEFAULT_STALENESS_MILLIS = 2000;

  /** As {@link Form#STATUS} numbers them. */
  private static final List<String> SOURCES = List.of("node", "site", "home", Event.PASSED_THROUGH);

  private final Endpoint endpoint;
  private final Recorder recorder;
  private final Connection connection;
  private final boolean usesLiterals;

  /** Its client's, which may have had earlier sessions. */
  Doubts doubts = new Doubts();

  /** Whether it has sent any query, on whose answer a later write could rest. */
  boolean hasRead;

  private long token;
  private int stalenessMillis = DEFAULT_STALENESS_MILLIS;
  private String comment = "";
  private boolean hasFailed;

  /** With {@code usesLiterals} it sends simple queries, and otherwise prepared statements. */
  Session(Endpoint endpoint, Login login, Recorder recorder, boolean usesLiterals)
      throws SQLException {
    this.endpoint = endpoint;
    this.recorder = recorder;
    this.usesLiterals = usesLiterals;
    Properties settings = new Properties();
    settings.setProperty("user", login.user());
    settings.setProperty("password", login.password());
    settings.setProperty("PGDBNAME", login.database());
    settings.setProperty("connectTimeout", "2");
    settings.setProperty("socketTimeout", "12");
    settings.setProperty("preferQueryMode", usesLiterals ? "simple" : "extended");
    settings.setProperty("sslmode", login.authority() == null ? "disable" : "verify-full");
    if (login.authority() != null) {
      settings.setProperty("sslrootcert", login.authority().toString());
    }
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%d/".formatted(endpoint.host(), endpoint.sqlPort()), settings);
  }

  /** The driver has several codes for a connection that is gone; 08007 comes from the server. */
  static Failure failureOf(SQLException error) {
    String code = Objects.requireNonNullElse(error.getSQLState(), "none");
    boolean isLost = code.startsWith("08") && !code.equals("08007") && !code.equals("08P01");
    return new Failure(isLost ? CONNECTION_LOST : code, String.valueOf(error.getMessage()));
  }

  String node() {
    return endpoint.name();
  }

  long token() {
    return token;
  }

  boolean isOpen() throws SQLException {
    return !connection.isClosed();
  }

  /** Whether the last statements that went to {@link #send} failed. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Runs a statement that the node answers by itself. */
  void execute(String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  long number(String sql) throws SQLException {
    return query(sql).getFirst().getFirst();
  }

  List<List<Long>> query(String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      return rows(statement.executeQuery(sql));
    }
  }

  void copy(String sql, String rows) throws SQLException, IOException {
    connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(rows));
  }

  /** The payloads of those that have arrived. */
  List<String> notifications() throws SQLException {
    return Stream.of(connection.unwrap(PGConnection.class).getNotifications())
        .map(PGNotification::getParameter)
        .toList();
  }

  void replaceToken(long ts) throws SQLException {
    execute("SELECT tidemark.use_token('%s')".formatted(ts == 0 ? "" : ts));
    token = ts;
  }

  void raiseToken(long ts) throws SQLException {
    execute("SET tidemark.token = '%d'".formatted(ts));
    token = Math.max(token, ts);
  }

  void raiseTokenInNextStatement(long ts) {
    comment = "/* tidemark.token=%d */ ".formatted(ts);
    token = Math.max(token, ts);
  }

  void setStaleness(int millis) throws SQLException {
    if (millis != stalenessMillis) {
      execute("SET tidemark.max_staleness = '%dms'".formatted(millis));
      stalenessMillis = millis;
    }
  }

  /** Runs and records a query. {@code first} began its REPEATABLE READ transaction, if any. */
  Read read(Statement query, @Nullable Read first) {
    long sentUs = recorder.nowUs();
    long freshAsOfUs = first == null ? sentUs - stalenessMillis * 1000L : first.freshAsOfUs();
    long pinnedTs = first == null ? 0 : first.label();
    long requiredTs = token;
    Read read;
    try {
      List<List<Long>> rows = send(List.of(query)).getFirst();
      read =
          new Read(
              node(),
              sentUs,
              recorder.nowUs(),
              query,
              requiredTs,
              freshAsOfUs,
              pinnedTs,
              null,
              takeReadLabel(),
              status("source"),
              rows);
    } catch (SQLException e) {
      read = failed(query, sentUs, freshAsOfUs, pinnedTs, e);
    }
    recorder.add(read);
    return read;
  }

  /** Runs queries in one pipeline, and records each. Its label is part of the next one's token. */
  void readTogether(List<Statement> queries) {
    long sentUs = recorder.nowUs();
    long freshAsOfUs = sentUs - stalenessMillis * 1000L;
    try {
      List<List<List<Long>>> answers =
          send(
              queries.stream()
                  .flatMap(query -> Stream.of(query, Statement.of(Form.STATUS)))
                  .toList());
      for (int i = 0; i < queries.size(); i++) {
        List<Long> status = answers.get(2 * i + 1).getFirst();
        long label = status.getFirst();
        String source = SOURCES.get(status.getLast().intValue());
        recorder.add(
            new Read(
                node(),
                sentUs,
                recorder.nowUs(),
                queries.get(i),
                token,
                freshAsOfUs,
                0,
                null,
                label,
                source,
                answers.get(2 * i)));
        token = Math.max(token, label);
      }
    } catch (SQLException e) {
      recorder.add(failed(queries.getFirst(), sentUs, freshAsOfUs, 0, e));
    }
  }

  private Read failed(
      Statement query, long sentUs, long freshAsOfUs, long pinnedTs, SQLException error) {
    return new Read(
        node(),
        sentUs,
        recorder.nowUs(),
        query,
        token,
        freshAsOfUs,
        pinnedTs,
        failureOf(error),
        0,
        "",
        List.of());
  }

  /** Sends the statements in one piece, and gives the rows of each, or how many it changed. */
  List<List<List<Long>>> send(List<Statement> statements) throws SQLException {
    hasFailed = true;
    hasRead |= statements.stream().anyMatch(statement -> statement.form().isQuery());
    List<List<List<Long>>> answers = exchange(statements);
    hasFailed = false;
    return answers;
  }

  private List<List<List<Long>>> exchange(List<Statement> statements) throws SQLException {
    List<Long> parameters = new ArrayList<>();
    StringBuilder sql = new StringBuilder(comment);
    comment = "";
    for (Statement statement : statements) {
      sql.append(
              statement.sql(
                  value -> usesLiterals ? Long.toString(value) : place(parameters, value)))
          .append(';');
    }
    if (usesLiterals) {
      try (var simple = connection.createStatement()) {
        return answers(simple, simple.execute(sql.toString()), statements.size());
      }
    }
    try (PreparedStatement prepared = connection.prepareStatement(sql.toString())) {
      for (int i = 0; i < parameters.size(); i++) {
        prepared.setLong(i + 1, parameters.get(i));
      }
      return answers(prepared, prepared.execute(), statements.size());
    }
  }

  /**
   * The label of the last read or commit, which from now on is part of the token. Of a read that
   * was passed through, there is only the token.
   */
  long takeLabel() throws SQLException {
    String snapshot = status("snapshot");
    long label = snapshot.isEmpty() ? reportedToken() : Long.parseLong(snapshot);
    token = Math.max(token, label);
    return label;
  }

  private long takeReadLabel() throws SQLException {
    long label = takeLabel();
    return wasPassedThrough() ? 0 : label;
  }

  boolean wasPassedThrough() throws SQLException {
    return status("source").equals(Event.PASSED_THROUGH);
  }

  long reportedToken() throws SQLException {
    return Long.parseLong(status("token"));
  }

  /** With no limit on the time that it takes. */
  ResultSet queryPatiently(String sql) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, 0);
    var statement = connection.createStatement();
    statement.closeOnCompletion();
    return statement.executeQuery(sql);
  }

  private String status(String name) throws SQLException {
    return Objects.requireNonNull(
        connection.unwrap(PGConnection.class).getParameterStatus("tidemark." + name), name);
  }

  private static String place(List<Long> parameters, long value) {
    parameters.add(value);
    return "?";
  }

  private static List<List<List<Long>>> answers(
      java.sql.Statement sent, boolean firstHasRows, int count) throws SQLException {
    List<List<List<Long>>> answers = new ArrayList<>();
    for (boolean hasRows = firstHasRows; answers.size() < count; hasRows = sent.getMoreResults()) {
      answers.add(
          hasRows ? rows(sent.getResultSet()) : List.of(List.of(sent.getLargeUpdateCount())));
    }
    return answers;
  }

  private static List<List<Long>> rows(ResultSet result) throws SQLException {
    int columns = result.getMetaData().getColumnCount();
    List<List<Long>> rows = new ArrayList<>();
    while (result.next()) {
      List<Long> row = new ArrayList<>();
      for (int column = 1; column <= columns; column++) {
        long value = result.getLong(column);
        row.add(result.wasNull() ? Long.MIN_VALUE : value); // No right answer has a NULL.
      }
      rows.add(row);
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
