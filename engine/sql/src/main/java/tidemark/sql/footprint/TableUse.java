package tidemark.sql.footprint;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.EqualKeys;
import tidemark.sql.syntax.Equality;
import tidemark.sql.syntax.Mentions;
import tidemark.sql.syntax.TableMention;

/** What a query, with its views, policies and functions, reads of one table. */
public final class TableUse {
  private static final int MAX_COVERS = 3;

  private final String name;
  private final Table table;
  private final List<ColumnSource> sources;
  private final Set<String> columnNames;
  private final Set<String> read = new HashSet<>();
  private List<Equality> equalities = List.of();
  private boolean isScannedElsewhere;

  TableUse(String name, Table table, List<ColumnSource> sources) {
    this.name = name;
    this.table = table;
    this.sources = sources;
    columnNames =
        table
            .visiblePositions()
            .mapToObj(i -> table.columns().get(i).name())
            .collect(Collectors.toSet());
  }

  void addQuery(Mentions text, boolean isEqualityBuiltIn) {
    TableMention mention = new TableMention(text, name, columnNames);
    read.addAll(mention.columnsRead());
    equalities = isEqualityBuiltIn ? mention.equalities() : List.of();
  }

  /** Takes a view, a function or any table's policy. */
  void addStoredText(Mentions text) {
    TableMention mention = new TableMention(text, name, columnNames);
    read.addAll(mention.columnsRead());
    isScannedElsewhere |= mention.mayScan();
  }

  /** There the table's name stands for a row without any {@code FROM}. */
  void addOwnPolicy(Mentions text) {
    TableMention mention = new TableMention(text, name, columnNames);
    read.addAll(mention.mayScan() ? columnNames : mention.columnsRead());
  }

  /** Whether the log shows every change of what is read. */
  boolean isLogged() {
    return positionsRead()
        .mapToObj(sources::get)
        .allMatch(source -> isVirtual(source) || source.type().form() != ServerType.Form.NONE);
  }

  private IntStream positionsRead() {
    boolean readsVirtual =
        read.stream().anyMatch(column -> isVirtual(sources.get(table.position(column))));
    return readsVirtual ? table.visiblePositions() : read.stream().mapToInt(table::position);
  }

  private static boolean isVirtual(ColumnSource source) {
    return !source.expression().isEmpty();
  }

  /** Each argument is a text, the bytes of a binary value, or null. */
  public TablePart partFor(Shape query, List<? extends @Nullable Object> arguments) {
    List<List<KeyRange>> covers =
        (isScannedElsewhere ? List.<Equality>of() : equalities)
            .stream()
                .map(equality -> EqualKeys.of(equality, table, query, arguments))
                .filter(ranges -> !ranges.isEmpty())
                .limit(MAX_COVERS)
                .toList();
    return new TablePart(
        table.primaryKey().id(),
        positionsRead().mapToLong(Table::bit).reduce(0, (a, b) -> a | b),
        covers);
  }
}
