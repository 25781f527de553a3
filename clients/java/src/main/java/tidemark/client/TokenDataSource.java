package tidemark.client;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Wraps a pool of pgjdbc connections to Tidemark, so that each borrowed connection has the token of
 * the thread's {@link UserToken}, or none, in place of its last borrower's.
 */
public final class TokenDataSource implements DataSource {
  private final DataSource pool;

  public TokenDataSource(DataSource pool) {
    this.pool = pool;
  }

  @Override
  public Connection getConnection() throws SQLException {
    return lend(pool.getConnection(), UserToken.current());
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    return lend(pool.getConnection(user, password), UserToken.current());
  }

  /** A connection for a user whose token is open on another thread. */
  public Connection getConnection(UserToken token) throws SQLException {
    return lend(pool.getConnection(), token);
  }

  private static Connection lend(Connection connection, @Nullable UserToken token)
      throws SQLException {
    try {
      PGConnection driver = connection.unwrap(PGConnection.class);
      String held = driver.getParameterStatus(Loan.TOKEN);
      if (held == null) {
        throw new SQLException("the server is not Tidemark: it reports no " + Loan.TOKEN, "08004");
      }
      String wanted = token == null ? "0" : token.value();
      if (!held.equals(wanted)) {
        replaceToken(connection, wanted);
      }
      return token == null ? connection : new Loan(connection, driver, token).connection();
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private static void replaceToken(Connection connection, String token) throws SQLException {
    try (PreparedStatement use = connection.prepareStatement("SELECT tidemark.use_token(?)")) {
      use.setString(1, token);
      use.execute();
    }
    // The borrower must get no open transaction, or it could not choose read-only or isolation.
    if (!connection.getAutoCommit()) {
      connection.commit();
    }
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : pool.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || pool.isWrapperFor(type);
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return pool.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter out) throws SQLException {
    pool.setLogWriter(out);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return pool.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    pool.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return pool.getParentLogger();
  }
}
