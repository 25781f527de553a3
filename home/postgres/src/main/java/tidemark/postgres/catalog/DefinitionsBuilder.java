package tidemark.postgres.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.Btree;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.Translation.Stored;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.UserFunction;
import tidemark.sql.syntax.FunctionBodies;

/** Takes from PostgreSQL's catalog what sites need to resolve names and check rights. */
final class DefinitionsBuilder {
  private static final ColumnSource DROPPED = ColumnSource.computed(ServerType.of(SqlType.TEXT));

  private final ServerCatalog server;
  private final KeptEntries kept;
  private final Map<Name, Entry> described;

  // By schema.
  private final Map<String, Set<String>> routineNames;
  private final Map<String, Set<String>> typeNames;

  private DefinitionsBuilder(ServerCatalog server, KeptEntries kept) {
    this.server = server;
    this.kept = kept;
    described = HashMap.newHashMap(server.tables().size() + server.views().size());
    routineNames = bySchema(server.routines());
    typeNames = bySchema(server.typeNames());
  }

  private static Map<String, Set<String>> bySchema(List<Name> names) {
    return names.stream()
        .collect(
            Collectors.groupingBy(
                Name::schema, Collectors.mapping(Name::name, Collectors.toSet())));
  }

  static Definitions build(
      ServerCatalog server, List<TableVerdict> verdicts, List<Stored> served, KeptEntries kept) {
    kept.turnTo(server);
    DefinitionsBuilder builder = new DefinitionsBuilder(server, kept);
    builder.addRelations(verdicts, served);
    kept.schemas.turnTo(server, builder.described);
    return new Definitions(
        server.database().serverVersion(),
        server.roles().values().stream()
            .filter(role -> !server.labelled().contains(role.oid()))
            .collect(
                Collectors.toMap(
                    ServerCatalog.Role::name, role -> server.rights(role.oid()).forSites())),
        server.schemas().values().stream()
            .collect(Collectors.toMap(ServerCatalog.Schema::name, builder::schema)),
        server.collations(),
        server.hasUserCasts(),
        builder.routines(),
        server.plainTypes(),
        server.zones(),
        server.database().serverStart());
  }

  private Map<String, Definitions.Routine> routines() {
    Map<String, Definitions.Routine> routines = new HashMap<>(server.sources());
    routines.replaceAll(
        (_, routine) ->
            new Definitions.Routine(
                routine.opaqueIn(),
                routine.queries(),
                routine.programs(),
                routine.functions().stream().map(this::withPrintedBody).toList()));
    return routines;
  }

  private UserFunction withPrintedBody(UserFunction function) {
    String printed = server.storedQueries().functions().get(function.id());
    return printed == null ? function : function.withQuery(FunctionBodies.ofPrinted(printed));
  }

  private void addRelations(List<TableVerdict> verdicts, List<Stored> served) {
    Set<Long> servedIds =
        served.stream().map(stored -> stored.source().table().oid()).collect(Collectors.toSet());
    for (TableVerdict verdict : verdicts) {
      if (servedIds.contains(verdict.table().oid())) {
        continue;
      }
      put(
          verdict.table().name(),
          new PassedThrough(
              verdict instanceof TableVerdict.PassedThrough refused
                  ? refused.reason()
                  : PassedThrough.FOR_NOW));
    }
    server.views().forEach(view -> put(view.name(), view(view)));
    for (Stored stored : served) {
      Relation table = server.tables().get(stored.source().table().oid());
      if (table != null && table.name().equals(stored.source().table().name())) {
        List<Integer> key = stored.source().keyColumns();
        Entry entry = kept.of(table, key, () -> table(table, key));
        put(
            table.name(),
            table.isPartitioned() && entry instanceof Definitions.Mirrored whole
                ? whole.withPartitions(leavesOf(table).collect(Collectors.toUnmodifiableSet()))
                : entry);
      }
    }
  }

  private Stream<Long> leavesOf(Relation table) {
    return table.isPartitioned()
        ? table.partitions().stream()
            .filter(partition -> !partition.isDetaching())
            .map(partition -> server.tables().get(partition.oid()))
            .filter(Objects::nonNull)
            .flatMap(this::leavesOf)
        : Stream.of(table.oid());
  }

  private void put(Name name, Entry entry) {
    described.put(name, entry);
  }

  private Entry table(Relation table, List<Integer> key) {
    List<Definitions.Policy> policies = new ArrayList<>();
    for (ServerCatalog.Policy policy : table.policies()) {
      String condition = server.storedQueries().policies().get(policy.oid());
      if (condition == null) {
        return new PassedThrough("its policies could not be read while a table was locked");
      }
      policies.add(new Definitions.Policy(policy.roles(), policy.isPermissive(), condition));
    }
    Set<Long> exempt = table.forcesRowSecurity() ? Set.of() : Set.of(table.owner());
    List<Integer> numbers =
        table.columns().stream()
            .map(Attribute::number)
            .filter(number -> key.contains(Slots.of(table, number)))
            .toList();
    List<ColumnSource> columns = new ArrayList<>(Collections.nCopies(Slots.count(table), DROPPED));
    for (Attribute column : table.columns()) {
      columns.set(
          Slots.of(table, column.number()), ColumnTypes.source(server, table.oid(), column));
    }
    return new Definitions.Mirrored(
        Translation.name(table.name()),
        table.readers(),
        columns,
        table.indexes().stream()
            .filter(Btree::isPrimary)
            .anyMatch(index -> numbers.containsAll(index.columns())),
        table.isLarge()
            ? table.indexes().stream()
                .map(index -> (long) index.columns().getFirst())
                .collect(Collectors.toSet())
            : Set.of(),
        table.isLarge() ? table.indexedOtherwise() : Set.of(),
        table.hasRowSecurity() ? new Definitions.RowSecurity(exempt, policies) : null);
  }

  private Entry view(ServerCatalog.View view) {
    if (server.labelled().contains(view.oid())) {
      return PassedThrough.LABELLED_VIEW;
    }
    String sql = server.storedQueries().views().get(view.oid());
    ServerCatalog.Role owner = server.roles().get(view.owner());
    if (sql == null || owner == null) {
      return PassedThrough.LOCKED_VIEW;
    }
    return kept.of(
        view,
        sql,
        owner.name(),
        () ->
            new Definitions.View(
                sql.strip().replaceFirst(";$", ""),
                view.readers(),
                view.runsAsInvoker() ? "" : owner.name(),
                view.columns().stream().map(Attribute::name).toList(),
                sources(view.oid(), view.columns())));
  }

  private List<ColumnSource> sources(long relation, List<Attribute> columns) {
    return columns.stream().map(column -> ColumnTypes.source(server, relation, column)).toList();
  }

  private Definitions.Schema schema(ServerCatalog.Schema schema) {
    Predicate<Name> isHere = name -> name.schema().equals(schema.name());
    return new Definitions.Schema(
        schema.users(),
        kept.schemas.of(schema.name()),
        routineNames.getOrDefault(schema.name(), Set.of()),
        typeNames.getOrDefault(schema.name(), Set.of()),
        server.types().values().stream()
            .filter(
                type ->
                    (type.kind() == 'e' || TypeForms.of(type) == ServerType.Form.CITEXT)
                        && isHere.test(type.name()))
            .collect(
                Collectors.toMap(
                    type -> type.name().name(), type -> ColumnTypes.describe(server, type))));
  }
}
