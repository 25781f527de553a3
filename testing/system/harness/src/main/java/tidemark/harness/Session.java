package tidemark.harness;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.StringJoiner;
import org.postgresql.PGConnection;

/** A pgjdbc connection, with Tidemark's labels at hand. */
public record Session(Connection jdbc) implements AutoCloseable {
  /** Runs a statement that returns no rows, and gives the connection's token afterwards. */
  public long write(String sql) throws SQLException {
    try (Statement statement = jdbc.createStatement()) {
      statement.execute(sql);
    }
    return token();
  }

  /** The rows as psql's unaligned form has them, with a semicolon between rows. */
  public String read(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = jdbc.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      return render(statement.executeQuery());
    }
  }

  /** Raises the connection's token. */
  public Session withToken(long token) throws SQLException {
    write("SET tidemark.token = '" + token + "'");
    return this;
  }

  public long token() throws SQLException {
    return Long.parseLong(label("token"));
  }

  public long snapshot() throws SQLException {
    return Long.parseLong(label("snapshot"));
  }

  public String source() throws SQLException {
    return label("source");
  }

  private String label(String name) throws SQLException {
    return Objects.requireNonNull(
        jdbc.unwrap(PGConnection.class).getParameterStatus("tidemark." + name));
  }

  private static String render(ResultSet rows) throws SQLException {
    StringJoiner text = new StringJoiner(";");
    while (rows.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        row.add(Objects.requireNonNullElse(rows.getString(column), ""));
      }
      text.add(row.toString());
    }
    return text.toString();
  }

  @Override
  public void close() throws SQLException {
    jdbc.close();
  }
}
