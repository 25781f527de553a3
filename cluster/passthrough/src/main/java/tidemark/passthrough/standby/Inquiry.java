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
 * @param mayHideSettings whether it may have custom ones besides, which nobody could read back
 * @param sql a byte to a character
 * @param floorTs what the answer must reflect, in that history of the log
 */
public record Inquiry(
    PostgresLogin login,
    Profile profile,
    Map<String, String> changed,
    boolean mayHideSettings,
    String sql,
    Form form,
    UUID history,
    long floorTs) {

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
   */
  public record Bound(List<Integer> types, ByteBuffer values, int maxRows) implements Form {}
}
