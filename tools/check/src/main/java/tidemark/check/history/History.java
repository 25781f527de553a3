package tidemark.check.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** All that the clients of one run sent and got back, and what was broken meanwhile. */
public record History(List<Event> events) {
  static final JsonMapper JSON = new JsonMapper();

  public static History read(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        events.add(JSON.readValue(line, Event.class));
      }
    } catch (JacksonException e) {
      throw new IOException(
          "%s, line %d: %s".formatted(file, events.size() + 1, e.getOriginalMessage()), e);
    }
    if (events.isEmpty()
        || !(events.getFirst() instanceof Event.Start start)
        || start.version() != Event.Start.VERSION) {
      throw new IOException(file + " is not a history of version " + Event.Start.VERSION);
    }
    return new History(events);
  }

  /**
   * Adds faults caused from outside: lines of {@code BEGAN MENDED NODE,... KIND}, in Unix seconds.
   */
  public History withFaults(Path file) throws IOException {
    long startUs = all(Event.Start.class).getFirst().unixMillis() * 1000;
    List<Event> more = new ArrayList<>(events);
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank()) {
        continue;
      }
      if (!line.strip().matches("(\\d+(\\.\\d+)?\\s+){2}\\S+\\s+\\S.*")) {
        throw new IOException("%s: '%s' is not BEGAN MENDED NODE,... KIND".formatted(file, line));
      }
      String[] words = line.strip().split("\\s+", 4);
      long beganUs = Math.round(Double.parseDouble(words[0]) * 1e6) - startUs;
      long mendedUs = Math.round(Double.parseDouble(words[1]) * 1e6) - startUs;
      more.add(
          new Event.Fault(words[3], List.of(words[2].split(",", -1)), beganUs, mendedUs, mendedUs));
    }
    return new History(more);
  }

  public <T extends Event> List<T> all(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public List<Event.Read> answeredReads() {
    return all(Event.Read.class).stream().filter(Event.Read::answered).toList();
  }

  /** One that left its pinned snapshot is among them, so that its label is found wanting. */
  public List<Event.Read> labelledReads() {
    return answeredReads().stream()
        .filter(read -> !read.passedThrough() || read.pinnedTs() > 0)
        .toList();
  }

  /** Whether the cluster ran in front of PostgreSQL. */
  public boolean isWitnessed() {
    return events.stream().anyMatch(Event.Witnessed.class::isInstance);
  }

  public List<Event.Write> commits() {
    return all(Event.Write.class).stream().filter(Event.Write::committed).toList();
  }

  /** The names of the nodes that pass the test. */
  public Set<String> nodes(Predicate<Event.Node> test) {
    return all(Event.Node.class).stream()
        .filter(test)
        .map(Event.Node::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
