package tidemark.sql.function;

import java.time.ZoneId;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Json;
import tidemark.core.Jsonb;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Errors;

/** Writes values of SQL as JSON, down to the spaces that PostgreSQL puts in. */
public final class JsonWriter {
  private static final Pattern WHOLE_HOURS =
      Pattern.compile("(:\\d\\d(?:\\.\\d+)?[+-]\\d\\d)( BC)?$");

  private JsonWriter() {}

  public static String of(SqlType type, @Nullable Object value, ZoneId zone) {
    if (value == null) {
      return "null";
    }
    if (value instanceof List<?> elements) {
      return enclosed(
          "[", elements.stream().map(each -> of(type.element(), each, zone)).toList(), ",", "]");
    }
    String text = TextFormat.format(type, value, zone);
    return switch (type) {
      case JSON, JSONB, SMALLINT, INTEGER, BIGINT, NUMERIC -> text;
      case BOOLEAN -> value.toString();
      case DOUBLE, REAL -> Json.isNumber(text) ? text : Json.quote(text);
      case TIMESTAMP -> Json.quote(text.replaceFirst(" ", "T"));
      case TIMESTAMPTZ ->
          Json.quote(WHOLE_HOURS.matcher(text.replaceFirst(" ", "T")).replaceFirst("$1:00$2"));
      default -> Json.quote(text);
    };
  }

  /** A key of an object, from the JSON of a value. */
  public static String key(SqlType type, String json) {
    if (type.isArray() || type.isJson() || json.equals("null")) {
      throw Errors.unsupported("a key of JSON that is null or not a scalar");
    }
    return json.startsWith("\"") ? json : '"' + json + '"';
  }

  public static String enclosed(String open, List<String> parts, String separator, String close) {
    return open + TextFunctions.join(parts, separator) + close;
  }

  /** JSON text as a value of one of the two types. */
  public static Object typed(SqlType type, String json) {
    return type == SqlType.JSONB ? Jsonb.of(json) : json;
  }
}
