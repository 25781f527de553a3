package tidemark.sql.imprint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.sql.Comparison;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;

/**
 * Works out a statement's {@link Imprint}s. It is not planned, so a part that sites cannot compute
 * costs only the bounds of that part. The caller has to know that nothing, such as a trigger, makes
 * the statement do other than it says.
 */
public final class Imprints {
  private static final int MAX_ROWS = 32;

  private final Table table;
  private final GivenValues values;
  private final List<Integer> generated;

  /** Whether the statement may name columns that the table lacks, or has under other names. */
  private final boolean isAltered;

  /** The columns that may have other names or types by now, as {@link Table#bit}s. */
  private final long doubtful;

  Imprints(Targets.Target target, long alteredNumbers, GivenValues values) {
    table = target.table();
    generated = target.generated();
    this.values = values;
    isAltered = alteredNumbers != 0;
    List<Integer> numbers = target.numbers();
    doubtful =
        bitsOf(
            IntStream.range(0, numbers.size())
                .filter(position -> (alteredNumbers & Table.bit(numbers.get(position))) != 0));
  }

  private static long bitsOf(IntStream positions) {
    return positions.mapToLong(Table::bit).reduce(0, (one, other) -> one | other);
  }

  /** -1 unless the name surely means that column. */
  private int position(String name) {
    int position = table.position(name);
    return position < 0 || (doubtful & Table.bit(position)) != 0 ? -1 : position;
  }

  /** The name of the table that a mutation changes. */
  public static String targetOf(Shape mutation) {
    return switch (Parser.parse(mutation).command()) {
      case Command.Insert insert -> insert.table();
      case Command.Modify modify -> modify.table();
      case null, default -> throw new IllegalArgumentException("not a mutation");
    };
  }

  /**
   * Null if the statement may change any row of the table.
   *
   * @param arguments for each parameter its text as a string, its binary form as bytes, or a value
   * @param alteredNumbers those of the columns that may have been added, dropped or altered between
   *     this definition and the statement, as {@link Table#bit}s
   */
  public static @Nullable List<Imprint> of(
      Shape shape,
      List<? extends @Nullable Object> arguments,
      Targets.Target target,
      long alteredNumbers) {
    Imprints imprints = new Imprints(target, alteredNumbers, new GivenValues(shape, arguments));
    return switch (Parser.parse(shape).command()) {
      case Command.Insert insert -> imprints.of(insert);
      case Command.Modify modify -> imprints.of(modify);
      case null, default -> null;
    };
  }

  private @Nullable List<List<Bounds>> rowsOf(Command.Insert insert) {
    List<Integer> positions =
        insert.columns().isEmpty()
            ? table
                .visiblePositions()
                .takeWhile(position -> (doubtful & Table.bit(position)) == 0)
                .boxed()
                .toList()
            : insert.columns().stream().map(this::position).toList();
    if (insert.query() != null
        || insert.rows().size() > MAX_ROWS
        || (positions.contains(-1) && !isAltered)) {
      return null;
    }
    List<List<Bounds>> rows = new ArrayList<>();
    for (List<Node> given : insert.rows()) {
      List<Bounds> row = unbounded();
      for (int i = 0; i < Math.min(given.size(), positions.size()); i++) {
        int position = positions.get(i);
        if (position >= 0) {
          row.set(position, values.stored(given.get(i), table.columns().get(position)));
        }
      }
      rows.add(row);
    }
    return rows;
  }

  private @Nullable List<Imprint> of(Command.Insert insert) {
    List<List<Bounds>> rows = rowsOf(insert);
    if (rows == null) {
      return null;
    }
    List<Imprint> imprints = new ArrayList<>();
    for (List<Bounds> row : rows) {
      imprints.add(new Imprint(table, Rows.ALL_COLUMNS, List.of(), row));
      Command.OnConflict conflict = insert.onConflict();
      if (conflict != null && !conflict.assignments().isEmpty()) {
        Imprint update = update(conflicting(row, conflict.columns()), conflict.assignments());
        if (update == null) {
          return null;
        }
        imprints.add(update);
      }
    }
    return imprints;
  }

