package tidemark.gateway.logins;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.TransactionEffects;
import tidemark.passthrough.wire.TriggerRun;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.passwords.Authentication;
import tidemark.pgclient.passwords.ConnectionLimit;
import tidemark.pgclient.session.FixedAtLogin;
import tidemark.pgclient.session.SessionSql;

/**
 * Tries logins on PostgreSQL itself, which is the only way to check a password without the right to
 * read it. All sites share one attempt, and its outcome for a moment, unless the role changes or
 * another service may have withdrawn the password.
 */
public final class LoginChecks {
  private static final long SHARED_NANOS = 2 * Scheduler.SECONDS;
  private static final long FORGET_NANOS = 7_200 * Scheduler.SECONDS;
  private static final int MAX_RUNNING = 4;
  private static final int MAX_WAITING = 10_000;
  private static final int MAX_WAITING_PASSWORD_CHARS = 32 << 20;

  /** Of one login, for tries of their own. */
  private static final int MAX_LONERS = 1_000;

  /** A later turn could end after its site has given up. */
  private static final long TURN_NANOS = 6 * Scheduler.SECONDS;

  /** By when the backend of a connection that the pool has given up has left. */
  private static final long ROOM_NANOS = 100 * Scheduler.MILLIS;

  /**
   * What a try has found on its connection.
   *
   * @param server differs after a failover
   */
  private record Start(Profile profile, FixedAtLogin fixedAtLogin, String server, TriggerRun run) {}

  /**
   * @param mark where the watch on roles stood when it was tried
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Passed(
      Start start,
      long startedNanos,
      boolean neededPassword,
      long mark,
      Note.Watch watch,
      String verifier,
      long role,
      byte[] ticket,
      boolean suitsAnyGateway) {}

  private record Loner(long dueNanos, Consumer<Note> answer) {}

  private final Pool pool;
  private final Profiles profiles;
  private final RoleWatch roles;
  private final Map<PostgresLogin, Passed> passed = new HashMap<>();
  private final Map<PostgresLogin, List<Consumer<Note>>> askers = new HashMap<>();
  private final ArrayDeque<PostgresLogin> waiting = new ArrayDeque<>();
  private final Map<PostgresLogin, Check> running = new HashMap<>();
  private final Map<PostgresLogin, ArrayDeque<Loner>> loners = new HashMap<>();
  private long passwordChars;
  private boolean mayResetName;

  public LoginChecks(Pool pool, Profiles profiles, RoleWatch roles) {
    this.pool = pool;
    this.profiles = profiles;
    this.roles = roles;
    pool.scheduler.repeat(
        FORGET_NANOS, () -> passed.values().removeIf(each -> ageOf(each) > FORGET_NANOS));
  }

  /** Answers a stream that starts with a question about logins. */
  public void answer(Note question, Consumer<Note> answer) {
    noticeResetsOfName();
    switch (question) {
      case Note.Check check -> roles.afterNextLook(() -> check(check.login(), answer));
      case Note.CheckAlone check -> checkAlone(check.login(), answer);
      case Note.AskRoles ask -> roles.tellNews(ask, news -> answer.accept(new Note.Roles(news)));
      default -> throw ByteReader.malformed();
    }
  }

  /** Sites remember profiles, which must tell of a routine that resets the application's name. */
  private void noticeResetsOfName() {
    boolean before = mayResetName;
    mayResetName = pool.watches.mirrored.graph().mayResetName();
    if (mayResetName && !before) {
      roles.doubtAll();
    }
  }

  /**
   * Finds out whether a {@link Note.Provisional} session would be let in as it is.
   *
   * @param otherwise takes the last word for its stream
   */
  public void confirm(Note.Open session, Runnable then, Consumer<Note> otherwise) {
    PostgresLogin login = session.login();
    Consumer<Note> judge =
        answer -> {
          switch (answer) {
            case Note.Admitted now when now.profile().startsWith(session.defaults()) -> then.run();
            case Note.Refused untried when !untried.endsLogin() ->
                otherwise.accept(Note.Refused.of(Pool.notSent(untried.reason().getMessage())));
            case Note.Refused refused ->
                otherwise.accept(new Note.Ended(Note.Provisional.refused(refused.reason())));
            default -> otherwise.accept(new Note.Ended(Note.Provisional.OUTDATED));
          }
        };
    roles.afterNextLook(
        () -> {
          Passed known = passed.get(login);
          if (known != null && isUnchanged(login, known.mark)) {
            judge.accept(admitted(known));
          } else {
            check(login, judge);
          }
        });
  }

