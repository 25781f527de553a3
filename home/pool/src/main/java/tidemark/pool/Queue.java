package tidemark.pool;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Note;

/** The sessions that wait for a connection: writes before reads, and the sites in turn. */
final class Queue {
  private record Line(Note.Need need, String site) {}

  /** Each borrower, with when it came. A line that is served goes to the back. */
  private final SequencedMap<Line, SequencedMap<Pool.Borrower, Long>> lines = new LinkedHashMap<>();

  private int size;

  int size() {
    return size;
  }

  void add(Pool.Borrower borrower, long nowNanos) {
    lines.computeIfAbsent(lineOf(borrower), _ -> new LinkedHashMap<>()).put(borrower, nowNanos);
    size++;
  }

  void remove(Pool.Borrower borrower) {
    Line line = lineOf(borrower);
    SequencedMap<Pool.Borrower, Long> waiting = lines.get(line);
    if (waiting != null && waiting.remove(borrower) != null) {
      size--;
      lines.remove(line);
      if (!waiting.isEmpty()) {
        lines.put(line, waiting);
      }
    }
  }

  /**
   * Whose turn it is, among those whose need may be met. One who has waited since before {@code
   * overdueNanos} counts as a write, so that writes cannot starve the rest.
   */
  Pool.@Nullable Borrower next(Predicate<Note.Need> mayBeMet, long overdueNanos) {
    Pool.Borrower best = null;
    Note.Need bestNeed = null;
    for (var line : lines.entrySet()) {
      var first = line.getValue().firstEntry();
      Note.Need need = first.getValue() < overdueNanos ? Note.Need.WRITE : line.getKey().need;
      if (mayBeMet.test(line.getKey().need) && (bestNeed == null || need.compareTo(bestNeed) < 0)) {
        best = first.getKey();
        bestNeed = need;
      }
    }
    return best;
  }

  /** Everyone who came before a time. */
  List<Pool.Borrower> since(long beforeNanos) {
    return lines.values().stream()
        .flatMap(line -> line.entrySet().stream().takeWhile(each -> each.getValue() < beforeNanos))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Line lineOf(Pool.Borrower borrower) {
    return new Line(borrower.need(), borrower.site());
  }
}
