package tidemark.net;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which names an operator has given as home nodes: those in this node's own setting, and those in
 * the settings of such nodes. A node passes on only its own, so a name that no setting has any more
 * cannot live on as a rumour. Not thread-safe.
 */
final class Vouching {
  private Set<String> named = Set.of();

  /** Those that have answered at an address which the setting gives with no name. */
  private final Set<String> found = new HashSet<>();

  private final Map<String, Set<String>> byOthers = new HashMap<>();

  void setNamed(Set<String> names) {
    named.stream().filter(name -> !names.contains(name)).forEach(this::strike);
    named = Set.copyOf(names);
  }

  void onFound(String name) {
    found.add(name);
  }

  /**
   * @param isComplete false while that node is still asking its addresses who is there
   */
  void onSetting(String node, List<String> names, boolean isComplete) {
    Set<String> known = byOthers.computeIfAbsent(node, _ -> new HashSet<>());
    if (isComplete) {
      known.clear();
    }
    names.stream().takeWhile(_ -> known.size() < HomeNodes.MAX_NAMES).forEach(known::add);
  }

  /** A running node whose setting still has the name will say so again, and a dead one will not. */
  void strike(String name) {
    found.remove(name);
    byOthers.values().forEach(names -> names.remove(name));
  }

  /** Takes in a node's news. If that strikes all who led to that node, it counts as found. */
  void heed(String informant, Runnable news) {
    boolean isLent = found.add(informant);
    news.run();
    if (isLent && found.remove(informant) && !all().contains(informant)) {
      found.add(informant);
    }
  }

  List<String> own() {
    return Stream.concat(named.stream(), found.stream()).distinct().sorted().toList();
  }

  Set<String> all() {
    Set<String> reached = new HashSet<>();
    ArrayDeque<String> next = new ArrayDeque<>(own());
    while (!next.isEmpty()) {
      String name = next.remove();
      if (reached.add(name)) {
        next.addAll(byOthers.getOrDefault(name, Set.of()));
      }
    }
    return reached;
  }
}
