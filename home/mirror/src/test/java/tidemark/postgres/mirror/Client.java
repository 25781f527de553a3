package tidemark.postgres.mirror;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;
import tidemark.sql.catalog.Origin;

/** An application's connection, straight to PostgreSQL. */
final class Client implements AutoCloseable {
  private final Connection connection;

  Client(int port, String database, String user) throws SQLException {
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/%s?preferQueryMode=simple".formatted(port, database),
            user,
            MirrorTest.PASSWORD);
  }

  /** Each statement is a transaction, unless one is open. */
  void run(String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** The rows as {@code 1,a;2,b}. */
  String select(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      StringJoiner lines = new StringJoiner(";");
      while (rows.next()) {
        StringJoiner line = new StringJoiner(",");
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
          line.add(String.valueOf(rows.getObject(i)));
        }
        lines.add(line.toString());
      }
      return lines.toString();
    }
  }

  long position() throws SQLException {
    return Origin.parsePosition(select("SELECT pg_current_wal_insert_lsn()::text"));
  }

  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }
}
