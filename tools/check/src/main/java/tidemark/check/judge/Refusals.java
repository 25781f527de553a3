package tidemark.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Fault;
import tidemark.check.history.Event.Request;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Reach;
import tidemark.check.model.Statement;

/**
 * In front of PostgreSQL, a write may get 40001 for a stale read. Each such error must name a
 * commit that a recent read on its node has missed, and a row that both changed. The history names
 * nodes and not sessions, so any of the node's reads will do.
 */
final class Refusals {
  private static final long STALE_US = 10_000_000;

  /** How long before a read a change can be that it misses. */
  private static final long MISSED_US = 2_000_000;

  /** How long after a fault has been mended a site may lack the keys of the log. */
  private static final long RECOVERY_US = 20_000_000;

  private static final int MAX_KEYS = 1_000;

  /**
   * @param label 0 for a query inside a write, whose label is not recorded
   */
  private record Look(Statement query, long sentUs, long answeredUs, long label) {}

  private final History history;
  private final NavigableMap<Long, Witnessed> commits = new TreeMap<>();
  private final Map<Long, Write> writesByReceipt = new HashMap<>();

  Refusals(History history) {
    this.history = history;
    history.all(Witnessed.class).forEach(commit -> commits.put(commit.ts(), commit));
    history.all(Write.class).forEach(write -> writesByReceipt.put(write.id(), write));
  }

  static boolean blamesStaleRead(Request request) {
    Failure failure = request.failure();
    return failure != null && Blame.isIn(failure);
  }

  boolean isJust(Request request) {
    Failure failure = request.failure();
    Blame blame = failure == null ? null : Blame.parse(failure);
    if (blame == null || !(request instanceof Write write)) {
      return false;
    }
    return changesOf(write).anyMatch(change -> Reach.of(change).meets(blame.row()))
        && looksBefore(write).stream()
            .filter(look -> look.label < blame.ts() && Reach.reads(look.query, blame.row()))
            .anyMatch(
                look ->
                    blame.isOfWholeTable()
                        ? mayHaveLostTrack(look, write, blame.ts())
                        : namedCommits(blame.ts())
                            .anyMatch(commit -> hasMissed(look, commit, write, blame.row())));
  }

  private static Stream<Statement> changesOf(Write write) {
    return write.steps().stream().map(Step::statement).filter(step -> !step.form().isQuery());
  }

  private List<Look> looksBefore(Write write) {
    Stream<Look> labelled =
        history.answeredReads().stream()
            .filter(read -> read.node().equals(write.node()) && !read.passedThrough())
            .map(
                read -> new Look(read.statement(), read.sentUs(), read.answeredUs(), read.label()));
    Stream<Look> inWrites =
        writesByReceipt.values().stream()
            .filter(other -> other.node().equals(write.node()))
            .flatMap(
                other ->
                    other.steps().stream()
                        .skip(other.whole() ? 0 : 1)
                        .filter(step -> step.statement().form().isQuery())
                        .map(
                            step ->
                                new Look(step.statement(), other.sentUs(), other.answeredUs(), 0)));
    return Stream.concat(labelled, inWrites)
        .filter(
            look ->
                look.sentUs < write.answeredUs() && write.sentUs() - look.answeredUs <= STALE_US)
        .toList();
  }

  /**
   * A commit's token lies just beyond its end, unless it ends a seal. Where the mirror has repaired
   * a row it knows no commit, and names the end of the seal before.
   */
  private Stream<Witnessed> namedCommits(long token) {
    Witnessed before = commits.get(token - 1);
    boolean mayBeRepair =
        before != null && before.isHeartbeat() && !history.all(Fault.class).isEmpty();
    return (mayBeRepair
            ? commits.tailMap(token, true)
            : commits.subMap(token - 1, true, token, true))
        .values().stream();
  }

  private boolean hasMissed(Look look, Witnessed commit, Write refused, Reach row) {
    boolean wasSentAfterIt =
        commit.changes().stream()
            .filter(change -> change.form() == Form.SIGN)
            .map(receipt -> writesByReceipt.get(receipt.args().getFirst()))
            .anyMatch(
                write ->
                    write != null
                        && write.node().equals(refused.node())
                        && write.sentUs() > look.answeredUs);
    return !wasSentAfterIt
        && commit.changes().stream().anyMatch(change -> Reach.of(change).meets(row));
  }

  /** Whether the log may have had no list of the keys that a read missed. */
  private boolean mayHaveLostTrack(Look look, Write write, long throughTs) {
    long fromUs = look.sentUs - MISSED_US;
    return history.all(Fault.class).stream()
            .anyMatch(fault -> fault.overlaps(fromUs - RECOVERY_US, write.answeredUs()))
        || writesByReceipt.values().stream()
            .filter(other -> other.sentUs() < write.answeredUs() && other.answeredUs() > fromUs)
            .anyMatch(other -> changesOf(other).anyMatch(change -> change.form().isMigration()))
        || commits.subMap(look.label, false, Long.MAX_VALUE, false).values().stream()
                .takeWhile(commit -> commit.ts() <= endOfSeal(throughTs))
                .mapToLong(commit -> commit.changes().size())
                .sum()
            >= MAX_KEYS;
  }

  private long endOfSeal(long ts) {
    return commits.tailMap(ts, true).values().stream()
        .filter(Witnessed::isHeartbeat)
        .mapToLong(Witnessed::ts)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
