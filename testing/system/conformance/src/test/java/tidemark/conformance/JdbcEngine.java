package tidemark.conformance;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PGobject;
import tidemark.core.SqlType;
import tidemark.testkit.Postgres;

/** A pgjdbc connection. Statements with no parameters go by the simple protocol unless binary. */
final class JdbcEngine implements Engine, AutoCloseable {
  private final Connection connection;
  private final boolean binary;

  JdbcEngine(int port, String database, boolean binary) throws SQLException {
    this.binary = binary;
    Properties settings = new Properties();
    settings.setProperty("user", "tidemark");
    settings.setProperty("socketTimeout", "30");
    settings.setProperty("preferQueryMode", binary ? "extended" : "extendedForPrepared");
    settings.setProperty("prepareThreshold", binary ? "-1" : "0");
    // A statement kept across DDL would fail in PostgreSQL if its result's columns had changed.
    settings.setProperty("preparedStatementCacheQueries", "0");
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/" + database, settings);
  }

  static JdbcEngine to(Postgres server, boolean binary) throws SQLException {
    return new JdbcEngine(server.port(), "postgres", binary);
  }

  Connection connection() {
    return connection;
  }

  String parameterStatus(String name) {
    return ((PGConnection) connection).getParameterStatus(name);
  }

  @Override
  public Outcome run(Step step) {
    try {
      // In binary, pgjdbc would name a plain statement too, and not close it with its Statement.
      return step.parameters().isEmpty() && !binary ? runPlain(step) : runPrepared(step);
    } catch (SQLException e) {
      return new Outcome.Failure(e.getSQLState(), e.getMessage());
    }
  }

  private Outcome runPlain(Step step) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return outcome(statement, statement.execute(step.text()));
    }
  }

  private Outcome runPrepared(Step step) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(step.sql(_ -> "?"))) {
      int number = 1;
      for (Step.Parameter parameter : step.parameters()) {
        if (parameter.type() == SqlType.UNKNOWN) {
          statement.setObject(number++, parameter.value(), Types.OTHER);
        } else {
          PGobject typed = new PGobject();
          typed.setType(parameter.type().catalogName());
          typed.setValue(parameter.value());
          statement.setObject(number++, typed);
        }
      }
      return outcome(statement, statement.execute());
    }
  }

  private static Outcome outcome(Statement statement, boolean hasRows) throws SQLException {
    if (!hasRows) {
      return new Outcome.Success(List.of(), List.of(), statement.getLargeUpdateCount());
    }
    try (ResultSet result = statement.getResultSet()) {
      List<Outcome.Column> columns = new ArrayList<>();
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        int oid = ((PgResultSet) result).getColumnOID(i);
        columns.add(new Outcome.Column(result.getMetaData().getColumnLabel(i), oid));
      }
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= columns.size(); i++) {
          row.add(result.getString(i));
        }
        rows.add(row);
      }
      return new Outcome.Success(columns, rows, rows.size());
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
