package tidemark.log;

import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogPatch;

/**
 * A new catalog. It belongs to every partition, and comes before the other records of its commit.
 *
 * @param catalog the encoded catalog, whose version is {@code commitTs}, or a {@link CatalogPatch}
 */
public record SchemaChange(long commitTs, byte[] catalog, boolean isPatch) implements LogRecord {
  public SchemaChange(long commitTs, byte[] catalog) {
    this(commitTs, catalog, false);
  }

  public Catalog applyTo(Catalog before) {
    return (isPatch ? CatalogPatch.apply(before, catalog) : Catalog.decode(catalog))
        .withVersion(commitTs);
  }
}
