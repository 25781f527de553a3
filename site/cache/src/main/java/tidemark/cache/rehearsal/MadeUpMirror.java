package tidemark.cache.rehearsal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.DifferingZones;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;

/** Dresses up tables as those of a PostgreSQL database that one role may read. */
final class MadeUpMirror {
  private static final Set<Long> EVERYONE = Set.of(0L);

  private MadeUpMirror() {}

  static Catalog of(Catalog own, String role) {
    Map<String, Definitions.Entry> relations = new HashMap<>();
    for (Table table : own.tables()) {
      List<ColumnSource> sources = new ArrayList<>();
      for (Column column : table.columns()) {
        SqlType type = column.type();
        ServerType server =
            new ServerType(
                type.oid(),
                type.catalogName(),
                type.length(),
                ServerType.Form.COMPUTED,
                List.of(),
                null);
        sources.add(
            new ColumnSource(
                table.primaryKey().id(), sources.size() + 1, server, 0, false, false, ""));
      }
      relations.put(
          table.name(),
          new Definitions.Mirrored(
              table.name(), EVERYONE, sources, true, Set.of(), Set.of(), null));
    }
    Definitions definitions =
        new Definitions(
            18_0000,
            Map.of(role, new Definitions.Role(0, EVERYONE, false, false, Set.of(role))),
            Map.of(
                "public",
                new Definitions.Schema(EVERYONE, relations, Set.of(), Set.of(), Map.of())),
            Map.of(),
            false,
            Map.of(),
            Map.of(),
            DifferingZones.NONE,
            "");
    return Catalog.mirroring(new Origin("", 0, definitions), own.nextId(), own.tables());
  }
}
