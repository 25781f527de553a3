package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that unread code has pinned hold all the connections that their role may have. */
@SharesCluster
class GivingWayTest {
  private static final String PIN = "SELECT worth('1')";

  private static final int POOL_SIZE = 40;
  private static final String SCHEMA =
      "CREATE FUNCTION worth(text, OUT value text) LANGUAGE plpgsql"
          + " AS $$BEGIN EXECUTE 'SELECT ' || $1 INTO value; END$$";

  private static Fronted fronted;
  private static int roles;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 40, POOL_SIZE, SCHEMA);
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static String ask(RawClient client) throws IOException {
    client.send(RawClient.query(PIN));
    return RawClient.valuesIn(client.until("EZ"));
  }

  /** Other start-up options make a new login, whose try needs a connection too. */
  @ParameterizedTest
  @ValueSource(strings = {"4MB", "8MB"})
  void theLongestIdleEndsAndANewcomerIsServed(String newcomersMemory) throws Exception {
    String role = "user_" + ++roles;
    fronted.direct("CREATE ROLE %s LOGIN CONNECTION LIMIT 3".formatted(role));
    try (RawClient first = connect(role, "4MB");
        RawClient second = connect(role, "4MB");
        RawClient third = connect(role, "4MB")) {
      for (RawClient client : List.of(first, second, third)) {
        assertEquals("1", ask(client));
      }
      try (RawClient newcomer = connect(role, newcomersMemory)) {
        assertEquals("1", ask(newcomer));
        assertEquals("57P01", RawClient.valuesIn(first.until("EZ")));
        assertEquals("1", ask(third));
      }
    }
  }

  @Test
  void aSessionOfAnotherDatabaseGivesWayWhenThoseHaveTheirHalfOfThePool() throws Exception {
    fronted.direct("CREATE DATABASE annex");
    try (RawClient admin =
        new RawClient(fronted.server().port(), "tidemark", "database", "annex")) {
      admin.run(SCHEMA);
    }
    List<RawClient> clients = new ArrayList<>();
    try (RawClient bystander = connect("app", "4MB")) {
      assertEquals("1", ask(bystander));
      while (clients.size() <= POOL_SIZE / 2) {
        clients.add(new RawClient(fronted.port(Fronted.FAR), "app", "database", "annex"));
        assertEquals("1", ask(clients.getLast()));
      }
      assertEquals("1", ask(bystander));
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  private static RawClient connect(String role, String memory) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), role, "work_mem", memory);
  }
}
