package tidemark.sql.system;

import static tidemark.core.SqlType.BIGINT;
import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.INTEGER_ARRAY;
import static tidemark.core.SqlType.REGCLASS;
import static tidemark.core.SqlType.TEXT;
import static tidemark.core.SqlType.TEXT_ARRAY;
import static tidemark.core.SqlType.UNKNOWN;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.ResultColumn;
import tidemark.sql.exec.SequenceCall;
import tidemark.sql.function.Arguments;
import tidemark.sql.function.Builtin;
import tidemark.sql.function.Builtin.Body;
import tidemark.sql.syntax.Lexeme;

/**
 * The functions that only a query of the system tables can call. Each name has one signature, whose
 * last parameters may be left out.
 */
public final class SystemFunctions {
  /** It gives each element of an array, paired with its position. */
  public static final String EXPAND_ARRAY = "information_schema._pg_expandarray";

  private record Definition(Builtin builtin, int leastArguments) {}

  private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

  static {
    define(
        "current_schemas",
        TEXT_ARRAY,
        1,
        List.of(BOOLEAN),
        a -> (Boolean) a.get(0) ? List.of("pg_catalog", "public") : List.of("public"));
    define("pg_get_userbyid", TEXT, 1, List.of(INTEGER), _ -> SystemTables.OWNER);
    define(
        "pg_encoding_to_char",
        TEXT,
        1,
        List.of(INTEGER),
        a -> a.integer(0) == SystemTables.UTF8 ? "UTF8" : "");
    define(
        "pg_table_is_visible pg_type_is_visible pg_statistics_obj_is_visible",
        BOOLEAN,
        1,
        List.of(INTEGER),
        _ -> true);
    define(
        "pg_is_other_temp_schema pg_relation_is_publishable",
        BOOLEAN,
        1,
        List.of(INTEGER),
        _ -> false);
    // There are no comments.
    define("obj_description shobj_description", TEXT, 1, List.of(INTEGER, TEXT), _ -> null);
    define("col_description", TEXT, 2, List.of(INTEGER, INTEGER), _ -> null);
    // PostgreSQL gives 0 for a relation that has no file of its own, and here none has.
    define(
        "pg_table_size pg_relation_size pg_total_relation_size pg_indexes_size",
        BIGINT,
        1,
        List.of(REGCLASS),
        a -> objects(a).nameOf(a.integer(0)) == null ? null : (Object) 0L);
    define("pg_size_pretty", TEXT, 1, List.of(BIGINT), a -> prettySize(a.integer(0)));
    define("pg_get_expr", TEXT, 2, List.of(TEXT, INTEGER, BOOLEAN), a -> a.get(0));
    define(
        "pg_get_indexdef",
        TEXT,
        1,
        List.of(INTEGER, INTEGER, BOOLEAN),
        a -> objects(a).indexDefinition(a.integer(0), a.size() > 1 ? a.integer(1) : 0));
    define(
        "pg_get_constraintdef",
        TEXT,
        1,
        List.of(INTEGER, BOOLEAN),
        a -> objects(a).constraintDefinition(a.integer(0)));
    define(
        "pg_get_serial_sequence",
        TEXT,
        2,
        List.of(TEXT, TEXT),
        a -> SequenceCall.nameOf(objects(a).catalog(), a.text(0), a.text(1)));
    define("to_regclass", REGCLASS, 1, List.of(TEXT), a -> objects(a).oidOf(a.text(0)));
    define("quote_ident", TEXT, 1, List.of(TEXT), a -> Lexeme.written(a.text(0)));
    add(
        new Builtin(
            "format_type",
            List.of(INTEGER, INTEGER),
            false,
            TEXT,
            List.of(),
            false,
            a ->
                a.orNull(0) == null
                    ? null
                    : formatType(a.integer(0), a.orNull(1) == null ? -1 : a.integer(1))),
        2);
    defineRows(
        "pg_get_keywords",
        new ResultColumn("word", TEXT),
        List.of(),
        _ -> Lexeme.reservedWords().stream().sorted());
    // No table is a partition.
    defineRows(
        "pg_partition_ancestors",
        new ResultColumn("relid", INTEGER),
        List.of(REGCLASS),
        _ -> List.of());
    defineRows(
        EXPAND_ARRAY,
        new ResultColumn("", INTEGER_ARRAY),
        List.of(INTEGER_ARRAY),
        a ->
            IntStream.range(0, a.list(0).size())
                .mapToObj(i -> Arrays.asList(a.list(0).get(i), i + 1L)));
  }

  private SystemFunctions() {}

  /**
   * Null if it is none of these. One that describes something that Tidemark lacks fails only when
   * it is evaluated, since tools apply many such to tables that are always empty here.
   */
  public static @Nullable Builtin named(String name, int arguments) {
    Definition known = DEFINITIONS.get(name);
    if (known != null) {
      return arguments >= known.leastArguments && arguments <= known.builtin.parameters().size()
          ? known.builtin
          : null;
    }
    return name.startsWith("pg_get_") || name.startsWith("pg_tablespace_")
        ? new Builtin(
            name,
            List.of(UNKNOWN),
            true,
            TEXT,
            List.of(),
            false,
            _ -> {
              throw SystemTables.lacking("the function " + name);
            })
        : null;
  }

  public static boolean givesRows(String name) {
    Definition known = DEFINITIONS.get(name);
    return known != null && !known.builtin.columns().isEmpty();
  }

  static SchemaObjects objects(Arguments call) {
    return SystemTables.of(call).objects();
  }

  static String formatType(long oid, long typmod) {
    SqlType type = oid == (int) oid ? SqlType.ofOid((int) oid) : null;
    if (type == null && oid != 0) {
      throw SystemTables.lacking("the type with oid " + oid);
    }
    return type == null ? "-" : TypeModifier.fromTypmod(type, (int) typmod).describe(type);
  }

  private static String prettySize(long bytes) {
    if (bytes < 0 || bytes >= 10 * 1024) {
      throw SystemTables.lacking("pg_size_pretty of " + bytes);
    }
    return bytes + " bytes";
  }

  private static void define(
      String names, SqlType result, int leastArguments, List<SqlType> parameters, Body body) {
    for (String name : names.split(" ", -1)) {
      add(new Builtin(name, parameters, false, result, List.of(), true, body), leastArguments);
    }
  }

  private static void defineRows(
      String name, ResultColumn column, List<SqlType> parameters, Body body) {
    add(
        new Builtin(name, parameters, false, UNKNOWN, List.of(column), true, body),
        parameters.size());
  }

  private static void add(Builtin builtin, int leastArguments) {
    DEFINITIONS.put(builtin.name(), new Definition(builtin, leastArguments));
  }
}
