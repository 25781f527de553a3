package tidemark.frontend.routing.overwrite;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.frontend.routing.requests.BindValues;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/** Reads the literals and parameters of one run of a statement, where that leaves no doubt. */
final class Operands {
  private static final int MAX_BIND_BYTES = 256 << 10;
  private static final Pattern ISO_DATE_FIRST = Pattern.compile("\\d{4}-\\d\\d-\\d\\d.*");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}");

  private final List<Integer> types;
  private final @Nullable WaitingMessage bind;
  private final @Nullable ZoneId zone;
  private @Nullable List<@Nullable Object> arguments;

  /**
   * @param bind null if the statement has no parameters, or their values are not known
   * @param zone the session's, if that is known
   */
  Operands(List<Integer> types, @Nullable WaitingMessage bind, @Nullable ZoneId zone) {
    this.types = types;
    this.bind = bind;
    this.zone = zone;
  }

  /** For code whose parameters are not known. */
  static Operands none() {
    return new Operands(List.of(), null, null);
  }

  /** The sign of a literal or a parameter that is a number; otherwise 0. */
  int signOf(Lexemes written) {
    Lexemes number = Words.bare(written);
    if (valueOf(number, SqlType.BIGINT) instanceof Long integer) {
      return Long.signum(integer);
    }
    Object decimal =
        number.size() == 1 && number.at(0).kind() == Lexer.Kind.NUMBER
            ? read(number.at(0).text(), SqlType.NUMERIC)
            : valueOf(number, SqlType.NUMERIC);
    return decimal instanceof BigDecimal value ? value.signum() : 0;
  }

  static boolean canRead(SqlType type) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR, UUID, BOOLEAN, DATE, TIMESTAMP, TIMESTAMPTZ ->
          true;
      default -> false;
    };
  }

  /** Null unless each of the expressions is a known value that is not NULL. */
  @Nullable Set<Object> valuesOf(List<Lexemes> expressions, Layout.Field column) {
    Set<Object> values = new HashSet<>();
    for (Lexemes expression : expressions) {
      Object value = column.isComparable() ? valueOf(expression, column.type()) : null;
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    return values;
  }

  /** The same for the elements of an array. */
  @Nullable Set<Object> elementsOf(Lexemes array, Layout.Field column) {
    return column.isComparable()
            && !column.type().isTemporal()
            && valueOf(array, column.type().array()) instanceof List<?> elements
        ? elements.stream().filter(Objects::nonNull).collect(Collectors.toSet())
        : null;
  }

  private @Nullable Object valueOf(Lexemes written, SqlType type) {
    Lexemes expression = Words.bare(written);
    Lexemes value = expression.until(0, Set.of("::"));
    if (value.size() < expression.size()) {
      return keepsValue(Words.from(expression, value.size() + 1), type)
          ? valueOf(value, type)
          : null;
    }
    Lexeme first = value.at(0);
    if (value.size() != 1) {
      return type.isInteger() ? sumOf(value) : null;
    }
    return switch (first.kind()) {
      case STRING -> read(first.text(), type);
      case NUMBER -> type.isInteger() ? read(first.text(), SqlType.BIGINT) : null;
      case PARAMETER ->
          PARAMETER.matcher(first.text()).matches()
              ? parameter(Integer.parseInt(first.text().substring(1)) - 1, type)
              : null;
      case WORD ->
          (type == SqlType.BOOLEAN && first.keyword().matches("true|false"))
              ? Boolean.valueOf(first.is("true"))
              : null;
      default -> null;
    };
  }

  /** Of integers, as in {@code id = 7 + 1} or {@code id = -7}. */
  private @Nullable Long sumOf(Lexemes terms) {
    long sum = 0;
    int at = terms.at(0).is("-") ? 0 : -1;
    for (; at < terms.size(); at += 2) {
      Lexeme sign = terms.at(at);
      if ((at >= 0 && !sign.is("+") && !sign.is("-"))
          || !(valueOf(new Lexemes(List.of(terms.at(at + 1))), SqlType.BIGINT)
              instanceof Long term)) {
        return null;
      }
      // PostgreSQL fails a sum that overflows.
      sum += sign.is("-") ? -term : term;
    }
    return terms.size() == 0 ? null : sum;
  }

  static boolean keepsValue(Lexemes cast, SqlType type) {
    String name =
        cast.all().stream().map(Lexeme::text).collect(Collectors.joining(" ")).replace(" [ ]", "");
    SqlType scalar = type.scalar();
    return name.equals(scalar.sqlName())
        || name.equals(scalar.catalogName())
        || (scalar.isInteger() && name.matches("int[248]?|integer|(big|small)int"))
        || (scalar.isText() && name.matches("text|varchar"));
  }

  private @Nullable Object parameter(int index, SqlType type) {
    if (index < 0 || index >= arguments().size()) {
      return null;
    }
    Object given = arguments().get(index);
    int oid = index < types.size() ? types.get(index) : 0;
    SqlType declared = oid == 0 && given instanceof String ? type : SqlType.ofOid(oid);
    return declared != null && areKin(declared, type)
        ? read(given instanceof String raw ? FramedMessage.toText(raw) : given, declared)
        : null;
  }

  private List<@Nullable Object> arguments() {
    if (arguments == null) {
      try {
        arguments =
            bind == null || bind.message.bytes().length > MAX_BIND_BYTES
                ? List.of()
                : BindValues.given(bind);
      } catch (SqlException malformed) {
        arguments = List.of();
      }
    }
    return arguments;
  }

  private static boolean areKin(SqlType one, SqlType other) {
    SqlType a = one.scalar();
    SqlType b = other.scalar();
    return one.isArray() == other.isArray()
        && (a == b || (a.isInteger() && b.isInteger()) || (a.isText() && b.isText()));
  }

  /**
   * Null if it is NULL, or only PostgreSQL can read it.
   *
   * @param given its text as a string, or its binary form as bytes
   */
  @Nullable Object read(@Nullable Object given, SqlType type) {
    try {
      return switch (given) {
        case byte[] binary -> BinaryFormat.parse(type, binary, 0, binary.length);
        case String text when !type.isTemporal() -> TextFormat.parse(type, text, ZoneOffset.UTC);
        case String text when zone != null && ISO_DATE_FIRST.matcher(text).matches() ->
            TextFormat.parse(type, text, zone);
        case null, default -> null;
      };
    } catch (SqlException _) {
      return null;
    }
  }
}