  /** The arbiter may be an index whose collation takes other text for equal. */
  private List<Bounds> conflicting(List<Bounds> inserted, List<String> arbiter) {
    List<Bounds> row = unbounded();
    arbiter.stream()
        .mapToInt(this::position)
        .filter(position -> position >= 0 && !table.columns().get(position).type().isText())
        .forEach(position -> row.set(position, inserted.get(position)));
    return row;
  }

  private @Nullable List<Imprint> of(Command.Modify modify) {
    List<Bounds> selected = unbounded();
    var _ = narrow(selected, modify.where(), modify.alias());
    Imprint imprint =
        modify.assignments().isEmpty()
            ? new Imprint(table, Rows.ALL_COLUMNS, selected, List.of())
            : update(selected, modify.assignments());
    return imprint == null ? null : List.of(imprint);
  }

  private @Nullable Imprint update(List<Bounds> before, List<Command.Assignment> assignments) {
    List<Bounds> after = new ArrayList<>(before);
    // A hidden column may be made of the others.
    long changed =
        doubtful
            | bitsOf(
                IntStream.range(0, after.size())
                    .filter(position -> table.columns().get(position).isHidden()));
    for (int position : generated) {
      changed |= Table.bit(position);
      after.set(position, Bounds.Any.VALUE);
    }
    for (Command.Assignment assignment : assignments) {
      int position = position(assignment.column());
      if (position >= 0) {
        Bounds given = values.stored(assignment.value(), table.columns().get(position));
        // Some clients assign a row's key along with the rest of it.
        if (!(table.primaryKey().columns().contains(position)
            && given.isOnly(before.get(position)))) {
          changed |= Table.bit(position);
          after.set(position, given);
        }
      } else if (!isAltered) {
        return null;
      }
    }
    return new Imprint(table, changed, before, after);
  }

  /** Gives whether the bounds now say all that the condition does. */
  boolean narrow(List<Bounds> row, @Nullable Node condition, String alias) {
    return switch (condition) {
      case null -> true;
      case Node.Junction(boolean and, List<Node> operands) when and -> {
        boolean isExact = true;
        for (Node operand : operands) {
          isExact &= narrow(row, operand, alias);
        }
        yield isExact;
      }
      case Node.Compare(Comparison comparison, Node left, Node right) ->
          narrow(row, left, alias, column -> values.compared(comparison, right, column))
              || narrow(
                  row,
                  right,
                  alias,
                  column -> values.compared(comparison.mirrored(), left, column));
      case Node.InList(Node operand, List<Node> items) ->
          narrow(row, operand, alias, column -> values.among(items, column));
      case Node.Quantified(Comparison comparison, boolean all, Node left, Node right)
          when comparison == Comparison.EQUAL && !all ->
          narrow(row, left, alias, column -> values.amongElements(right, column));
      default -> false;
    };
  }

  private boolean narrow(
      List<Bounds> row, Node operand, String alias, Function<Column, Bounds> boundsOf) {
    int position =
        operand instanceof Node.ColumnName(String relation, String name)
                && (relation == null || relation.equals(alias))
            ? position(name)
            : -1;
    if (position < 0) {
      return false;
    }
    Bounds earlier = row.get(position);
    Bounds added = boundsOf.apply(table.columns().get(position));
    row.set(position, earlier.and(added));
    return !(added instanceof Bounds.Any)
        && (earlier instanceof Bounds.Any
            || (earlier instanceof Bounds.Between && added instanceof Bounds.Between));
  }

  List<Bounds> unbounded() {
    return new ArrayList<>(Collections.nCopies(table.columns().size(), Bounds.Any.VALUE));
  }
}
