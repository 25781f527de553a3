package tidemark.session.passage;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.session.base.RoutedSession;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.saves.Write;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.Verdict;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.imprint.Additions;
import tidemark.sql.imprint.Imprints;
import tidemark.sql.imprint.Selection;
import tidemark.sql.imprint.Targets;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;

/** A query or a mutation that is passed through, as the site's grammar reads it. */
record SentStatement(
    Statement.Plannable statement,
    Parsed parsed,
    @Nullable WaitingMessage bind,
    RoutedSession client,
    Targets targets) {

  private static final int MAX_STATEMENTS = 32;
  private static final Pattern CHANGES_PATH =
      Pattern.compile("(?i)search_path|schema|role|authorization");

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
      for (Parsed parsed : parse(text, prepared)) {
        if (parsed.statement() instanceof Statement.Plannable one
            && one.kind() != Statement.Kind.DEFINITION
            && all.size() < MAX_STATEMENTS) {
          all.add(new SentStatement(one, parsed, bind, client, targets));
        } else if (!(parsed.statement() instanceof Statement.Explain)) {
          return List.of();
        }
      }
      return all;
    } catch (SqlException outsideOurSql) {
      return List.of();
    }
  }

  /** Leaves out the statements that only steer the transaction, which the grammar may not know. */
  private static List<Parsed> parse(Text text, @Nullable RoutedStatement prepared) {
    Traits traits = text.traits();
    if (prepared != null || traits.statementCount() == 1 || traits.mayHideStatements) {
      return SentWrites.statementsOf(text, prepared == null ? null : prepared.types());
    }
    List<Parsed> all = new ArrayList<>();
    for (int i = 0; i < traits.statementCount(); i++) {
      Text part = new Text(traits.statement(text.sql, i), null);
      if (!part.traits().isInert || CHANGES_PATH.matcher(part.sql).find()) {
        all.addAll(SentWrites.statementsOf(part, null));
      }
    }
    return all;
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

  private List<? extends @Nullable Object> values() {
    return bind == null ? parsed.literals() : BindValues.given(bind);
  }

  private Verdicts.View view() {
    return client.state.settings.view(client.routing.verdicts);
  }

  /** A table is passed through for a while after some migrations, and may still have marks. */
  private Targets.@Nullable Target find(String name, List<String> searchPath) {
    Targets.Target target = targets.find(name, searchPath);
    Targets asRead = client.reads.lastTargets();
    return (target != null || asRead == null) ? target : asRead.find(name, searchPath);
  }

  private @Nullable Write asWrite() {
    Shape shape = statement.shape();
    List<? extends @Nullable Object> values = values();

    Targets.Target target = find(Imprints.targetOf(shape), view().viewer.searchPath());
    return target == null
        ? null
        : Write.of(
            target,
            Imprints.of(shape, values, target, 0),
            Additions.columnsOf(
                shape,
                values,
                target.table(),
                client.routing.backend.nowMicros(),
                Objects.requireNonNullElse(view().zone, ZoneOffset.UTC)));
  }

  /**
   * As the site would have run it, or else as it ran it before its table left the site; null if it
   * would not.
   */
  @Nullable Call asCall() {
    Verdicts verdicts = client.routing.verdicts;
    Shape shape = statement.shape();
    Call call = callUnder(() -> verdicts.on(shape, view(), targets.catalog()));
    Catalog asRead = call == null ? client.reads.catalogOfSuspect(shape.sql()) : null;
    return asRead == null || asRead.version() == targets.catalog().version()
        ? call
        : callUnder(() -> verdicts.asOf(shape, view(), asRead));
  }

  private @Nullable Call callUnder(Supplier<Verdict> judge) {
    ZoneId zone = Objects.requireNonNullElse(view().zone, ZoneOffset.UTC);
    try {
      Verdict verdict = judge.get();
      byte[] arguments =
          bind == null
              ? verdict.served.arguments(parsed, zone)
              : BindValues.read(bind, bind.rest(), verdict, zone);
      return new Call(verdict.shape, arguments, view().zoneName, 0);
    } catch (SqlException onlyPostgresRunsIt) {
      return null;
    }
  }

  /** Null unless it is a query that starts from such a table. */
  @Nullable Selection asSelection() {
    return statement.kind() == Statement.Kind.MUTATION
        ? null
        : Selection.of(
            statement.shape(),
            values(),
            named ->
                find(
                    named.name(),
                    named.schema() == null ? view().viewer.searchPath() : List.of(named.schema())));
  }
}
