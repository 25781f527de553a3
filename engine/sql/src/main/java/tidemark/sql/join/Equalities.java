package tidemark.sql.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;

/**
 * The columns that a join's conditions make equal. From {@code a = b AND b = $1} any of the
 * relations can be found by {@code $1}, whichever comes first.
 */
public final class Equalities {
  /** Columns that all have one value, which may be known before any row is read. */
  private static final class Group {
    final List<Expr.Slot> columns = new ArrayList<>();
    @Nullable Expr value;
  }

  /** The conditions that are left to test beside those that it gives. */
  final List<Expr> others = new ArrayList<>();

  private final List<Group> groups = new ArrayList<>();
  private final Map<Integer, Group> bySlot = new HashMap<>();

  /**
   * Takes the equalities out of some conditions.
   *
   * @param joined the slots of the relations that are joined without nulls being supplied
   * @param all those of all the query's relations
   */
  Equalities(List<Expr> conditions, BitSet joined, BitSet all) {
    List<Expr> rest = new ArrayList<>();
    for (Expr condition : conditions) {
      if (condition instanceof Condition.Compare(Comparison is, Expr.Slot left, Expr.Slot right)
          && is == Comparison.EQUAL
          && left.index() != right.index()
          && joined.get(left.index())
          && joined.get(right.index())
          && isPlain(left.type())
          && SqlType.areAlike(left.type(), right.type())) {
        merge(groupOf(left), groupOf(right));
      } else {
        rest.add(condition);
      }
    }
    for (Expr condition : rest) {
      if (!(condition instanceof Condition.Compare(Comparison is, Expr left, Expr right)
          && is == Comparison.EQUAL
          && (fixes(left, right, all) || fixes(right, left, all)))) {
        others.add(condition);
      }
    }
  }

  /** Whether values of a type are compared just as they are stored. */
  public static boolean isPlain(SqlType type) {
    return type.isIndexable()
        && type != SqlType.BPCHAR
        && type != SqlType.UNKNOWN
        && !type.standsForMany();
  }

  /** What makes a relation's columns equal to the known values, or to columns that are placed. */
  List<Expr> joining(Relation relation, BitSet placed) {
    List<Expr> conditions = new ArrayList<>();
    for (Group group : groups) {
      Expr other = group.value;
      for (Expr.Slot column : group.columns) {
        other = other == null && placed.get(column.index()) ? column : other;
      }
      for (Expr.Slot column : group.columns) {
        if (relation.hasSlot(column.index())) {
          if (other != null) {
            conditions.add(new Condition.Compare(Comparison.EQUAL, column, other));
          }
          other = other == null ? column : other;
        }
      }
    }
    return conditions;
  }

  /** The columns on which {@link #joining} a relation depends. */
  BitSet partners(Relation relation) {
    BitSet partners = new BitSet();
    for (Group group : groups) {
      if (group.value == null && memberOf(group, relation) != null) {
        group.columns.forEach(column -> column.addSlots(partners));
      }
    }
    return partners;
  }

  /** A column of the relation that has the same value in every joined row, or null. */
  Expr.@Nullable Slot sameIn(Relation relation, Expr value) {
    if (!(value instanceof Expr.Slot slot)) {
      return null;
    }
    Group group = bySlot.get(slot.index());
    return relation.hasSlot(slot.index()) ? slot : group == null ? null : memberOf(group, relation);
  }

  private static Expr.@Nullable Slot memberOf(Group group, Relation relation) {
    return group.columns.stream()
        .filter(column -> relation.hasSlot(column.index()))
        .findFirst()
        .orElse(null);
  }

  private boolean fixes(Expr side, Expr value, BitSet all) {
    Group group = side instanceof Expr.Slot slot ? bySlot.get(slot.index()) : null;
    boolean isKnown =
        value instanceof Expr.Argument
            || value instanceof Expr.Constant
            || (value instanceof Expr.Slot outer && !all.get(outer.index()));
    if (group == null
        || group.value != null
        || !isKnown
        || !SqlType.areAlike(side.type(), value.type())) {
      return false;
    }
    group.value = value;
    return true;
  }

  private Group groupOf(Expr.Slot column) {
    return bySlot.computeIfAbsent(
        column.index(),
        _ -> {
          Group group = new Group();
          group.columns.add(column);
          groups.add(group);
          return group;
        });
  }

  private void merge(Group into, Group other) {
    if (!into.equals(other)) {
      into.columns.addAll(other.columns);
      other.columns.forEach(column -> bySlot.put(column.index(), into));
      groups.remove(other);
    }
  }
}
