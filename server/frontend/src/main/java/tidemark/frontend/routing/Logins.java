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
import tidemark.frontend.routing.state.State;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** Opens sessions in front of PostgreSQL. */
public final class Logins {
  private static final String NAME = "application_name";

  /** Refusals that are not taken for a trigger's. A second try could lock a directory's account. */
  private static final Pattern OF_SERVER = Pattern.compile("(08|28|3D|53|57)...");

  private final Routing routing;
  private final PostgresLogin asked;
  private final boolean isForQuery;
  private final boolean isRepeat;
  private final long asOfNanos;
  private final Runnable wake;
  private final Reply<Router> reply;

  private Logins(
      Routing routing,
      PostgresLogin asked,
      boolean isForQuery,
      boolean isRepeat,
      long asOfNanos,
      Runnable wake,
      Reply<Router> reply) {
    this.asOfNanos = asOfNanos;
    this.routing = routing;
    this.asked = asked;
    this.isForQuery = isForQuery;
    this.isRepeat = isRepeat;
    this.wake = wake;
    this.reply = reply;
  }

  /**
   * Logs in. Fails with {@link Note.PasswordWanted#error} if it lacks only that. The session keeps
   * its defaults for life, so they have to be those of this moment, which takes a round trip.
   *
   * @param asked with the parameters of the start-up message
   * @param wake called when what the session waits for has come. It must not call the session
   *     before it returns.
   */
  public static void open(
      Routing routing, PostgresLogin asked, Runnable wake, Reply<Router> reply) {
    new Logins(
            routing,
            asked,
            /* isForQuery= */ false,
            /* isRepeat= */ false,
            routing.nowNanos(),
            wake,
            reply)
        .logIn(/* showsName= */ false);
  }

  /**
   * The same for a single query, whose defaults may be as old as its rows.
   *
   * @param isRepeat whether the client's connection has logged in with this password before
   */
  public static void openForQuery(
      Routing routing, PostgresLogin asked, boolean isRepeat, Runnable wake, Reply<Router> reply) {
    long asOfNanos = oldestFor(routing, asked.parameters());
    new Logins(routing, asked, /* isForQuery= */ true, isRepeat, asOfNanos, wake, reply)
        .logIn(/* showsName= */ false);
  }

  private static long oldestFor(Routing routing, Map<String, String> parameters) {
    String bound = parameters.get(State.STALENESS);
    String token = parameters.get(State.TOKEN);
    try {
      State.Staleness staleness =
          bound == null ? State.Staleness.DEFAULT : State.Staleness.of(bound);
      long oldestNanos = routing.nowNanos() - staleness.limitNanos();
      return token == null ? oldestNanos : Math.max(oldestNanos, routing.catalogSinceNanos(token));
    } catch (SqlException malformed) {
      // It is refused once its password has been checked.
      return routing.nowNanos();
    }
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
        asOfNanos,
        routing.loop,
        wake,
        Reply.of(
            admission -> {
              if (own.containsKey(NAME) && admission.profile().hasLoginTriggers()) {
                admission.leave();
                logIn(/* showsName= */ true);
              } else if (isForQuery) {
                start(admission, admission.profile(), own);
              } else {
                admission.findOwnProfile(
                    routing.loop,
                    Reply.of(
                        profile -> start(admission, profile, own),
                        refusal -> refuse(admission, refusal)));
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

  private void start(LoginShare admission, Profile profile, Map<String, String> own) {
    Router router;
    try {
      router = new Router(routing, admission, SessionStatements.start(routing, profile, own), wake);
    } catch (SqlException refusal) {
      refuse(admission, refusal);
      return;
    }
    reply.succeed(router);
  }

  private void refuse(LoginShare admission, SqlException refusal) {
    admission.leave();
    reply.fail(refusal);
  }
}
