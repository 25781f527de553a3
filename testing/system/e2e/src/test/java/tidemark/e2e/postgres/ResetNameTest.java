package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        assertEquals(sell(fronted.server().port(), name), sell(fronted.port(Fronted.FAR), name));
      }
    }
  }

  private static List<String> sell(int port, String name) throws IOException {
    try (RawClient client = new RawClient(port, "app", "application_name", name)) {
      return client.run("SELECT sell()");
    }
  }
}
