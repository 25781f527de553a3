package tidemark.frontend.routing.local;

import static tidemark.frontend.routing.text.Reasons.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tidemark.core.ByteWriter;
import tidemark.frontend.routing.kept.Dependencies;
import tidemark.frontend.routing.kept.KeptAnswers;
import tidemark.frontend.routing.overwrite.Aside;
import tidemark.frontend.routing.overwrite.Asked;
import tidemark.frontend.routing.overwrite.Given;
import tidemark.passthrough.standby.Finding;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;

/** Lets the guard against overwrites follow what the standby answers in a transaction. */
final class StandbyLoads {
  private StandbyLoads() {}

  /** Throws if the guard could not tell whether a later write overwrites the answer. */
  static void note(Finding finding, Asked asked, LocalRun run) {
    String shape = asked.text().shown();
    if (run.reads.mustBeFresh(shape) || finding.replies().bytes() > Aside.MAX_BYTES / 2) {
      throw because("its transaction may write back what it reads");
    }
    List<Integer> tables = new ArrayList<>();
    finding.tables().forEach(name -> tables.addAll(idsOf(name, run.reads.requireCatalog())));
    ByteWriter messages = new ByteWriter();
    messages.raw(Objects.requireNonNull(finding.replies().columns()).bytes());
    finding.replies().result().forEach(messages::raw);
    KeptAnswers.Answer answer =
        new KeptAnswers.Answer(
            messages.toBytes(),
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
