package tidemark.node.status;

import static tidemark.node.status.Problem.Severity.CRITICAL;
import static tidemark.node.status.Problem.Severity.NOTICE;
import static tidemark.node.status.Problem.Severity.WARNING;
import static tidemark.node.status.Words.agreeing;
import static tidemark.node.status.Words.size;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tidemark.node.status.Problem.Severity;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.mirror.MirrorStatus;
import tidemark.postgres.mirror.MirrorStatus.State;
import tidemark.postgres.mirror.MirrorStatus.TableStatus;
import tidemark.sql.catalog.TakenOut;

/** Says what is wrong on PostgreSQL's side. */
final class MirrorProblems {
  /** Just short of the lag at which far sites can no longer prove an answer fresh. */
  private static final long FAR_BEHIND_MILLIS = 1_500;

  private static final long FAR_BEHIND_BYTES = 1L << 30;

  private final List<Problem> found = new ArrayList<>();

  private MirrorProblems() {}

  static List<Problem> of(MirrorStatus mirror) {
    MirrorProblems problems = new MirrorProblems();
    problems.findLag(mirror);
    if (mirror.wasWrong()) {
      problems.add(
          "mirror wrong",
          CRITICAL,
          "In the last hour, rows of the mirror were found to differ from PostgreSQL's.",
          "Sites may have given wrong answers. The repair is automatic, and the leader's log names the table.");
    }
    if (mirror.denied() != null) {
      problems.add(
          "mirror denied",
          WARNING,
          "Home's role may not " + mirror.denied() + ".",
          "PostgreSQL refuses the updates of a table that has lost its key while it is published. Give the role that right, or run `tidemark postgres setup` as a superuser.");
    }
    problems.findSlotTrouble(mirror.slot());
    problems.findTables(mirror.tables());
    for (TableFilter.Misfit misfit : mirror.misfits()) {
      problems.add(
          "pattern " + misfit.what(),
          WARNING,
          "Home's " + misfit.what() + ".",
          (misfit.isRefused() ? "None of that table is mirrored. " : "")
              + "To mend it, %s.".formatted(misfit.advice()));
    }
    return problems.found;
  }

  /** Each once, with the home nodes that have found it. */
  static List<Problem> ofStandbys(List<Report> reports) {
    Map<String, StandbyRisk> risks = new TreeMap<>();
    Map<String, List<String>> finders = new HashMap<>();
    for (Report report : reports) {
      for (StandbyRisk risk : report.standbyRisks()) {
        String id = "standby %s %s".formatted(risk.host(), risk.kind());
        risks.putIfAbsent(id, risk);
        finders.computeIfAbsent(id, _ -> new ArrayList<>()).add(report.node().name());
      }
    }
    List<Problem> problems = new ArrayList<>();
    risks.forEach(
        (id, risk) -> {
          Severity severity = risk.kind() == StandbyRisk.Kind.LACKS_SLOT ? NOTICE : WARNING;
          List<String> nodes = finders.getOrDefault(id, List.of());
          problems.add(new Problem(id, severity, risk.what(), risk.advice(), nodes));
        });
    return problems;
  }

  static boolean isBehind(MirrorStatus mirror) {
    return mirror.trouble() != null || mirror.lagMillis() >= FAR_BEHIND_MILLIS;
  }

  private void findLag(MirrorStatus mirror) {
    String advice =
        "Sites cannot prove their answers fresh. Reads go to PostgreSQL, and fail if it is down.";
    if (mirror.trouble() != null) {
      String cause = mirror.trouble().replaceFirst("\\.$", "");
      add("mirror", CRITICAL, "Home is not following PostgreSQL: " + cause + ".", advice);
    } else if (isBehind(mirror)) {
      String lag = Words.duration(mirror.lagMillis());
      add("mirror", CRITICAL, "Home is " + lag + " behind PostgreSQL.", advice);
    }
  }

  private void findSlotTrouble(Slot.Usage slot) {
    if (slot.lagBytes() >= FAR_BEHIND_BYTES) {
      add(
          "slot lag",
          WARNING,
          "The replication slot is " + size(slot.lagBytes()) + " of WAL behind.",
          "PostgreSQL writes faster than home follows.");
    }
    String retained = "The replication slot retains " + size(slot.retainedBytes()) + " of WAL";
    String cause = " Look for a transaction that has been open for long.";
    if (slot.limitBytes() > 0 && slot.retainedBytes() > slot.limitBytes() / 2) {
      add(
          "slot size",
          WARNING,
          retained + ", of the " + size(slot.limitBytes()) + " allowed.",
          "Beyond that it is given up, and every table is read again." + cause);
    }
  }

  private void findTables(List<TableStatus> tables) {
    Predicate<TableStatus> isExcluded = table -> table.detail().equals(TableFilter.EXCLUDED);
    Predicate<TableStatus> isTakenOut = table -> table.detail().equals(TakenOut.REASON);
    List<TableStatus> copying =
        tables.stream().filter(table -> table.state() == State.COPYING).toList();
    List<TableStatus> passed =
        tables.stream()
            .filter(
                isExcluded
                    .or(isTakenOut)
                    .negate()
                    .and(table -> table.state() == State.PASSED_THROUGH))
            .toList();
    String cause =
        passed.isEmpty()
            ? ""
            : " %s: %s.".formatted(passed.getFirst().name(), passed.getFirst().detail());
    findTables(copying, WARNING, "being copied", "go to PostgreSQL until it is done.");
    findTables(
        passed,
        WARNING,
        "passed through",
        "all go to PostgreSQL." + cause + " If that is meant, list it in `--exclude`.");
    findTables(
        tables.stream().filter(isExcluded).toList(), NOTICE, "excluded", "all go to PostgreSQL.");
    findTables(
        tables.stream().filter(isTakenOut).toList(),
        NOTICE,
        "taken out",
        "all go to PostgreSQL, until `tidemark take-out --put-back`.");
  }

  private void findTables(
      List<TableStatus> tables, Severity severity, String words, String effect) {
    List<String> names = tables.stream().map(TableStatus::name).toList();
    if (!names.isEmpty()) {
      String count = names.size() + agreeing(names, " table is ", " tables are ");
      add(
          words,
          severity,
          count + words + ": " + Words.list(names) + ".",
          agreeing(names, "Its reads ", "Their reads ") + effect);
    }
  }

  private void add(String id, Severity severity, String text, String advice) {
    found.add(new Problem(id, severity, text, advice, List.of()));
  }
}
