package tidemark.frontend.catalog;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.TEXT;
import static tidemark.frontend.catalog.Datums.integer;
import static tidemark.frontend.catalog.Datums.list;
import static tidemark.frontend.catalog.Datums.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.frontend.catalog.Datums.Named;
import tidemark.sql.ResultColumn;
import tidemark.sql.SessionFunctions;
import tidemark.sql.syntax.Lexeme;

/**
 * The functions and casts of catalog queries. An unknown one fails only when it is evaluated, since
 * tools apply many to the rows of tables that are always empty here.
 */
final class Functions {
  interface Body {
    @Nullable Object apply(Run run, Object[] values);
  }

  private record Definition(SqlType type, int leastArguments, Body body) {}

  private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

  static {
    define("current_database current_catalog", TEXT, 0, (run, _) -> run.tables.database());
    define(
        "current_user session_user",
        TEXT,
        0,
        (run, _) -> run.tables.session(SessionFunctions.Name.CURRENT_USER));
    define("current_schema", TEXT, 0, (_, _) -> "public");
    define(
        "current_schemas",
        SqlType.TEXT_ARRAY,
        1,
        (_, v) -> Datums.truth(v[0]) ? List.of("pg_catalog", "public") : List.of("public"));
    define(
        "current_setting",
        TEXT,
        1,
        (run, v) -> run.tables.session(SessionFunctions.Name.CURRENT_SETTING, text(v[0])));
    define("pg_get_userbyid", TEXT, 1, (_, _) -> SystemTables.OWNER);
    define(
        "pg_encoding_to_char", TEXT, 1, (_, v) -> integer(v[0]) == SystemTables.UTF8 ? "UTF8" : "");
    define("pg_table_is_visible pg_type_is_visible", BOOLEAN, 1, (_, _) -> true);
    define("pg_is_other_temp_schema pg_relation_is_publishable", BOOLEAN, 1, (_, _) -> false);
    // No table is a partition.
    define("pg_partition_ancestors", TEXT, 1, (_, _) -> null);
    // There are no comments.
    define("obj_description col_description shobj_description", TEXT, 1, (_, _) -> null);
    // PostgreSQL gives 0 for a relation that has no file of its own, and here none has.
    define(
        "pg_table_size pg_relation_size pg_total_relation_size pg_indexes_size",
        SqlType.BIGINT,
        1,
        (run, v) -> {
          SchemaObjects objects = run.tables.objects();
          return objects.nameOf(integer(objects.regclass(v[0]))) == null ? null : (Object) 0L;
        });
    define("pg_size_pretty", TEXT, 1, (_, v) -> prettySize(integer(v[0])));
    define("pg_get_expr", TEXT, 2, (_, v) -> v[0]);
    define(
        "pg_get_indexdef",
        TEXT,
        1,
        (run, v) ->
            run.tables.objects().indexDefinition(integer(v[0]), v.length > 1 ? integer(v[1]) : 0));
    define(
        "pg_get_constraintdef",
        TEXT,
        1,
        (run, v) -> run.tables.objects().constraintDefinition(integer(v[0])));
    define("to_regclass", TEXT, 1, (run, v) -> run.tables.objects().relation(text(v[0])));
    define("quote_ident", TEXT, 1, (_, v) -> Lexeme.written(text(v[0])));
    define("lower", TEXT, 1, (_, v) -> Comparisons.lower(text(v[0])));
    define("upper", TEXT, 1, (_, v) -> Comparisons.upper(text(v[0])));
    define("btrim", TEXT, 2, (_, v) -> trim(text(v[0]), text(v[1])));
    define("replace", TEXT, 3, Functions::replace);
    define(
        "array_length",
        SqlType.INTEGER,
        2,
        (_, v) ->
            integer(v[1]) != 1 || list(v[0]).isEmpty() ? null : (Object) (long) list(v[0]).size());
    define("array_to_string", TEXT, 2, (run, v) -> joinText(run, list(v[0]), v[1]));
  }

  private Functions() {}

  static Term call(String name, List<Term> arguments) {
    return switch (name) {
      case "coalesce" ->
          Term.of(
              Term.commonType(arguments),
              arguments,
              run ->
                  arguments.stream()
                      .map(argument -> argument.evaluate(run))
                      .filter(Objects::nonNull)
                      .findFirst()
                      .orElse(null));
      case "nullif" ->
          ofTwo(
              name,
              Term.commonType(arguments),
              arguments,
              (value, other) -> Datums.compare(value, other) == 0 ? null : value);
      case "format_type" ->
          ofTwo(
              name,
              TEXT,
              arguments,
              (oid, typmod) ->
                  oid == null
                      ? null
                      : formatType(integer(oid), typmod == null ? -1 : integer(typmod)));
      default -> defined(name, arguments);
    };
  }

  private static Term ofTwo(
      String name, SqlType type, List<Term> arguments, BinaryOperator<@Nullable Object> body) {
    requireArity(name, arguments, 2);
    return Term.of(
        type,
        arguments,
        run -> body.apply(arguments.getFirst().evaluate(run), arguments.getLast().evaluate(run)));
  }

  private static Term defined(String name, List<Term> arguments) {
    Definition definition = DEFINITIONS.get(name);
    if (definition == null || arguments.size() < definition.leastArguments()) {
      return Term.of(
          TEXT,
          arguments,
          _ -> {
            throw unknown(name);
          });
    }
    return strict(definition.type(), arguments, definition.body());
  }

