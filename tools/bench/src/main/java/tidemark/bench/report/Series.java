package tidemark.bench.report;

import java.util.Set;
import tidemark.bench.pg.Reply;

/**
 * What a latency is filed under. {@code outcome} is a read's source, {@link #OK}, or an error's
 * code.
 */
public record Series(String site, Role role, String kind, String outcome) {
  public static final String OK = "ok";
  private static final Set<String> SUCCESSES =
      Set.of("node", "site", "home", Reply.PASSED_THROUGH, OK);

  public enum Role {
    READ,
    /** The read that follows its user's own write. */
    READ_BACK,
    WRITE,
    /** How long after its intended time the generator began an operation. */
    LATENESS
  }

  public boolean read() {
    return role == Role.READ || role == Role.READ_BACK;
  }

  public boolean failed() {
    return !SUCCESSES.contains(outcome);
  }
}
