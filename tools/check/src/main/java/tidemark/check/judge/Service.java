package tidemark.check.judge;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidemark.check.history.Event.Fault;
import tidemark.check.history.Event.Node;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Repeated;
import tidemark.check.history.Event.Request;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** Checks that the cluster was of use, since refusing everything keeps all the other promises. */
final class Service {
  /** For the client's own thread to be scheduled. */
  private static final long SLACK_US = 250_000;

  private static final long ANSWER_LIMIT_US = 5_000_000 + SLACK_US;

  /** In PostgreSQL, a transaction whose site has gone keeps its locks for up to this long. */
  private static final long LOCK_LIMIT_US = 10_000_000;

  private static final long LONG_FAULT_US = 2_000_000;
  private static final Set<String> UNAVAILABLE = Set.of("72000", "53000", "57P01", "08006");

  private Service() {}

  static void judge(History history, Findings findings) {
    List<Fault> faults = history.all(Fault.class);
    boolean isPostgres = history.isWitnessed();
    Refusals refusals = new Refusals(history);
    for (Request request : history.all(Request.class)) {
      String error = request.error();
      if (error != null) {
        findings.check(
            Promise.ERRORS,
            Refusals.blamesStaleRead(request)
                ? refusals.isJust(request)
                : isDocumented(request, error) || (isPostgres && isOfPostgres(request, error)),
            request::toString);
      }
      if (faults.stream()
          .noneMatch(
              fault ->
                  fault.silences(request.node())
                      && fault.overlaps(request.sentUs(), request.answeredUs()))) {
        judgeWait(request, isPostgres && mayMeetLocks(request) ? faults : List.of(), findings);
      }
    }
    judgeHomeWrites(history, faults, findings);
    judgeShares(history, findings);
    judgeEnding(history, findings);
  }

  /** The faults are those whose stranded locks the request could have met. */
  private static void judgeWait(Request request, List<Fault> faults, Findings findings) {
    long waitUs =
        request instanceof Write write
            ? write.longestWaitUs()
            : request.answeredUs() - request.sentUs();
    Supplier<String> evidence = () -> "it waited %d ms: %s".formatted(waitUs / 1000, request);
    // A fault excuses nothing that was late before it began.
    List<Fault> stranding =
        faults.stream()
            .filter(
                fault ->
                    fault.strandsLocks()
                        && fault.beganUs() < request.answeredUs() - waitUs + ANSWER_LIMIT_US
                        && request.sentUs() < fault.beganUs() + LOCK_LIMIT_US)
            .toList();
    if (waitUs <= ANSWER_LIMIT_US || stranding.isEmpty()) {
      findings.check(Promise.IN_TIME, waitUs <= ANSWER_LIMIT_US, evidence);
    } else {
      // The longest wait of a transaction ends no earlier than this.
      long endUs = request.sentUs() + waitUs;
      findings.check(
          Promise.IN_TIME_OF_LOCKS,
          stranding.stream().anyMatch(fault -> endUs <= fault.beganUs() + LOCK_LIMIT_US + SLACK_US),
          evidence);
    }
  }

  private static boolean isDocumented(Request request, String error) {
    return UNAVAILABLE.contains(error)
        || switch (request) {
          case Read read -> error.equals("40001") && read.pinnedTs() > 0;
          case Write write ->
              switch (error) {
                case "08007" -> true;
                case "40001" -> !write.whole();
                case "23505" ->
                    write.steps().stream().anyMatch(step -> step.statement().form().canBreakKey());
                default -> false;
              };
        };
  }

  private static boolean mayMeetLocks(Request request) {
    return !(request instanceof Read read) || read.passedThrough();
  }

  /**
   * A deadlock; two clients making the same index; or a shift into a slot that another client has
   * filled since it was cleared, as READ COMMITTED allows.
   */
  private static boolean isOfPostgres(Request request, String error) {
    return error.equals("40P01")
        || (error.equals("23505")
            && request instanceof Write write
            && write.steps().stream()
                .map(step -> step.statement().form())
                .anyMatch(form -> form == Form.CREATE_INDEX || form == Form.SHIFT));
  }

  /** While only far caches are broken, writes at home must be confirmed before they are mended. */
  private static void judgeHomeWrites(History history, List<Fault> faults, Findings findings) {
    Set<String> far = history.nodes(Node::far);
    List<Write> atHome =
        history.commits().stream().filter(write -> !far.contains(write.node())).toList();
    for (Fault fault : faults) {
      boolean isFarOnly =
          faults.stream()
              .filter(other -> other.overlaps(fault.beganUs() - LONG_FAULT_US, fault.mendedUs()))
              .allMatch(other -> far.containsAll(other.nodes()));
      if (isFarOnly && fault.mendedUs() - fault.beganUs() >= LONG_FAULT_US) {
        long middleUs = (fault.beganUs() + fault.mendedUs()) / 2;
        findings.check(
            Promise.HOME_ONLY,
            confirmsWithin(atHome, fault.beganUs(), middleUs)
                && confirmsWithin(atHome, middleUs, fault.mendedUs()),
            () -> "home confirmed no write during half of " + fault);
      }
    }
  }

  private static boolean confirmsWithin(List<Write> commits, long fromUs, long toUs) {
    return commits.stream().anyMatch(write -> write.sentUs() > fromUs && write.answeredUs() < toUs);
  }

  private static void judgeShares(History history, Findings findings) {
    Set<String> caches = history.nodes(Node::cache);
    List<Read> reads =
        history.all(Read.class).stream().filter(read -> caches.contains(read.node())).toList();
    requireInSite(reads, 50, findings);
    Set<Statement> repeated =
        history.all(Repeated.class).stream().map(Repeated::query).collect(Collectors.toSet());
    if (!repeated.isEmpty()) {
      // Repeats could make up the half by themselves.
      requireInSite(
          reads.stream()
              .filter(read -> read.token() > 0 || !repeated.contains(read.statement()))
              .toList(),
          20,
          findings);
    }
    int writes = history.all(Write.class).size();
    int commits = history.commits().size();
    findings.check(
        Promise.SERVICE,
        commits * 2 > writes,
        () -> "only %d of %d writes committed".formatted(commits, writes));
  }

  private static void requireInSite(List<Read> reads, int percent, Findings findings) {
    long inSite = reads.stream().filter(Read::answeredInSite).count();
    findings.check(
        Promise.SERVICE,
        inSite * 100 > (long) reads.size() * percent,
        () ->
            "only %d of %d reads at caches were answered in their site, not over %d%%"
                .formatted(inSite, reads.size(), percent));
  }

  /** A run ends with every node showing all the receipts, without which a lost write could hide. */
  private static void judgeEnding(History history, Findings findings) {
    Set<String> audited =
        history.answeredReads().stream()
            .filter(read -> read.statement().form() == Form.ALL_RECEIPTS)
            .map(Read::node)
            .collect(Collectors.toSet());
    for (String node : history.nodes(_ -> true)) {
      findings.check(
          Promise.SERVICE, audited.contains(node), () -> node + " did not answer the last reads");
    }
  }
}
