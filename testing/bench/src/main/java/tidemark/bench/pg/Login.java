package tidemark.bench.pg;

import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.ds.PGSimpleDataSource;

/** The user and database to connect as. The server must trust the user: no password is sent. */
public record Login(String user, String database) {
  public static final Login DEV = new Login("tidemark", "tidemark");

  /** An ordinary driver's connection, for everything that is not timed. */
  public Connection connect(InetSocketAddress address) throws SQLException {
    var source = new PGSimpleDataSource();
    source.setServerNames(new String[] {address.getHostString()});
    source.setPortNumbers(new int[] {address.getPort()});
    source.setUser(user);
    source.setDatabaseName(database);
    return source.getConnection();
  }
}
