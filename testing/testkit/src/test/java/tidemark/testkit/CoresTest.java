package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each claimant is a JVM of its own, since file locks belong to processes. */
class CoresTest {
  @TempDir Path dir;

  @Test
  void claimsThatFitAreHeldTogetherAndTheNextWaitsUntilAHolderHasDied() throws Exception {
    Process first = claim("first", 2);
    awaitTurn(first);
    Process second = claim("second", 2);
    awaitTurn(second);
    // It asks for more than the machine has, and so needs all.
    Process third = claim("third", 8);
    try {
      assertEquals("asking", third.inputReader().readLine());
      first.destroyForcibly().waitFor();
      note("the second ends");
      second.getOutputStream().close();
      assertEquals("holding", third.inputReader().readLine());
      assertEquals(
          List.of("first", "second", "the second ends", "third"),
          Files.readAllLines(dir.resolve("order")));
    } finally {
      List.of(first, second, third).forEach(Process::destroyForcibly);
    }
  }

  private static void awaitTurn(Process claimant) throws IOException {
    assertEquals("asking", claimant.inputReader().readLine());
    assertEquals("holding", claimant.inputReader().readLine());
  }

  private Process claim(String name, int cores) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Claimant.class.getName()));
    command.addAll(List.of(dir.toString(), name, Integer.toString(cores)));
    return new ProcessBuilder(command).start();
  }

  private void note(String event) throws IOException {
    Claimant.note(dir, event);
  }

  /** Holds its share of four cores until its input ends. */
  static final class Claimant {
    static void main(String[] arguments) throws IOException, InterruptedException {
      Path dir = Path.of(arguments[0]);
      System.out.println("asking");
      try (Cores _ = Cores.claim(dir.resolve("ledger"), Integer.parseInt(arguments[2]), 4)) {
        note(dir, arguments[1]);
        System.out.println("holding");
        var _ = System.in.readAllBytes();
      }
    }

    static void note(Path dir, String event) throws IOException {
      Files.writeString(
          dir.resolve("order"), event + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }
}
