package tidemark.drivers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import java.io.StringReader;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;
import tidemark.harness.Session;

/** The Java client where no shared token helps it: across sites, on the built-in database. */
class TokenClientTest {
  private static final String READ = "select n from tallies where id = 1";
  private static final String WRITE = "update tallies set n = n + 1 where id = 1";

  @AutoClose private static HikariDataSource near;
  @AutoClose private static HikariDataSource far;

  @BeforeAll
  static void createTable() throws Exception {
    Sites.prepare("create table tallies (id int primary key, n int)");
    Sites.prepare("insert into tallies values (1, 0)");
    near = Sites.pool(Sites.NEAR);
    far = Sites.pool(Sites.FAR);
  }

  @Test
  void anOpenTransactionSeesWhatItsUserCommitsOnAnotherConnection() throws Exception {
    try (UserToken _ = UserToken.open(null);
        Session outer = new Session(new TokenDataSource(far).getConnection());
        Session inner = new Session(new TokenDataSource(near).getConnection())) {
      outer.jdbc().setAutoCommit(false);
      for (int i = 0; i < 5; i++) {
        outer.read(READ);
        String written = inner.read(WRITE + " returning n");
        assertEquals(written, outer.read(READ));
      }
    }
  }

  @Test
  void aTransactionWithOneSnapshotKeepsIt() throws Exception {
    try (UserToken _ = UserToken.open(null);
        Session outer = new Session(new TokenDataSource(far).getConnection());
        Session inner = new Session(new TokenDataSource(near).getConnection())) {
      outer.jdbc().setAutoCommit(false);
      outer.jdbc().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      String before = outer.read(READ);
      String written = inner.read(WRITE + " returning n");
      assertEquals(before, outer.read(READ));
      outer.jdbc().commit();
      assertEquals(written, outer.read(READ));
    }
  }

  @Test
  void aThreadThatServesNoUserKeepsItsOwnToken() throws Exception {
    TokenDataSource source = new TokenDataSource(near);
    long written;
    try (Session session = new Session(source.getConnection())) {
      written = session.write(WRITE);
    }
    try (UserToken _ = UserToken.open("11")) {
      source.getConnection().close();
    }
    try (Session session = new Session(source.getConnection())) {
      assertEquals(written, session.token());
    }
  }

  @Test
  void theValueCoversACopyWhileItsConnectionIsOpen() throws Exception {
    try (UserToken token = UserToken.open(null);
        Session session = new Session(new TokenDataSource(near).getConnection())) {
      session
          .jdbc()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("copy tallies from stdin", new StringReader("2\t0\n"));
      assertTrue(session.token() > 0);
      assertEquals(Long.toString(session.token()), token.value());
    }
  }
}
