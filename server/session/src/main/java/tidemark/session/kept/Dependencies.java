package tidemark.session.kept;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.log.LogPoint;
import tidemark.origin.LogSight;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.footprint.Footprint;
import tidemark.sql.footprint.TablePart;

/** All in the log that can end one kept answer. Thread-safe. */
public final class Dependencies {
  private static final int BYTES_PER_PART = 64;
  private static final int BYTES_PER_RANGE = 80;

  private final List<Integer> wholes;
  private final List<TablePart> parts;

  /** The parts are untouched up to this, so no change has to be looked at twice. */
  private volatile long checkedTs;

  private Dependencies(List<Integer> wholes, List<TablePart> parts) {
    this.wholes = wholes;
    this.parts = parts;
  }

  /** The ids are those of {@link LogSight#isUntouchedSince}. */
  public static Dependencies on(List<Integer> ids) {
    return new Dependencies(ids, List.of());
  }

  /** A reply that a new relation could change depends on all of the catalog. */
  public static Dependencies ofDescription(Footprint footprint) {
    List<Integer> tables = footprint.tables();
    return on(
        tables.contains(Footprint.NEW_RELATIONS)
            ? List.of(Footprint.NEW_RELATIONS)
            : tables.stream().map(id -> id | Footprint.DEFINITION).toList());
  }

  /** Takes the arguments as {@code BindValues.given} has them. */
  public static Dependencies ofRows(
      Footprint footprint, List<SqlType> types, List<@Nullable Object> arguments) {
    Shape query = new Shape(footprint.query(), types);
    List<TablePart> parts =
        footprint.uses().stream().map(use -> use.partFor(query, arguments)).toList();
    Set<Integer> wholes = new TreeSet<>(footprint.tables());
    parts.forEach(part -> wholes.remove(part.table()));
    wholes.addAll(ofDescription(footprint).wholes);
    return new Dependencies(List.copyOf(wholes), parts);
  }

  /** All rows that the answer may depend on. */
  public List<TablePart> rows(Catalog catalog) {
    return Stream.concat(
            parts.stream(),
            wholes.stream()
                .filter(id -> catalog.tableOfIndex(id) != null)
                .map(id -> new TablePart(id, Rows.ALL_COLUMNS, List.of())))
        .toList();
  }

  boolean areUntouchedIn(LogSight sight, long sinceTs) {
    if (!sight.isUntouchedSince(wholes, sinceTs)) {
      return false;
    }
    long fromTs = Math.max(sinceTs, checkedTs);
    for (TablePart part : parts) {
      if (!sight.isUntouchedSince(part, fromTs)) {
        return false;
      }
    }
    if (sight.closedTs() > fromTs) {
      // If two threads race here, the lower timestamp is true as well.
      checkedTs = sight.closedTs();
    }
    return true;
  }

  /** Whether the early changes leave them alone, from the end of the log up to a read's floor. */
  boolean areUntouchedEarlyIn(LogSight sight) {
    LogPoint early = sight.early();
    return early != null
        && early.isUntouchedSince(wholes, sight.closedTs())
        && parts.stream().allMatch(part -> early.isUntouchedSince(part, sight.closedTs()));
  }

  int bytes() {
    return BYTES_PER_PART * parts.size()
        + parts.stream()
            .flatMap(part -> part.covers().stream())
            .flatMap(List::stream)
            .mapToInt(range -> BYTES_PER_RANGE + 2 * range.low().length)
            .sum();
  }
}
