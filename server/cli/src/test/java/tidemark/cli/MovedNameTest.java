package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedNameTest {
  private static final String NAME = "db.invalid";

  /** Starts as every command does, and then looks a name up after each change of its address. */
  static final class Program {
    private Program() {}

    public static void main(String[] args) throws IOException, InterruptedException {
      Main.main(new String[] {"jvm-options", "cache", "--no-such-flag"});
      Path hosts = Path.of(args[0]);
      for (String line : List.of("", "127.0.0.1 " + NAME, "127.0.0.2 " + NAME, "")) {
        Files.writeString(hosts, line);
        Thread.sleep(1_100);
        try {
          System.out.println(InetAddress.getAllByName(NAME)[0].getHostAddress());
        } catch (UnknownHostException _) {
          System.out.println("unknown");
        }
      }
    }
  }

  @Test
  void aNameIsLookedUpAfreshAfterASecondAndOutlastsAFailedLookUp(@TempDir Path dir)
      throws Exception {
    String hosts = dir.resolve("hosts").toString();
    Path output = dir.resolve("output");
    Process program =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName(),
                hosts)
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertEquals(0, program.waitFor());
    assertEquals(
        List.of("unknown", "127.0.0.1", "127.0.0.2", "127.0.0.2"), Files.readAllLines(output));
  }
}
