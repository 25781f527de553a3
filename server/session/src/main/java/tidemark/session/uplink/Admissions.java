package tidemark.session.uplink;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.RoleNews;
import tidemark.passthrough.wire.TriggerRun;

/**
 * The logins that PostgreSQL is known to have accepted in the last few seconds, so that only the
 * first is tried there. Home's news of roles keeps them good, and has one tried again when its role
 * changes. A client that needs later news than the last waits for home to look. A password that
 * another service may check is tried for each new client. Those for which the news cannot vouch are
 * tried again every few seconds.
 *
 * <p>A login that nothing has confirmed for ten seconds has <b>lapsed</b>. Its sessions stay open,
 * but get no rows and no connection until it is confirmed again. They end if PostgreSQL refuses it,
 * or if it is in doubt and PostgreSQL keeps failing its tries.
 */
final class Admissions {
  private static final long GOOD_NANOS = 9 * Scheduler.SECONDS;
  private static final long LAPSE_NANOS = 10 * Scheduler.SECONDS;
  private static final long DOUBT_NANOS = 5 * Scheduler.SECONDS;
  private static final long URGENT_NANOS = 500 * Scheduler.MILLIS;
  private static final long RECHECK_NANOS = 4 * Scheduler.SECONDS;
  private static final long LATE_NEWS_NANOS = 6 * Scheduler.SECONDS;
  private static final long LOOK_NANOS = 4_500 * Scheduler.MILLIS;
  private static final long QUERY_NANOS = 4_500 * Scheduler.MILLIS;
  private static final long TICK_NANOS = 400 * Scheduler.MILLIS;

  private static final long UNUSED_NANOS = 600 * Scheduler.SECONDS;

  /** In case an extension decides who gets in. */
  private static final long VOUCH_NANOS = 3_600 * Scheduler.SECONDS;

  private static final int MAX_UNUSED = 10_000;

  /** Further unused logins are forgotten rather than tried again. */
  private static final int MAX_UNUSED_TRIED = 64;

  /**
   * What the last word on a login has been. These are its moves:
   *
   * <pre>
   * any                    to  TRUSTED       PostgreSQL takes it, if only for its open sessions
   * TRUSTED                to  OUT_OF_REACH  home cannot try it, until the next answer
   * TRUSTED, OUT_OF_REACH  to  DOUBTED       the news names its role
   * any                    to  FAILING       PostgreSQL fails a try; for want of room, only if in doubt
   * FAILING                to  DOUBTED       home cannot try it
   * </pre>
   */
  private enum Standing {
    TRUSTED,
    /** Home knows of no change. */
    OUT_OF_REACH,
    DOUBTED,
    /** Its sessions end if this lasts. */
    FAILING;

    boolean isInDoubt() {
      return this == DOUBTED || this == FAILING;
    }
  }

  private record Asked(long untilNanos, long triedNanos, String verifier) {
    Asked and(Asked other) {
      Asked newer = other.triedNanos >= triedNanos ? other : this;
      return new Asked(Math.max(untilNanos, other.untilNanos), newer.triedNanos, newer.verifier);
    }
  }

  /** It is told once. */
  private static final class Waiter {
    final long sinceNanos;
    final boolean isRepeat;
    final Recency recency;
    final Runnable onEnd;
    @Nullable Reply<LoginShare> reply;

    Waiter(
        long sinceNanos,
        boolean isRepeat,
        Recency recency,
        Runnable onEnd,
        Reply<LoginShare> reply) {
      this.sinceNanos = sinceNanos;
      this.isRepeat = isRepeat;
      this.recency = recency;
      this.onEnd = onEnd;
      this.reply = reply;
    }

    void tell(Consumer<Reply<LoginShare>> outcome) {
      Reply<LoginShare> untold = reply;
      reply = null;
      if (untold != null) {
        outcome.accept(untold);
      }
    }
  }

  private final Uplink uplink;
  private final Scheduler scheduler;

