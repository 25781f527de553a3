package tidemark.frontend.routing.passage;

import java.time.ZoneOffset;
import java.util.ArrayList;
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

/** A query or a mutation that is passed through, as the site's grammar reads it. */
record SentStatement(
    Statement.Plannable statement,
    List<? extends @Nullable Object> values,
    RoutedSession client,
    Targets targets) {

  private static final int MAX_STATEMENTS = 32;

  /** Those of one message. There are none unless the site can read all of it. */
  static List<SentStatement> allOf(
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
      return List.of();
    }
    List<SentStatement> all = new ArrayList<>(1);
    try {
      for (Parsed parsed :
          SentWrites.statementsOf(text, prepared == null ? null : prepared.types())) {
        if (parsed.statement() instanceof Statement.Plannable one
            && one.kind() != Statement.Kind.DEFINITION
            && all.size() < MAX_STATEMENTS) {
          all.add(
              new SentStatement(
                  one, bind == null ? parsed.literals() : BindValues.given(bind), client, targets));
        } else if (!isInert(parsed.statement())) {
          return List.of();
        }
      }
      return all;
    } catch (SqlException outsideOurSql) {
      return List.of();
    }
  }

  private static boolean isInert(Statement statement) {
    return statement instanceof Statement.Begin
        || statement instanceof Statement.Commit
        || statement instanceof Statement.Rollback
        || (statement instanceof Statement.SetParameter set && !set.name().equals("search_path"));
  }

  /** None unless the site knows the table of each mutation. */
  static List<Write> writesAmong(List<SentStatement> statements) {
    List<Write> writes = new ArrayList<>(1);
    for (SentStatement each : statements) {
      if (each.statement.kind() == Statement.Kind.MUTATION) {
        Write write = each.asWrite();
        if (write == null) {
          return List.of();
        }
        writes.add(write);
      }
    }
    return writes;
  }

  private Verdicts.View view() {
    return client.state.settings.view(client.routing.verdicts);
  }

  private @Nullable Write asWrite() {
    Shape shape = statement.shape();
    String name = Imprints.targetOf(shape);
    Targets.Target target = targets.find(name, view().viewer.searchPath());
    Targets asRead = client.reads.lastTargets();
    if (target == null && asRead != null) {
      // A table is passed through for a while after some migrations.
      target = asRead.find(name, view().viewer.searchPath());
    }
    return target == null
        ? null
        : new Write(
            target,
            Imprints.of(shape, values, target, 0),
            Additions.columnsOf(
                shape,
                values,
                target.table(),
                client.routing.backend.nowMicros(),
                Objects.requireNonNullElse(view().zone, ZoneOffset.UTC)));
  }

  /** Null unless it is a query that starts from such a table. */
  @Nullable Selection asSelection() {
    return Selection.of(statement.shape(), values, targets, view().viewer.searchPath());
  }
}
