package tidemark.pool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/**
 * Tries logins on PostgreSQL itself, which is the only way to check a password without the right to
 * read it. All sites share one attempt, and its outcome for a moment, unless the role changes.
 */
final class LoginChecks {
  private static final long SHARED_NANOS = 2 * Scheduler.SECONDS;
  private static final long FORGET_NANOS = 7_200 * Scheduler.SECONDS;
  private static final int MAX_RUNNING = 4;
  private static final int MAX_WAITING = 10_000;

  /**
   * @param server differs after a failover
   * @param mark where the watch on roles stood when it was tried
   */
  private record Passed(
      Profile profile,
      String server,
      long startedNanos,
      boolean neededPassword,
      long mark,
      Note.Watch watch,
      String verifier) {}

  private final Pool pool;
  private final RoleWatch roles;
  private final Map<PostgresLogin, Passed> passed = new HashMap<>();
  private final Map<PostgresLogin, List<Consumer<Note>>> askers = new HashMap<>();
  private final ArrayDeque<PostgresLogin> waiting = new ArrayDeque<>();
  private int running;

  LoginChecks(Pool pool, RoleWatch roles) {
    this.pool = pool;
    this.roles = roles;
    pool.scheduler.repeat(
        FORGET_NANOS, () -> passed.values().removeIf(each -> ageOf(each) > FORGET_NANOS));
  }

  /** Answers a stream that starts with a question about logins. */
  void answer(Note question, Consumer<Note> answer) {
    switch (question) {
      case Note.Check check -> roles.afterNextLook(() -> check(check.login(), answer));
      case Note.AskRoles ask -> answer.accept(new Note.Roles(roles.newsSince(ask.since())));
      default -> throw ByteReader.malformed();
    }
  }

  private void check(PostgresLogin login, Consumer<Note> answer) {
    Passed known = passed.get(login);
    if (known != null
        && known.profile.isMirrored()
        && ageOf(known) < SHARED_NANOS
        && roles.spares(login.user(), known.mark)) {
      answer.accept(admitted(known));
    } else if (askers.containsKey(login)) {
      askers.get(login).add(answer);
    } else if (waiting.size() >= MAX_WAITING) {
      answer.accept(
          Note.Refused.of(new SqlException(SqlState.OVERLOADED, "too many logins are waiting")));
    } else {
      askers.put(login, new ArrayList<>(List.of(answer)));
      // A flood of wrong passwords must not hold up those that are in use.
      if (known != null) {
        waiting.addFirst(login);
      } else {
        waiting.addLast(login);
      }
      startNext();
    }
  }

  private Note admitted(Passed check) {
    return new Note.Admitted(
        check.profile, ageOf(check), check.neededPassword, check.mark, check.watch, check.verifier);
  }

  private long ageOf(Passed check) {
    return pool.scheduler.nowNanos() - check.startedNanos;
  }

  private void startNext() {
    if (running < MAX_RUNNING && !waiting.isEmpty()) {
      running++;
      new Check(waiting.remove()).start();
    }
  }

  private final class Check implements Reply<ServerConnection>, ServerConnection.Listener {
    private final PostgresLogin login;
    private final long startedNanos = pool.scheduler.nowNanos();
    private final long mark = roles.mark();
    private Note.Watch watch;
    private String verifier = "";
    private boolean isAuthenticated;
    private boolean neededPassword;
    private boolean isOver;

    Check(PostgresLogin login) {
      this.login = login;
      watch = roles.watches(login.user()) ? Note.Watch.BY_NEWS : Note.Watch.BY_TRYING;
    }

    void start() {
      pool.dialler.dial(login, this::onAuthenticated, this);
    }

    private void onAuthenticated(Authentication exchange) {
      isAuthenticated = true;
      neededPassword = exchange.wasAskedForPassword();
      verifier = exchange.usedScram() ? roles.verifierOf(login.user()) : "";
      watch = exchange.sentPasswordInClear() ? Note.Watch.ROLE_ONLY : watch;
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
      pool.profiles.read(
          connection,
          Reply.of(
              profile -> {
                connection.leave(() -> {});
                admit(
                    new Passed(
                        profile, server, startedNanos, neededPassword, mark, watch, verifier));
              },
              error -> {
                connection.leave(() -> {});
                fail(error);
              }));
    }

    private void admit(Passed now) {
      // Each token is a login of its own, and only the newest is needed for long.
      Passed before =
          passed.remove(Objects.requireNonNullElse(pool.external.newestFor(login), login));
      passed.put(login, now);
      pool.external.onAccepted(login, now.watch == Note.Watch.ROLE_ONLY);
      if (before != null
          && !(before.profile.equals(now.profile) && before.server.equals(now.server))) {
        pool.retire(login);
      }
      pool.learn(now.profile);
      finish(admitted(now));
    }

    @Override
    public void fail(SqlException error) {
      Passed before = passed.get(login);
      if (error.state().equals(Pool.TOO_MANY_CONNECTIONS)) {
        pool.spareOne();
        // Our own connections may be what fills the role's limit. But PostgreSQL checks the right
        // to connect after the limit, so this proves nothing of a role that has changed.
        if (isAuthenticated && before != null && roles.spares(login.user(), before.mark)) {
          admit(
              new Passed(
                  before.profile,
                  before.server,
                  startedNanos,
                  neededPassword,
                  mark,
                  watch,
                  verifier));
          return;
        }
        if (isAuthenticated) {
          pool.retire(login);
        }
      }
      if (Note.Refused.of(error).endsLogin()) {
        passed.remove(login);
        pool.external.onRefused(login);
        // Connections that many tokens share outlast any one of those.
        if (isAuthenticated || !pool.external.has(login)) {
          pool.retire(login);
        }
        if (!isAuthenticated && error.state().equals("28000") && roles.mayLogIn(login.user())) {
          finish(new Note.Expired(Note.Refused.of(error), mark));
          return;
        }
      }
      String wanted = Authentication.wantsScram(error) ? roles.verifierOf(login.user()) : "";
      finish(
          Note.PasswordWanted.is(error) ? new Note.PasswordWanted(wanted) : Note.Refused.of(error));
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
        running--;
        Objects.requireNonNull(askers.remove(login)).forEach(asker -> asker.accept(answer));
        startNext();
      }
    }
  }
}
