package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * A copy of the usual PostgreSQL, whose files a test may edit.
 *
 * @param shared has its dictionaries
 */
public record Installation(Path programs, Path shared) {
  /** PostgreSQL finds its other folders by their place beside its programs. */
  private static final String COPY =
      """
      bin=$("$1" --bindir) share=$("$1" --sharedir) lib=$("$1" --pkglibdir)
      cp -RL --parents "$bin" "$share" .
      mkdir -p ".$(dirname "$lib")" && ln -s "$lib" ".$lib"
      chmod -R a+rX .
      echo "$bin" && echo "$share"
      """;

  public static Installation copyTo(Path root) throws IOException, InterruptedException {
    Path config = Postgres.versions().getFirst().resolve("pg_config");
    Process copy =
        new ProcessBuilder("sh", "-ec", COPY, "sh", config.toString())
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(copy.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, copy.waitFor(), output);
    String[] folders = output.split("\n", -1);
    return new Installation(Path.of(root + folders[0]), Path.of(root + folders[1]));
  }
}
