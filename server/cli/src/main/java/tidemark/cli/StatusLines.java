package tidemark.cli;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.node.status.Event;
import tidemark.node.status.NodeState;
import tidemark.node.status.Overview;
import tidemark.node.status.Problem;
import tidemark.node.status.SiteWaits;
import tidemark.node.status.Traffic;
import tidemark.node.status.Words;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.mirror.MirrorStatus;
import tidemark.postgres.mirror.MirrorStatus.State;
import tidemark.sql.syntax.Redaction;

/** What {@code status} prints. */
final class StatusLines {
  private static final String NODE = "%-14s %-10s %-9s %-10s %8s %9s %9s %9s %9s %7s %8s";

  private static final String WAIT = "%9s %6s %8s  %s";
  private static final int MAX_SQL_CHARS = 100;

  private StatusLines() {}

  static void print(Overview overview) {
    printProblems(overview.problems());
    for (Event event : overview.events()) {
      line("%s ago: %s".formatted(Words.duration(event.millisAgo()), event.text()));
    }
    line("");
    line(
        NODE.formatted(
            "NODE",
            "SITE",
            "ROLE",
            "STATE",
            "LAG ms",
            "LOCAL/s",
            "HOME/s",
            "REFUSED/s",
            "COMMITS/s",
            "WARM %",
            "DISK MB"));
    overview.nodes().forEach(StatusLines::printNode);
    if (overview.postgres() != null) {
      line("");
      printMirror(overview.postgres());
    }
    overview.waits().forEach(StatusLines::printWaits);
  }

  private static void printWaits(SiteWaits site) {
    line("");
    line(
        "Clients at %s waited %s in about the last 2 minutes."
            .formatted(site.site(), Words.duration(Math.round(site.waitedMs()))));
    line(WAIT.formatted("WAITED", "SHARE", "TRIPS", "CAUSE"));
    for (SiteWaits.ByCause cause : site.causes()) {
      printWait("", cause.waitedMs(), cause.share(), cause.roundTrips(), cause.cause());
      if (!cause.remedy().isEmpty()) {
        line(WAIT.formatted("", "", "", "  " + cause.remedy()));
      }
    }
    line(WAIT.formatted("WAITED", "SHARE", "TRIPS", "STATEMENT"));
    for (SiteWaits.ByStatement each : site.statements()) {
      String text =
          "%s  (%s)".formatted(Redaction.shorten(each.sql(), MAX_SQL_CHARS), each.cause());
      printWait(
          each.isPartial() ? ">=" : "", each.waitedMs(), each.share(), each.roundTrips(), text);
    }
  }

  private static void printWait(
      String bound, double millis, double share, double trips, String what) {
    line(
        WAIT.formatted(
            bound + Words.duration(Math.round(millis)),
            Math.round(100 * share) + "%",
            Math.round(trips),
            what));
  }

  private static void printProblems(List<Problem> problems) {
    if (problems.stream().allMatch(problem -> problem.severity() == Problem.Severity.NOTICE)) {
      line("Nothing is wrong.");
    }
    for (Problem problem : problems) {
      line("%-9s %s".formatted(problem.severity().name(), problem.text()));
      line("%-9s %s".formatted("", problem.advice()));
    }
  }

  private static void printNode(NodeState node) {
    // Only caches count reads, and only replicas count commits.
    Traffic reads = node.servesASite() ? node.perSecond() : null;
    Traffic commits = node.servesASite() ? null : node.perSecond();
    Long diskBytes = node.disk() == null ? null : node.disk().usedBytes();
    line(
        NODE.formatted(
            node.name(),
            node.site(),
            node.role(),
            node.state(),
            orDash(node.lag(), NodeState.Lag::millis),
            orDash(reads, Traffic::local),
            orDash(reads, Traffic::forwarded),
            orDash(reads, Traffic::refused),
            orDash(commits, Traffic::commits),
            orDash(node.warmPercent(), percent -> percent),
            orDash(diskBytes, bytes -> bytes / ByteSize.MIB)));
  }

  private static <T> Object orDash(@Nullable T known, Function<T, Object> figure) {
    return known == null ? "-" : figure.apply(known);
  }

  /** A summary, and then each table that the sites do not serve. */
  private static void printMirror(MirrorStatus mirror) {
    line(
        "PostgreSQL: %s. Tables: %d served in the sites, %d being copied, %d passed through."
            .formatted(
                mirror.trouble() == null ? "following" : "not following",
                mirror.count(State.SERVED),
                mirror.count(State.COPYING),
                mirror.count(State.PASSED_THROUGH)));
    line("The mirror is " + Words.duration(mirror.lagMillis()) + " behind.");
    Slot.Usage slot = mirror.slot();
    if (!slot.equals(Slot.Usage.NONE)) {
      line(
          "When PostgreSQL last answered, the slot was %s behind and retained %s of WAL, %s."
              .formatted(
                  Words.size(slot.lagBytes()),
                  Words.size(slot.retainedBytes()),
                  "of the " + Words.size(slot.limitBytes()) + " allowed"));
    }
    for (MirrorStatus.TableStatus table : mirror.tables()) {
      if (table.state() != State.SERVED) {
        String state = table.state() == State.COPYING ? "being copied" : "passed through";
        line("  %s: %s; %s".formatted(table.name(), state, table.detail()));
      }
    }
  }

  /** A table's name may hold anything, including commands to a terminal. */
  static void line(String text) {
    System.out.println(text.replaceAll("\\p{Cc}", " "));
  }
}
