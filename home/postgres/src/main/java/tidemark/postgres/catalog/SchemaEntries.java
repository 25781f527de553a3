package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.ListChange;
import tidemark.sql.catalog.PersistentMap;

/** What each name of each schema stands for. One catalog's maps are edited into the next one's. */
final class SchemaEntries {
  private static final PersistentMap<String, Entry> NONE = PersistentMap.copyOf(Map.of());

  private final Map<String, PersistentMap<String, Entry>> bySchema = new HashMap<>();

  /** What a name stands for unless it is described. */
  private final Map<Name, Entry> plain = new HashMap<>();

  private List<Name> relations = List.of();
  private List<Name> indexes = List.of();
  private Map<Name, Entry> described = Map.of();

  /**
   * @param nowDescribed the entries of the tables and views
   */
  void turnTo(ServerCatalog server, Map<Name, Entry> nowDescribed) {
    ListChange<Name> ofRelations = ListChange.between(relations, server.relations());
    ListChange<Name> ofIndexes = ListChange.between(indexes, server.indexes());
    ofRelations.gone().forEach(plain::remove);
    ofIndexes.gone().forEach(plain::remove);
    ofRelations.added().forEach(name -> plain.put(name, PassedThrough.OTHER));
    ofIndexes.added().forEach(name -> plain.put(name, PassedThrough.INDEX));
    Set<Name> stirred = PersistentMap.differingKeys(described, nowDescribed);
    Stream.of(ofRelations.gone(), ofRelations.added(), ofIndexes.gone(), ofIndexes.added())
        .forEach(stirred::addAll);
    relations = server.relations();
    indexes = server.indexes();
    described = nowDescribed;
    stirred.stream().collect(Collectors.groupingBy(Name::schema)).forEach(this::edit);
  }

  private void edit(String schema, List<Name> stirred) {
    Map<String, Entry> present = new HashMap<>();
    for (Name name : stirred) {
      Entry entry = described.getOrDefault(name, plain.get(name));
      if (entry != null) {
        present.put(name.name(), entry);
      }
    }
    bySchema.put(schema, of(schema).with(stirred.stream().map(Name::name).toList(), present));
    bySchema.remove(schema, NONE);
  }

  PersistentMap<String, Entry> of(String schema) {
    return bySchema.getOrDefault(schema, NONE);
  }
}
