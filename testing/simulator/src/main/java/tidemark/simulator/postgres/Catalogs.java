package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.DifferingZones;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.IndexExpressions;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.Btree;
import tidemark.postgres.catalog.ServerCatalog.DataType;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.ServerCatalog.Published;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.Schema;
import tidemark.postgres.catalog.StoredQueries;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.KeyForm;

/** Gives what one reader of PostgreSQL's catalog would read. */
final class Catalogs {
  static final long ROLE = 16_385;
  private static final long SCHEMA = 2_200;
  private static final Map<Long, DataType> TYPES =
      Map.of(
          (long) Answer.INTEGER, integer(Answer.INTEGER, "int4", Integer.BYTES),
          (long) Answer.BIGINT, integer(Answer.BIGINT, "int8", Long.BYTES));

  /** A table that has not been altered must stay the same object. */
  private final Map<List<Long>, List<Relation>> known = new HashMap<>();

  static String fingerprint(Server server) {
    return server.run() + " " + server.visible().contents.catalogVersion();
  }

  ServerCatalog read(Server server) {
    Contents contents = server.visible().contents;
    Map<Long, Relation> tables = new TreeMap<>();
    Map<Long, Published> published = new TreeMap<>();
    for (Table table : contents.tables().values()) {
      known
          .computeIfAbsent(List.of(table.oid, table.version), _ -> describe(table))
          .forEach(relation -> tables.put(relation.oid(), relation));
      for (Heap heap : table.heaps) {
        if (heap.published() != 0) {
          published.put(heap.oid(), new Published(true, Long.toString(heap.published())));
        }
      }
    }
    return new ServerCatalog(
        new ServerCatalog.Database(
            1, Postgres.DATABASE, ROLE, "UTF8", 18_0000, ROLE, server.run(), true),
        Map.of(
            11L,
            new Schema(11, "pg_catalog", Set.of(ServerCatalog.PUBLIC)),
            SCHEMA,
            new Schema(SCHEMA, "public", Set.of(ServerCatalog.PUBLIC))),
        tables.values().stream().map(Relation::name).toList(),
        List.of(),
        tables,
        List.of(),
        List.of(),
        TYPES,
        Stream.of("int4", "int8", "text").map(type -> new Name("pg_catalog", type)).toList(),
        Map.of(),
        Map.of(
            ROLE,
            new ServerCatalog.Role(
                ROLE, Postgres.USER, false, true, false, List.of(), List.of(), "")),
        Set.of(),
        Routine.CALLABLE.stream().map(routine -> new Name("public", routine.name())).toList(),
        false,
        Routine.CALLABLE.stream().collect(Collectors.toMap(Routine::name, Catalogs::source)),
        Map.of(
            (long) Answer.INTEGER,
            "int4",
            (long) Answer.BIGINT,
            "int8",
            (long) Answer.TEXT,
            "text"),
        DifferingZones.NONE,
        new ServerCatalog.Publication(ROLE, true, false, "1", published),
        new Fingerprint(fingerprint(server)),
        contents.namesVersion() + " " + tables.keySet(),
        server.snapshot(),
        StoredQueries.NONE);
  }

  private static Definitions.Routine source(Routine routine) {
    List<String> source = List.of(routine.source());
    if (routine.language().equals("sql")) {
      return new Definitions.Routine(Set.of(), source, List.of(), List.of());
    }
    return routine.volatility().equals("v")
        ? new Definitions.Routine(Definitions.Routine.EVERYWHERE, List.of(), List.of(), List.of())
        : new Definitions.Routine(Set.of(), List.of(), source, List.of());
  }

  private static List<Relation> describe(Table table) {
    List<Relation> relations = new ArrayList<>();
    table.heaps.forEach(
        heap ->
            relations.add(
                describe(table, heap.oid(), table.nameOf(heap), heap.file(), heap.filed())));
    if (table.isPartitioned()) {
      relations.add(describe(table, table.oid, table.name, 0, 0));
    }
    return relations;
  }

  private static Relation describe(Table table, long oid, String name, long file, long filed) {
    boolean isRoot = table.isPartitioned() && oid == table.oid;
    return new Relation(
        oid,
        SCHEMA,
        new Name("public", name),
        /* isIncluded= */ true,
        /* isPartitioned= */ isRoot,
        /* parent= */ oid == table.oid ? 0 : table.oid,
        /* inherits= */ false,
        /* isLogged= */ true,
        /* hasRowSecurity= */ false,
        /* forcesRowSecurity= */ false,
        List.of(),
        'd',
        file,
        (int) filed,
        /* whyNotPlain= */ null,
        ROLE,
        Set.of(ROLE),
        table.heaps.stream()
            .filter(_ -> isRoot)
            .map(
                heap ->
                    new ServerCatalog.Partition(heap.oid(), false, Long.toString(heap.attached())))
            .toList(),
        table.columns.stream().map(Catalogs::describe).toList(),
        Stream.concat(Stream.of(Table.ID), table.indexed.stream())
            .map(column -> index(oid, column))
            .toList(),
        /* isLarge= */ false,
        Set.of(),
        table.width,
        /* hasHadChildren= */ isRoot);
  }

  private static Attribute describe(Table.Column column) {
    return new Attribute(
        column.number(),
        column.name(),
        column.type(),
        -1,
        column.number() == Table.ID,
        false,
        true,
        0,
        0,
        Long.toString(column.version()));
  }

  private static Btree index(long table, int column) {
    boolean isKey = column == Table.ID;
    return new Btree(
        table + column,
        "index" + (table + column),
        List.of(column),
        List.of(new IndexExpressions.Part(column, KeyForm.PLAIN)),
        isKey,
        isKey,
        false);
  }

  private static DataType integer(long oid, String name, int bytes) {
    return new DataType(
        oid,
        new Name("pg_catalog", name),
        'b',
        0,
        0,
        List.of(),
        List.of(),
        bytes,
        -1,
        name + "out",
        true);
  }
}
