package tidemark.gateway.verdict;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.effects.CatalogGraph;
import tidemark.gateway.effects.Code;
import tidemark.passthrough.wire.Doings;
import tidemark.passthrough.wire.Note;

/**
 * A site judges what a transaction overwrites by its own catalog, which trails a migration. So home
 * makes sure that nothing which the transaction sets off is newer than that, or left out of it.
 */
public final class SiteCatalog {
  private SiteCatalog() {}

  /**
   * Null if the site's judgement stands.
   *
   * @param graph of a look since the transaction's last statement; null if none could be had
   * @param tokenOf turns a position of the WAL into a timestamp
   */
  public static Note.@Nullable Doubt doubt(
      Note.Prove ask,
      Transcript transcript,
      @Nullable CatalogGraph graph,
      LongUnaryOperator tokenOf) {
    if (ask.catalogTs() == 0) {
      return null;
    } else if (graph == null) {
      return new Note.Doubt(Doings.ANYTHING, false);
    }
    Code code = transcript.codeWith(ask.query());
    LongPredicate isKnown = position -> tokenOf.applyAsLong(position) <= ask.catalogTs();
    if (graph.hidesWritesAnywhere()
        || graph.mayMissCallsOf(code, transcript.graphBefore)
        || (!graph.agreesOn(code, transcript.graphBefore)
            && transcript.graphBefore.hidesWritesOf(code))) {
      return new Note.Doubt(Doings.ANYTHING, graph.callsUnseenWriter(code, isKnown));
    }
    if (ask.catalogTs() != Note.Prove.NO_CATALOG
        && !graph.hidesWritesOf(code)
        && !graph.hasNewsFor(code, isKnown)) {
      return null;
    }
    Doings doings = new Doings(graph.consequencesOf(code).written(), List.of(), false);
    return doings.mayHaveWritten()
        ? new Note.Doubt(doings, graph.callsUnseenWriter(code, isKnown))
        : null;
  }
}
