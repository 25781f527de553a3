package tidemark.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.bench.model.Verdict;

/** Gathers the bulletins of one or more generators. Thread-safe. */
public final class Scoreboard {
  /** By then a second's bulletins have usually all come. */
  public static final int SETTLED_AFTER_SECONDS = 3;

  private final List<Second> seconds = new ArrayList<>();
  private final Map<Integer, Verdict> verdicts = new TreeMap<>();
  private final Map<String, String> errorExamples = new TreeMap<>();

  public synchronized void add(int generator, Bulletin bulletin) {
    while (seconds.size() <= bulletin.second()) {
      seconds.add(new Second(List.of(), List.of()));
    }
    seconds.set(bulletin.second(), seconds.get(bulletin.second()).plus(bulletin.figures()));
    verdicts.put(generator, bulletin.verdict());
    bulletin.errorExamples().forEach(errorExamples::putIfAbsent);
  }

  public synchronized void addProblem(String kind, String message) {
    errorExamples.merge(kind, message, (earlier, later) -> earlier + "; then " + later);
  }

  /** The seconds from {@code from} up to {@code until}, which take less room from now on. */
  public synchronized Window window(int from, int until) {
    List<Second> part = seconds.subList(Math.max(0, from), Math.max(0, until));
    part.replaceAll(Second::merged);
    return new Window(List.copyOf(part));
  }

  public synchronized Verdict verdict() {
    return verdicts.values().stream().reduce(Verdict.NOTHING, Verdict::plus);
  }

  public synchronized Map<String, String> errorExamples() {
    return new TreeMap<>(errorExamples);
  }
}
