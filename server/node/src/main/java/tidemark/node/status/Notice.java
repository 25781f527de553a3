package tidemark.node.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** Something that a node has found about its ways to the others, or to PostgreSQL. */
public record Notice(Kind kind, String detail) {
  /** Each text takes the detail, and then the nodes that have found it. */
  public enum Kind {
    NAMESAKE(
        "A second node named %s, and is turned away by %s.",
        "Stop it, or it takes the name as soon as the other stops."),
    IN_TRANSIT(
        "Site %s carries the traffic between home and %s.",
        "Their own link does not pass UDP. They return to it by themselves."),
    TRANSIT_SILENT(
        "The transit at %s does not answer %s.",
        "See that the cache there runs with that transit-port, and that UDP reaches it."),
    HOME_SILENT(
        "The home of %s, which is not in use, does not answer %s.",
        "There is no home to move to. Mend that one, or take it out of the caches' settings."),
    HOME_PASSED_OVER(
        "The home of %s has a primary that is not used by %s.",
        "Stop that primary, or make it a standby. To use it and lose the other's later writes, run `tidemark postgres adopt` there."),
    SECOND_PRIMARY(
        "%s runs as a primary, but is not used by %s.",
        "No client of Tidemark sees what is written there. Unless it is the right one, stop it or make it a standby."),
    HOME_UNUSED(
        "Caches use %s, and not that of %s.",
        "They move here once the standby here is promoted and adopted."),
    HOMES_TIED(
        "Caches use %s, since a standby has been promoted, as they have told %s.",
        "Run `tidemark postgres adopt` with the URL of the home to use."),
    STRANGER(
        "The PostgreSQL of %s is another cluster's, so nothing is sent there by %s.",
        "Correct that node's postgres, and delete TIMELINES in its data-dir. If it is right, delete SERVERS in the caches' and restart them."),
    UNLISTED_HOST(
        "The cluster's record of its servers lacks %s, which is in the URL of %s.",
        "Home would not follow a failover to it, and needs an adoption if the primary restarts there. Run `tidemark postgres adopt` with home's whole URL.");

    private final String text;
    private final String advice;

    Kind(String text, String advice) {
      this.text = text;
      this.advice = advice;
    }
  }

  static List<Problem> problems(Map<String, List<Notice>> byNode) {
    Map<Notice, SortedSet<String>> finders = new LinkedHashMap<>();
    byNode.forEach(
        (node, notices) ->
            notices.forEach(
                notice -> finders.computeIfAbsent(notice, _ -> new TreeSet<>()).add(node)));
    return finders.entrySet().stream()
        .map(each -> each.getKey().foundBy(List.copyOf(each.getValue())))
        .toList();
  }

  private Problem foundBy(List<String> nodes) {
    return new Problem(
        kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + detail,
        kind == Kind.HOME_UNUSED ? Problem.Severity.NOTICE : Problem.Severity.WARNING,
        kind.text.formatted(detail, Words.list(nodes)),
        kind.advice,
        nodes);
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  void writeTo(ByteWriter out) {
    out.int8(kind.ordinal()).string(detail);
  }

  static Notice readFrom(ByteReader in) {
    return new Notice(in.oneOf(Kind.values()), in.string());
  }
}
