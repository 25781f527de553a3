package tidemark.frontend.uplink;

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
 * @param altersLogins whether it may have changed what new sessions of some role start with
 */
public record Committed(
    long token,
    @Nullable Collection<String> wholeTables,
    List<Imprint> imprints,
    boolean altersLogins) {

  public boolean isEmpty() {
    return wholeTables != null && wholeTables.isEmpty() && imprints.isEmpty() && !altersLogins;
  }

  void writeTo(ByteWriter out) {
    out.varLong(token).bool(wholeTables == null);
    out.list(
        wholeTables == null ? List.of() : List.copyOf(wholeTables), (name, to) -> to.string(name));
    out.list(
        imprints,
        (imprint, to) -> {
          ByteWriter bounds = new ByteWriter();
          imprint.writeTo(bounds);
          to.string(imprint.table().name())
              .varLong(imprint.table().primaryKey().id())
              .bytes(bounds.toBytes());
        });
    out.bool(altersLogins);
  }

  /** An imprint counts for its whole table unless the catalog has the sender's copy of that. */
  static Committed readFrom(ByteReader in, @Nullable Catalog catalog) {
    long token = in.varLong();
    boolean isAnything = in.bool();
    List<String> whole = new ArrayList<>(in.list(ByteReader::string));
    List<Imprint> imprints = new ArrayList<>();
    record Sent(String table, int primaryIndexId, byte[] bounds) {}
    for (Sent sent : in.list(from -> new Sent(from.string(), (int) from.varLong(), from.bytes()))) {
      Table table = catalog == null ? null : catalog.table(sent.table);
      if (table == null || table.primaryKey().id() != sent.primaryIndexId) {
        whole.add(sent.table);
      } else {
        imprints.add(Imprint.readFrom(new ByteReader(sent.bounds), table));
      }
    }
    return new Committed(token, isAnything ? null : whole, imprints, in.bool());
  }
}