  /** The least recently used first. */
  private final SequencedMap<PostgresLogin, Known> logins = new LinkedHashMap<>();

  /** The roles that PostgreSQL has lately asked for their passwords. Any thread may read it. */
  private final Map<Role, Asked> passwordsSeen = new ConcurrentHashMap<>();

  private final RoleLookups roleLookups;
  private int newsAwaited;

  Admissions(Uplink uplink) {
    this.uplink = uplink;
    scheduler = uplink.scheduler;
    roleLookups = new RoleLookups(uplink);
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  void logIn(
      PostgresLogin login,
      boolean isRepeat,
      Recency recency,
      Runnable onEnd,
      Reply<LoginShare> reply) {
    if (login.password().isEmpty() && passwordsSeen.containsKey(roleOf(login))) {
      reply.fail(Note.PasswordWanted.error());
      return;
    }
    Known known = use(login);
    Waiter waiter = new Waiter(known.usedNanos, isRepeat, recency, onEnd, reply);
    if (known.admitsUnasked() && !known.needsNewTry(waiter, known.asOfNanos())) {
      known.admitOnceSeen(waiter);
    } else {
      known.tryFor(waiter);
    }
  }

  private Known use(PostgresLogin login) {
    Known known = Objects.requireNonNullElseGet(logins.get(login), () -> new Known(login));
    logins.putLast(login, known);
    known.usedNanos = scheduler.nowNanos();
    return known;
  }

  /**
   * Home reads the roles again before it answers. The reply is empty if SCRAM no longer applies.
   */
  void fetchVerifier(Role role, Reply<String> reply) {
    new Question(
            uplink,
            answer -> {
              switch (answer) {
                case Note.PasswordWanted wanted -> reply.succeed(wanted.verifier());
                case Note.Refused refused -> reply.fail(refused.reason());
                case Note.Lost _ -> reply.fail(homeIsSilent());
                default -> reply.succeed("");
              }
            })
        .ask(new Note.Check(new PostgresLogin(role.user(), role.database(), "", Map.of())));
  }

  private static SqlException homeIsSilent() {
    return new SqlException("57P03", "the login cannot be checked: home does not answer");
  }

  /** A try goes on without it, so the next query may find the login known. */
  private void keepQuerysDeadline(Waiter waiter) {
    OptionalLong cameNanos = waiter.recency.queryCameNanos();
    if (cameNanos.isPresent()) {
      String why = "the login was not checked in time: home or PostgreSQL is slow or silent";
      scheduler.schedule(
          Math.max(0, cameNanos.getAsLong() + QUERY_NANOS - scheduler.nowNanos()),
          () -> waiter.tell(reply -> reply.fail(new SqlException("57P03", why))));
    }
  }

  /** Takes a login as accepted for the next ten minutes, without asking. */
  void assume(PostgresLogin login, Profile profile) {
    Known known = new Known(login);
    known.profile = profile;
    known.usedNanos = scheduler.nowNanos();
    known.acceptedNanos = known.usedNanos + UNUSED_NANOS;
    known.confirmedNanos = known.acceptedNanos;
    known.seenNanos = known.acceptedNanos;
    logins.put(login, known);
  }

  String verifierOf(Role role) {
    Asked asked = passwordsSeen.get(role);
    return asked == null ? "" : asked.verifier;
  }

  private static Role roleOf(PostgresLogin login) {
    return new Role(login.user(), login.database());
  }

  private void tick() {
    long nowNanos = scheduler.nowNanos();
    passwordsSeen.values().removeIf(asked -> nowNanos > asked.untilNanos);
    int unused = 0;
    for (Known known : List.copyOf(logins.reversed().values())) {
      if (!known.sessions.isEmpty() || !known.waiters.isEmpty()) {
        known.usedNanos = nowNanos;
      } else if (known.isOnlyForItsSessions()
          || ++unused > MAX_UNUSED
          || nowNanos - known.usedNanos > UNUSED_NANOS) {
        logins.remove(known.login);
        continue;
      }
      if (known.isDue() && uplink.tunnel.isReachable()) {
        if (known.usedNanos == nowNanos || unused <= MAX_UNUSED_TRIED) {
          known.check();
        } else {
          logins.remove(known.login);
        }
      }
    }
    askForNews();
    uplink.sharedTokens.keep(
        logins.keySet().stream().map(Admissions::roleOf).collect(Collectors.toSet()));
  }

  private void askForNews() {
    List<Known> asked =
        logins.values().stream()
            .filter(it -> it.profile != null && !it.standing.isInDoubt())
            .toList();
    if (asked.isEmpty() || newsAwaited > 1 || !uplink.tunnel.isReachable()) {
      return;
    }
    newsAwaited++;
    long askedNanos = scheduler.nowNanos();
    long[] marks = asked.stream().mapToLong(it -> it.mark).toArray();
    new Question(
            uplink,
            answer -> {
              newsAwaited--;
              for (int i = 0; i < marks.length && answer instanceof Note.Roles roles; i++) {
                // One that has been tried since may be ahead of this news.
                if (asked.get(i).triedNanos < askedNanos) {
                  asked.get(i).hear(roles.news(), marks[i], askedNanos);
                }
              }
            })
        .ask(new Note.AskRoles(Arrays.stream(marks).min().orElseThrow(), /* awaitsLook= */ false));
  }

  final class Known {
    final PostgresLogin login;
    volatile @Nullable Profile profile;
    volatile TriggerRun run = TriggerRun.NONE;

    volatile byte[] ticket = {};
    boolean suitsAnyGateway;

    /** Whether a login trigger has set something that it had not set in the try before. */
    volatile boolean presetVaries;

    final Set<LoginShare> sessions = ConcurrentHashMap.newKeySet();
    final Occupancy occupancy = new Occupancy();
    private final List<Waiter> waiters = new ArrayList<>();
    private long acceptedNanos;
    private long usedNanos;

    /** As of when the role is known to be unchanged. */
    private volatile long confirmedNanos;

    /** As of when its defaults are known, which news shows even where it cannot vouch. */
    private long seenNanos;

    private volatile Standing standing = Standing.TRUSTED;

    /** Whether a session has found it lapsed since the last try. */
    private volatile boolean isAwaited;

    private long failingSinceNanos;

    /** When the last try began that PostgreSQL took. */
    private long passedNanos;

    private long role;
    private boolean takesNewSessions = true;

    /** When home last answered a check. */
    private long triedNanos;

    private long mark;
    private volatile Note.Watch watch = Note.Watch.BY_TRYING;
    private boolean neededPassword;
    private String verifier = "";

    private boolean isBeingChecked;

    private Known(PostgresLogin login) {
      this.login = login;
    }

    void leave(LoginShare session) {
      scheduler.execute(() -> sessions.remove(session));
    }

    /** Any thread may ask. The answer is one session's, and changes nothing here. */
    void tryAlone(Executor loop, Reply<LoginShare.Start> reply) {
      Consumer<Note> tell =
          answer -> {
            switch (answer) {
              case Note.Admitted admitted ->
                  reply.succeed(new LoginShare.Start(admitted.profile(), admitted.run()));
              case Note.Refused refused -> reply.fail(refused.reason());
              case Note.NoNewSessions barred -> reply.fail(barred.refusal().reason());
              case Note.PasswordWanted _ -> reply.fail(Note.PasswordWanted.error());
              default -> reply.fail(homeIsSilent());
            }
          };
      scheduler.execute(
          () ->
              new Question(uplink, answer -> loop.execute(() -> tell.accept(answer)))
                  .ask(new Note.CheckAlone(login)));
    }

    /** Any thread may ask. */
    boolean hasLapsed(long nowNanos) {
      boolean hasLapsed = nowNanos - confirmedNanos > LAPSE_NANOS;
      if (hasLapsed) {
        isAwaited = true;
      }
      return hasLapsed;
    }

    /** If home cannot reach PostgreSQL, the pool's own error says so best. */
    boolean mayBorrow() {
      return !hasLapsed(scheduler.nowNanos()) || standing == Standing.OUT_OF_REACH;
    }

    private long ageNanos() {
      return scheduler.nowNanos() - acceptedNanos;
    }

    private boolean admitsUnasked() {
      Profile known = profile;
      return known != null
          && known.isMirrored()
          && takesNewSessions
          && !standing.isInDoubt()
          && ageNanos() < GOOD_NANOS;
    }

    /** News of roles says nothing of what a login trigger would do now. */
    private long asOfNanos() {
      return Objects.requireNonNull(profile).hasLoginTriggers() ? passedNanos : confirmedNanos;
    }

    /** Whether its token may have been withdrawn, or its defaults changed, since some time. */
    private boolean needsNewTry(Waiter waiter, long asOfNanos) {
      return waiter.sinceNanos > asOfNanos
          && ((watch.mayExpire() && !waiter.isRepeat)
              || (Objects.requireNonNull(profile).hasLoginTriggers()
                  && waiter.recency.asOfNanos() > asOfNanos)
              || uplink.sharedTokens.loginsAlteredNanos() > asOfNanos);
    }

    private boolean isDue() {
      long nowNanos = scheduler.nowNanos();
      if (isAwaited || (standing == Standing.FAILING && !sessions.isEmpty())) {
        return nowNanos - triedNanos > URGENT_NANOS;
      }
      long unconfirmedNanos = nowNanos - confirmedNanos;
      if (watch.needsTries() && unconfirmedNanos < LAPSE_NANOS) {
        // Counted from the last try's start, so that slow ones do not let it lapse.
        return unconfirmedNanos > RECHECK_NANOS && nowNanos - triedNanos > 2 * URGENT_NANOS;
      }
      if (standing.isInDoubt() || unconfirmedNanos > LATE_NEWS_NANOS) {
        return nowNanos - triedNanos > RECHECK_NANOS;
      }
      return watch == Note.Watch.BY_NEWS && nowNanos - triedNanos > VOUCH_NANOS;
    }

    /** A try in the background could keep a database other than the mirrored from being dropped. */
    private boolean isOnlyForItsSessions() {
      Profile known = profile;
      return (known != null && !known.isMirrored())
          || (watch == Note.Watch.UNTIL_EXPIRY && isDue())
          || (watch.mayExpire() && (!takesNewSessions || ageNanos() >= GOOD_NANOS));
    }

    private void hear(RoleNews news, long since, long askedNanos) {
      if (standing.isInDoubt() || !this.equals(logins.get(login))) {
        return;
      }
      if (news.spares(login.user(), since)) {
        mark = news.mark();
        seenNanos = Math.max(seenNanos, askedNanos - news.ageNanos());
        if (!watch.needsTries()) {
          confirm(askedNanos - news.ageNanos());
        }
      } else if (news.mark() != since) {
        standing = Standing.DOUBTED;
        passwordsSeen.remove(roleOf(login));
        if (!sessions.isEmpty()) {
          check();
        }
      }
    }

    private void confirm(long asOfNanos) {
      confirmedNanos = Math.max(confirmedNanos, asOfNanos);
      isAwaited = false;
      if (watch != Note.Watch.ROLE_ONLY) {
        acceptedNanos = confirmedNanos;
      }
      if (neededPassword && Objects.requireNonNull(profile).isMirrored()) {
        Asked asked = new Asked(confirmedNanos + GOOD_NANOS, triedNanos, verifier);
        passwordsSeen.merge(roleOf(login), asked, Asked::and);
      }
    }

    private void check() {
      if (!isBeingChecked) {
        isBeingChecked = true;
        long askedNanos = scheduler.nowNanos();
        new Question(uplink, answer -> onChecked(answer, askedNanos)).ask(new Note.Check(login));
      }
    }

    private void onChecked(Note answer, long askedNanos) {
      isBeingChecked = false;
      isAwaited = false;
      standing = standing == Standing.OUT_OF_REACH ? Standing.TRUSTED : standing;
      triedNanos = scheduler.nowNanos();
      switch (answer) {
        case Note.Admitted admitted -> accept(admitted, askedNanos);
        case Note.PasswordWanted wanted -> {
          Asked asked = new Asked(triedNanos + Scheduler.SECONDS, triedNanos, wanted.verifier());
          passwordsSeen.merge(roleOf(login), asked, Asked::and);
          refuse(Note.PasswordWanted.error(), true);
        }
        case Note.NoNewSessions barred -> keepOpenSessions(barred, askedNanos);
        case Note.Refused refused -> onRefused(refused);
        default -> refuse(homeIsSilent(), false);
      }
    }

    private void keepOpenSessions(Note.NoNewSessions answer, long askedNanos) {
      boolean hasExpired = answer.hasExpired();
      boolean isOver = (hasExpired && !watch.mayExpire()) || isOfAnotherRole(answer.role());
      watch = hasExpired ? Note.Watch.ROLE_ONLY : watch;
      mark = answer.mark();
      takesNewSessions = false;
      standing = Standing.TRUSTED;
      confirmedNanos = askedNanos;
      refuse(answer.refusal().reason(), isOver);
    }

    private void onRefused(Note.Refused refused) {
      String state = refused.reason().state();
      boolean wasTried = !state.startsWith("57") && !state.equals(SqlState.OVERLOADED);
      // A full server says nothing of the login, either way.
      if (wasTried && (standing.isInDoubt() || !state.equals("53300"))) {
        failingSinceNanos = standing == Standing.FAILING ? failingSinceNanos : triedNanos;
        standing = Standing.FAILING;
      } else if (standing.isInDoubt()) {
        standing = Standing.DOUBTED;
      } else if (state.startsWith("57")) {
        standing = Standing.OUT_OF_REACH;
      }
      boolean isHopeless =
          standing == Standing.FAILING && triedNanos - failingSinceNanos >= DOUBT_NANOS;
      refuse(refused.reason(), refused.endsLogin() || isHopeless);
    }

    /** Whether its role has been dropped or renamed, and another has taken the name. */
    private boolean isOfAnotherRole(long found) {
      return role != 0 && found != 0 && role != found;
    }

    /** PostgreSQL itself holds only one password for a role, so two at once are a service's. */
    private boolean hasRivalBefore(long nanos) {
      return passedNanos != 0
          && logins.values().stream()
              .anyMatch(
                  other ->
                      other.passedNanos > passedNanos
                          && other.passedNanos < nanos
                          && roleOf(other.login).equals(roleOf(login))
                          && !other.login.password().equals(login.password()));
    }

    private void tryFor(Waiter waiter) {
      keepQuerysDeadline(waiter);
      waiters.add(waiter);
      check();
    }

    private void admitOnceSeen(Waiter waiter) {
      long unseenNanos = waiter.recency.asOfNanos() - seenNanos;
      Profile known = Objects.requireNonNull(profile);
      if (unseenNanos <= 0) {
        admit(waiter);
      } else if (mayBeProvisional()
          && unseenNanos <= waiter.recency.graceNanos().applyAsLong(known)) {
        waiter.tell(reply -> reply.succeed(admitProvisionally(waiter, known)));
      } else {
        askForLook(waiter);
      }
    }

    /** News says nothing of what a trigger would do, or of a password that a service checks. */
    boolean mayBeProvisional() {
      Profile known = Objects.requireNonNull(profile);
      return known.isMirrored() && !known.hasLoginTriggers() && !watch.mayExpire();
    }

    /** An exact login goes on beside the session, and its outcome decides whether that lasts. */
    private LoginShare admitProvisionally(Waiter waiter, Profile given) {
      LoginShare session = newSession(waiter);
      session.beginProvisionally(seenNanos);
      Reply<LoginShare> judge =
          Reply.of(
              exact -> {
                sessions.remove(exact);
                Profile found = exact.profile();
                if (found.startsWith(given.defaults()) && found.own().equals(given.own())) {
                  session.confirm();
                } else {
                  session.endIfProvisional(Note.Provisional.OUTDATED);
                }
              },
              refusal -> session.endIfProvisional(Note.Provisional.refused(refusal)));
      Recency exactly = Recency.exact(waiter.recency.asOfNanos());
      askForLook(new Waiter(waiter.sinceNanos, waiter.isRepeat, exactly, () -> {}, judge));
      return session;
    }

    /** A look costs PostgreSQL far less than a try, and all logins share it. */
    private void askForLook(Waiter waiter) {
      long since = mark;
      keepQuerysDeadline(waiter);
      scheduler.schedule(LOOK_NANOS, () -> waiter.tell(reply -> reply.fail(homeIsSilent())));
      roleLookups.await(
          since,
          (news, askedNanos) -> {
            if (news != null
                && news.spares(login.user(), since)
                && this.equals(logins.get(login))) {
              seenNanos = Math.max(seenNanos, askedNanos);
              admit(waiter);
            } else {
              use(login).tryFor(waiter);
            }
          });
    }

    private void admit(Waiter waiter) {
      waiter.tell(reply -> reply.succeed(newSession(waiter)));
    }

    private LoginShare newSession(Waiter waiter) {
      SharedToken shared = uplink.sharedTokens.of(roleOf(login));
      LoginShare session =
          new LoginShare(this, shared, uplink.throttle, waiter.onEnd, scheduler.nowNanos());
      sessions.add(session);
      return session;
    }

    int nextRoute() {
      return uplink.tunnel.nextRoute();
    }

    private void accept(Note.Admitted answer, long askedNanos) {
      if (isOfAnotherRole(answer.role())) {
        // A later session may have come for the new role, which takes this login too.
        SqlException reason = new SqlException("28000", "another role has taken its role's name");
        sessions.stream()
            .filter(session -> session.admittedNanos < confirmedNanos)
            .forEach(session -> session.end(reason));
      }
      long asOfNanos = askedNanos - answer.ageNanos();
      boolean isOfService = answer.watch() == Note.Watch.UNTIL_EXPIRY && hasRivalBefore(asOfNanos);
      watch = isOfService ? Note.Watch.ROLE_ONLY : answer.watch();
      passedNanos = asOfNanos;
      role = answer.role() == 0 ? role : answer.role();
      mark = answer.mark();
      neededPassword = answer.neededPassword();
      verifier = answer.verifier();
      ticket = answer.ticket();
      suitsAnyGateway = answer.suitsAnyGateway();
      run = answer.run();
      takesNewSessions = true;
      standing = Standing.TRUSTED;
      Profile before = profile;
      Map<String, String> preset = answer.profile().preset();
      Map<String, String> own = answer.profile().own().preset();
      presetVaries =
          !(preset.isEmpty() && own.isEmpty())
              && (before == null
                  || !preset.equals(before.preset())
                  || !own.equals(before.own().preset()));
      if (!answer.profile().equals(before)) {
        profile = answer.profile();
      }
      passwordsSeen.remove(roleOf(login));
      acceptedNanos = asOfNanos;
      confirm(asOfNanos);
      // Home shares an earlier try only if a later look has found its role unchanged.
      seenNanos = Math.max(seenNanos, askedNanos);
      List<Waiter> all = List.copyOf(waiters);
      waiters.clear();
      for (Waiter waiter : all) {
        if (needsNewTry(waiter, askedNanos)) {
          waiters.add(waiter);
        } else {
          admitOnceSeen(waiter);
        }
      }
      if (!waiters.isEmpty()) {
        check();
      }
    }

    private void refuse(SqlException reason, boolean endsLogin) {
      waiters.forEach(waiter -> waiter.tell(reply -> reply.fail(reason)));
      waiters.clear();
      if (endsLogin || profile == null) {
        logins.remove(login, this);
        sessions.forEach(session -> session.end(reason));
      }
    }
  }
}
