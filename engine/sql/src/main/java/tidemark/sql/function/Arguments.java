package tidemark.sql.function;

import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.Interval;
import tidemark.core.Jsonb;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.RowSource;

/**
 * The values of one call, with their types, the session's time zone and what the statement reads.
 *
 * @param work told of the bytes that a function goes through beyond one pass over its values. It
 *     may throw, or let other statements have a turn.
 */
public record Arguments(
    List<@Nullable Object> values,
    List<SqlType> types,
    ZoneId zone,
    DifferingZones zones,
    RowSource source,
    LongConsumer work) {
  public int size() {
    return values.size();
  }

  public @Nullable Object orNull(int position) {
    return values.get(position);
  }

  public Object get(int position) {
    return Objects.requireNonNull(values.get(position));
  }

  public String text(int position) {
    return (String) get(position);
  }

  public long integer(int position) {
    return (Long) get(position);
  }

  double real(int position) {
    return (Double) get(position);
  }

  Interval interval(int position) {
    return (Interval) get(position);
  }

  public List<?> list(int position) {
    return (List<?>) get(position);
  }

  /** The text of a {@code json} or {@code jsonb} value. */
  String json(int position) {
    return get(position) instanceof Jsonb jsonb ? jsonb.text() : text(position);
  }

  /** A value as a client would be sent it. */
  public String formatted(int position) {
    return TextFormat.format(types.get(position), get(position), zone);
  }
}
