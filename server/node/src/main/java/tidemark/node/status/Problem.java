package tidemark.node.status;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.mirror.MirrorStatus;

/**
 * Something that an operator should know, in the words that both the page and the command use.
 *
 * @param id stays the same while the problem lasts, however its text changes
 * @param advice what follows from it, or what to do
 * @param nodes those that it is about
 */
public record Problem(
    String id, Severity severity, String text, String advice, List<String> nodes) {

  /** All that these show, the worst first, and causes before their effects. */
  public static List<Problem> of(List<NodeState> nodes, @Nullable MirrorStatus postgres) {
    List<Problem> all = new ArrayList<>(postgres == null ? List.of() : MirrorProblems.of(postgres));
    all.addAll(NodeProblems.of(nodes, postgres != null && MirrorProblems.isBehind(postgres)));
    all.sort(Comparator.comparing(Problem::severity));
    return all;
  }

  /** The worst first. */
  public enum Severity {
    /** Clients get errors, or no site serves them. */
    CRITICAL,
    /** They are served, but more slowly or with less to spare. */
    WARNING,
    /** It may be meant. */
    NOTICE;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