  /** A login's tries follow each other, so those who share none take turns. */
  private void checkAlone(PostgresLogin login, Consumer<Note> answer) {
    ArrayDeque<Loner> line = loners.computeIfAbsent(login, _ -> new ArrayDeque<>());
    if (line.size() >= MAX_LONERS) {
      answer.accept(tooMany());
      return;
    }
    line.add(new Loner(pool.scheduler.nowNanos() + TURN_NANOS, answer));
    if (line.size() == 1) {
      checkFirstOf(line, login);
    }
  }

  private void checkFirstOf(ArrayDeque<Loner> line, PostgresLogin login) {
    Consumer<Note> advance =
        outcome -> {
          line.remove().answer.accept(outcome);
          while (!line.isEmpty() && pool.scheduler.nowNanos() - line.element().dueNanos > 0) {
            line.remove().answer.accept(tooMany());
          }
          if (line.isEmpty()) {
            loners.remove(login);
          } else {
            checkFirstOf(line, login);
          }
        };
    // Those who came during this try start the next, or the line could keep them waiting for good.
    check(login, outcome -> pool.scheduler.execute(() -> advance.accept(outcome)));
  }

  private static Note tooMany() {
    return Note.Refused.of(new SqlException(SqlState.OVERLOADED, "too many logins are waiting"));
  }

  private void check(PostgresLogin login, Consumer<Note> answer) {
    Passed known = passed.get(login);
    Check begun = running.get(login);
    if (known != null
        && !known.watch.mayExpire()
        && known.start.profile.isMirrored()
        && ageOf(known) < SHARED_NANOS
        && isUnchanged(login, known.mark)) {
      answer.accept(admitted(known));
    } else if (begun != null && (pool.external.has(login) || !isUnchanged(login, begun.mark))) {
      begun.latecomers.add(answer);
    } else if (askers.containsKey(login)) {
      askers.get(login).add(answer);
    } else if (waiting.size() >= MAX_WAITING
        || (known == null && passwordChars > MAX_WAITING_PASSWORD_CHARS)) {
      answer.accept(tooMany());
    } else {
      askers.put(login, new ArrayList<>(List.of(answer)));
      passwordChars += login.password().length();
      // A flood of wrong passwords must not hold up those that are in use.
      if (known != null) {
        waiting.addFirst(login);
      } else {
        waiting.addLast(login);
      }
      startNext();
    }
  }

  /** A login trigger may go by anything. */
  private boolean isUnchanged(PostgresLogin login, long since) {
    return roles.isCurrent()
        && roles.spares(login.user(), since)
        && !pool.watches.mirrored.graph().hasLoginTriggers();
  }

  private Note admitted(Passed check) {
    return new Note.Admitted(
        check.start.profile,
        check.start.run,
        ageOf(check),
        check.neededPassword,
        check.mark,
        check.watch,
        check.verifier,
        check.role,
        check.ticket,
        check.suitsAnyGateway);
  }

  private long ageOf(Passed check) {
    return pool.scheduler.nowNanos() - check.startedNanos;
  }

  private void startNext() {
    if (running.size() < MAX_RUNNING && !waiting.isEmpty()) {
      Check next = new Check(waiting.remove());
      running.put(next.login, next);
      next.start();
    }
  }

  private final class Check implements Reply<ServerConnection>, ServerConnection.Listener {
    private final PostgresLogin login;
    private final long startedNanos = pool.scheduler.nowNanos();
    private final long mark = roles.mark();
    private final boolean knowsRoles = roles.isCurrent();
    private final RoleReader.Standing standing;
    private final boolean isWatched;

