package tidemark.passthrough.standby;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/**
 * One query of a session.
 *
 * @param changed the settings that the session has changed since it began
 * @param sql a byte to a character
 * @param history that of the log in which the floor is a timestamp
 */
public record Inquiry(
    PostgresLogin login,
    Profile profile,
    Map<String, String> changed,
    Unseen unseen,
    String sql,
    Form form,
    UUID history,
    Floor floor) {

  /**
   * What an answer must reflect.
   *
   * @param lesserTs enough if the standby still has that {@link Finding#lineage}, since the rest is
   *     only what the session has seen there
   */
  public record Floor(long ts, long lesserTs, long lineage) {}

  /** What the session may have on the primary that the site does not know of. */
  public enum Unseen {
    NOTHING,
    CUSTOM_SETTINGS,
    /** Such as a seed for random numbers. */
    ANY_STATE
  }

  /** How the client has put it. */
  public sealed interface Form {}

  /** As a Query. */
  public record Simple() implements Form {}

  /** It is only to be parsed and described. */
  public record Described(List<Integer> types) implements Form {}

  /**
   * As a portal that is run.
   *
   * @param values the end of its Bind: the formats and the values
   * @param maxRows 0 for all
   * @param isNamed whether its statement is, so that PostgreSQL would keep a plan for it
   */
  public record Bound(List<Integer> types, ByteBuffer values, int maxRows, boolean isNamed)
      implements Form {}
}
