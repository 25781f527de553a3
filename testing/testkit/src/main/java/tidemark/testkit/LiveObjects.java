package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Counts what a full collection leaves on a JVM's heap. */
public final class LiveObjects {
  private LiveObjects() {}

  /** How many objects that process has of the class with this binary name. */
  public static long count(long pid, String className) throws IOException, InterruptedException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    // A pipe would fill while this very process is paused for the count.
    Path output = Files.createTempFile("tidemark-histogram", ".txt");
    Process asking =
        new ProcessBuilder(jcmd.toString(), Long.toString(pid), "GC.class_histogram")
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    int status = asking.waitFor();
    String histogram = Files.readString(output);
    Files.delete(output);
    assertEquals(0, status, histogram);
    return histogram
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields.length > 3 && fields[3].equals(className))
        .mapToLong(fields -> Long.parseLong(fields[1]))
        .sum();
  }
}
