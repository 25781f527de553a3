package tidemark.gateway.logins;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.VerifierFunction;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;

class RoleReaderTest {
  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void anOrdinaryRoleSeesWhichRolesHaveChanged(Path programs) throws Exception {
    try (Postgres server = Postgres.start(programs);
        Link admin = open(server, "tidemark")) {
      admin.execute(
          """
          CREATE ROLE home LOGIN PASSWORD 'home';
          CREATE ROLE staff; CREATE ROLE team IN ROLE staff;
          CREATE ROLE ann LOGIN PASSWORD 'old' IN ROLE team; CREATE ROLE bob LOGIN""");
      try (Link link = open(server, "home")) {
        RoleReader reader = new RoleReader(link, Map.of());
        RoleReader.Look first = reader.look();
        assertTrue(first.allChanged());
        assertTrue(first.watched().containsAll(List.of("ann", "bob")));
        assertFalse(first.watched().contains("home"));
        for (String[] change :
            new String[][] {
              {"ALTER ROLE ann PASSWORD 'new'", "ann"},
              {"ALTER ROLE bob NOLOGIN", "bob"},
              {"ALTER ROLE bob CONNECTION LIMIT 0", "bob"},
              {"ALTER ROLE bob SET work_mem = '9MB'", "bob"},
              {"ALTER ROLE home CONNECTION LIMIT 9", "home"},
              {"REVOKE staff FROM team", "team ann"},
              {"ALTER ROLE bob RENAME TO rob", "bob rob"},
              {"DROP ROLE rob", "rob"}
            }) {
          admin.execute(change[0]);
          assertChanged(reader, change[1].split(" "));
          assertChanged(reader);
        }
        admin.execute("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC");
        assertTrue(reader.look().allChanged());
        admin.execute("ALTER SYSTEM SET track_counts = off");
        admin.execute("SELECT pg_reload_conf(), pg_sleep(1)");
        RoleReader.Look blind = reader.look();
        assertTrue(blind.allChanged());
        assertEquals(Set.of(), blind.watched());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void aSuperusersSetUpShowsHomeTheVerifiersOfOrdinaryRoles(Path programs) throws Exception {
    try (Postgres server = Postgres.startLogical(programs);
        Link admin = open(server, "tidemark")) {
      admin.execute(
          """
          CREATE ROLE home LOGIN PASSWORD 'home'; GRANT CREATE ON DATABASE postgres TO home;
          CREATE ROLE ann LOGIN PASSWORD 'home'; CREATE ROLE boss LOGIN SUPERUSER PASSWORD 'b';
          ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO ann;
          ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO ann;
          SET password_encryption = md5; CREATE ROLE old LOGIN PASSWORD 'o'; RESET ALL""");
      try (Link link = open(server, "home");
          Link ann = open(server, "ann")) {
        RoleReader reader = new RoleReader(link, Map.of());
        Installation.setUp(link, TableFilter.ALL, _ -> {});
        assertEquals(Map.of(), reader.look().verifiers());

        Installation.setUp(admin, TableFilter.ALL, _ -> {});
        assertEquals(Map.of(), reader.look().verifiers());

        VerifierFunction.make(admin, _ -> {});
        VerifierFunction.make(admin, done -> fail(done));
        RoleReader.Look look = reader.look();
        assertEquals(Set.of("home", "ann"), look.verifiers().keySet());
        assertFalse(look.watched().contains("tidemark"));
        assertThrows(SQLException.class, () -> ann.execute("SELECT " + VerifierFunction.CALL));
        assertChanged(reader);
        admin.execute("ALTER ROLE ann PASSWORD 'new'");
        assertChanged(reader, "ann");

        admin.execute("ALTER FUNCTION %s OWNER TO ann".formatted(VerifierFunction.CALL));
        assertEquals(Map.of(), reader.look().verifiers());
        assertFalse(Installation.remove(link, _ -> {}));
        assertTrue(Installation.remove(admin, _ -> {}));
        assertTrue(Installation.remove(link, done -> fail(done)));
      }
    }
  }

  private static void assertChanged(RoleReader reader, String... roles) throws SQLException {
    RoleReader.Look look = reader.look();
    assertFalse(look.allChanged());
    assertEquals(Set.of(roles), look.changed());
  }

  private static Link open(Postgres server, String role) throws SQLException {
    return Link.open(
        PostgresUrl.parse(
            "postgresql://%s:home@127.0.0.1:%d/postgres".formatted(role, server.port()),
            _ -> null));
  }
}