    /** Those for whom it began too early. They share the next. */
    private final List<Consumer<Note>> latecomers = new ArrayList<>();

    private @Nullable Authentication exchange;
    private boolean hasMadeRoom;
    private boolean isOver;

    Check(PostgresLogin login) {
      this.login = login;
      standing = roles.standingOf(login.user());
      // The watch does not see who may connect to another database.
      isWatched = roles.watches(login.user()) && pool.isMirrored(login);
    }

    void start() {
      exchange = null;
      pool.dialler.dial(login, begun -> exchange = begun, this);
    }

    @Override
    public void succeed(ServerConnection connection) {
      connection.handOver(this);
      pool.scheduler.schedule(
          10 * Scheduler.SECONDS,
          () -> {
            if (!isOver) {
              connection.close(() -> {});
              onClosed();
            }
          });
      String server = String.valueOf(connection.channel.remoteAddress());
      Reply<Profile> read =
          Reply.of(
              profile -> {
                connection.leave(() -> {});
                onRead(connection, profile, server);
              },
              error -> {
                connection.leave(() -> {});
                fail(error);
              });
      profiles.read(connection, Reply.of(profile -> place(connection, profile, read), read::fail));
    }

    /** What a login trigger has done needs a token, even if the look has failed. */
    private void place(ServerConnection connection, Profile profile, Reply<Profile> then) {
      if (connection.loginPosition != 0 || !profile.hasLoginTriggers()) {
        then.succeed(profile);
        return;
      }
      connection.ask(
          SessionSql.POSITION,
          then,
          rows -> {
            connection.loginPosition = SessionSql.position(rows.getFirst().getFirst());
            pool.otherClusters.maybeTake(
                connection, connection.residue().server, () -> then.succeed(profile));
          });
    }

    private void onRead(ServerConnection connection, Profile profile, String address) {
      String server = connection.residue().server;
      FixedAtLogin fixedAtLogin = Objects.requireNonNull(connection.fixedAtLogin);

      Consumer<TriggerRun> admit = run -> admit(new Start(profile, fixedAtLogin, address, run));
      if (!profile.hasLoginTriggers() || !profile.isMirrored()) {
        admit.accept(TriggerRun.NONE);
      } else {
        TransactionEffects doings =
            new TransactionEffects(
                Profiles.consequencesOfLogin(pool.watches.mirrored.graph()).written(),
                List.of(),
                false);
        pool.tokens.await(
            server, connection.loginPosition, token -> admit.accept(new TriggerRun(token, doings)));
      }
    }

    private void admit(Start start) {
      Authentication how = Objects.requireNonNull(exchange);
      Note.Watch watch =
          how.sentPasswordInClear()
              ? (isWatched ? Note.Watch.ROLE_ONLY : Note.Watch.UNTIL_EXPIRY)
              : (isWatched ? Note.Watch.BY_NEWS : Note.Watch.BY_TRYING);
      String verifier = how.usedScram() ? roles.verifierOf(login.user()) : "";
      Passed now =
          new Passed(
              start,
              startedNanos,
              how.wasAskedForPassword(),
              mark,
              watch,
              verifier,
              standing.id(),
              watch.mayExpire() ? pool.tickets.issue(login) : new byte[0],
              start.profile.isMirrored()
                  && !start.profile.hasLoginTriggers()
                  && !watch.mayExpire()
                  && !standing.hasLimit());
      // Each token is a login of its own, and only the newest is needed for long.
      Passed before =
          passed.remove(Objects.requireNonNullElse(pool.external.newestFor(login), login));
      passed.put(login, now);
      pool.retirement.onAdmitted(login, start.fixedAtLogin, pool.external.knowsToken(login));
      pool.external.onAccepted(login, watch.mayExpire());
      if (before != null && !before.start.server.equals(start.server)) {
        pool.retirement.retire(login);
      } else if (before != null && !before.start.profile.startsAlike(start.profile)) {
        pool.retirement.renew(login, start.fixedAtLogin);
      }
      pool.quota.learn(start.profile);
      finish(admitted(now));
    }

