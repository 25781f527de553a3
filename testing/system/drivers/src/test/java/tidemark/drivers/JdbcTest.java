package tidemark.drivers;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.zaxxer.hikari.HikariDataSource;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.simple.SimpleJdbcInsert;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;
import tidemark.harness.Session;

/** pgjdbc under HikariCP, Spring's JdbcTemplate, and the token wrapper. */
class JdbcTest {
  @AutoClose private static HikariDataSource near;
  @AutoClose private static HikariDataSource far;

  @BeforeAll
  static void createTables() throws Exception {
    Sites.prepare(
        """
        create table kinds (id int primary key, flag boolean, small smallint, big bigint,
          real_number double precision, price numeric(7,2), label varchar(20), day date,
          moment timestamptz, code uuid)""");
    Sites.prepare(
        "create table items (id serial primary key, name text not null unique, stock int)");
    near = Sites.pool(Sites.NEAR);
    far = Sites.pool(Sites.FAR);
  }

  @Test
  void everyTypeSurvivesTheSwitchToBinary() {
    JdbcTemplate jdbc = new JdbcTemplate(near);
    List<Object> row =
        List.of(
            1,
            true,
            -2,
            1L << 40,
            0.1,
            new BigDecimal("-19.90"),
            "Zoë's",
            Date.valueOf("2027-03-28"),
            Timestamp.valueOf("2027-03-28 10:00:00.123456"),
            UUID.randomUUID());
    jdbc.update("insert into kinds values (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", row.toArray());
    // pgjdbc names a statement at its fifth use, and asks for binary results from then on.
    for (int use = 0; use < 8; use++) {
      assertEquals(
          row, List.copyOf(jdbc.queryForMap("select * from kinds where id = ?", 1).values()));
    }
    assertEquals(
        "numeric",
        jdbc.queryForRowSet("select price from kinds").getMetaData().getColumnTypeName(1));
  }

  @Test
  void batchesKeysArraysAndCursorsWork() throws Exception {
    JdbcTemplate jdbc = new JdbcTemplate(near);
    Number id =
        new SimpleJdbcInsert(jdbc)
            .withTableName("items")
            .usingGeneratedKeyColumns("id")
            .executeAndReturnKey(Map.of("name", "kettle", "stock", 1));
    assertEquals(
        "kettle", jdbc.queryForObject("select name from items where id = ?", String.class, id));
    List<Object[]> names =
        List.of(new Object[] {"cup"}, new Object[] {"jug"}, new Object[] {"pot"});
    assertArrayEquals(
        new int[] {1, 1, 1}, jdbc.batchUpdate("insert into items (name) values (?)", names));
    assertThrows(
        DuplicateKeyException.class, () -> jdbc.update("insert into items (name) values ('cup')"));

    try (Connection connection = near.getConnection();
        PreparedStatement select =
            connection.prepareStatement("select name from items where name = any(?) order by 1")) {
      connection.setAutoCommit(false);
      select.setFetchSize(1);
      select.setArray(1, connection.createArrayOf("text", new String[] {"pot", "cup", "absent"}));
      List<String> found = new ArrayList<>();
      for (ResultSet rows = select.executeQuery(); rows.next(); ) {
        found.add(rows.getString(1));
      }
      assertEquals(List.of("cup", "pot"), found);
    }
  }

  @Test
  void aFailedSpringTransactionLeavesNothing() {
    JdbcTemplate jdbc = new JdbcTemplate(near);
    TransactionTemplate transactions = new TransactionTemplate(new JdbcTransactionManager(near));
    assertThrows(
        DuplicateKeyException.class,
        () ->
            transactions.executeWithoutResult(
                _ -> {
                  jdbc.update("insert into items (name) values ('twice')");
                  jdbc.update("insert into items (name) values ('twice')");
                }));
    assertEquals(
        0, jdbc.queryForObject("select count(*) from items where name = 'twice'", Integer.class));
  }

  @Test
  void aUsersTokenCarriesEachWriteToAnotherSite() {
    TokenDataSource writes = new TokenDataSource(near);
    JdbcTemplate reader = new JdbcTemplate(new TokenDataSource(far));
    String cookie = null;
    for (int stock = 0; stock < 5; stock++) {
      int written = stock;
      try (UserToken token = UserToken.open(cookie)) {
        new TransactionTemplate(new JdbcTransactionManager(writes))
            .executeWithoutResult(
                _ ->
                    new JdbcTemplate(writes)
                        .update(
                            "insert into items (name, stock) values ('lamp', ?) on conflict (name) do update set stock = excluded.stock",
                            written));
        cookie = token.value();
      }
      try (UserToken token = UserToken.open(cookie)) {
        assertEquals(
            stock,
            reader.queryForObject("select stock from items where name = 'lamp'", Integer.class));
        cookie = token.value();
      }
    }
  }

  @Test
  void everyWayBackToTheConnectionKeepsTheToken() throws Exception {
    try (UserToken token = UserToken.open(null);
        Connection lent = new TokenDataSource(near).getConnection()) {
      Statement statement = lent.createStatement();
      ResultSet rows = statement.executeQuery("select 1");
      assertSame(statement, rows.getStatement());
      for (Connection way :
          List.of(
              statement.getConnection(),
              statement.unwrap(Statement.class).getConnection(),
              lent.prepareStatement("select 1").getConnection(),
              lent.getMetaData().getConnection(),
              lent.getMetaData().getTypeInfo().getStatement().getConnection(),
              lent.unwrap(Connection.class))) {
        assertSame(lent, way);
      }
      statement.execute("insert into items (name) values ('left by a side door')");
      String written = Long.toString(new Session(lent).token());
      statement.getConnection().close();
      assertEquals(written, token.value());
    }
  }

  @Test
  void aConnectionThatWasGivenBackTakesNothingFromTheNextBorrower() throws Exception {
    TokenDataSource source = new TokenDataSource(near);
    try (UserToken first = UserToken.open("11")) {
      Connection returned = source.getConnection();
      returned.close();
      try (UserToken _ = UserToken.open("22");
          Session next = new Session(source.getConnection())) {
        returned.close();
        assertThrows(SQLException.class, returned::rollback);
        assertEquals("11", first.value());
        assertEquals(22, next.token());
      }
    }
  }

  @Test
  void theNextBorrowerGetsNeitherTheTokenNorATransaction() throws Exception {
    try (HikariDataSource pool = Sites.pool(Sites.NEAR)) {
      pool.setAutoCommit(false);
      TokenDataSource source = new TokenDataSource(pool);
      try (UserToken _ = UserToken.open("12345");
          Session session = new Session(source.getConnection())) {
        assertEquals(12_345, session.token());
      }
      try (Session session = new Session(source.getConnection())) {
        assertEquals(0, session.token());
        session.jdbc().setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      }
    }
  }
}
