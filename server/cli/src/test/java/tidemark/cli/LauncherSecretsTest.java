package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher starts a stand-in for Java, which prints its arguments and its variables. */
class LauncherSecretsTest {
  private static final String JAVA =
      """
      #!/bin/sh
      echo "$*" | sed 's/.*tidemark.cli.Main //'
      env | grep '://'
      """;

  @TempDir private Path dir;

  @BeforeEach
  void unpack() throws IOException {
    Files.copy(Path.of("../../tidemark"), dir.resolve("tidemark"));
    Files.writeString(Files.createDirectory(dir.resolve("lib")).resolve("current"), "any");
    Files.writeString(dir.resolve("release"), "JAVA_VERSION=\"25\"");
    Path java = Files.writeString(Files.createDirectory(dir.resolve("bin")).resolve("java"), JAVA);
    assertTrue(java.toFile().setExecutable(true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          db --postgres p://a?b=c --name n | db --name n | TIDEMARK_POSTGRES=p://a?b=c
          dev --postgres=p://a?b=c | dev | TIDEMARK_POSTGRES=p://a?b=c
          postgres check p://a | postgres check | TIDEMARK_POSTGRES=p://a
          cache --standby p://a --name n | cache --name n | TIDEMARK_STANDBY=p://a
          cache --standby=p://a?b=c | cache | TIDEMARK_STANDBY=p://a?b=c
          dev --standby eu=p://a --standby=ap=p://b | dev | TIDEMARK_DEV_STANDBYS=eu=p://a ap=p://b
          """)
  void noUrlStaysOnTheCommandLine(String given, String shown, String variables) throws IOException {
    List<String> lines = launch(given);
    assertEquals(shown, lines.getFirst());
    assertEquals(variables, String.join(" ", lines.subList(1, lines.size())));
  }

  @Test
  void aSecondUrlIsNotTakenInPlaceOfTheFirst() throws IOException {
    String said = launch("postgres remove p://a p://b").getFirst();
    assertTrue(said.contains("takes one URL"), said);
  }

  private List<String> launch(String arguments) throws IOException {
    Stream<String> launcher = Stream.of("bash", dir.resolve("tidemark").toString());
    ProcessBuilder program =
        new ProcessBuilder(Stream.concat(launcher, Stream.of(arguments.split(" "))).toList());
    program.environment().keySet().retainAll(List.of("PATH"));
    program.environment().put("JAVA_HOME", dir.toString());
    return program.redirectErrorStream(true).start().inputReader().lines().toList();
  }
}
