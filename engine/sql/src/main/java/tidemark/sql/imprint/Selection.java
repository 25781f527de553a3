package tidemark.sql.imprint;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Opaque;
import tidemark.core.SqlType;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;

/** The rows of its first table that a query is sure to show, by its text. It errs narrow. */
public final class Selection {
  private final Targets.Target target;
  private final long columns;
  private final List<Bounds> bounds;

  /** Whether it shows every row that is within those bounds, but for its limit. */
  private final boolean isExact;

  /** An answer with fewer rows has not been cut short by its limit. */
  private final long fullRows;

  private final boolean isJoin;

  private Selection(
      Targets.Target target,
      long columns,
      List<Bounds> bounds,
      boolean isExact,
      long fullRows,
      boolean isJoin) {
    this.fullRows = fullRows;
    this.target = target;
    this.columns = columns;
    this.bounds = bounds;
    this.isExact = isExact;
    this.isJoin = isJoin;
  }

  /**
   * Null unless it is a query that starts from a table of these, and does not group its rows.
   *
   * @param arguments as for {@link Imprints#of}
   */
  public static @Nullable Selection of(
      Shape shape,
      List<? extends @Nullable Object> arguments,
      Function<Command.NamedTable, Targets.@Nullable Target> tables) {
    if (!(Parser.parse(shape).command() instanceof Command.Select select)
        || select.from().isEmpty()
        || !select.groupBy().isEmpty()
        || !(select.from().getFirst().origin() instanceof Command.NamedTable named)) {
      return null;
    }
    String alias = select.from().getFirst().alias();
    Targets.Target target = tables.apply(named);
    if (target == null) {
      return null;
    }
    GivenValues values = new GivenValues(shape, arguments);
    Imprints reader = new Imprints(target, 0, values);
    List<Bounds> bounds = reader.unbounded();
    boolean isJoin = select.from().size() > 1;
    boolean isExact =
        reader.narrow(bounds, select.where(), alias)
            && !isJoin
            && select.distinctOn().isEmpty()
            && select.offset() == null;
    Node limit = select.limit();
    long count = limit == null ? Long.MAX_VALUE : values.countOr(limit, 1);
    long fullRows = count > 0 && hasUniqueKey(target.table(), bounds) ? Long.MAX_VALUE : count;
    long columns =
        target.columnsIfAll(
            name -> select.items().stream().anyMatch(item -> shows(item.node(), alias, name)));
    return new Selection(target, columns, bounds, isExact, fullRows, isJoin);
  }

  /** The same query, if it may pass over any row, as {@code SKIP LOCKED} has it do. */
  public Selection skippingRows() {
    return new Selection(target, columns, bounds, /* isExact= */ false, fullRows, isJoin);
  }

  private static boolean hasUniqueKey(Table table, List<Bounds> bounds) {
    return table.indexes().stream()
        .anyMatch(
            index ->
                index.unique()
                    && index.columns().stream()
                        .allMatch(
                            i ->
                                bounds.get(i) instanceof Bounds.Among(var all) && all.size() == 1));
  }

  private static boolean shows(Node item, String alias, String column) {
    return switch (item) {
      case Node.Star(String relation) -> relation == null || relation.equals(alias);
      case Node.ColumnName(String relation, String name) ->
          (relation == null || relation.equals(alias)) && name.equals(column);
      case Node.Cast(Node operand, var type) ->
          type.type() == SqlType.TEXT && shows(operand, alias, column);
      default -> false;
    };
  }

  public Targets.Target target() {
    return target;
  }

  /** Whether it tells the values of these columns, by showing or by selecting them. */
  public boolean givesAll(long wanted) {
    Table table = target.table();
    long known =
        IntStream.range(0, bounds.size())
            .filter(i -> bounds.get(i) instanceof Bounds.Among || table.columns().get(i).isHidden())
            .mapToLong(Table::bit)
            .reduce(columns, (one, other) -> one | other);
    long existing = -1L >>> (Long.SIZE - Math.min(bounds.size(), Long.SIZE));
    return (wanted & existing & ~known) == 0;
  }

  /** Whether it has asked for a row by its primary key, and has got it unless that is gone. */
  public boolean hasSought(byte[] key, boolean exists, long rowsGiven) {
    Table table = target.table();
    List<Integer> keyColumns = table.primaryKey().columns();
    List<KeyRange> sought = Bounds.ranges(bounds, table.primaryKey(), keyColumns);
    return sought.stream()
            .allMatch(
                range -> Keys.countColumns(range.low()) == keyColumns.size() && range.isPrefix())
        && sought.stream().anyMatch(range -> range.contains(key))
        && (!exists || (rowsGiven >= sought.size() && !(isJoin && sought.size() > 1)));
  }

  /** Whether it shows this stored row, if that is there. */
  public boolean keeps(byte[] row, long rowsGiven) {
    @Nullable Object[] values = target.table().decode(row, 0, row.length);
    return isExact
        && rowsGiven < fullRows
        && IntStream.range(0, bounds.size())
            .filter(i -> !(bounds.get(i) instanceof Bounds.Any))
            .allMatch(
                i -> !(values[i] instanceof Opaque) && bounds.get(i).admits(Keys.of(values[i])));
  }
}
