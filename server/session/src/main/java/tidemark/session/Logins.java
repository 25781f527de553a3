package tidemark.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.TriggerRun;
import tidemark.session.base.Routing;
import tidemark.session.queries.Cause;
import tidemark.session.state.State;
import tidemark.session.text.OwnChange;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.uplink.LoginShare;
import tidemark.session.uplink.Recency;
import tidemark.sql.syntax.GivenToken;

/** Opens sessions in front of PostgreSQL. */
public final class Logins {
  private static final String NAME = "application_name";
  private static final long SLOW_NANOS = 20 * Scheduler.MILLIS;

  /** Refusals that are not taken for a trigger's. A second try could lock a directory's account. */
  private static final Pattern OF_SERVER = Pattern.compile("(08|28|3D|53|57)...");

  /**
   * What a text says of Tidemark's own settings.
   *
   * @param token the one in a comment, or 0
   * @param setsOurs whether a statement sets the token or the bound on staleness
   */
  public record InText(String sql, long token, boolean setsOurs) {
    public static InText of(String sql, Traits traits) {
      boolean setsOurs =
          traits.namesOurs && !OwnChange.in(new Text(sql, null), _ -> null).isEmpty();
      return new InText(sql, traits.givenToken, setsOurs);
    }
  }

  private final Routing routing;
  private final PostgresLogin asked;
  private final boolean isForQuery;
  private final boolean isRepeat;
  private final Demand demand;
  private long asOfNanos;
  private final Runnable wake;
  private final Reply<Router> reply;

  /**
   * What a session asks of the age of its login.
   *
   * @param asOfNanos its defaults must have every change that was confirmed before then
   * @param hasToken if so, a login trigger must have read all that the token covers
   */
  private record Demand(long cameNanos, long asOfNanos, boolean hasToken) {
    static Demand asOfNow(Routing routing, boolean hasToken) {
      long nowNanos = routing.nowNanos();
      return new Demand(nowNanos, nowNanos, hasToken);
    }
  }

  private Logins(
      Routing routing,
      PostgresLogin asked,
      boolean isForQuery,
      boolean isRepeat,
      Demand demand,
      Runnable wake,
      Reply<Router> reply) {
    this.demand = demand;
    asOfNanos = demand.asOfNanos;
    this.routing = routing;
    this.asked = asked;
    this.isForQuery = isForQuery;
    this.isRepeat = isRepeat;
    this.wake = wake;
    this.reply = reply;
  }

