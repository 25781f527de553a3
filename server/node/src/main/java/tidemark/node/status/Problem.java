package tidemark.node.status;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * Something that an operator should know, in the words that both the page and the command use.
 *
 * @param id stays the same while the problem lasts, however its text changes
 * @param advice what follows from it, or what to do
 * @param nodes those that it is about
 */
public record Problem(
    String id, Severity severity, String text, String advice, List<String> nodes) {

  /** The worst first. */
  public enum Severity {
    /** Clients get errors, or may. */
    CRITICAL,
    /** They are served, but more slowly or with less to spare. */
    WARNING,
    /** It may be meant, or passes by itself. */
    NOTICE;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
