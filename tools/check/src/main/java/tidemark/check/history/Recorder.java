package tidemark.check.history;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a history, one JSON object a line, and keeps its clock. Any thread may call it. */
public final class Recorder implements AutoCloseable {
  private final BufferedWriter out;
  private final long startNanos = System.nanoTime();

  public Recorder(Path file, long seed) throws IOException {
    long unixMillis = System.currentTimeMillis();
    out = Files.newBufferedWriter(file);
    add(new Event.Start(Event.Start.VERSION, seed, unixMillis));
  }

  public long nowUs() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  public void add(Event event) {
    try {
      out.write(History.JSON.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
