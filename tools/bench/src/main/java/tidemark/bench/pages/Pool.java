package tidemark.bench.pages;

import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.Reply;

/** An application server's connections to one node, which it lends in turn. */
final class Pool implements AutoCloseable {
  private static final int MAX_WAIT_SECONDS = 5;
  private static final int ANSWER_TIMEOUT_MILLIS = 15_000;

  private final InetSocketAddress address;
  private final Login login;
  private final BlockingQueue<Connection> idle;

  Pool(InetSocketAddress address, Login login, int size) {
    this.address = address;
    this.login = login;
    idle = new ArrayBlockingQueue<>(size, true);
  }

  /** Opens one more of its connections. */
  void grow() throws SQLException {
    idle.add(connect());
  }

  Connection borrow() throws SQLException, InterruptedException {
    Connection connection = idle.poll(MAX_WAIT_SECONDS, TimeUnit.SECONDS);
    if (connection == null) {
      throw new SQLException("no connection to " + address + " came free", Reply.Failed.UNSENT);
    }
    try {
      return connection.isClosed() ? connect() : connection;
    } catch (SQLException e) {
      giveBack(connection);
      throw e;
    }
  }

  void giveBack(Connection connection) {
    idle.add(connection);
  }

  private Connection connect() throws SQLException {
    Connection connection = login.connect(address);
    connection.setNetworkTimeout(Runnable::run, ANSWER_TIMEOUT_MILLIS);
    return connection;
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idle) {
      connection.close();
    }
  }
}
