package tidemark.sql.exec;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.sql.Errors;

/** The aggregates that keep all their input. */
public enum Collector {
  ARRAY_AGG,
  STRING_AGG;

  public static @Nullable Collector named(String function) {
    return Arrays.stream(values())
        .filter(each -> Comparisons.lower(each.name()).equals(function))
        .findFirst()
        .orElse(null);
  }

  /** Takes the arguments of each row, of which there is at least one. */
  @Nullable Object finish(List<@Nullable Object[]> rows) {
    return switch (this) {
      case ARRAY_AGG -> rows.stream().map(row -> row[0]).toList();
      case STRING_AGG -> joined(rows);
    };
  }

  private static @Nullable String joined(List<@Nullable Object[]> rows) {
    StringBuilder text = null;
    for (@Nullable Object[] row : rows) {
      if (row[0] instanceof String part) {
        text =
            text == null
                ? new StringBuilder(part)
                : text.append(Objects.requireNonNullElse(row[1], "")).append(part);
        Errors.checkTextLength(text.length());
      }
    }
    return text == null ? null : text.toString();
  }
}
