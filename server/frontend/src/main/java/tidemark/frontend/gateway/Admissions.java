package tidemark.frontend.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.Splitter;

/**
 * The logins that PostgreSQL has accepted in the last few seconds. They are tried again in the
 * background, so that only the first crosses to home and a changed password still acts in time.
 */
final class Admissions {
  private static final long GOOD_NANOS = 9 * Scheduler.SECONDS;
  private static final long RECHECK_NANOS = 4 * Scheduler.SECONDS;
  private static final long TICK_NANOS = 500 * Scheduler.MILLIS;
  private static final long PATIENCE_NANOS = 4 * Scheduler.SECONDS;
  private static final long UNUSED_NANOS = 600 * Scheduler.SECONDS;
  private static final int MAX_UNUSED = 64;
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  private record Role(String user, String database) {}

  private record Waiter(Runnable onEnd, Reply<LoginShare> reply) {}

  private final Gateway gateway;
  private final Scheduler scheduler;

  /** The least recently used first. */
  private final SequencedMap<PostgresLogin, Known> logins = new LinkedHashMap<>();

  /** When PostgreSQL last asked each role for its password. */
  private final Map<Role, Long> passwordsSeen = new HashMap<>();

  /** For each role that has a login here, or has just written. */
  private final Map<Role, SharedToken> sharedTokens = new HashMap<>();

  Admissions(Gateway gateway) {
    this.gateway = gateway;
    scheduler = gateway.scheduler;
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  void logIn(PostgresLogin login, Runnable onEnd, Reply<LoginShare> reply) {
    if (login.password().isEmpty() && passwordsSeen.containsKey(roleOf(login))) {
      reply.fail(Note.PasswordWanted.error());
      return;
    }
    Known known = Objects.requireNonNullElseGet(logins.get(login), () -> new Known(login));
    logins.putLast(login, known);
    known.usedNanos = scheduler.nowNanos();
    known.waiters.add(new Waiter(onEnd, reply));
    if (known.profile != null && known.ageNanos() < GOOD_NANOS) {
      known.admitWaiters();
    } else {
      known.check();
    }
  }

  private static Role roleOf(PostgresLogin login) {
    return new Role(login.user(), login.database());
  }

  private void tick() {
    long nowNanos = scheduler.nowNanos();
    passwordsSeen.values().removeIf(seenNanos -> nowNanos - seenNanos > GOOD_NANOS);
    int unused = 0;
    for (Known known : List.copyOf(logins.reversed().values())) {
      if (!known.sessions.isEmpty() || !known.waiters.isEmpty()) {
        known.usedNanos = nowNanos;
      } else if (++unused > MAX_UNUSED || nowNanos - known.usedNanos > UNUSED_NANOS) {
        logins.remove(known.login);
        continue;
      }
      if (known.ageNanos() > RECHECK_NANOS && gateway.tunnel.isReachable()) {
        known.check();
      }
    }
    Set<Role> roles = logins.keySet().stream().map(Admissions::roleOf).collect(Collectors.toSet());
    sharedTokens
        .entrySet()
        .removeIf(
            shared ->
                !roles.contains(shared.getKey())
                    && shared.getValue().forTables(null, System.nanoTime()) == 0);
  }

  final class Known {
    final PostgresLogin login;
    volatile @Nullable Profile profile;
    volatile @Nullable SqlException refusal;
    private final Set<LoginShare> sessions = new HashSet<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private long acceptedNanos;
    private long usedNanos;
    private boolean isBeingChecked;

    private Known(PostgresLogin login) {
      this.login = login;
    }

    void leave(LoginShare session) {
      scheduler.execute(() -> sessions.remove(session));
    }

    private long ageNanos() {
      return scheduler.nowNanos() - acceptedNanos;
    }

    private void check() {
      if (!isBeingChecked) {
        isBeingChecked = true;
        new Check(this).start();
      }
    }

    private void admitWaiters() {
      SharedToken shared = sharedTokens.computeIfAbsent(roleOf(login), _ -> new SharedToken());
      for (Waiter waiter : waiters) {
        LoginShare admission = new LoginShare(this, shared, waiter.onEnd);
        sessions.add(admission);
        waiter.reply.succeed(admission);
      }
      waiters.clear();
    }

    private void accept(Note.Admitted answer, long askedNanos) {
      acceptedNanos = askedNanos - answer.ageNanos();
      if (!answer.profile().equals(profile)) {
        profile = answer.profile();
      }
      admitWaiters();
      if (!answer.profile().isMirrored()) {
        // A check in the background would keep that database from being dropped.
        logins.remove(login, this);
      } else if (answer.neededPassword()) {
        passwordsSeen.put(roleOf(login), scheduler.nowNanos());
      } else {
        passwordsSeen.remove(roleOf(login));
      }
    }

    private void refuse(SqlException reason, boolean endsLogin) {
      waiters.forEach(waiter -> waiter.reply.fail(reason));
      waiters.clear();
      if (endsLogin || profile == null) {
        logins.remove(login, this);
        refusal = reason;
        sessions.forEach(session -> session.onEnd.run());
      }
    }
  }

  private final class Check implements Pipe.Listener {
    private final Known known;
    private final long askedNanos = scheduler.nowNanos();
    private final Splitter answer = new Splitter("", MAX_ANSWER_BYTES);
    private @Nullable Pipe pipe;

    Check(Known known) {
      this.known = known;
    }

    void start() {
      pipe = gateway.open(scheduler, PATIENCE_NANOS, this);
      pipe.write(new Note.Check(known.login).message().bytes());
    }

    @Override
    public void onBytes(byte[] bytes) {
      answer.add(bytes);
      try {
        FramedMessage message = answer.next();
        if (message != null) {
          heed(Note.read(message));
        }
      } catch (SqlException malformed) {
        onEnd(true);
      }
    }

    private void heed(Note note) {
      finish();
      switch (note) {
        case Note.Admitted admitted -> known.accept(admitted, askedNanos);
        case Note.PasswordWanted _ -> known.refuse(Note.PasswordWanted.error(), true);
        case Note.Refused refused -> known.refuse(refused.reason(), refused.endsLogin());
        default -> throw ByteReader.malformed();
      }
    }

    @Override
    public void onEnd(boolean wasOpen) {
      finish();
      known.refuse(
          new SqlException("57P03", "the login cannot be checked: home does not answer"), false);
    }

    private void finish() {
      known.isBeingChecked = false;
      Objects.requireNonNull(pipe).close();
    }
  }
}
