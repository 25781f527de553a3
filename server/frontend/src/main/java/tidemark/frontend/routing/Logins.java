package tidemark.frontend.routing;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.core.Comparisons;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.frontend.gateway.LoginShare;
import tidemark.frontend.routing.local.SessionStatements;
import tidemark.frontend.routing.state.Routing;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** Opens sessions in front of PostgreSQL. */
public final class Logins {
  private static final String NAME = "application_name";

  /** Refusals that are not taken for a trigger's. A second try could lock a directory's account. */
  private static final Pattern OF_SERVER = Pattern.compile("(08|28|3D|53|57)...");

  private final Routing routing;
  private final PostgresLogin asked;
  private final boolean isRepeat;
  private final Runnable wake;
  private final Reply<Router> reply;

  private Logins(
      Routing routing, PostgresLogin asked, boolean isRepeat, Runnable wake, Reply<Router> reply) {
    this.routing = routing;
    this.asked = asked;
    this.isRepeat = isRepeat;
    this.wake = wake;
    this.reply = reply;
  }

  /**
   * Logs in. Fails with {@link Note.PasswordWanted#error} if it lacks only that.
   *
   * @param asked with the parameters of the start-up message
   * @param isRepeat whether the client's connection has logged in with this password before
   * @param wake called when what the session waits for has come. It must not call the session
   *     before it returns.
   */
  public static void open(
      Routing routing, PostgresLogin asked, boolean isRepeat, Runnable wake, Reply<Router> reply) {
    new Logins(routing, asked, isRepeat, wake, reply).logIn(/* showsName= */ false);
  }

  /**
   * What differs from client to client stays out of the login, which they then share. But a login
   * trigger may go by the application's name, so where there is one it is tried again with that.
   */
  private void logIn(boolean showsName) {
    Map<String, String> shared = new HashMap<>();
    Map<String, String> own = new HashMap<>();
    asked
        .parameters()
        .forEach(
            (anyCase, value) -> {
              String name = Comparisons.lower(anyCase);
              boolean isOwn = (name.equals(NAME) && !showsName) || name.startsWith("tidemark.");
              (isOwn ? own : shared).put(name, value);
            });
    if (shared.containsKey("replication")) {
      reply.fail(new SqlException("28000", "connect to PostgreSQL itself for replication"));
      return;
    }
    routing.gateway.logIn(
        new PostgresLogin(asked.user(), asked.database(), asked.password(), Map.copyOf(shared)),
        isRepeat,
        routing.loop,
        wake,
        Reply.of(
            admission -> {
              if (own.containsKey(NAME)
                  && admission.profile().settings().containsKey(Profile.HAS_LOGIN_TRIGGERS)) {
                admission.leave();
                logIn(/* showsName= */ true);
              } else {
                start(admission, own);
              }
            },
            refusal -> {
              if (own.containsKey(NAME) && !OF_SERVER.matcher(refusal.state()).matches()) {
                logIn(/* showsName= */ true);
              } else {
                reply.fail(refusal);
              }
            }));
  }

  private void start(LoginShare admission, Map<String, String> own) {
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
