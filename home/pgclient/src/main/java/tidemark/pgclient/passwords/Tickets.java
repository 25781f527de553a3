package tidemark.pgclient.passwords;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.TreeMap;
import tidemark.core.ByteWriter;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.transport.tls.Credentials;

/**
 * A home node's signed word that PostgreSQL once took a token. Only with that does a session get a
 * connection that another token has opened, and any home node can check it, also after a restart.
 */
public final class Tickets {
  private static final int MAX_CHECKED_CHARS = 32 << 20;
  private static final int ENTRY_CHARS = 1_000;

  private final Credentials credentials;

  /** The logins that are known to have been taken. */
  private final Cache<PostgresLogin, Boolean> checked =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHECKED_CHARS)
          .weigher((PostgresLogin login, Boolean _) -> ENTRY_CHARS + login.password().length())
          .build();

  public Tickets(Credentials credentials) {
    this.credentials = credentials;
  }

  public byte[] issue(PostgresLogin login) {
    checked.put(login, true);
    return credentials.sign(claimOf(login));
  }

  public boolean wasTaken(PostgresLogin login, byte[] ticket) {
    return checked.get(
            login, it -> credentials.isSignedByReplica(claimOf(it), ticket) ? true : null)
        != null;
  }

  private static byte[] claimOf(PostgresLogin login) {
    ByteWriter out =
        new ByteWriter().string(login.user()).string(login.database()).string(login.password());
    new TreeMap<>(login.parameters()).forEach((name, value) -> out.string(name).string(value));
    return out.toBytes();
  }
}
