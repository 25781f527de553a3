package tidemark.sql.function;

import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Interval;
import tidemark.core.Jsonb;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/** The values of one call, with their types and the session's time zone. */
public record Arguments(List<@Nullable Object> values, List<SqlType> types, ZoneId zone) {
  int size() {
    return values.size();
  }

  @Nullable Object orNull(int position) {
    return values.get(position);
  }

  Object get(int position) {
    return Objects.requireNonNull(values.get(position));
  }

  String text(int position) {
    return (String) get(position);
  }

  long integer(int position) {
    return (Long) get(position);
  }

  double real(int position) {
    return (Double) get(position);
  }

  Interval interval(int position) {
    return (Interval) get(position);
  }

  List<?> list(int position) {
    return (List<?>) get(position);
  }

  /** The text of a {@code json} or {@code jsonb} value. */
  String json(int position) {
    return get(position) instanceof Jsonb jsonb ? jsonb.text() : text(position);
  }

  /** A value as a client would be sent it. */
  String formatted(int position) {
    return TextFormat.format(types.get(position), get(position), zone);
  }
}
