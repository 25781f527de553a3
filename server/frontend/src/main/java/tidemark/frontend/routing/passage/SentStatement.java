package tidemark.frontend.routing.passage;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.routing.proofs.Verdicts;
import tidemark.frontend.routing.requests.BindValues;
import tidemark.frontend.routing.requests.RoutedStatement;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.frontend.routing.saves.Write;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.text.Text;
import tidemark.sql.Shape;
import tidemark.sql.imprint.Additions;
import tidemark.sql.imprint.Imprints;
import tidemark.sql.imprint.Selection;
import tidemark.sql.imprint.Targets;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;

/**
 * The one query or mutation of a message that is passed through, as the site's grammar reads it.
 */
record SentStatement(
    Statement.Plannable statement,
    List<? extends @Nullable Object> values,
    Targets targets,
    Verdicts.View view,
    long nowMicros) {

  /** Null if the site cannot read it, or if the message has several. */
  static @Nullable SentStatement read(
      RoutedSession client,
      Text text,
      @Nullable RoutedStatement prepared,
      @Nullable WaitingMessage bind) {
    Targets targets = client.routing.targetsAt(0);
    if (targets == null
        || text.isUnreadableWrite
        || text.sql.length() > Shape.LONG_WEIGHT
        || !client.state.settings.readsAsWeDo
        || (text.declaredTypes != null && (prepared == null || bind == null))) {
      return null;
    }
    try {
      List<Parsed> planned =
          SentWrites.statementsOf(text, prepared == null ? null : prepared.types()).stream()
              .filter(parsed -> !isInert(parsed.statement()))
              .toList();
      return planned.size() == 1
              && planned.getFirst().statement() instanceof Statement.Plannable one
          ? new SentStatement(
              one,
              bind == null ? planned.getFirst().literals() : BindValues.given(bind),
              targets,
              client.state.settings.view(client.routing.verdicts),
              client.routing.backend.nowMicros())
          : null;
    } catch (SqlException outsideOurSql) {
      return null;
    }
  }

  private static boolean isInert(Statement statement) {
    return statement instanceof Statement.Begin
        || statement instanceof Statement.Commit
        || (statement instanceof Statement.SetParameter set && !set.name().equals("search_path"));
  }

  /** Null unless it is a mutation of a table that the site has. */
  @Nullable Write asWrite() {
    if (statement.kind() != Statement.Kind.MUTATION) {
      return null;
    }
    Shape shape = statement.shape();
    Targets.Target target = targets.find(Imprints.targetOf(shape), view.viewer.searchPath());
    return target == null
        ? null
        : new Write(
            target,
            Imprints.of(shape, values, target, 0),
            Additions.columnsOf(
                shape,
                values,
                target.table(),
                nowMicros,
                Objects.requireNonNullElse(view.zone, ZoneOffset.UTC)));
  }

  /** Null unless it is a query that starts from such a table. */
  @Nullable Selection asSelection() {
    return Selection.of(statement.shape(), values, targets, view.viewer.searchPath());
  }
}
