package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.testkit.Postgres;

/** A database whose routines reset {@code application_name}, behind a pool of one connection. */
class ResetNameTest {
  @Test
  void aWriteStoresTheNameThatItsSessionLoggedInWith(@TempDir Path dir) throws Exception {
    String schema =
        """
        CREATE TABLE sale (id serial PRIMARY KEY, seller text DEFAULT current_setting('application_name'));
        CREATE FUNCTION sell(OUT who text) LANGUAGE plpgsql AS $$BEGIN
          SET application_name = 'other'; RESET application_name;
          INSERT INTO sale DEFAULT VALUES RETURNING seller INTO who; END$$
        """;
    try (Fronted fronted = Fronted.start(dir, Postgres.versions().getLast(), "", 4, 1, schema)) {
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT id FROM sale");
      for (String name : List.of("till", "kiosk", "till")) {
        assertEquals(
            sell(fronted.server().port(), "app", name),
            sell(fronted.port(Fronted.FAR), "app", name));
      }
    }
  }

  @Test
  void aWriteStoresItsLoginsNameThoughItsRoleHadLoggedInBeforeTheRoutineWasMade(@TempDir Path dir)
      throws Exception {
    try (Fronted fronted = Fronted.start(dir, 4, 1, "CREATE TABLE sale (id int PRIMARY KEY)")) {
      fronted.direct("CREATE ROLE clerk LOGIN");
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT id FROM sale");
      int far = fronted.port(Fronted.FAR);
      assertEquals("42883", RawClient.valuesIn(sell(far, "clerk", "till")));
      fronted.direct(
          """
          CREATE FUNCTION sell() RETURNS text LANGUAGE plpgsql AS $$BEGIN
            RESET application_name; RETURN current_setting('application_name'); END$$""");
      Eventually.expect(
          "the name", () -> RawClient.valuesIn(sell(far, "clerk", "till")).equals("till"));
    }
  }

  @Test
  void aBlockHasThatNameAfterItsOwnReset(@TempDir Path dir) throws Exception {
    String show = "RAISE NOTICE '%', current_setting('application_name');";
    List<String> blocks =
        List.of(
            "DO $$BEGIN RESET ALL; @ END$$",
            "DO LANGUAGE plpgsql $x$BEGIN IF true THEN reset application_name; END IF; @ END$x$",
            "DO $$BEGIN SET LOCAL application_name = DEFAULT; @ END$$ LANGUAGE plpgsql",
            "DO $$BEGIN SET application_name = ''; IF false THEN RESET ALL; END IF; @ END$$");
    try (Fronted fronted = Fronted.start(dir, 4, 1, "CREATE TABLE sale (id int PRIMARY KEY)")) {
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT id FROM sale");
      for (String block : blocks) {
        String sql = block.replace("@", show);
        for (boolean isSimple : List.of(true, false)) {
          assertEquals(
              repliesTo(sql, isSimple, fronted.server().port()),
              repliesTo(sql, isSimple, fronted.port(Fronted.FAR)),
              sql);
        }
      }
    }
  }

  @Test
  void aLocalResetOutsideABlockWarnsOnce(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 4, 1, "CREATE TABLE sale (id int PRIMARY KEY)")) {
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT id FROM sale");
      for (boolean isSimple : List.of(true, false)) {
        assertEquals(
            resetLocally(isSimple, fronted.server().port()),
            resetLocally(isSimple, fronted.port(Fronted.FAR)));
      }
    }
  }

  private static List<String> resetLocally(boolean isSimple, int port) throws IOException {
    try (RawClient client = new RawClient(port, "app", "application_name", "till")) {
      Groups.send(client, isSimple, "SET LOCAL application_name TO DEFAULT");
      return client.until("Z");
    }
  }

  private static List<String> repliesTo(String block, boolean isSimple, int port)
      throws IOException {
    try (RawClient client = new RawClient(port, "app", "application_name", "Jo's till")) {
      Groups.send(
          client,
          isSimple,
          block,
          "SET lock_timeout = 0",
          "SELECT current_setting('application_name')");
      return client.until("Z").stream().filter(reply -> !reply.startsWith("S ")).toList();
    }
  }

  private static List<String> sell(int port, String role, String name) throws IOException {
    try (RawClient client = new RawClient(port, role, "application_name", name)) {
      return client.run("SELECT sell()");
    }
  }
}
