package tidemark.sql.syntax;

import java.util.List;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.sql.Errors;
import tidemark.sql.Names;
import tidemark.sql.Shape;
import tidemark.sql.grammar.SqlGrammar.BeginContext;
import tidemark.sql.grammar.SqlGrammar.CommandStatementContext;
import tidemark.sql.grammar.SqlGrammar.CommitContext;
import tidemark.sql.grammar.SqlGrammar.CopyContext;
import tidemark.sql.grammar.SqlGrammar.DeallocateContext;
import tidemark.sql.grammar.SqlGrammar.DiscardContext;
import tidemark.sql.grammar.SqlGrammar.ExplainContext;
import tidemark.sql.grammar.SqlGrammar.ResetContext;
import tidemark.sql.grammar.SqlGrammar.RollbackContext;
import tidemark.sql.grammar.SqlGrammar.SetContext;
import tidemark.sql.grammar.SqlGrammar.SetTransactionContext;
import tidemark.sql.grammar.SqlGrammar.SettingContext;
import tidemark.sql.grammar.SqlGrammar.SettingValueContext;
import tidemark.sql.grammar.SqlGrammar.ShowContext;
import tidemark.sql.grammar.SqlGrammar.StatementContext;
import tidemark.sql.grammar.SqlGrammar.TransactionModeContext;
import tidemark.sql.grammar.SqlGrammar.TransactionModesContext;
import tidemark.sql.syntax.Statement.Isolation;

/** Turns the grammar's tree for a whole statement into a {@link Statement}. */
final class StatementBuilder {
  private static final String TIME_ZONE = "timezone";

  private final Shape shape;
  private final Spelling spelling;

  StatementBuilder(Shape shape, Spelling spelling) {
    this.spelling = spelling;
    this.shape = shape;
  }

  Parser.Syntax build(StatementContext statement) {
    if (statement instanceof CommandStatementContext tree) {
      CommandBuilder builder = new CommandBuilder(shape.sql());
      Command command = builder.build(tree.command().getChild(ParserRuleContext.class, 0));
      return new Parser.Syntax(builder.describe(command, shape), command, spelling);
    }
    return new Parser.Syntax(utility(statement), null, spelling);
  }

  private Statement utility(StatementContext statement) {
    return switch (statement) {
      case ExplainContext tree -> explain(tree.command().getChild(ParserRuleContext.class, 0));
      case BeginContext tree ->
          new Statement.Begin(
              modes(tree.transactionModes()), tree.BEGIN() != null ? "BEGIN" : "START TRANSACTION");
      case CommitContext _ -> new Statement.Commit();
      case RollbackContext _ -> new Statement.Rollback();
      case SetTransactionContext tree ->
          new Statement.SetTransaction(modes(tree.transactionModes()), tree.SESSION() != null);
      case SetContext tree -> set(tree);
      case ShowContext tree when tree.ISOLATION() != null ->
          new Statement.Show("transaction_isolation");
      case ShowContext tree ->
          new Statement.Show(tree.ALL() != null ? null : setting(tree.setting()));
      case ResetContext tree ->
          new Statement.Reset(tree.ALL() != null ? null : setting(tree.setting()));
      case DiscardContext tree -> discard(tree.getStop().getText());
      case DeallocateContext tree -> new Statement.Deallocate(Trees.optionalName(tree.name()));
      case CopyContext tree -> copy(tree);
      default -> throw new IllegalArgumentException("not a statement: " + statement.getClass());
    };
  }

  private Statement explain(ParserRuleContext tree) {
    Statement.Plannable explained = plannable(tree);
    if (explained.kind() == Statement.Kind.DEFINITION) {
      throw Errors.syntaxNear("syntax error", tree.getStart().getText());
    }
    return new Statement.Explain(explained);
  }

  private Statement.Plannable plannable(ParserRuleContext tree) {
    CommandBuilder builder = new CommandBuilder(shape.sql());
    Shape inner = new Shape(Trees.source(tree, shape.sql()), shape.parameterTypes());
    return builder.describe(builder.build(tree), inner);
  }

  private Statement copy(CopyContext tree) {
    if (tree.STRING() != null) {
      throw Errors.unsupported("COPY with a file on the server (use STDIN or STDOUT)");
    }
    Statement.CopyOptions options = CopyOptionsBuilder.build(tree);
    if (tree.select() != null) {
      if (tree.FROM() != null) {
        throw Errors.syntaxNear("syntax error", tree.FROM().getText());
      }
      return new Statement.CopyOut(plannable(tree.select()), options);
    }
    String table = Trees.tableName(tree.qualifiedName());
    List<String> columns = Trees.names(tree.names());
    if (tree.FROM() != null) {
      return new Statement.CopyIn(table, columns, options);
    }
    String list = columns.isEmpty() ? "*" : Names.quoteAll(columns);
    Shape query = new Shape("SELECT " + list + " FROM " + Names.quote(table), List.of());
    return new Statement.CopyOut(
        new Statement.Plannable(query, Statement.Kind.SELECT, "SELECT"), options);
  }

  private static Statement set(SetContext tree) {
    String name = setting(tree.setting());
    boolean isDefault =
        tree.DEFAULT() != null
            || (tree.ZONE() != null && tree.settingValue(0).getText().equalsIgnoreCase("local"));
    String value =
        tree.settingValue().stream().map(StatementBuilder::value).collect(Collectors.joining(", "));
    return new Statement.SetParameter(name, isDefault ? null : value, tree.LOCAL() != null);
  }

  static String value(SettingValueContext tree) {
    return tree.STRING() != null ? Literals.string(tree.getText()) : Trees.name(tree);
  }

  private static String setting(@Nullable SettingContext tree) {
    if (tree == null) {
      return TIME_ZONE;
    }
    return Comparisons.lower(
        tree.name().stream().map(Trees::name).collect(Collectors.joining(".")));
  }

  private static Statement discard(String word) {
    String what = Comparisons.upper(word);
    return switch (what) {
      case "ALL", "PLANS", "SEQUENCES", "TEMP" -> new Statement.Discard(what);
      case "TEMPORARY" -> new Statement.Discard("TEMP");
      default -> throw Errors.syntaxNear("syntax error", word);
    };
  }

  private static Statement.Modes modes(@Nullable TransactionModesContext tree) {
    Isolation isolation = null;
    Boolean readOnly = null;
    for (TransactionModeContext mode :
        tree == null ? List.<TransactionModeContext>of() : tree.transactionMode()) {
      if (mode.SERIALIZABLE() != null) {
        isolation = Isolation.SERIALIZABLE;
      } else if (mode.REPEATABLE() != null) {
        isolation = Isolation.REPEATABLE_READ;
      } else if (mode.COMMITTED() != null) {
        isolation = Isolation.READ_COMMITTED;
      } else if (mode.UNCOMMITTED() != null) {
        isolation = Isolation.READ_UNCOMMITTED;
      } else if (mode.READ() != null) {
        readOnly = mode.ONLY() != null;
      } else if (mode.NOT() == null) {
        throw Errors.unsupported("DEFERRABLE");
      }
    }
    return new Statement.Modes(isolation, readOnly);
  }
}
