package tidemark.passthrough.wire;

import java.util.Map;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What a connection to PostgreSQL is opened with. Sessions with equal logins share connections.
 *
 * @param password empty for none
 * @param parameters start-up parameters, to which {@code RESET} returns
 */
public record PostgresLogin(
    String user, String database, String password, Map<String, String> parameters) {
  void writeTo(ByteWriter out) {
    Note.writeMap(parameters, out.string(user).string(database).string(password));
  }

  static PostgresLogin readFrom(ByteReader in) {
    return new PostgresLogin(in.string(), in.string(), in.string(), Note.readMap(in));
  }

  @Override
  public String toString() {
    return user + "@" + database;
  }
}
