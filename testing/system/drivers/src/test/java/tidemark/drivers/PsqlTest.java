package tidemark.drivers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Programs;

class PsqlTest {
  @TempDir Path folder;

  @BeforeAll
  static void requirePsql() {
    assumeTrue(Programs.find("psql").isPresent(), "psql is not installed");
  }

  @Test
  void describesTablesIndexesAndTheDatabase() throws Exception {
    assertTrue(psql("\\dt").requireSuccess().contains("public|hotels|table|tidemark"));
    assertTrue(
        psql("\\di").requireSuccess().contains("public|hotels_by_city|index|tidemark|hotels"));
    assertTrue(psql("\\l").requireSuccess().startsWith("tidemark|tidemark|UTF8|C|C|"));
    assertTrue(
        psql("\\d nights").requireSuccess().startsWith("hotel_id|integer||not null|\nnight|date|"));
  }

  @Test
  void anUnknownCatalogQueryIsRefused() throws Exception {
    assertTrue(psql("\\df").output().contains("0A000"));
  }

  @Test
  void copiesCsvAsSpreadsheetsSaveItInAndOut() throws Exception {
    Path saved =
        Files.writeString(
            folder.resolve("in.csv"),
            "\uFEFFid;note\r\n1;\"a; \"\"b\"\"\r\nc\"\r\n2;\r\n3;\"\"\r\n4;Zoë");
    Path exported = folder.resolve("out.csv");
    psql(
            "create table notes (id int primary key, note text)",
            "\\copy notes from '" + saved + "' (format csv, header, delimiter ';')",
            "\\copy (select * from notes order by id) to '" + exported + "' csv header")
        .requireSuccess();
    assertEquals(
        "id,note\n1,\"a; \"\"b\"\"\r\nc\"\n2,\n3,\"\"\n4,Zoë\n", Files.readString(exported));
  }

  @ParameterizedTest
  @ValueSource(strings = {"two,b", "2", "2,b,c", "2,\"b"})
  void aBadLineIsNamedAndNothingIsLoaded(String line) throws Exception {
    Path file = Files.writeString(folder.resolve("bad.csv"), "1,a\n" + line);
    String output =
        psql(
                "create table if not exists rejects (id int primary key, note text)",
                "\\copy rejects from '" + file + "' csv",
                "select count(*) from rejects")
            .output();
    assertTrue(output.contains("line 2"), output);
    assertTrue(output.endsWith("\n0\n"), output);
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended", "prepared"})
  void pgbenchRunsTheExampleScripts(String protocol) throws Exception {
    assumeTrue(Programs.find("pgbench").isPresent(), "pgbench is not installed");
    String output =
        Programs.run(
                Sites.program(
                    "pgbench",
                    "-n",
                    "-M",
                    protocol,
                    "-c",
                    "2",
                    "-t",
                    "30",
                    "-f",
                    "pgbench/hotel.sql",
                    "-f",
                    "pgbench/search.sql",
                    "-f",
                    "pgbench/touch.sql"))
            .requireSuccess();
    assertTrue(output.contains("actually processed: 60/60"), output);
  }

  private static Programs.Outcome psql(String... commands) throws Exception {
    ProcessBuilder psql = Sites.program("psql", "-XAtq", "-v", "VERBOSITY=verbose");
    for (String command : commands) {
      psql.command().addAll(List.of("-c", command));
    }
    psql.environment().put("PGCLIENTENCODING", "UTF8");
    return Programs.run(psql);
  }
}
