package tidemark.passthrough.wire;

import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What a connection to PostgreSQL is opened with. Sessions with equal logins share connections.
 *
 * @param password empty for none, or as {@link #passwordOf} gives it
 * @param parameters start-up parameters, to which {@code RESET} returns
 */
public record PostgresLogin(
    String user, String database, String password, Map<String, String> parameters) {
  /** Starts no password that the SQL protocol can carry. */
  private static final String KEYS = "\0";

  /** What a SCRAM exchange tells a server. It logs in as well as the password itself. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Keys(byte[] client, byte[] server) {}

  public static String passwordOf(Keys keys) {
    return KEYS + HexFormat.of().formatHex(keys.client) + HexFormat.of().formatHex(keys.server);
  }

  /** Null if it has an ordinary password. */
  public @Nullable Keys keys() {
    return password.matches(KEYS + "\\p{XDigit}{128}")
        ? new Keys(
            HexFormat.of().parseHex(password, 1, 65), HexFormat.of().parseHex(password, 65, 129))
        : null;
  }

  public void writeTo(ByteWriter out) {
    Note.writeMap(parameters, out.string(user).string(database).string(password));
  }

  public static PostgresLogin readFrom(ByteReader in) {
    return new PostgresLogin(in.string(), in.string(), in.string(), Note.readMap(in));
  }

  @Override
  public String toString() {
    return user + "@" + database;
  }
}
