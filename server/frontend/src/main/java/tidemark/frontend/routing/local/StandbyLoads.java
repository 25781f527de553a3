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

/** Lets the guard against overwrites follow what the standby answers in a transaction. */
final class StandbyLoads {
  private StandbyLoads() {}

  /**
   * Throws if the answer may lack the transaction's own writes, or if the guard could not tell
   * whether a later one overwrites it.
   */
  static void note(Finding finding, Asked asked, LocalRun run) {
    String shape = asked.text().shown();
    if (run.reads.mustBeFresh(shape) || finding.replies().bytes() > Aside.MAX_BYTES / 2) {
      throw because("its transaction may write back what it reads");
    }
    List<Integer> tables = new ArrayList<>();
    finding.tables().forEach(name -> tables.addAll(idsOf(name, run.reads.requireCatalog())));
    if (run.commands.isInPostgres() && !run.queries.requireSnapshotFor(tables).isEmpty()) {
      throw because(Reasons.WRITTEN);
    }
    KeptAnswers.Answer answer =
        new KeptAnswers.Answer(
            StandbyKeeping.joined(finding.replies().result(), finding.replies().columns()),
            0,
            Dependencies.on(tables),
            finding.history(),
            finding.sinceTs(),
            finding.tokenTs());
    run.state.snapshot = finding.sinceTs();
    run.noteGiven(asked, shape, tables, finding.history(), new Given.Kept(answer));
  }

  private static List<Integer> idsOf(String name, Catalog catalog) {
    List<Integer> ids = new ArrayList<>(1);
    boolean isUnmirrored = false;
    for (var schema : Objects.requireNonNull(catalog.origin()).definitions().schemas().values()) {
      Definitions.Entry entry = schema.relations().get(name);
      isUnmirrored |= entry instanceof Definitions.PassedThrough;
      if (entry instanceof Definitions.Mirrored table) {
        ids.add(catalog.requireTable(table.name()).primaryKey().id());
      }
    }
    if (isUnmirrored || ids.isEmpty()) {
      throw because("its transaction may write, and the table " + name + " is not mirrored");
    }
    return ids;
  }
}
