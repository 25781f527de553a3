package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.passage.Passage;
import tidemark.session.queries.QueriesView;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.state.LocalCursor;
import tidemark.session.state.State;
import tidemark.session.text.Phrase;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.verdicts.Verdict;
import tidemark.session.verdicts.Verdicts;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;

/**
 * Decides, for one {@link LocalRun}, whether the site can answer a statement for its session. It
 * throws {@link Reasons#because} if not.
 */
final class LocalPlanner {
  /** It bounds what one run asks of the event loop. A text counts for more than its length. */
  private static final int MAX_NEW_CHARS = 128 << 10;

  private static final int CHARS_PER_TEXT = 64;

  private static final String FAILED = "its transaction has failed";

  private static final Pattern ASKS_SCHEMAS = Pattern.compile("(?i)current_schema");

  private int newChars;

  private final LocalRun run;
  private final Routing routing;
  private final State state;
  private final Passage passage;

  LocalPlanner(LocalRun run, RoutedSession client) {
    this.run = run;
    routing = client.routing;
    passage = run.passage;
    state = run.state;
  }

  List<Parsed> statementsOf(Text text) {
    if (!state.settings.readsAsWeDo) {
      throw because("the session's database, encoding or string syntax is not the site's");
    }
    if (text.sql.contains("\\v")) {
      throw because("it has \\v, which PostgreSQL reads otherwise before version 17");
    }
    newChars += text.isParsed() ? 0 : CHARS_PER_TEXT + text.sql.length();
    if (newChars > MAX_NEW_CHARS && text.sql.length() <= Shape.LONG_WEIGHT) {
      throw because("its pipeline has too much SQL");
    }
    return text.statements();
  }

  Planned plan(RoutedStatement statement) {
    run.current = statement.text;
    statement.requireReadAsUnder(state.settings);
    Planned planned = plan(statement.text, 0, statement);
    Verdict verdict = planned.verdict();
    if (verdict != null && !verdict.equals(statement.verdict())) {
      if ((statement.resultType != 0
              && statement.resultType != verdict.resultType
              && planned.phrase() == null)
          || (statement.toldTypes != null && !statement.toldTypes.equals(verdict.parameterOids))) {
        throw because("its types have changed since it was prepared");
      }
      statement.keep(verdict);
    }
    if (verdict != null
        && !verdict.isOwn()
        && statement.hasOpenTypes(verdict.parameterOids.size())) {
      run.onCommit.add(() -> routing.inferredTypes.onPlanned(statement, verdict));
    }
    return planned;
  }

  Planned plan(Text text, int index, @Nullable RoutedStatement prepared) {
    Planned planned = plan(statementsOf(text).get(index), text, prepared);
    Phrase phrase = text.phrase(index);
    if (phrase == null) {
      return planned;
    }
    if ((phrase instanceof Phrase.Declare) != (planned.verdict() != null)
        || (planned.verdict() == null
            && text.declaredTypes != null
            && !text.declaredTypes.isEmpty())) {
      throw because("only PostgreSQL runs it");
    }
    List<ResultColumn> columns =
        phrase instanceof Phrase.FetchRows fetch ? cursor(fetch.cursor()).columns() : List.of();
    return new Planned(planned.parsed(), planned.verdict(), columns, phrase);
  }

  LocalCursor cursor(String name) {
    return LocalCursors.require(name, state, state.settings.view(routing.verdicts));
  }

  private Planned plan(Parsed parsed, Text text, @Nullable RoutedStatement prepared) {
    Statement statement = parsed.statement();
    boolean ends = statement instanceof Statement.Commit || statement instanceof Statement.Rollback;
    boolean isEmpty =
        statement instanceof Statement.Empty
            && text.traits().statementCount() == 0
            && !passage.isInTransaction();
    if (state.status == 'E' && !ends && !isEmpty) {
      throw because(FAILED);
    }
    return switch (statement) {
      case Statement.Plannable query -> {
        Verdict verdict = verdictOn(query, text, prepared);
        yield new Planned(parsed, verdict, verdict.query.columns());
      }
      case Statement.Show(String name) when name != null -> {
        // PostgreSQL refuses an unknown name as early as the Parse.
        var _ = run.session.show(name);
        yield new Planned(
            parsed, null, List.of(new ResultColumn(SessionStatements.heading(name), SqlType.TEXT)));
      }
      case Statement.Show _, Statement.Explain _, Statement.CopyIn _, Statement.CopyOut _ ->
          throw because("it is no plain read");
      default -> {
        if (text.traits().defers) {
          throw because("only PostgreSQL follows such a transaction");
        }
        yield new Planned(parsed, null, List.of());
      }
    };
  }

  private Verdict verdictOn(
      Statement.Plannable query, Text text, @Nullable RoutedStatement prepared) {
    state.hasMetQuery |= state.status == 'I' && !text.traits().namesOurs;
    QueriesView view = text.traits().namesOurs ? viewIn(query.shape()) : null;
    if (view != null) {
      return routing.verdicts.onOwn(
          view.shape(), view.plan(), state.settings.view(routing.verdicts));
    }
    boolean isTableless = query.kind() == Statement.Kind.TABLELESS_SELECT;
    if (isTableless && (text.traits().namesOurs || text.traits().callsSetConfig)) {
      if (!text.traits().namesOurs && !text.traits().isPlainSetConfig) {
        try {
          admitQuery(text);
          return run.reads.verdictOn(query, prepared);
        } catch (SqlException _) {
          // Its parameters may still name only Tidemark's own settings.
        }
      }
      Verdicts.View own = state.settings.view(routing.verdicts);
      BuiltInRoutines.requireIn(query.shape().sql(), own, run.reads);
      return routing.verdicts.onOwn(query.shape(), own);
    }
    if (!isTableless && query.kind() != Statement.Kind.SELECT) {
      throw because(Reasons.WRITES);
    }
    admitQuery(text);
    return run.reads.verdictOn(query, prepared);
  }

  /** Throws if the session may see other tables or rows than everyone else. */
  void admitQuery(Text text) {
    run.current = text;
    state.hasMetQuery |= state.status == 'I' && !text.traits().namesOurs;
    if (state.status == 'E') {
      throw because(FAILED);
    }
    if (!passage.transaction.allowsReads()) {
      run.commands.requireNoTransactionAtHome();
    }
    state.hasQueried = true;
    if (passage.owesToken()) {
      throw because(
          "its session has lost a connection to PostgreSQL, and the token of what it saw");
    }
    if (passage.hasTemporaries()) {
      throw because("its session has temporary tables");
    }
    if (passage.hasTemporarySchema() && ASKS_SCHEMAS.matcher(text.sql).find()) {
      throw because("its session has a temporary schema");
    }
  }

  private static @Nullable QueriesView viewIn(Shape shape) {
    try {
      return QueriesView.recognize(shape.sql(), shape.parameterTypes());
    } catch (SqlException unknownToPostgres) {
      throw new SessionStatements.Refusal(unknownToPostgres);
    }
  }
}
