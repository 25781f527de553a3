package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.grammar.SqlGrammar.CommonTableContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.WithContext;

/** The names that {@code WITH} clauses have defined at some place in a statement. */
final class CommonTables {
  private static final class Name {
    private final String text;

    /** Null for a later query of a recursive clause. */
    private Command.@Nullable Origin meaning;

    private int uses;

    Name(String text) {
      this.text = text;
    }
  }

  private final List<Name> visible = new ArrayList<>();

  /** What a name without a schema stands for, or null if it is a table's. */
  Command.@Nullable Origin find(String text) {
    for (Name name : visible.reversed()) {
      if (name.text.equals(text)) {
        if (name.meaning == null) {
          throw Errors.unsupported("a reference to a later query of WITH RECURSIVE");
        }
        name.uses++;
        return name.meaning;
      }
    }
    return null;
  }

  /** Makes the clause's names visible, until {@link #forget}. */
  List<Command.CommonTable> define(
      WithContext with, Function<SelectContext, Command.Select> build) {
    List<CommonTableContext> trees = with.commonTable();
    Errors.checkListLength(visible.size() + trees.size());
    List<Name> names = trees.stream().map(tree -> new Name(Trees.name(tree.name()))).toList();
    if (names.stream().map(name -> name.text).distinct().count() < names.size()) {
      throw new SqlException("42712", "WITH query name specified more than once");
    }
    boolean recursive = with.RECURSIVE() != null;
    if (recursive) {
      visible.addAll(names);
    }
    List<Command.CommonTable> tables = new ArrayList<>();
    for (CommonTableContext tree : trees) {
      Name name = names.get(tables.size());
      List<String> columns = Trees.names(tree.names());
      name.meaning = new Command.WorkingTable();
      Command.Select select = build.apply(Trees.select(tree.subselect()));
      if (name.uses > 0) {
        select = recursion(select, columns, name);
      }
      tables.add(new Command.CommonTable(columns, select));
      name.meaning = tables.getLast();
      if (!recursive) {
        visible.add(name);
      }
    }
    return tables;
  }

  void forget(List<Command.CommonTable> tables) {
    visible.subList(visible.size() - tables.size(), visible.size()).clear();
  }

  private static Command.Select recursion(Command.Select select, List<String> columns, Name name) {
    if (name.uses == 1
        && select.from().size() == 1
        && select.from().getFirst().origin() instanceof Command.Combination union
        && union.operator() == Command.SetOperator.UNION
        && select.equals(SelectBuilder.allFrom(union))
        && joinsInner(union.branches().getLast(), name)) {
      List<Command.Select> seeds = union.branches().subList(0, union.branches().size() - 1);
      Command.Select seed =
          seeds.size() == 1
              ? seeds.getFirst()
              : SelectBuilder.allFrom(
                  new Command.Combination(union.operator(), union.all(), seeds));
      return SelectBuilder.allFrom(
          new Command.Recursion(columns, union.all(), seed, union.branches().getLast()));
    }
    throw Errors.unsupported("this form of recursive query");
  }

  @SuppressWarnings("ReferenceEquality") // Each recursive query has a working table of its own.
  private static boolean joinsInner(Command.Select step, Name name) {
    return step.from().stream().noneMatch(item -> item.join() == Command.Join.RIGHT)
        && step.from().stream()
            .anyMatch(item -> item.origin() == name.meaning && item.join() != Command.Join.LEFT);
  }
}