  /**
   * Logs in. Fails with {@link Note.PasswordWanted#error} if it lacks only that. The session keeps
   * its defaults for life, so they have to be those of this moment. It waits a round trip for them,
   * unless {@code tidemark.login_staleness} lets it begin provisionally.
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
            Demand.asOfNow(routing, /* hasToken= */ false),
            wake,
            reply)
        .logIn(/* showsName= */ false);
  }

  /**
   * The same for a single query, whose defaults may be as old as its rows.
   *
   * @param isRepeat whether the client's connection has logged in with this password before
   * @param inText what the query's own text hands in
   */
  public static void openForQuery(
      Routing routing,
      PostgresLogin asked,
      boolean isRepeat,
      InText inText,
      Runnable wake,
      Reply<Router> reply) {
    Demand demand = demandOf(routing, asked.parameters(), inText);
    new Logins(routing, asked, /* isForQuery= */ true, isRepeat, demand, wake, reply)
        .logIn(/* showsName= */ false);
  }

  private static Demand demandOf(Routing routing, Map<String, String> parameters, InText inText) {
    if (inText.setsOurs) {
      return Demand.asOfNow(routing, /* hasToken= */ true);
    }
    String bound = parameters.get(State.STALENESS);
    String token = parameters.get(State.TOKEN);
    try {
      State.Staleness staleness =
          bound == null ? State.Staleness.DEFAULT : State.Staleness.of(bound);
      long nowNanos = routing.nowNanos();
      long oldestNanos = nowNanos - staleness.limitNanos();
      long given = token == null ? 0 : GivenToken.parse(token);
      if (token != null) {
        oldestNanos = Math.max(oldestNanos, routing.catalogSinceNanos(given, token));
      }
      if (inText.token != 0) {
        oldestNanos = Math.max(oldestNanos, routing.catalogSinceNanos(inText.token, inText.sql));
      }
      return new Demand(nowNanos, oldestNanos, given != 0 || inText.token != 0);
    } catch (SqlException malformed) {
      // It is refused once its password has been checked.
      return Demand.asOfNow(routing, /* hasToken= */ false);
    }
  }

  /**
   * What differs from client to client stays out of the login, which they then share. But a login
   * trigger may go by the application's name, and a routine may reset to it, so then it is tried
   * again with that.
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
    routing.uplink.logIn(
        new PostgresLogin(asked.user(), asked.database(), asked.password(), Map.copyOf(shared)),
        isRepeat,
        isForQuery
            ? Recency.ofQuery(asOfNanos, demand.cameNanos)
            : new Recency(asOfNanos, profile -> graceNanos(own, profile)),
        routing.loop,
        wake,
        Reply.of(
            admission -> {
              if (own.containsKey(NAME) && admission.profile().needsNameAtLogin()) {
                admission.leave();
                logIn(/* showsName= */ true);
              } else if (isForQuery) {
                startQuery(admission, own, showsName);
              } else {
                admission.findOwnStart(
                    routing.loop,
                    Reply.of(
                        found -> startSession(admission, found, own),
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

  private static long graceNanos(Map<String, String> own, Profile profile) {
    String name = Profile.LOGIN_STALENESS;
    String value = own.getOrDefault(name, profile.own().defaults().getOrDefault(name, "0"));
    try {
      return State.Staleness.of(name, value).limitNanos();
    } catch (SqlException malformed) {
      // It is refused once its password has been checked.
      return 0;
    }
  }

  private void startSession(LoginShare admission, LoginShare.Start start, Map<String, String> own) {
    long waitedNanos = routing.nowNanos() - demand.cameNanos;
    if (admission.mayBeProvisional() && waitedNanos > SLOW_NANOS) {
      routing.slowLogins.increment();
    }
    Cause cause = admission.mayBeProvisional() ? Cause.LOGIN : Cause.STRICT_LOGIN;
    routing.tallies.onLogin(admission.isProvisional() ? Cause.SITE : cause, waitedNanos);
    LoginSettings settings = settingsOf(admission, start, own);
    if (settings != null) {
      Consumer<Router> share =
          router -> {
            router.passage.share(
                new TriggerRun(
                    Math.max(start.run().token(), router.state.settledTs), start.run().doings()));
            reply.succeed(router);
          };
      start(admission, settings, Reply.of(share, reply::fail));
    }
  }

  /** Only the profile can show that a query needs a later one. */
  private void startQuery(LoginShare admission, Map<String, String> own, boolean showsName) {
    LoginShare.Start start = admission.sharedStart();
    LoginSettings settings = settingsOf(admission, start, own);
    if (settings == null) {
      return;
    }
    long cameNanos = demand.cameNanos;
    boolean needsOwnRun =
        start.profile().hasLoginTriggers()
            && (demand.hasToken || admission.hasRoleJustWritten(cameNanos));
    long limitNanos = needsOwnRun ? 0 : settings.first.stalenessNanos();
    if (limitNanos < State.Staleness.DEFAULT.limitNanos() && cameNanos - limitNanos > asOfNanos) {
      asOfNanos = cameNanos - limitNanos;
      admission.leave();
      logIn(showsName);
    } else {
      start(admission, settings, reply);
    }
  }

  private void start(LoginShare admission, LoginSettings settings, Reply<Router> then) {
    if (settings.initial.settings.profile.pinsAtLogin()) {
      new Arrival(own -> new Router(routing, admission, settings, own), wake, then).start();
    } else {
      then.succeed(new Router(routing, admission, settings, wake));
    }
  }

  /** Null if it has refused the login. */
  private @Nullable LoginSettings settingsOf(
      LoginShare admission, LoginShare.Start start, Map<String, String> own) {
    try {
      LoginSettings settings = new LoginSettings(routing, start.profile(), own);
      settings.first.raiseToken(start.run().token());
      return settings;
    } catch (SqlException refusal) {
      refuse(admission, refusal);
      return null;
    }
  }

  private void refuse(LoginShare admission, SqlException refusal) {
    admission.leave();
    reply.fail(refusal);
  }
}
