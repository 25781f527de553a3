package tidemark.cli.fit;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.session.queries.Kind;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.footprint.Footprint;
import tidemark.sql.plan.Viewer;
import tidemark.sql.planner.Plans;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Redaction;
import tidemark.sql.syntax.Statement;

/** Asks the sites' own planner what it would do with a recorded read. */
final class ReadJudge {
  enum Fate {
    RUN,
    KEPT,
    PASSED_THROUGH
  }

  /** The reason is why a site does not run it. */
  record Ruling(Fate fate, String reason) {}

  private final Plans plans;
  private final Set<String> ownNames = new HashSet<>();

  ReadJudge(Catalog catalog, ServerCatalog server) {
    plans = new Plans(catalog);
    server.relations().forEach(name -> ownNames.add(name.name()));
    ownNames.addAll(server.sources().keySet());
    ownNames.removeIf(name -> name.startsWith("pg_stat_statements"));
  }

  /** PostgreSQL records its own check of a deferred foreign key as if a client had sent it. */
  static boolean isRead(String sql) {
    return textOf(sql).kind() == Kind.READ && !sql.endsWith(" FOR KEY SHARE OF x");
  }

  /** False for the reads of pings, of monitors and of this very command. */
  boolean isOfOwnData(String sql) {
    List<String> names =
        Lexemes.of(sql, _ -> {}).all().stream().filter(Lexeme::isName).map(Lexeme::text).toList();
    return names.stream().anyMatch(ownNames::contains)
        && names.stream()
            .noneMatch(
                name ->
                    name.startsWith("pg_")
                        && !name.equals("pg_catalog")
                        && !ownNames.contains(name));
  }

  static boolean isWrite(String sql) {
    Text text = textOf(sql);
    return text.kind() == Kind.WRITE && text.traits().isData;
  }

  Ruling on(String recorded, Viewer viewer) {
    SqlException refusal = refusalOf(() -> StandIns.restore(recorded), viewer);
    if (refusal == null || refusalOf(() -> StandIns.restoreWithNumbers(recorded), viewer) == null) {
      return new Ruling(Fate.RUN, "");
    }
    return new Ruling(
        mayBeKept(recorded, viewer) ? Fate.KEPT : Fate.PASSED_THROUGH,
        Reasons.of(refusal, Redaction.shapeOf(recorded)));
  }

  private @Nullable SqlException refusalOf(Supplier<String> sql, Viewer viewer) {
    try {
      if (!(textOf(sql.get()).statements().getFirst().statement()
          instanceof Statement.Plannable query)) {
        return Reasons.because("it is no plain read");
      }
      var _ = plans.serve(query.shape(), viewer);
      return null;
    } catch (SqlException refusal) {
      return refusal;
    }
  }

  private boolean mayBeKept(String sql, Viewer viewer) {
    try {
      var _ = Footprint.of(StandIns.restore(sql), viewer, plans.catalog());
      return sql.length() <= Shape.LONG_WEIGHT;
    } catch (SqlException _) {
      return false;
    }
  }

  private static Text textOf(String sql) {
    return new Text(FramedMessage.fromText(sql), List.of());
  }
}
