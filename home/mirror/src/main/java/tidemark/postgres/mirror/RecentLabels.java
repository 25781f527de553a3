package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.RowBasis;
import tidemark.postgres.catalog.RowBasis.Label;
import tidemark.postgres.connect.Link;

/**
 * The enum labels that may have got their names after a row was written which a new stream has yet
 * to deliver. The slot keeps the catalog as every such writer saw it, so they are no older than
 * what it keeps.
 */
final class RecentLabels {
  private static final String VERSIONS =
      """
      SELECT e.xmin::text FROM pg_enum e WHERE age(e.xmin) BETWEEN 0 AND (
        SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = ?)
      """;

  private final Link link;
  private @Nullable Set<String> versions;

  RecentLabels(Link link) {
    this.link = link;
  }

  /** The basis without them; null if it has none. */
  @Nullable RowBasis leftOutOf(RowBasis basis) throws SQLException {
    if (basis.slots().stream().allMatch(slot -> slot.labels().isEmpty())) {
      return null;
    }
    List<RowBasis.Slot> slots = new ArrayList<>();
    Set<String> recent = versions();
    for (RowBasis.Slot slot : basis.slots()) {
      List<Label> old =
          slot.labels().stream().filter(label -> !recent.contains(label.version())).toList();
      slots.add(new RowBasis.Slot(slot.storage(), slot.isCarried(), old));
    }
    return slots.equals(basis.slots())
        ? null
        : new RowBasis(basis.table(), basis.key(), slots, basis.heaps());
  }

  private Set<String> versions() throws SQLException {
    if (versions == null) {
      versions = Set.copyOf(link.list(VERSIONS, row -> row.getString(1), Slot.of(link).name()));
    }
    return versions;
  }
}
