package tidemark.check.history;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Writes a history, one JSON object a line, and keeps its clock. Any thread may call it. */
public final class Recorder implements AutoCloseable {
  private final BufferedWriter out;
  private final Map<String, Integer> commits = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();

  public Recorder(Path file, long seed) throws IOException {
    long unixMillis = System.currentTimeMillis();
    out = Files.newBufferedWriter(file);
    add(new Event.Start(Event.Start.VERSION, seed, unixMillis));
  }

  public long nowUs() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** How many writes a node has confirmed so far. */
  public int commitsAt(String node) {
    return commits.getOrDefault(node, 0);
  }

  public void add(Event event) {
    if (event instanceof Event.Write write && write.committed()) {
      commits.merge(write.node(), 1, Integer::sum);
    }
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
