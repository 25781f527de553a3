package tidemark.frontend.gateway;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Imprint;

/**
 * What a transaction may have changed.
 *
 * @param wholeTables the names of those in which it may have changed any row; null for all
 * @param imprints what it did to others
 * @param catalogVersion of the catalog that the imprints' tables are from
 */
public record Committed(
    long token,
    @Nullable Collection<String> wholeTables,
    List<Imprint> imprints,
    long catalogVersion) {

  void writeTo(ByteWriter out) {
    out.varLong(token).varLong(catalogVersion).bool(wholeTables == null);
    out.list(
        wholeTables == null ? List.of() : List.copyOf(wholeTables), (name, to) -> to.string(name));
    out.list(
        imprints,
        (imprint, to) -> {
          ByteWriter bounds = new ByteWriter();
          imprint.writeTo(bounds);
          to.string(imprint.table().name()).bytes(bounds.toBytes());
        });
  }

  /** Under another catalog than the sender's, an imprint counts for its whole table. */
  static Committed readFrom(ByteReader in, @Nullable Catalog catalog) {
    long token = in.varLong();
    long version = in.varLong();
    boolean isAnything = in.bool();
    List<String> whole = new ArrayList<>(in.list(ByteReader::string));
    List<Imprint> imprints = new ArrayList<>();
    record Sent(String table, byte[] bounds) {}
    for (Sent sent : in.list(from -> new Sent(from.string(), from.bytes()))) {
      Table table =
          catalog != null && catalog.version() == version ? catalog.table(sent.table) : null;
      if (table == null) {
        whole.add(sent.table);
      } else {
        imprints.add(Imprint.readFrom(new ByteReader(sent.bounds), table));
      }
    }
    return new Committed(token, isAnything ? null : whole, imprints, version);
  }
}
