package tidemark.sql.footprint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Conversions;
import tidemark.sql.syntax.Conversions.Cast;
import tidemark.sql.syntax.Mentions;
import tidemark.sql.syntax.Mentions.Form;

/**
 * Makes sure that no type brings the clock into a query. Text that says {@code now} does so when it
 * becomes a date, and so does a {@code timetz} that takes today's offset. What the types of an
 * unknown extension depend on, nobody can tell.
 */
final class Steadiness {
  private static final int FIRST_USER_OID = 16_384;
  private static final Set<Integer> TIMES = Set.of(1083, 1183);
  private static final Set<Integer> ZONED_TIMES = Set.of(1266, 1270);

  /**
   * {@code regclass} and its kin, {@code aclitem}, and their arrays. Their text has the name of
   * another object.
   */
  private static final Set<Integer> OBJECT_NAMES =
      Set.of(
          24, 1008, 1033, 1034, 2202, 2203, 2204, 2205, 2206, 2207, 2208, 2209, 2210, 2211, 4089,
          4090, 4096, 4097, 4191, 4192);

  /** {@code regclass} and its array, whose text changes only when some relation does. */
  private static final Set<Integer> RELATION_NAMES = Set.of(2205, 2210);

  /** The words that begin a plain type in SQL, and are not its name in the catalog. */
  private static final String SPELLINGS =
      "int|integer|smallint|bigint|real|double|float|dec|decimal|boolean|character|record";

  private final Definitions definitions;
  private final List<Mentions> texts = new ArrayList<>();
  private final Map<String, Set<ServerType>> columns = new HashMap<>();
  private final Set<String> convertedColumns = new HashSet<>();

  Steadiness(Definitions definitions) {
    this.definitions = definitions;
  }

  /** Whether a parameter or a column of this type is harmless wherever it stands. */
  static boolean isSteady(int oid, Definitions definitions) {
    return !TIMES.contains(oid)
        && !ZONED_TIMES.contains(oid)
        && !OBJECT_NAMES.contains(oid)
        && (Integer.compareUnsigned(oid, FIRST_USER_OID) < 0
            || definitions.plainTypes().containsKey(Integer.toUnsignedLong(oid)));
  }

  void addColumn(String name, ColumnSource source) {
    columns.computeIfAbsent(name, _ -> new HashSet<>()).add(source.type());
  }

  void addText(Mentions text, Form form) {
    texts.add(text);
    for (Cast cast : Set.copyOf(text.conversions.casts)) {
      if (Conversions.DATED.contains(cast.type())) {
        requireNoText(cast.operand(), form == Form.STATEMENT && !text.renames);
      } else if ((cast.isCertain() || isUsersType(cast.type()))
          && !cast.type().matches(SPELLINGS)
          && !Mentions.OBJECT_TYPES.contains(cast.type())
          && !definitions.plainTypes().containsValue(cast.type())) {
        throw Refusal.because(
            "it makes a value of type " + cast.type() + ", which sites do not follow");
      }
    }
  }

  /** Once all texts and columns have been added. */
  void require() {
    for (String name : convertedColumns) {
      Set<ServerType> types = columns.getOrDefault(name, Set.of());
      if (types.isEmpty() || !types.stream().allMatch(Steadiness::isDate)) {
        throw mayBeNow();
      }
    }
    boolean changesZone = texts.stream().anyMatch(text -> text.conversions.changesZone);
    if (changesZone && texts.stream().anyMatch(text -> text.conversions.hasTime)) {
      throw Refusal.because("it may move a time to another zone, by today's offset");
    }
    columns.forEach(
        (name, types) -> {
          for (ServerType type : types) {
            if (!isSteady(type.oid(), definitions)
                && !RELATION_NAMES.contains(type.oid())
                && (changesZone || !TIMES.contains(type.oid()))
                && mayRead(name)) {
              throw Refusal.because(
                  "it may read a column of type " + type.name() + ", which sites do not follow");
            }
          }
        });
  }

  /** Whether a column that it may read shows the name of a relation. */
  boolean namesRelations() {
    return columns.entrySet().stream()
        .anyMatch(
            column ->
                column.getValue().stream().anyMatch(type -> RELATION_NAMES.contains(type.oid()))
                    && mayRead(column.getKey()));
  }

  private boolean mayRead(String column) {
    return texts.stream().anyMatch(text -> text.mayRead(column));
  }

  private void requireNoText(Conversions.Operand operand, boolean namesOnlyStoredColumns) {
    boolean isKnown =
        switch (operand.source()) {
          case HARMLESS -> true;
          case CALL -> !definitions.routines().containsKey(operand.name());
          case COLUMN -> {
            convertedColumns.add(operand.name());
            yield namesOnlyStoredColumns;
          }
          case UNKNOWN -> false;
        };
    if (!isKnown) {
      throw mayBeNow();
    }
  }

  private boolean isUsersType(String name) {
    return definitions.schemas().values().stream().anyMatch(each -> each.types().contains(name));
  }

  private static boolean isDate(ServerType type) {
    SqlType own = SqlType.ofOid(type.oid());
    return own != null && own.isTemporal();
  }

  private static RuntimeException mayBeNow() {
    return Refusal.because("it may make a date of text that says 'now'");
  }
}
