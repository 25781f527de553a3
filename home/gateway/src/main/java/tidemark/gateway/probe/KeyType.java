package tidemark.gateway.probe;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.SettingSql;

/**
 * The types by which rows can be sought. A migration may have changed a column's type since the
 * site printed a value, so each has the form of the values that PostgreSQL is sure to accept.
 */
enum KeyType {
  INTEGER("int8", "-?\\d{1,18}|-?[1-8]\\d{18}|-?9[01]\\d{17}|-?92[01]\\d{16}", 20, 21, 23),
  NUMERIC("numeric", "-?\\d{1,1000}(\\.\\d{1,1000})?|NaN|-?Infinity", 1700),
  DOUBLE("float8", "-?\\d{1,30}(\\.\\d{1,30})?([eE][+-]?\\d{1,2})?|NaN|-?Infinity", 701),
  BOOLEAN("bool", "t|f|true|false", 16),
  TEXT("text", Forms.TEXT, 25, 1043),
  CHARACTER("bpchar", Forms.TEXT, 1042),
  UUID("uuid", "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}", 2950),
  BYTES("bytea", "\\\\x(?:\\p{XDigit}{2})*+", 17),
  DATE("date", Forms.DATE + "|-?infinity", 1082),
  TIME("time", Forms.TIME, 1083),
  TIMESTAMP("timestamp", Forms.DATE + " " + Forms.TIME + "|-?infinity", 1114),
  INSTANT("timestamptz", Forms.DATE + " " + Forms.TIME + "\\+00(:00)?|-?infinity", 1184),

  /** It is compared by its label, since a cast to it fails once that has been renamed. */
  ENUM("text", Forms.TEXT);

  private static final class Forms {
    static final String TEXT = "[^\\x00]*+";
    static final String DATE = "(?!0000)\\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\\d|3[01])";
    static final String TIME = "([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(\\.\\d{1,6})?";
  }

  private final String name;
  private final Pattern form;

  @SuppressWarnings("ImmutableEnumChecker") // It is never changed.
  private final long[] oids;

  KeyType(String name, String form, long... oids) {
    this.name = name;
    this.form = Pattern.compile(form);
    this.oids = oids;
  }

  static @Nullable KeyType of(long oid) {
    return Arrays.stream(values())
        .filter(type -> Arrays.stream(type.oids).anyMatch(it -> it == oid))
        .findAny()
        .orElse(null);
  }

  boolean accepts(String value) {
    return form.matcher(value).matches();
  }

  String literal(String value) {
    return "%s::pg_catalog.%s".formatted(SettingSql.text(value), name);
  }

  String operand(String column) {
    return this == ENUM ? column + "::pg_catalog.text" : column;
  }
}
