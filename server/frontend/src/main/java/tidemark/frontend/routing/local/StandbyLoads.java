package tidemark.frontend.routing.local;

import static tidemark.frontend.routing.text.Reasons.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tidemark.frontend.routing.kept.Dependencies;
import tidemark.frontend.routing.kept.KeptAnswers;
import tidemark.frontend.routing.overwrite.Aside;
import tidemark.frontend.routing.overwrite.Asked;
import tidemark.frontend.routing.overwrite.Given;
import tidemark.frontend.routing.text.Reasons;
import tidemark.passthrough.standby.Finding;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;

/** Lets the guard against overwrites follow what the standby answers. */
final class StandbyLoads {
  private StandbyLoads() {}

  /**
   * Throws if the answer may lack the transaction's own writes, or if the guard could not tell
   * whether a later one overwrites it.
   *
   * @param mayWrite whether it is of a transaction that may write
   * @param hasWritten whether its session has ever written to a table
   */
  static void note(
      Finding finding, Asked asked, LocalRun run, boolean mayWrite, boolean hasWritten) {
    String shape = asked.text().shown();
    boolean isLarge = finding.replies().bytes() > Aside.MAX_BYTES / 2;
    if (mayWrite
        ? (run.reads.mustBeFresh(shape) || isLarge)
        : (!run.reads.mayFeedWrite() && run.reads.mustBeFresh(shape))) {
      throw because("its transaction may write back what it reads");
    }
    List<Integer> tables = new ArrayList<>();
    List<String> unmirrored = new ArrayList<>(0);
    for (String name : finding.tables()) {
      if (!tables.addAll(idsOf(name, run.reads.requireCatalog(), mayWrite))) {
        unmirrored.add(name);
      }
    }
    // Only the primary can judge such a read, and it would have to before the session's next write.
    if (!unmirrored.isEmpty() && hasWritten && !(run.state.status == 'T' && run.state.isReadOnly)) {
      throw because(
          "its session has written, and the table " + unmirrored.getFirst() + " is not mirrored");
    }
    if (mayWrite
        && run.commands.isInPostgres()
        && !run.queries.requireSnapshotFor(tables).isEmpty()) {
      throw because(Reasons.WRITTEN);
    }
    run.state.snapshot = finding.sinceTs();
    run.noteGiven(
        asked,
        shape,
        tables,
        finding.history(),
        false,
        isLarge
            ? new Given.Large(unmirrored)
            : new Given.Kept(answerOf(finding, tables), unmirrored));
  }

  private static KeptAnswers.Answer answerOf(Finding finding, List<Integer> tables) {
    return new KeptAnswers.Answer(
        StandbyKeeping.joined(finding.replies().result(), finding.replies().columns()),
        0,
        Dependencies.on(tables),
        finding.history(),
        finding.sinceTs(),
        finding.tokenTs());
  }

  private static List<Integer> idsOf(String name, Catalog catalog, boolean mayWrite) {
    List<Integer> ids = new ArrayList<>(1);
    boolean isUnmirrored = false;
    for (var schema : Objects.requireNonNull(catalog.origin()).definitions().schemas().values()) {
      Definitions.Entry entry = schema.relations().get(name);
      isUnmirrored |= entry instanceof Definitions.PassedThrough;
      if (entry instanceof Definitions.Mirrored table) {
        ids.add(catalog.requireTable(table.name()).primaryKey().id());
      }
    }
    if (mayWrite && (isUnmirrored || ids.isEmpty())) {
      throw because("its transaction may write, and the table " + name + " is not mirrored");
    }
    return ids;
  }
}
