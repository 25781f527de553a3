package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** A new edition of the time zones, in which Berlin has Tokyo's time, comes a node at a time. */
class OtherZoneRulesTest {
  private int queries;

  @Test
  void nodesOfTwoEditionsWorkTogetherAndGivePostgresTimes(@TempDir Path dir) throws Exception {
    List<Process> patched = new ArrayList<>();
    String schema =
        "CREATE TABLE item (id int PRIMARY KEY, at timestamptz); INSERT INTO item VALUES (1, '2020-01-01Z')";
    try (Fronted fronted =
        Fronted.start(dir, Postgres.versions().getLast(), "", 10, 4, schema, "--site-nodes=eu=2")) {
      Path edition = otherEdition(dir);
      expect(fronted, "Europe/Berlin", "01", /* isLocal= */ true);

      patched.add(restartWith(edition, fronted, Fronted.FAR));
      expect(fronted, "UTC", "00", /* isLocal= */ true);
      expect(fronted, "Europe/Berlin", "01", /* isLocal= */ false);

      patched.add(restartWith(edition, fronted, "db-1"));
      // The neighbour still has the old edition, and may be asked to run some of these.
      for (int i = 0; i < 20; i++) {
        expect(fronted, "Europe/Berlin", "01", /* isLocal= */ true);
      }
    } finally {
      patched.forEach(Programs::kill);
    }
  }

  /** Each try has a new text, since a site keeps PostgreSQL's answers too. */
  private void expect(Fronted fronted, String zone, String hour, boolean isLocal) throws Exception {
    Eventually.expect(
        "the hour in " + zone,
        () -> {
          try (Session session = fronted.far()) {
            session.write("SET TimeZone = '%s'".formatted(zone));
            assertEquals(
                hour,
                session.read("SELECT to_char(at, 'HH24') FROM item WHERE id <= " + ++queries));
            return isLocal != session.source().equals("postgres");
          }
        });
  }

  private static Path otherEdition(Path dir) throws IOException {
    String shipped =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry -> entry.contains("joda-time"))
            .findFirst()
            .orElseThrow();
    Path copy = Files.copy(Path.of(shipped), dir.resolve("zones.jar"));
    try (FileSystem jar = FileSystems.newFileSystem(copy)) {
      Path manifest = jar.getPath("META-INF/MANIFEST.MF");
      Files.writeString(
          manifest,
          Files.readString(manifest).replace("Database-Version: 2", "Database-Version: 3"));
      Path data = jar.getPath("org/joda/time/tz/data");
      Files.copy(
          data.resolve("Asia/Tokyo"),
          data.resolve("Europe/Berlin"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    return copy;
  }

  private static Process restartWith(Path jar, Fronted fronted, String node) throws Exception {
    Path given = Path.of("/proc", String.valueOf(fronted.cluster().node(node).pid()), "cmdline");
    List<String> command = new ArrayList<>(List.of(Files.readString(given).split("\0", 0)));
    command.remove("--supervised");
    int classPath = command.indexOf("-cp") + 1;
    command.set(classPath, jar + File.pathSeparator + command.get(classPath));
    if (command.contains("db")) {
      command.add(
          "--postgres=postgresql://app:secret@127.0.0.1:%d/shop"
              .formatted(fronted.server().port()));
    }
    fronted.cluster().fault("kill", node);
    return Programs.start(new ProcessBuilder(command), jar.resolveSibling(node + ".patched.log"));
  }
}
