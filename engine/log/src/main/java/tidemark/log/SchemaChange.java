package tidemark.log;

import java.util.List;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogPatch;

/**
 * A new catalog. It belongs to every partition, and comes before the other records of its commit.
 *
 * @param catalog the encoded catalog, whose version is {@code commitTs}, or a {@link CatalogPatch}
 * @param emptyIndexes new ones that have no rows but those which the log goes on to give them. Only
 *     a patch has any.
 */
public record SchemaChange(
    long commitTs, byte[] catalog, boolean isPatch, List<Integer> emptyIndexes)
    implements LogRecord {
  public SchemaChange(long commitTs, byte[] catalog) {
    this(commitTs, catalog, false, List.of());
  }

  public Catalog applyTo(Catalog before) {
    return (isPatch ? CatalogPatch.apply(before, catalog) : Catalog.decode(catalog))
        .withVersion(commitTs);
  }
}
