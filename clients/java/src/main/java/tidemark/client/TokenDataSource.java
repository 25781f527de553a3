package tidemark.client;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;

/**
 * Wraps a pool of pgjdbc connections to Tidemark, so that each borrowed connection has the token of
 * the thread's {@link UserToken} in place of its last borrower's. A thread that has none reads its
 * own writes.
 */
public final class TokenDataSource implements DataSource {
  private final DataSource pool;
  private final ThreadTokens tokens = new ThreadTokens();

  public TokenDataSource(DataSource pool) {
    this.pool = pool;
  }

  @Override
  public Connection getConnection() throws SQLException {
    return lend(pool.getConnection(), tokens.current());
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    return lend(pool.getConnection(user, password), tokens.current());
  }

  /** A connection for a user whose token is open on another thread. */
  public Connection getConnection(UserToken token) throws SQLException {
    return lend(pool.getConnection(), token);
  }

  private static Connection lend(Connection connection, UserToken token) throws SQLException {
    try {
      return Loan.begin(connection, token);
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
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