    @Override
    public void fail(SqlException error) {
      if (exchange != null && exchange.hasMetTrigger && !error.state().startsWith("57")) {
        // All that ends open sessions is checked before a trigger runs.
        pool.retirement.renew(login, null);
        finish(noNewSessions(error));
      } else if (error.is(ConnectionLimit.TOO_MANY_CONNECTIONS)) {
        onFull(error);
      } else if (Note.PasswordWanted.is(error)) {
        finish(
            new Note.PasswordWanted(
                Authentication.wantsScram(error) ? roles.verifierOf(login.user()) : ""));
      } else if (Note.Refused.of(error).endsLogin()) {
        onRefused(error);
      } else {
        finish(Note.Refused.of(error));
      }
    }

    private void onFull(SqlException error) {
      Passed before = passed.get(login);
      boolean isKnown = hasPassed() && before != null && roles.spares(login.user(), before.mark);
      // No earlier try can stand for what a login trigger would do now.
      boolean isAsBefore = isKnown && !hasLoginTriggers(before);
      ConnectionLimit limit = exchange == null ? null : exchange.limitMet;
      boolean hasSpared =
          !hasMadeRoom
              && !(isAsBefore && limit != null)
              && (pool.retirement.spareOne(limit)
                  || (hasPassed() && !isKnown && pool.retirement.endPinUnder(limit)));
      if (hasPassed() ? hasSpared && !isAsBefore : !hasMadeRoom) {
        hasMadeRoom = true;
        pool.scheduler.schedule(ROOM_NANOS, this::start);
      } else if (!hasPassed()) {
        finish(Note.Refused.of(error));
      } else if (before != null && isAsBefore) {
        // Our own connections may be what fills the role's limit.
        admit(before.start);
      } else if (isKnown) {
        finish(noNewSessions(error));
      } else {
        // PostgreSQL checks the right to connect after the limit, so only the catalog can tell.
        pool.retirement.retire(login);
        finish(
            pool.isMirrored(login) && hasRight() ? noNewSessions(error) : Note.Refused.of(error));
      }
    }

    private boolean hasLoginTriggers(@Nullable Passed before) {
      return (before != null && before.start.profile.hasLoginTriggers())
          || (pool.isMirrored(login) && pool.watches.mirrored.graph().hasLoginTriggers());
    }

    private void onRefused(SqlException error) {
      boolean hasExpired = exchange != null && exchange.hasExpired(error);
      passed.remove(login);
      pool.external.onRefused(login);
      // Connections that many tokens share outlast any one of those.
      if (hasPassed() || !pool.external.has(login)) {
        pool.retirement.retire(login);
      }
      if (hasExpired && !knowsRoles) {
        finish(Note.Refused.of(new SqlException("57P03", error.getMessage())));
      } else {
        finish(hasExpired && hasRight() ? noNewSessions(error) : Note.Refused.of(error));
      }
    }

    private boolean hasPassed() {
      return exchange != null && exchange.hasPassed;
    }

    private boolean hasRight() {
      return standing.mayLogInTo(login.database());
    }

    private Note noNewSessions(SqlException error) {
      Note.Refused refusal = Note.Refused.of(error);
      boolean hasExpired = refusal.endsLogin() && !Objects.requireNonNull(exchange).hasMetTrigger;
      return new Note.NoNewSessions(refusal, hasExpired, mark, standing.id());
    }

    @Override
    public void onMessage(FramedMessage message) {}

    @Override
    public void onClosed() {
      fail(new SqlException("57P03", "PostgreSQL closed the connection"));
    }

    private void finish(Note answer) {
      if (!isOver) {
        isOver = true;
        running.remove(login);
        passwordChars -= login.password().length();
        Objects.requireNonNull(askers.remove(login)).forEach(asker -> asker.accept(answer));
        startNext();
        if (!latecomers.isEmpty()) {
          check(login, next -> latecomers.forEach(asker -> asker.accept(next)));
        }
      }
    }
  }
}
