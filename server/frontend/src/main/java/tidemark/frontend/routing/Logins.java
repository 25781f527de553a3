package tidemark.frontend.routing;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.Comparisons;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.frontend.gateway.LoginShare;
import tidemark.frontend.routing.local.SessionStatements;
import tidemark.frontend.routing.state.Routing;
import tidemark.passthrough.wire.PostgresLogin;

/** Opens sessions in front of PostgreSQL. */
public final class Logins {
  private Logins() {}

  /**
   * Logs in. Fails with {@link Note.PasswordWanted#error} if it lacks only that.
   *
   * @param password empty for none
   * @param parameters those of the start-up message
   * @param wake called when what the session waits for has come. It must not call the session
   *     before it returns.
   */
  public static void open(
      Routing routing,
      String user,
      String database,
      String password,
      Map<String, String> parameters,
      Runnable wake,
      Reply<Router> reply) {
    // What differs from client to client stays out of the login, which they then share.
    Map<String, String> shared = new HashMap<>();
    Map<String, String> own = new HashMap<>();
    parameters.forEach(
        (anyCase, value) -> {
          String name = Comparisons.lower(anyCase);
          boolean isOwn = name.equals("application_name") || name.startsWith("tidemark.");
          (isOwn ? own : shared).put(name, value);
        });
    if (shared.containsKey("replication")) {
      reply.fail(new SqlException("28000", "connect to PostgreSQL itself for replication"));
      return;
    }
    routing.gateway.logIn(
        new PostgresLogin(user, database, password, Map.copyOf(shared)),
        routing.loop,
        wake,
        Reply.of(admission -> start(routing, admission, own, wake, reply), reply::fail));
  }

  private static void start(
      Routing routing,
      LoginShare admission,
      Map<String, String> own,
      Runnable wake,
      Reply<Router> reply) {
    Router router;
    try {
      router =
          new Router(routing, admission, SessionStatements.start(routing, admission, own), wake);
    } catch (SqlException refusal) {
      admission.leave();
      reply.fail(refusal);
      return;
    }
    reply.succeed(router);
  }
}
