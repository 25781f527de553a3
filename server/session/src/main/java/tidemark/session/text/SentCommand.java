package tidemark.session.text;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.session.queries.QueriesView;
import tidemark.sql.plan.Parsed;
import tidemark.sql.planner.Statements;
import tidemark.sql.planner.SystemQuery;
import tidemark.sql.syntax.Statement;
import tidemark.sql.syntax.Statement.Kind;

/**
 * A statement for the built-in database as a client sent it, before any catalog has a say.
 *
 * @param systemQuery if not null, this answers the statement, and {@code parsed} has only a token
 * @param view likewise
 */
public record SentCommand(
    Parsed parsed, @Nullable SystemQuery systemQuery, @Nullable QueriesView view) {

  /** The statements of a text that has no parameters. */
  static List<SentCommand> allOf(String sql, Text text) {
    SentCommand own = ofTheNode(sql, List.of(), text);
    if (own != null) {
      return List.of(own);
    }
    List<Parsed> statements = Statements.simple(sql);
    List<SentCommand> commands = new ArrayList<>(statements.size());
    for (Parsed statement : statements) {
      commands.add(new SentCommand(statement, null, null));
    }
    return commands;
  }

  /** The one statement of a text that may have parameters. */
  static SentCommand of(String sql, List<SqlType> parameterTypes, Text text) {
    SentCommand own = ofTheNode(sql, parameterTypes, text);
    return own != null
        ? own
        : new SentCommand(Statements.prepared(sql, parameterTypes), null, null);
  }

  /** Null unless it reads what the node itself knows. */
  private static @Nullable SentCommand ofTheNode(
      String sql, List<SqlType> parameterTypes, Text text) {
    QueriesView view = QueriesView.recognize(sql, parameterTypes);
    SystemQuery system = view == null ? SystemQuery.recognize(sql, parameterTypes) : null;
    return view == null && system == null
        ? null
        : new SentCommand(
            new Parsed(new Statement.Empty(), List.of(), text.traits().givenToken), system, view);
  }

  public Statement statement() {
    return parsed.statement();
  }

  public boolean isEmpty() {
    return systemQuery == null && view == null && statement() instanceof Statement.Empty;
  }

  /** The statement that needs a plan: this one, or the one inside it. */
  public Statement.@Nullable Plannable plannable() {
    return switch (statement()) {
      case Statement.Plannable plannable -> plannable;
      case Statement.CopyOut copy -> copy.query();
      case Statement.Explain explain -> explain.statement();
      default -> null;
    };
  }

  public Access access() {
    if (statement() instanceof Statement.CopyIn) {
      return Access.WRITE;
    }
    Statement.Plannable plannable = plannable();
    if (plannable == null
        || plannable.kind() == Kind.TABLELESS_SELECT
        || statement() instanceof Statement.Explain) {
      return Access.NONE;
    }
    return plannable.kind() == Kind.SELECT ? Access.READ : Access.WRITE;
  }

  /** Whether its types depend on the catalog. */
  public boolean needsSchema() {
    Statement.Plannable plannable = plannable();
    return plannable == null
        ? statement() instanceof Statement.CopyIn
        : plannable.kind() != Kind.TABLELESS_SELECT && !isDefinition();
  }

  /** Whether the session answers it from the catalog, so that nobody else checks that. */
  public boolean showsSchema() {
    return systemQuery != null || (statement() instanceof Statement.Explain && needsSchema());
  }

  public boolean isDefinition() {
    return statement() instanceof Statement.Plannable plannable
        && plannable.kind() == Kind.DEFINITION;
  }

  /** What a command does to tables. */
  public enum Access {
    NONE,
    READ,
    WRITE
  }
}
