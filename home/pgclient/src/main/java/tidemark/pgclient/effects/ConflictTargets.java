package tidemark.pgclient.effects;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.pgclient.effects.Code.Name;
import tidemark.pgclient.effects.Code.Use;

/**
 * Says whose rows a write can run into, by one {@link CatalogGraph}. Its client may learn of them
 * from an error, a count or a result, though the write changes none. It errs wide.
 */
public final class ConflictTargets {
  private static final int MAX_TABLES = 256;

  private final CatalogGraph graph;

  // By a table's name: those that its foreign keys refer to, and those whose keys refer to it.
  private final Map<String, Set<String>> referenced = new HashMap<>();
  private final Map<String, Set<String>> referencing = new HashMap<>();

  /** A table's partitions, children and parents. */
  private final Map<String, Set<String>> kin = new HashMap<>();

  ConflictTargets(CatalogGraph graph) {
    this.graph = graph;
  }

  void addForeignKey(String from, String to) {
    link(referenced, from, to);
    link(referencing, to, from);
  }

  void addKin(String one, String other) {
    link(kin, one, other);
  }

  private static void link(Map<String, Set<String>> links, String from, String to) {
    links.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
  }

  /** False only if any row that stands in the way of one of its writes gives an error. */
  public boolean mayPassQuietly(Code code) {
    Consequences consequences = graph.consequencesOf(code);
    Set<String> written = consequences.written();
    if (written == null || written.isEmpty()) {
      return written == null;
    }
    return code.mayInsertFewer
        || consequences.has(Effect.NOTICES_TIMEOUT)
        || (consequences.has(Effect.WRITES_INDIRECTLY)
            && graph.namesReachedBy(code).stream().anyMatch(name -> name.use() == Use.INSERT));
  }

  /** The tables that it can read or write, if only to check a foreign key. Null stands for any. */
  public @Nullable Set<String> tablesOf(Code code) {
    if (graph.consequencesOf(code).written() == null) {
      return null;
    }
    ArrayDeque<String> rest = new ArrayDeque<>();
    for (Name name : graph.namesReachedBy(code)) {
      // Whatever is written counts as read too.
      if (name.use() == Use.READ) {
        rest.add(name.name());
      } else if (name.use() == Use.WRITE) {
        rest.addAll(referenced.getOrDefault(name.name(), Set.of()));
      } else if (name.use().changesRows()) {
        rest.addAll(referencing.getOrDefault(name.name(), Set.of()));
      }
    }
    Set<String> found = new HashSet<>();
    while (!rest.isEmpty()) {
      String name = rest.remove();
      if (found.add(name)) {
        rest.addAll(kin.getOrDefault(name, Set.of()));
      }
    }
    found.retainAll(graph.tables);
    return found.size() > MAX_TABLES ? null : found;
  }
}
