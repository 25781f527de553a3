package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tidemark.passthrough.standby.Finding;
import tidemark.session.base.RoutedSession;
import tidemark.session.kept.Dependencies;
import tidemark.session.kept.KeptAnswers.Part;
import tidemark.session.passage.Recorder;
import tidemark.session.requests.Asked;
import tidemark.session.saves.Extent;
import tidemark.session.text.Reasons;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.footprint.Footprint;

/** Lets the check on stale saves follow what the standby answers. */
final class StandbyReads {
  private StandbyReads() {}

  /**
   * Throws if the answer may lack the transaction's own writes, or if no log could tell what it has
   * missed.
   *
   * @param isReadOnly whether it is of a transaction that cannot write
   */
  static void note(
      RoutedSession client, LocalRun run, Finding finding, Asked asked, boolean isReadOnly) {
    Catalog catalog = run.reads.requireCatalog();
    List<Integer> tables = new ArrayList<>();
    for (String name : finding.tables()) {
      if (!addIds(name, catalog, tables) && !isReadOnly) {
        throw because("its session may write, and the table " + name + " is not mirrored");
      }
    }
    // A transaction that has its snapshot on the standby could only fail.
    if (client.reads.mustBeFresh(tables) && !(isReadOnly && run.reads.mayFeedWrite())) {
      throw because("a write has just been refused for a stale read of its table");
    }
    if (run.commands.isInPostgres() && !run.queries.requireSnapshotFor(tables).isEmpty()) {
      throw because(Reasons.WRITTEN);
    }
    Footprint footprint =
        client.routing.footprints.on(asked.text(), asked.settings(), catalog).footprint();
    Dependencies dependencies =
        footprint == null
            ? Dependencies.on(tables)
            : Recorder.dependenciesOf(Part.QUERY, footprint, asked.statement(), asked.bind());
    List<byte[]> result = finding.replies().result();
    int rows = finding.replies().rows();
    boolean showsNone =
        result.size() == 1 ? Extent.Parts.areOfNone(rows, result.getFirst()) : rows == 0;
    run.noteAnswer(asked, dependencies, showsNone, finding.history(), finding.sinceTs(), false);
  }

  /** Gives false unless all tables of this name are mirrored. */
  private static boolean addIds(String name, Catalog catalog, List<Integer> ids) {
    int before = ids.size();
    boolean isUnmirrored = false;
    for (var schema : Objects.requireNonNull(catalog.origin()).definitions().schemas().values()) {
      Definitions.Entry entry = schema.relations().get(name);
      isUnmirrored |= entry instanceof Definitions.PassedThrough;
      if (entry instanceof Definitions.Mirrored table) {
        ids.add(catalog.requireTable(table.name()).primaryKey().id());
      }
    }
    return !isUnmirrored && ids.size() > before;
  }
}
