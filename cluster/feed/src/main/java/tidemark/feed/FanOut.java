package tidemark.feed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tidemark.net.Peer;

/**
 * The tree along which a site passes the log. The log reaches each machine once, at its first
 * member, and spreads from there over loopback, so that no machine's network carries many copies.
 */
final class FanOut {
  private static final int BETWEEN_MACHINES = 6;
  private static final int ON_A_MACHINE = 12;

  private FanOut() {}

  /** Those to which a member of the view passes the log. The view starts with the relay. */
  static List<Peer> children(List<Peer> view, Peer member) {
    Map<String, List<Peer>> machines = new LinkedHashMap<>();
    view.forEach(peer -> machines.computeIfAbsent(peer.host(), _ -> new ArrayList<>()).add(peer));
    List<Peer> firsts = machines.values().stream().map(List::getFirst).toList();
    List<Peer> children = new ArrayList<>(below(firsts, member, BETWEEN_MACHINES));
    children.addAll(below(machines.getOrDefault(member.host(), List.of()), member, ON_A_MACHINE));
    return children;
  }

  private static List<Peer> below(List<Peer> tree, Peer member, int width) {
    int place = tree.indexOf(member);
    int first = place < 0 ? tree.size() : Math.min(width * place + 1, tree.size());
    return tree.subList(first, Math.min(first + width, tree.size()));
  }
}
