package tidemark.simulator.postgres;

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
  private final Map<List<Long>, Relation> known = new HashMap<>();

  static String fingerprint(Server server) {
    return server.run() + " " + server.visible().contents.catalogVersion();
  }

  ServerCatalog read(Server server) {
    Contents contents = server.visible().contents;
    Map<Long, Relation> tables = new TreeMap<>();
    Map<Long, Published> published = new TreeMap<>();
    for (Table table : contents.tables().values()) {
      tables.put(
          table.oid,
          known.computeIfAbsent(List.of(table.oid, table.version), _ -> describe(table)));
      if (table.published != 0) {
        published.put(table.oid, new Published(true, Long.toString(table.published)));
      }
    }
    return new ServerCatalog(
        new ServerCatalog.Database(1, Postgres.DATABASE, ROLE, "UTF8", 18_0000, ROLE, server.run()),
        Map.of(
            11L,
            new Schema(11, "pg_catalog", Set.of(ServerCatalog.PUBLIC)),
            SCHEMA,
            new Schema(SCHEMA, "public", Set.of(ServerCatalog.PUBLIC))),
        tables.values().stream().map(Relation::name).toList(),
        List.of(),
        tables,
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
        new Fingerprint("", fingerprint(server)),
        Long.toString(contents.namesVersion()),
        server.snapshot(),
        new StoredQueries(Map.of(), Map.of()));
  }

  private static Definitions.Routine source(Routine routine) {
    List<String> source = List.of(routine.source());
    if (routine.language().equals("sql")) {
      return new Definitions.Routine(false, source, List.of());
    }
    return routine.volatility().equals("v")
        ? Definitions.Routine.OPAQUE
        : new Definitions.Routine(false, List.of(), source);
  }

  private static Relation describe(Table table) {
    return new Relation(
        table.oid,
        SCHEMA,
        new Name("public", table.name),
        /* isIncluded= */ true,
        /* isPartitioned= */ false,
        /* parent= */ 0,
        /* inherits= */ false,
        /* isLogged= */ true,
        /* hasRowSecurity= */ false,
        /* forcesRowSecurity= */ false,
        List.of(),
        'd',
        table.file,
        ROLE,
        Set.of(ROLE),
        List.of(),
        table.columns.stream().map(Catalogs::describe).toList(),
        Stream.concat(Stream.of(Table.ID), table.indexed.stream())
            .map(column -> index(table, column))
            .toList(),
        /* isLarge= */ false,
        Set.of(),
        table.width);
  }

  private static Attribute describe(Table.Column column) {
    return new Attribute(
        column.number(),
        column.name(),
        column.type(),
        -1,
        column.number() == Table.ID,
        false,
        0,
        0,
        Long.toString(column.version()));
  }

  private static Btree index(Table table, int column) {
    boolean isKey = column == Table.ID;
    return new Btree(
        table.oid + column,
        "index" + (table.oid + column),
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