  /** A function that gives null if any argument is null. */
  static Term strict(SqlType type, List<Term> arguments, Body body) {
    return Term.of(
        type,
        arguments,
        run -> {
          Object[] values = new Object[arguments.size()];
          for (int i = 0; i < values.length; i++) {
            Object value = arguments.get(i).evaluate(run);
            if (value == null) {
              return null;
            }
            values[i] = value;
          }
          return body.apply(run, values);
        });
  }

  static Term cast(Term operand, String type) {
    List<Term> operands = List.of(operand);
    return switch (type) {
      case "regclass" -> strict(TEXT, operands, (run, v) -> run.tables.objects().regclass(v[0]));
      case "regtype" -> strict(TEXT, operands, (_, v) -> regtype(v[0]));
      case "regproc" -> strict(TEXT, operands, (_, v) -> text(v[0]).replace("pg_catalog.", ""));
      default -> {
        SqlType target = plainType(type);
        yield strict(
            target == null ? TEXT : target,
            operands,
            (_, v) -> {
              if (target == null) {
                throw Datums.unsupported("the type " + type);
              }
              return Datums.as(target, v[0]);
            });
      }
    };
  }

  /** A function in {@code FROM}. */
  static Relation rows(String name, String alias, List<Term> arguments) {
    return switch (name) {
      case "pg_get_keywords" ->
          column(
              "word", TEXT, arguments, (_, _) -> Lexeme.reservedWords().stream().sorted().toList());
      case "unnest" -> {
        requireArity(name, arguments, 1);
        SqlType array = arguments.getFirst().type();
        yield column(alias, array.isArray() ? array.element() : TEXT, arguments, (_, v) -> v[0]);
      }
      case "generate_series" -> {
        requireArity(name, arguments, 2);
        yield column(alias, INTEGER, arguments, Functions::series);
      }
      default -> throw unknown(name);
    };
  }

  /** A row for each element, holding the pair of it and its position. */
  static Relation expandArray(List<Term> arguments) {
    requireArity("_pg_expandarray", arguments, 1);
    return column(
        "pair",
        SqlType.INTEGER_ARRAY,
        arguments,
        (_, v) -> {
          List<List<@Nullable Object>> pairs = new ArrayList<>();
          list(v[0]).forEach(element -> pairs.add(Arrays.asList(element, pairs.size() + 1L)));
          return pairs;
        });
  }

  static void requireArity(String name, List<Term> arguments, int count) {
    if (arguments.size() != count) {
      throw unknown(name + " with " + arguments.size() + " arguments");
    }
  }

  /** Joins the values that are not null. */
  static String joinText(Run run, List<?> values, Object separator) {
    List<String> texts = values.stream().filter(Objects::nonNull).map(Datums::text).toList();
    String between = text(separator);
    texts.forEach(text -> run.charge((long) text.length() + between.length()));
    return String.join(between, texts);
  }

  private static Relation column(String name, SqlType type, List<Term> arguments, Body elements) {
    Term array = strict(type, arguments, elements);
    return new Relation(
        List.of(new ResultColumn(name, type)),
        array.sources(),
        run -> {
          List<@Nullable Object[]> rows = new ArrayList<>();
          for (Object element : list(Objects.requireNonNullElse(array.evaluate(run), List.of()))) {
            rows.add(new @Nullable Object[] {element});
          }
          return rows;
        });
  }

  private static List<Long> series(Run run, Object[] bounds) {
    List<Long> numbers = new ArrayList<>();
    for (long number = integer(bounds[0]); number <= integer(bounds[1]); number++) {
      run.charge(10);
      numbers.add(number);
    }
    return numbers;
  }

  private static String replace(Run run, Object[] values) {
    String text = text(values[0]);
    String from = text(values[1]);
    String to = text(values[2]);
    run.charge(text.length() * (1L + from.length() + to.length()));
    return from.isEmpty() ? text : text.replace(from, to);
  }

  private static Named regtype(Object oid) {
    if (oid instanceof String name && !name.matches("\\d+")) {
      throw Datums.unsupported("a type's name as a regtype");
    }
    return new Named(integer(oid), formatType(integer(oid), -1));
  }

  private static String prettySize(long bytes) {
    if (bytes < 0 || bytes >= 10 * 1024) {
      throw unknown("pg_size_pretty of " + bytes);
    }
    return bytes + " bytes";
  }

  private static String trim(String text, String characters) {
    int start = 0;
    int end = text.length();
    while (start < end && characters.indexOf(text.charAt(start)) >= 0) {
      start++;
    }
    while (end > start && characters.indexOf(text.charAt(end - 1)) >= 0) {
      end--;
    }
    return text.substring(start, end);
  }

  private static String formatType(long oid, long typmod) {
    SqlType type = oid == (int) oid ? SqlType.ofOid((int) oid) : null;
    if (type == null) {
      throw Datums.unsupported("the type with oid " + oid);
    }
    return TypeModifier.fromTypmod(type, (int) typmod).describe(type);
  }

  static @Nullable SqlType plainType(String name) {
    if (name.endsWith("[]")) {
      SqlType element = plainType(name.substring(0, name.length() - 2));
      return element == null ? null : element.array();
    }
    return switch (name) {
      case "text", "name", "varchar" -> TEXT;
      case "smallint", "int2" -> SqlType.SMALLINT;
      case "oid", "int", "integer", "int4" -> INTEGER;
      case "bigint", "int8" -> SqlType.BIGINT;
      case "boolean", "bool" -> BOOLEAN;
      default -> null;
    };
  }

  private static SqlException unknown(String function) {
    return Datums.unsupported("the function " + function);
  }

  private static void define(String names, SqlType type, int leastArguments, Body body) {
    for (String name : names.split(" ", -1)) {
      DEFINITIONS.put(name, new Definition(type, leastArguments, body));
    }
  }
}
