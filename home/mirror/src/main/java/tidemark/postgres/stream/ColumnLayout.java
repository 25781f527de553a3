package tidemark.postgres.stream;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns, as they were when a change was made.
 *
 * @param identity which of them are its replica identity; null if the whole row is
 */
public record ColumnLayout(
    long table, List<String> names, List<Long> types, @Nullable Set<Integer> identity) {}
