package tidemark.check.judge;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.check.history.Event.Fault;
import tidemark.check.history.Event.Node;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Request;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;

/** Prints what a run did, and what each kind of fault cost. */
public final class Summary {
  private static final int BULK_ROWS = 2000;
  private static final long AFTERMATH_US = 1_000_000;

  private final History history;
  private final List<Request> requests;
  private final Set<String> caches;

  public Summary(History history) {
    this.history = history;
    requests =
        history.all(Request.class).stream()
            .sorted(Comparator.comparingLong(Request::answeredUs))
            .toList();
    caches = history.nodes(Node::cache);
  }

  public void print(PrintWriter out) {
    out.println(
        "reads at caches: "
            + count(
                history.all(Read.class).stream().filter(read -> caches.contains(read.node())),
                read -> Objects.requireNonNullElse(read.error(), read.source())));
    out.println(
        "writes: "
            + count(
                history.all(Write.class).stream(),
                write -> Objects.requireNonNullElse(write.error(), "committed")));
    List<Write> commits = history.commits();
    out.printf(
        "committed: %d after cached reads, %d of over %d rows, %d whose clients never heard%n",
        commits.stream().filter(write -> !write.whole()).count(),
        commits.stream().filter(Summary::isBulk).count(),
        BULK_ROWS,
        Receipts.judge(history, new Findings()).size());
    printFaults(out);
  }

  private void printFaults(PrintWriter out) {
    List<Fault> all = history.all(Fault.class);
    Map<String, List<Fault>> byKind =
        all.stream()
            .filter(
                fault ->
                    all.stream()
                            .filter(
                                other ->
                                    other.overlaps(fault.beganUs(), fault.overUs() + AFTERMATH_US))
                            .count()
                        == 1)
            .collect(Collectors.groupingBy(Fault::kind, TreeMap::new, Collectors.toList()));
    if (byKind.isEmpty()) {
      return;
    }
    String line = "%-22s %5s %14s %14s %14s %14s%n";
    out.println(
        "\nThe worst of each kind of fault, where it came alone. --help explains the columns.");
    out.printf(
        line, "fault", "times", "no commit, ms", "no read, ms", "failed reads", "recovery, ms");
    byKind.forEach(
        (kind, faults) ->
            out.printf(
                line,
                kind,
                faults.size(),
                worst(faults, this::commitGapUs) / 1000,
                worst(faults, this::readGapUs) / 1000,
                worst(faults, this::failedReads),
                worst(faults, this::recoveryUs) / 1000));
  }

  private long commitGapUs(Fault fault) {
    return longestGapUs(fault, request -> request instanceof Write write && write.committed());
  }

  private long readGapUs(Fault fault) {
    return during(fault)
        .map(Request::node)
        .distinct()
        .filter(node -> isBystander(fault, node))
        .mapToLong(
            node ->
                longestGapUs(
                    fault,
                    request ->
                        request.node().equals(node)
                            && request instanceof Read read
                            && read.answered()))
        .max()
        .orElse(0);
  }

  private long failedReads(Fault fault) {
    return during(fault)
        .filter(
            request ->
                request instanceof Read read && !read.answered() && isBystander(fault, read.node()))
        .count();
  }

  private boolean isBystander(Fault fault, String node) {
    return caches.contains(node) && !fault.nodes().contains(node);
  }

  /** Until each node that was hit has served a read, a cache from its own site, and a write. */
  private long recoveryUs(Fault fault) {
    return fault.nodes().stream()
        .mapToLong(
            node ->
                Math.max(
                    firstAfterUs(
                        fault,
                        node,
                        request ->
                            request instanceof Read read
                                && (caches.contains(node)
                                    ? read.answeredInSite()
                                    : read.answered())),
                    firstAfterUs(
                        fault,
                        node,
                        request -> request instanceof Write write && write.committed())))
        .max()
        .orElse(0);
  }

  private long firstAfterUs(Fault fault, String node, Predicate<Request> isSuccess) {
    return requests.stream()
            .filter(
                request ->
                    request.answeredUs() > fault.mendedUs()
                        && request.node().equals(node)
                        && isSuccess.test(request))
            .findFirst()
            .orElse(requests.getLast())
            .answeredUs()
        - fault.mendedUs();
  }

  /** The longest time between successes, of those that begin before the fault's aftermath ends. */
  private long longestGapUs(Fault fault, Predicate<Request> isSuccess) {
    long longestUs = 0;
    long lastUs = fault.beganUs();
    for (Request request : requests) {
      if (lastUs > fault.overUs() + AFTERMATH_US) {
        return longestUs;
      }
      if (request.answeredUs() > lastUs && isSuccess.test(request)) {
        longestUs = Math.max(longestUs, request.answeredUs() - lastUs);
        lastUs = request.answeredUs();
      }
    }
    return Math.max(longestUs, requests.getLast().answeredUs() - lastUs);
  }

  private Stream<Request> during(Fault fault) {
    return requests.stream()
        .filter(
            request ->
                request.answeredUs() > fault.beganUs()
                    && request.answeredUs() < fault.overUs() + AFTERMATH_US);
  }

  private static boolean isBulk(Write write) {
    return write.steps().stream()
        .anyMatch(
            step ->
                !step.statement().form().isQuery()
                    && step.rows() != null
                    && step.rows().getFirst().getFirst() > BULK_ROWS);
  }

  private static long worst(List<Fault> faults, ToLongFunction<Fault> cost) {
    return faults.stream().mapToLong(cost).max().orElse(0);
  }

  private static <T> String count(Stream<T> items, Function<T, String> kind) {
    return items.collect(Collectors.groupingBy(kind, Collectors.counting())).entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry -> entry.getValue() + " " + entry.getKey())
        .collect(Collectors.joining(", "));
  }
}
