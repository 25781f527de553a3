package tidemark.sql.system;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.function.Arguments;
import tidemark.sql.function.Builtin;
import tidemark.sql.syntax.Lexeme;

/** The casts to and from the types that only a query of the system tables has. */
public final class SystemCasts {
  /** The text of a value of any of them. */
  public static final Builtin TO_TEXT =
      cast(SqlType.TEXT, a -> text(a.types().getFirst(), a.get(0), SystemTables.of(a)));

  /** A function has no oid here, so its name stands for it. */
  public static final Builtin TO_REGPROC =
      cast(SqlType.TEXT, a -> a.formatted(0).replace("pg_catalog.", ""));

  private static final List<Builtin> TO_OBJECT_ID =
      Arrays.stream(SqlType.values())
          .filter(SqlType::isObjectId)
          .map(SystemCasts::toObjectId)
          .toList();

  private SystemCasts() {}

  /** The cast of a number or a name to the type of this name, or null if that is no oid's type. */
  public static @Nullable Builtin to(String typeName) {
    return TO_OBJECT_ID.stream()
        .filter(cast -> cast.result().sqlName().equals(typeName))
        .findFirst()
        .orElse(null);
  }

  public static String text(SqlType type, Object value, SystemTables tables) {
    if (value instanceof List<?> vector) {
      return vector.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
    long oid = (Long) value;
    if (type == SqlType.REGTYPE) {
      return SystemFunctions.formatType(oid, -1);
    }
    String name =
        type == SqlType.REGCLASS ? tables.objects().nameOf(oid) : PgCatalog.NAMESPACES.get(oid);
    return name != null ? Lexeme.written(name) : oid == 0 ? "-" : Long.toString(oid);
  }

  private static Builtin toObjectId(SqlType type) {
    return cast(type, a -> a.get(0) instanceof String written ? oidOf(type, written, a) : a.get(0));
  }

  private static long oidOf(SqlType type, String written, Arguments call) {
    if (written.matches("\\d{1,9}")) {
      return Long.parseLong(written);
    }
    if (type == SqlType.REGCLASS) {
      Long oid = SystemFunctions.objects(call).oidOf(written);
      if (oid == null) {
        throw Errors.of("42P01", "relation \"%s\" does not exist", written);
      }
      return oid;
    }
    return PgCatalog.NAMESPACES.entrySet().stream()
        .filter(schema -> type == SqlType.REGNAMESPACE && schema.getValue().equals(written))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow(() -> SystemTables.lacking("this name as a " + type.sqlName()));
  }

  private static Builtin cast(SqlType result, Builtin.Body body) {
    return new Builtin(
        result.sqlName(), List.of(SqlType.UNKNOWN), false, result, List.of(), true, body);
  }
}
