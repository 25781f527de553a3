package tidemark.frontend.routing.overwrite;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.DateTimes;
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

  /** How far a client's clock may be from home's. */
  private static final long SKEW_MICROS = 10_000_000;

  private static final int MAX_PRINTS = 1_024;
  private static final Pattern ISO_DATE_FIRST = Pattern.compile("\\d{4}-\\d\\d-\\d\\d.*");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}");

  private final List<Integer> types;
  private final @Nullable WaitingMessage bind;
  private final @Nullable ZoneId zone;
  private final long nowMicros;
  private @Nullable List<@Nullable Object> arguments;

  /**
   * @param bind null if the statement has no parameters, or their values are not known
   * @param zone the session's, if that is known
   * @param nowMicros the time at home, or 0
   */
  Operands(
      List<Integer> types, @Nullable WaitingMessage bind, @Nullable ZoneId zone, long nowMicros) {
    this.nowMicros = nowMicros;
    this.types = types;
    this.bind = bind;
    this.zone = zone;
  }

  /** For code whose parameters are not known. */
  static Operands none() {
    return new Operands(List.of(), null, null, 0);
  }

  /** Whether an expression is a known time, and about the present one. */
  boolean isPresentTime(Lexemes expression, SqlType type) {
    if (!(valueOf(expression, type) instanceof Long micros)) {
      return false;
    }
    Instant now = Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS);
    long offsetMicros =
        zone == null || type != SqlType.TIMESTAMP
            ? 0
            : 1_000_000L * zone.getRules().getOffset(now).getTotalSeconds();
    long present = DateTimes.fromUnixMicros(nowMicros);
    return LongStream.of(present, present + offsetMicros)
        .anyMatch(time -> micros > time - SKEW_MICROS && micros < time + SKEW_MICROS);
  }

  /**
   * The {@link Prints} of the literals and parameters among some words.
   *
   * @param type that of the column which they go to, if that is known
   */
  Set<Integer> printsIn(Lexemes words, @Nullable SqlType type) {
    Set<Integer> prints = new HashSet<>(2);
    StringBuilder literals = new StringBuilder();
    for (int at = 0; at < words.size() && prints.size() < MAX_PRINTS; at++) {
      Lexeme word = words.at(at);
      if (word.is("null")) {
        prints.addAll(Prints.of(null, type, this));
      } else if (word.is("true") || word.is("false")) {
        prints.addAll(Prints.of(word.keyword(), SqlType.BOOLEAN, this));
      } else if (word.isString() || word.kind() == Lexer.Kind.NUMBER) {
        String sign = words.at(at - 1).is("-") ? "-" : "";
        addPrints(prints, sign + word.text(), type, type);
        literals.append(' ').append(sign).append(word.text());
      } else if (indexOf(word) >= 0 && indexOf(word) < arguments().size()) {
        int index = indexOf(word);
        SqlType declared = oidOf(index) == 0 ? type : SqlType.ofOid(oidOf(index));
        if (arguments().get(index) instanceof String raw) {
          addPrints(prints, FramedMessage.toText(raw), type, type);
        } else {
          addPrints(prints, arguments().get(index), declared, type);
        }
      } else if (indexOf(word) >= 0) {
        prints.add(Prints.UNREAD);
      }
    }
    // They may be the elements of an ARRAY[...].
    if (!literals.isEmpty() && Prints.hasManySpellings(type)) {
      prints.add(Prints.ofWords(literals));
    }
    return prints;
  }

  private void addPrints(
      Set<Integer> prints,
      @Nullable Object given,
      @Nullable SqlType declared,
      @Nullable SqlType ofColumn) {
    prints.addAll(Prints.of(given, declared, this));
    if (given != null && ofColumn != null && !understands(given, declared, ofColumn)) {
      prints.add(Prints.UNREAD);
    }
  }

  /** A label has one spelling, and a {@code json} is only held as its text. */
  private boolean understands(Object given, @Nullable SqlType declared, SqlType ofColumn) {
    return ofColumn == SqlType.ENUM
        || (ofColumn != SqlType.JSON
            && !ofColumn.standsForMany()
            && declared != null
            && areKin(declared, ofColumn)
            && read(given, declared) != null);
  }

  /** Negative unless it is a parameter. */
  private static int indexOf(Lexeme word) {
    return word.kind() == Lexer.Kind.PARAMETER && PARAMETER.matcher(word.text()).matches()
        ? Integer.parseInt(word.text().substring(1)) - 1
        : -1;
  }

  private int oidOf(int index) {
    return index < types.size() ? types.get(index) : 0;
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
      case PARAMETER -> parameter(indexOf(first), type);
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
    int oid = oidOf(index);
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
