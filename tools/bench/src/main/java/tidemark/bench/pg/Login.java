package tidemark.bench.pg;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * How to connect and log in.
 *
 * @param password empty if the server trusts the user
 * @param tls null for connections in the clear
 * @param manner how timed connections behave
 */
public record Login(
    String user, String database, String password, @Nullable Tls tls, Manner manner) {
  public static final Login DEV = new Login("tidemark", "tidemark");

  public enum Manner {
    /** Each starts with a token, and so shares none with others. */
    WITH_TOKENS,
    PLAIN,
    /** Writes go in pipelines and wait for no disk, so that a small server can commit many. */
    HASTY
  }

  /** Trusts only servers whose certificate names them and comes from this authority. */
  public record Tls(Path authority, SslContext context) {
    public static Tls trusting(Path authority) throws SSLException {
      return new Tls(
          authority, SslContextBuilder.forClient().trustManager(authority.toFile()).build());
    }
  }

  public Login(String user, String database, String password, @Nullable Tls tls) {
    this(user, database, password, tls, Manner.WITH_TOKENS);
  }

  public Login(String user, String database) {
    this(user, database, "", null);
  }

  /** As an application that has changed only its connection string. */
  public Login withoutTokens() {
    return new Login(user, database, password, tls, Manner.PLAIN);
  }

  public Login withTokens() {
    return new Login(user, database, password, tls);
  }

  public Login inTheClear(Manner other) {
    return new Login(user, database, password, null, other);
  }

  /** An ordinary driver's connection, for everything that is not timed. */
  public Connection connect(InetSocketAddress address) throws SQLException {
    var source = new PGSimpleDataSource();
    source.setServerNames(new String[] {address.getHostString()});
    source.setPortNumbers(new int[] {address.getPort()});
    source.setUser(user);
    source.setPassword(password);
    source.setDatabaseName(database);
    if (tls != null) {
      source.setSslMode("verify-full");
      source.setSslRootCert(tls.authority.toString());
    }
    return source.getConnection();
  }

  @Override
  public String toString() {
    return user + " in " + database;
  }
}
