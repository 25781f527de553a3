package tidemark.gateway.lending;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.gateway.catalog.CatalogWatch;
import tidemark.gateway.catalog.CatalogWatches;
import tidemark.gateway.connection.Dialler;
import tidemark.gateway.connection.GatewayThread;
import tidemark.gateway.connection.ServerConnection;
import tidemark.gateway.effects.Statements;
import tidemark.gateway.passwords.Authentication;
import tidemark.gateway.passwords.ConnectionLimit;
import tidemark.gateway.passwords.ExternalLogins;
import tidemark.gateway.passwords.Tickets;
import tidemark.gateway.session.FixedAtLogin;
import tidemark.gateway.session.Residue;
import tidemark.gateway.session.SessionState;
import tidemark.gateway.tokens.SealRequests;
import tidemark.gateway.tokens.Timeline;
import tidemark.gateway.tokens.Tokens;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.admin.Restores;
import tidemark.postgres.connect.Positions;
import tidemark.postgres.connect.PostgresUrl;

/** Lends a bounded number of connections, in the order that its {@link WaitQueue} decides. */
public final class Pool {

  public static final String LOCKED_OUT = "too many others are waiting for a lock that it may need";

  private static final Logger LOG = LoggerFactory.getLogger(Pool.class);
  private static final long TICK_NANOS = 50 * Scheduler.MILLIS;
  private static final long MAX_IDLE_NANOS = 60 * Scheduler.SECONDS;

  /** A private connection may have something that its session would lose with it. */
  private static final long MAX_PRIVATE_IDLE_NANOS = 3_600 * Scheduler.SECONDS;

  private static final long LONG_LOAN_NANOS = Scheduler.SECONDS;

  private static final int MAX_WAITING = 50_000;
  private static final long MAX_WAITING_BYTES = 128 << 20;
  private static final int MAX_DIALLING = 8;

  /** A connection that is being made, for one who has waited since then. */
  private record Call(WaitQueue.Line line, long sinceNanos) {}

  /** A session that wants a connection. */
  public interface Borrower extends WaitQueue.Waiter {
    Note.Open opening();

    SessionState state();

    long waitingBytes();

    /** Moves it to the line of the {@link WaitQueue#HURRIED}, if it can be. */
    boolean tryToHurry();

    /** Moves it to the line that {@link #topicOf} now gives, unless it is hurried. */
    void changeLine();

    void onLent(ServerConnection connection);

    void refuse(SqlException reason);
  }

  public final GatewayThread scheduler;
  public final RandomGenerator random;
  public final Dialler dialler;
  public final Timeline timeline;
  public final Positions positions;
  public final Tokens tokens;
  public final CatalogWatches watches;
  public final ExternalLogins external = new ExternalLogins();
  public final Tickets tickets;
  public final Allowance allowance;
  public final Reservations reservations;
  public final SealRequests seals;

  public final LastValues lastValues = new LastValues(this);
  public final Statements statements = new Statements();
  public final WaitQueue<Borrower> queue;
  private final LockWaits lockWaits;
  private final Rebuffs rebuffs;
  private final ReadLimit readLimit;

  private final String database;
  private final Map<Borrower, Call> dialling = new HashMap<>();
  private final Map<ServerConnection, WaitQueue.Line> lent = new LinkedHashMap<>();

  private final Pins pinned = new Pins();

  /** Those that wait for a look at the catalog, on their way to a borrower. */
  private final Set<ServerConnection> vetted = new HashSet<>();

  /** The longest idle first. */
  private final SequencedSet<ServerConnection> idle = new LinkedHashSet<>();

  private final LongAdder loans;
  private final LongAdder shed;
  public final LongAdder longWaits;
  private final LongAdder endedPins;

  /** Connections in any state, from dialling to closing. */
  private int count;

  /** By role, when a statement of a writer's last ended, if that was lately. */
  private final Map<String, Long> progress = new HashMap<>();

  private long progressNanos;

  private long nextComplaintNanos;

  private boolean willServe;

  /** Whether some role may lack the right to call it, which hurrying a statement takes. */
  public boolean guardsSetConfig;

  public Pool(
      GatewayThread scheduler,
      Dialler dialler,
      Tickets tickets,
      Timeline timeline,
      Offsets offsets,
      Allowance allowance,
      ReadLimit readLimit,
      DelayProbe probe,
      PostgresUrl url,
      PoolSettings settings,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.dialler = dialler;
    this.tickets = tickets;
    this.timeline = timeline;
    positions = new Positions(url);
    tokens = new Tokens(scheduler, timeline, offsets, positions::padTo);
    this.readLimit = readLimit;
    database = url.database();
    random = url.machine().random();
    this.allowance = allowance;
    reservations = new Reservations(allowance::size);
    seals = new SealRequests(scheduler, timeline);
    rebuffs = new Rebuffs(scheduler::nowNanos);
    progressNanos = scheduler.nowNanos() - WaitQueue.MAX_WAIT_NANOS;
    watches = new CatalogWatches(scheduler, url, settings.stateless(), this::complain);

    lockWaits = new LockWaits(probe::findLockWaits, allowance::size, scheduler::nowNanos);
    queue = new WaitQueue<>(scheduler, readLimit, allowance::size, this::held, allowance::besides);
    metrics.gauge(
        "tidemark_pool_read_limit",
        "Reads that PostgreSQL has room to run at once",
        readLimit::reads);
    String name = "tidemark_pool_connections";
    metrics.gauge(name, "Connections to PostgreSQL for clients", lent::size, "state", "lent");
    metrics.gauge(name, "Connections to PostgreSQL for clients", idle::size, "state", "idle");
    metrics.gauge(
        "tidemark_pool_pinned", "Lent connections that hold a session's state", pinned::size);
    metrics.gauge(
        "tidemark_pool_lock_waits", "Lent connections that wait for a lock", lockWaits::count);
    metrics.gauge("tidemark_pool_size", "This node's share of the connections", allowance::size);
    metrics.gauge("tidemark_pool_waiting", "Sessions that wait for a connection", queue::size);
    loans = metrics.counter("tidemark_pool_loans_total", "Times that a session took a connection");
    shed = metrics.counter("tidemark_pool_shed_total", "Sessions that waited for one in vain");
    longWaits =
        metrics.counter(
            "tidemark_pool_long_waits_total", "Writes that went on waiting their turn after 3.5 s");
    endedPins =
        metrics.counter(
            "tidemark_pool_pins_ended_total", "Pinned sessions that were ended to make room");
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  public CatalogWatch watchOf(ServerConnection connection) {
    return watches.of(connection.login.database());
  }

  public boolean isMirrored(PostgresLogin login) {
    return login.database().equals(database);
  }

  /** No catalog has the timestamp of a position that cannot be placed. */
  public long timestampOf(ServerConnection connection, long position) {
    long ts = tokens.exactly(connection.residue().server, position);
    return ts == 0 ? Long.MAX_VALUE : ts;
  }

  public void borrow(Borrower borrower) {
    if (queue.size() >= MAX_WAITING) {
      shed(borrower);
    } else {
      borrower.state().deadlineNanos = deadlineOf(borrower);
      queue.add(borrower, scheduler.nowNanos());
      heedLocks(borrower);
      serveSoon();
    }
  }

  /** A wait of under a tick is the pool's own doing, and fails nobody. */
  private long deadlineOf(Borrower borrower) {
    Note.Open opening = borrower.opening();
    return opening.timeoutNanos() > 0 && opening.settings().equals(borrower.state().settings)
        ? (scheduler.nowNanos() + Math.max(opening.timeoutNanos(), TICK_NANOS)) | 1
        : 0;
  }

  /** Those who may be held back for their logins get lines of their own. */
  public int topicOf(FirstMessages firstMessages, PostgresLogin login) {
    return firstMessages.topic(statements, watches.mirrored.graph())
        + (isMirrored(login) ? 0 : login.database().hashCode())
        + (external.has(login) || rebuffs.remembers(ConnectionLimit.ofRole(login))
            ? login.user().hashCode()
            : 0);
  }

  private void heedLocks(Borrower borrower) {
    LockWaits.Verdict verdict =
        lockWaits.judge(borrower.topic(), borrower.opening().readers() == Note.Readers.CROWDED);
    if (verdict == LockWaits.Verdict.REFUSE
        || (verdict == LockWaits.Verdict.HURRY
            && (borrower.topic() == WaitQueue.HURRIED
                || guardsSetConfig
                || !borrower.tryToHurry()))) {
      shed(borrower, LOCKED_OUT);
    }
  }

  /** Gives the topic of that process's loan. It uses no core, so it leaves its place to a read. */
  private @Nullable Integer onLockWait(int pid) {
    for (Map.Entry<ServerConnection, WaitQueue.Line> loan : lent.entrySet()) {
      if (loan.getKey().pid() == pid) {
        keep(loan.getKey());
        return loan.getValue().topic();
      }
    }
    return null;
  }

  public void withdraw(Borrower borrower) {
    queue.remove(borrower);
    Call call = dialling.remove(borrower);
    end(call == null ? null : call.line);
  }

  private WaitQueue.Line start(WaitQueue.Line line) {
    queue.onStart(line);
    return line;
  }

  private void end(WaitQueue.@Nullable Line line) {
    if (line != null) {
      queue.onEnd(line);
    }
  }

  /**
   * Ends a loan, and keeps the connection for the next.
   *
   * @param usedSequences whether the session may come back to ask for {@code lastval()}
   */
  public void giveBack(ServerConnection connection, boolean usedSequences) {
    endLoan(connection);
    connection.releasedNanos = scheduler.nowNanos();
    if (usedSequences) {
      reservations.maybeReserve(connection);
    }
    if (connection.isRetired) {
      lastValues.saveAndLeave(connection, this::onGone);
      return;
    }
    if (connection.residue == null
        || !"0".equals(connection.residue.valueOf("idle_session_timeout"))) {
      // A message that has no answer stops that clock, which the site keeps for its sessions.
      connection.sendNow(FramedMessage.FLUSH);
    }
    idle.add(connection);
    connection.handOver(new Idle(connection));
    connection.resume();
    serveSoon();
  }

  /** The connection stays with its session between groups, and so is no longer a mere read's. */
  public void keep(ServerConnection connection) {
    WaitQueue.Line line = lent.get(connection);
    if (line != null && !line.isLasting()) {
      end(lent.put(connection, start(line.kept())));
      serveSoon();
    }
  }

  /** PostgreSQL has answered a group on a lent connection. */
  public void onProgress(ServerConnection connection) {
    WaitQueue.Line line = lent.get(connection);
    // A pinned one comes no nearer to being free.
    if (line != null && line.need() == Note.Need.WRITE && !pinned.contains(connection)) {
      progressNanos = scheduler.nowNanos();
      progress.put(connection.login.user(), progressNanos);
    }
  }

  /** What is to be expected of the connections for which a borrower waits. */
  public WaitQueue.Outlook outlookOf(Borrower borrower) {
    if (rebuffs.outage() != null) {
      return WaitQueue.Outlook.NO_PRIMARY;
    }
    boolean isMoving =
        lockWaits.moves(borrower.topic())
            || (holdsBack(borrower)
                ? !lockWaits.holdsBack(borrower.topic())
                    && progress.containsKey(borrower.opening().login().user())
                : scheduler.nowNanos() - progressNanos < WaitQueue.MAX_WAIT_NANOS);
    return isMoving ? WaitQueue.Outlook.MOVING : WaitQueue.Outlook.STUCK;
  }

  /** It stays between transactions too. */
  public void pin(ServerConnection connection, Pins.Holder holder) {
    keep(connection);
    connection.releasedNanos = scheduler.nowNanos();
    pinned.add(connection, holder);
  }

  /** Ends a pinned session if a borrower has waited long for the room that such ones take. */
  private void maybeMakeRoom(Borrower borrower) {
    PostgresLogin login = borrower.opening().login();
    ConnectionLimit limit = rebuffs.limitOn(login);
    boolean lacksRoom =
        queue.isCrowdedOut(borrower) || (!canDialFor(login) && spareFor(login) == null);
    // The room that an ended session leaves is of no use until a connection can be made in it.
    if (!lacksRoom
        || rebuffs.outage() != null
        || allowance.mayGrow()
        || dialling.size() >= MAX_DIALLING
        || lockWaits.holdsBack(borrower.topic())
        || (limit == null && holdsBack(borrower))) {
      return;
    }
    Predicate<PostgresLogin> isRival = each -> limit == null || limit.counts(each);
    long pins = pinned.count(each -> isRival.test(each.login));
    long shared = connectedLogins().filter(isRival).count() - pins;
    long beyondSize = limit == null && mayDial() ? allowance.besides((int) pins) : 0;
    if (Pins.isDue(scheduler.nowNanos() - queue.sinceNanos(borrower), pins - beyondSize, shared)) {
      endPinUnder(limit);
    }
  }

  /** Ends a pinned session to make room under a limit, or in the server if that is null. */
  public boolean endPinUnder(@Nullable ConnectionLimit limit) {
    if (!pinned.endLongestIdle(each -> limit == null || limit.counts(each.login))) {
      return false;
    }
    endedPins.increment();
    complain(
        "Ending idle sessions that are pinned by code which home cannot read, since others need"
            + " their connections. `tidemark postgres check` lists the routines, for --stateless");
    return true;
  }

  /** Whether a borrower needs a connection that is lent, whatever room the pool has. */
  public boolean holdsBack(Borrower borrower) {
    PostgresLogin login = borrower.opening().login();
    return lockWaits.holdsBack(borrower.topic())
        || (!isMirrored(login) && haveOthersTheirShare())
        || (external.newestFor(login) == null && mayYetGetOne(login) && freeFor(borrower) == null)
        || (rebuffs.limitOn(login) != null && spareFor(login) == null && freeFor(borrower) == null);
  }

  /** For a login whose tokens have all expired. Others may keep theirs for good. */
  private boolean mayYetGetOne(PostgresLogin login) {
    long nowNanos = scheduler.nowNanos();
    Stream<PostgresLogin> soonFree =
        Stream.concat(
            dialling.keySet().stream().map(each -> each.opening().login()),
            connections().stream()
                .filter(
                    each ->
                        idle.contains(each)
                            ? each.reservedNanos > nowNanos
                            : !pinned.contains(each))
                .map(each -> each.login));
    return external.expectsToken(login, nowNanos)
        || soonFree.anyMatch(each -> external.areAlike(each, login));
  }

  /** Other databases leave half of the pool to the mirrored one. */
  private boolean haveOthersTheirShare() {
    long pins = pinned.count(each -> !isMirrored(each.login));
    return busyLogins().filter(login -> !isMirrored(login)).count()
        >= allowance.besides((int) pins) + Math.max(1L, allowance.size() / 2);
  }

  private Stream<PostgresLogin> busyLogins() {
    return Stream.concat(
        lent.keySet().stream().map(each -> each.login),
        dialling.keySet().stream().map(each -> each.opening().login()));
  }

  private Stream<PostgresLogin> connectedLogins() {
    return Stream.concat(busyLogins(), idle.stream().map(each -> each.login));
  }

  private long countAlike(PostgresLogin login) {
    return connectedLogins().filter(each -> external.areAlike(each, login)).count();
  }

  private boolean hasRoom() {
    return count < allowance.size() + beyondSize();
  }

  private int held() {
    return pinned.size() + lockWaits.count();
  }

  private int beyondSize() {
    return allowance.besides(held());
  }

  /** Ends a connection that has something of a session's, and with it that session's locks. */
  public void discard(ServerConnection connection, boolean mayBeRunning) {
    endLoan(connection);
    if (!mayBeRunning) {
      connection.leave(() -> onDiscarded(connection));
      return;
    }
    // It gets no cancel request, for the reason that Residue gives.
    connection.close(() -> onDiscarded(connection));
  }

  private void onDiscarded(ServerConnection connection) {
    if (pinned.onGone(connection)) {
      rebuffs.onRoomMadeBy(connection.login);
    }
    onGone();
  }

  /** Has a login's connections closed as soon as they are free. */
  public void retire(PostgresLogin login) {
    Predicate<ServerConnection> isAlike = it -> external.areAlike(it.login, login);
    connections().stream().filter(isAlike).forEach(this::retire);
  }

  /**
   * The same, but for those that its open sessions could not get again.
   *
   * @param newest that of its new connections; null if PostgreSQL makes none
   */
  public void renew(PostgresLogin login, @Nullable FixedAtLogin newest) {
    for (ServerConnection each : connections()) {
      if (external.areAlike(each.login, login)) {
        each.isIrreplaceable =
            each.fixedAtLogin != null && (newest == null || !newest.canReplace(each.fixedAtLogin));
        if (!each.isIrreplaceable) {
          retire(each);
        }
      }
    }
  }

  /** For one whom no new connection suits. Gives false if none is idle that does. */
  public boolean lendOlder(Borrower borrower) {
    ServerConnection older = freeFor(borrower, /* mayDial= */ false);
    if (older != null) {
      older.isIrreplaceable = true;
      lendIdle(older, borrower);
    }
    return older != null;
  }

  private void retire(ServerConnection connection) {
    connection.isRetired = true;
    if (idle.contains(connection)) {
      closeIdle(connection);
    }
  }

  /** Keeps from new sessions all that was planned or compiled under these roles' old rights. */
  public void onRolesAltered(Set<String> roles) {
    for (ServerConnection each : connections()) {
      Residue residue = each.residue;
      if (residue != null && (roles.contains(each.login.user()) || residue.mayBeOfSuperuser())) {
        residue.outdate();
        each.statements.doubtShared();
        // Its session may yet ask for currval().
        residue.isPrivate |= residue.hasSequences();
        if (!residue.isPrivate) {
          retire(each);
        }
      }
    }
  }

  private List<ServerConnection> connections() {
    return Stream.of(lent.keySet(), vetted, idle).flatMap(Set::stream).toList();
  }

  /** Whether pinned sessions have all of its share, though the other gateways have their own. */
  public boolean isTiedUp() {
    return !allowance.isAlone() && WaitQueue.fills(pinned.size() - beyondSize(), allowance.size());
  }

  public boolean hasConnections() {
    return count > 0;
  }

  /** Gives up an idle connection if it has one, for something that had no room. */
  public boolean spareOne(@Nullable ConnectionLimit limit) {
    Optional<ServerConnection> spare = idleUnder(limit).findFirst();
    spare.ifPresent(this::closeIdle);
    return spare.isPresent();
  }

  /** Those that count against a limit, or against the server's own if it is null. */
  private Stream<ServerConnection> idleUnder(@Nullable ConnectionLimit limit) {
    return idle.stream().filter(each -> limit == null || limit.counts(each.login));
  }

  /** Whether anything would be lost if it stopped now, other than what pins idle sessions. */
  public boolean isBusy() {
    return lent.size() > pinned.size() || queue.size() > 0 || !dialling.isEmpty();
  }

  /** Ends every connection, which tells the sessions that have one. */
  public void closeAll() {
    List.copyOf(lent.keySet())
        .forEach(
            connection -> {
              var _ = connection.channel.close();
            });
    List.copyOf(idle).forEach(this::closeIdle);
  }

  public void complain(String problem) {
    if (scheduler.nowNanos() >= nextComplaintNanos) {
      nextComplaintNanos = scheduler.nowNanos() + 10 * Scheduler.SECONDS;
      LOG.warn("{}", problem);
    }
  }

  private void endLoan(ServerConnection connection) {
    pinned.remove(connection);
    end(lent.remove(connection));
  }

  private void closeIdle(ServerConnection connection) {
    idle.remove(connection);
    lastValues.saveAndLeave(connection, this::onGone);
  }

  private void onGone() {
    count--;
    serveSoon();
  }

  /** A pass may search the whole queue, so all that happens in one turn of the loop shares one. */
  private void serveSoon() {
    if (!willServe) {
      willServe = true;
      scheduler.execute(this::serve);
    }
  }

  private void serve() {
    willServe = false;
    for (Borrower next; (next = queue.next()) != null; ) {
      ServerConnection free = freeFor(next);
      if (free != null) {
        lendIdle(free, next);
      } else if (external.newestFor(next.opening().login()) == null) {
        next.refuse(new SqlException("28000", "the session's password has expired: connect again"));
      } else if (canDialFor(next.opening().login())) {
        count++;
        dial(next, Runnable::run);
      } else if (!serveOutOfTurn(true)
          && !(queue.hasWaitedLong(next) && replaceOneFor(next))
          && !serveOutOfTurn(false)
          && !replaceOneFor(next)) {
        return;
      }
    }
  }

  /**
   * With more logins than connections, each loan that needs no new one saves PostgreSQL a start.
   *
   * @param onlyEarlier whether to serve only those who were waiting when a connection of theirs was
   *     made. They go before it is replaced, and they are too few to starve anyone.
   */
  private boolean serveOutOfTurn(boolean onlyEarlier) {
    if (idle.isEmpty()) {
      return false;
    }
    Map<String, Long> madeNanos = new HashMap<>();
    Set<@Nullable Long> owners = new HashSet<>();
    for (ServerConnection each : idle) {
      if (each.isPrivate()) {
        owners.add(each.residue().session);
      } else {
        madeNanos.merge(each.login.user(), each.madeNanos, Math::max);
      }
    }
    Borrower lucky =
        queue.any(
            (each, sinceNanos) -> {
              Long made = madeNanos.get(each.opening().login().user());
              boolean mayHaveOne =
                  (made != null && (!onlyEarlier || sinceNanos < made))
                      || (!onlyEarlier && owners.contains(each.state().session));
              return mayHaveOne && freeFor(each) != null;
            });
    if (lucky != null) {
      lendIdle(Objects.requireNonNull(freeFor(lucky)), lucky);
    }
    return lucky != null;
  }

  private void lendIdle(ServerConnection connection, Borrower borrower) {
    idle.remove(connection);
    Residue residue = connection.residue;
    if (residue != null
        && residue.hasFixedTypes()
        && !connection.isLastOf(borrower.state().session)) {
      dial(borrower, replace -> vet(connection, borrower, replace));
    } else {
      queue.remove(borrower);
      lend(connection, borrower);
    }
  }

  /** A migration may have altered a type that its routines have compiled. */
  private void vet(ServerConnection connection, Borrower borrower, Runnable replace) {
    vetted.add(connection);
    watchOf(connection)
        .look(
            look -> {
              vetted.remove(connection);
              if (look == null
                  || !connection.isOpen()
                  || connection.isRetired
                  || connection.residue().hasOwnRoutines(look.graph())) {
                lastValues.saveAndLeave(connection, replace);
              } else {
                onReady(connection, borrower);
              }
            });
  }

  private boolean canDial() {
    return hasRoom() && dialling.size() < MAX_DIALLING && mayDial();
  }

  private boolean canDialFor(PostgresLogin login) {
    return canDial() && external.newestFor(login) != null && rebuffs.limitOn(login) == null;
  }

  private boolean mayDial() {
    return rebuffs.isDialDue() && (rebuffs.outage() == null || dialling.isEmpty());
  }

  /** The session's last connection, or else the one that is least likely to be missed. */
  private @Nullable ServerConnection freeFor(Borrower borrower) {
    return freeFor(borrower, /* mayDial= */ true);
  }

  private @Nullable ServerConnection freeFor(Borrower borrower, boolean mayDial) {
    if (borrower.state().isArriving) {
      return null; // The login triggers have to run after it has come.
    }
    Note.Open opening = borrower.opening();
    long session = borrower.state().session;
    ServerConnection best = null;
    int bestFit = -1;
    for (ServerConnection each : idle) {
      if ((!each.isPrivate() || each.isLastOf(session))
          && (each.residue == null || !borrower.state().needsNewConnection)
          && external.areAlike(each.login, opening.login())
          && (each.isLastOf(session) || each.suits(borrower.state()))) {
        if (each.isLastOf(session) && !each.residue().isBetterLeftBy(borrower.state())) {
          return each;
        }
        int fit = each.residue == null ? 0 : each.residue.fitFor(borrower.state());
        boolean isMissed = isMissed(each);
        fit =
            fit < 0 || (isMissed && mayDial && !each.isIrreplaceable && canDialFor(opening.login()))
                ? -1
                : isMissed ? 0 : fit + 1;
        if (fit > bestFit && each.reservedNanos <= scheduler.nowNanos()) {
          best = each;
          bestFit = fit;
        }
      }
    }
    return best;
  }

  /** Whether its session would lose currval() with it, which nothing can restore. */
  private static boolean isMissed(ServerConnection connection) {
    return connection.residue != null && connection.residue.hasSequences();
  }

  /** Closes a connection that is of no use to a borrower, and says if it dials in its place. */
  private boolean replaceOneFor(Borrower borrower) {
    ServerConnection spare =
        dialling.size() >= MAX_DIALLING ? null : spareFor(borrower.opening().login());
    if (spare != null && mayDial()) {
      idle.remove(spare);
      dial(borrower, replace -> lastValues.saveAndLeave(spare, replace));
      return true;
    }
    // PostgreSQL is full. One connection at a time is given up, for the next try.
    if (spare != null && count == idle.size() + lent.size()) {
      closeIdle(spare);
    }
    return false;
  }

  private @Nullable ServerConnection spareFor(PostgresLogin login) {
    return idleUnder(rebuffs.limitOn(login))
        .filter(each -> each.reservedNanos <= scheduler.nowNanos())
        .min(
            Comparator.comparing(
                each -> each.isPrivate() || each.isIrreplaceable || external.has(each.login)))
        .orElse(null);
  }

  /** Whether a borrower may have a connection of a login that is like its own. */
  public boolean mayShare(Borrower borrower, PostgresLogin login) {
    Note.Open opening = borrower.opening();
    return login.equals(opening.login()) || tickets.wasTaken(opening.login(), opening.ticket());
  }

  private void lend(ServerConnection connection, Borrower borrower) {
    if (!mayShare(borrower, connection.login)) {
      giveBack(connection, false);
      borrower.refuse(
          new SqlException(
              "28000", "home cannot tell that PostgreSQL took the password: connect again"));
      return;
    }
    lent.put(connection, start(WaitQueue.Line.of(borrower)));
    connection.lentNanos = scheduler.nowNanos();
    queue.onServed(borrower.need());
    loans.increment();
    if (connection.residue != null) {
      connection.residue.expectRoutines(watchOf(connection).graph());
    }
    if (borrower.need() != Note.Need.WRITE && readLimit.pauseNanos() > 0) {
      scheduler.schedule(readLimit.pauseNanos(), this::serveSoon);
    }
    borrower.onLent(connection);
  }

  /**
   * @param whenThereIsRoom runs its task once the new connection will not be one too many
   */
  private void dial(Borrower borrower, Consumer<Runnable> whenThereIsRoom) {
    Call call = new Call(start(WaitQueue.Line.of(borrower)), queue.sinceNanos(borrower));
    queue.remove(borrower);
    dialling.put(borrower, call);
    scheduler.schedule(
        WaitQueue.MAX_WAIT_NANOS,
        () -> {
          if (call.equals(dialling.get(borrower))) {
            borrower.refuse(notSent("PostgreSQL is slow to take a connection"));
          }
        });
    whenThereIsRoom.accept(() -> connect(borrower));
  }

  private void connect(Borrower borrower) {
    PostgresLogin own = borrower.opening().login();
    PostgresLogin login = Objects.requireNonNullElse(external.newestFor(own), own);
    List<Authentication> exchanges = new ArrayList<>(1);
    dialler.dialWith(
        login,
        borrower.state().startsWith,
        exchanges::add,
        Reply.of(
            connection -> {
              rebuffs.onPrimaryAnswered();
              onReady(connection, borrower);
            },
            error -> {
              if (!exchanges.isEmpty() && exchanges.getLast().hasExpired(error)) {
                external.onExpired(login, scheduler.nowNanos());
              }
              ConnectionLimit limit = exchanges.isEmpty() ? null : exchanges.getLast().limitMet;
              if (error.state().startsWith("57")) {
                onNoPrimary(borrower, error);
                return;
              }
              rebuffs.onPrimaryAnswered();
              if (limit != null && (limit.isOfRole() || !isMirrored(login))) {
                // To the pool, the mirrored database is as good as the whole server.

                onLimitMet(borrower, limit, error);
              } else {
                onDialFailed(borrower, login, error);
              }
            }));
  }

  private void onReady(ServerConnection connection, Borrower borrower) {
    if (stopsDialling(borrower)) {
      lend(connection, borrower);
      serveSoon();
    } else {
      giveBack(connection, false);
    }
  }

  private long sinceNanos(Borrower caller) {
    Call call = dialling.get(caller);
    return call == null ? 0 : call.sinceNanos;
  }

  private boolean stopsDialling(Borrower borrower) {
    boolean isWaiting = dialling.containsKey(borrower);
    withdraw(borrower);
    return isWaiting;
  }

  /** Statements wait through a restart or a switchover, and keep their places. */
  private void onNoPrimary(Borrower borrower, SqlException error) {
    long sinceNanos = sinceNanos(borrower);
    if (stopsDialling(borrower)) {
      queue.putBack(borrower, sinceNanos);
    }
    rebuffs.onNoPrimary(error.getMessage());
    onGone();
  }

  /** Whether other gateways may have the room that it lacks. They are asked to give that up. */
  private boolean asksOthersForRoom() {
    rebuffs.askOthersForRoom();
    return !allowance.isAlone();
  }

  /** A busy gateway has none idle to give up, so it gives a third of the others as they end. */
  private void maybeGiveRoom() {
    if (allowance.isAnotherTurnedAway() && lent.size() > 1 && rebuffs.tryToGiveRoom()) {
      lent.keySet().stream()
          .filter(each -> !pinned.contains(each) && isDispensable(each))
          .toList()
          .reversed()
          .stream()
          .limit(Math.ceilDiv(lent.size(), 3))
          .forEach(this::retire);
    }
  }

  private boolean isDispensable(ServerConnection connection) {
    return !connection.isPrivate() && !external.has(connection.login);
  }

  private void onDialFailed(Borrower borrower, PostgresLogin login, SqlException error) {
    boolean hasExpired = error.state().startsWith("28") && external.has(login);
    if (hasExpired) {
      external.onRefused(login);
    }
    boolean isFull = error.state().equals(ConnectionLimit.TOO_MANY_CONNECTIONS);
    long sinceNanos = sinceNanos(borrower);
    if (stopsDialling(borrower)) {
      if (hasExpired || (isFull && !(lent.isEmpty() && idle.isEmpty()))) {
        // The pool makes do with the tokens and connections that it has.
        queue.add(borrower, scheduler.nowNanos() - WaitQueue.MAX_WAIT_NANOS / 2);
      } else if (isFull && asksOthersForRoom()) {
        queue.putBack(borrower, sinceNanos);
      } else {
        borrower.refuse(error);
      }
    }
    if (isFull) {
      complain("PostgreSQL has no connection to spare: " + error.getMessage());
      rebuffs.onServerFull();
      if (lent.isEmpty() && idle.isEmpty() && !allowance.isAlone()) {
        rebuffs.awaitHandover();
      }
    }
    onGone();
  }

  private void onLimitMet(Borrower borrower, ConnectionLimit limit, SqlException error) {
    complain("PostgreSQL has no connection to spare: " + error.getMessage());
    if (rebuffs.onLimitMet(limit)) {
      queue.all().stream()
          .filter(each -> limit.counts(each.opening().login()))
          .forEach(Borrower::changeLine);
    }
    long sinceNanos = sinceNanos(borrower);
    if (stopsDialling(borrower)) {
      if (connectedLogins().anyMatch(limit::counts)) {
        queue.add(borrower, scheduler.nowNanos() - WaitQueue.MAX_WAIT_NANOS / 2);
        borrower.changeLine();
      } else if (asksOthersForRoom()) {
        queue.putBack(borrower, sinceNanos);
        borrower.changeLine();
      } else {
        borrower.refuse(error);
      }
    }
    onGone();
  }

  private void tick() {
    long nowNanos = scheduler.nowNanos();
    rebuffs.forgetOld();
    progress.values().removeIf(nanos -> nowNanos - nanos > WaitQueue.MAX_WAIT_NANOS);
    int unshared = (int) idle.stream().filter(ServerConnection::isPrivate).count();
    allowance.update(
        count,
        lent.size() + unshared + dialling.size() + queue.size(),
        held(),
        (int)
            lent.keySet().stream().filter(it -> nowNanos - it.lentNanos > LONG_LOAN_NANOS).count(),
        (int) idle.stream().filter(Pool::isMissed).count(),
        rebuffs.isAskingOthers());
    maybeGiveRoom();
    watches.tick(() -> connectedLogins().map(PostgresLogin::database).collect(Collectors.toSet()));
    lockWaits.update(lent.size() - pinned.size(), this::onLockWait);
    if (lockWaits.count() > 0) {
      queue.all().forEach(this::heedLocks);
    }
    if (pinned.size() > 0) {
      queue.oldest(MAX_DIALLING).stream().skip(pinned.leaving()).forEach(this::maybeMakeRoom);
    }
    queue.review().forEach(this::shed);
    long bytes = 0;
    for (Borrower waiting : queue.all()) {
      long deadlineNanos = waiting.state().deadlineNanos;
      if (deadlineNanos != 0 && nowNanos - deadlineNanos > 0) {
        waiting.refuse(cancelled("statement timeout"));
      } else if (bytes + waiting.waitingBytes() > MAX_WAITING_BYTES) {
        shed(waiting);
      } else {
        bytes += waiting.waitingBytes();
      }
    }
    for (ServerConnection each :
        idle.stream().sorted(Comparator.comparing(Pool::isMissed)).toList()) {
      boolean isSurplus =
          idle.size() + lent.size() > allowance.size() + beyondSize()
              && (!each.isPrivate() || !(allowance.isAlone() || allowance.mayGrow()))
              && nowNanos - each.reservedNanos > 0;
      if (isSurplus || nowNanos - each.releasedNanos > maxIdleNanos(each)) {
        closeIdle(each);
      }
    }
    timeline.setIdleRestores(idleRestores(nowNanos));
    serve();
  }

  /** Closing them would end a restore that is only pausing, and has hidden state there. */
  private Set<Integer> idleRestores(long nowNanos) {
    return Stream.concat(idle.stream(), pinned.idle())
        .filter(each -> nowNanos - each.releasedNanos > Restores.MAX_IDLE_NANOS)
        .filter(each -> Restores.APPLICATION_NAME.equals(each.reported.get("application_name")))
        .map(ServerConnection::pid)
        .collect(Collectors.toUnmodifiableSet());
  }

  private long maxIdleNanos(ServerConnection connection) {
    if (allowance.isAnotherTurnedAway() && isDispensable(connection)) {
      return 0;
    }
    if (!isMirrored(connection.login)) {
      return CatalogWatches.OTHERS_IDLE_NANOS;
    }
    if (external.has(connection.login) && countAlike(connection.login) == 1) {
      // Its sessions' tokens may have expired, and then no other can be made.
      return Long.MAX_VALUE;
    }
    return connection.isPrivate() || connection.isIrreplaceable
        ? MAX_PRIVATE_IDLE_NANOS
        : MAX_IDLE_NANOS;
  }

  private void shed(Borrower borrower) {
    shed(borrower, whyNotServed(borrower));
  }

  private void shed(Borrower borrower, String problem) {
    shed.increment();
    complain("Shedding statements: " + problem);
    borrower.refuse(notSent(problem));
  }

  /** For one whose site can wait no longer. */
  public SqlException tooLate() {
    return notSent(
        Objects.requireNonNullElse(
            rebuffs.outage(), "it has waited too long, first for home and then for a connection"));
  }

  private String whyNotServed(Borrower borrower) {
    String cause = rebuffs.outage();
    if (cause != null) {
      return cause;
    }

    if (borrower.topic() == WaitQueue.HURRIED || lockWaits.holdsBack(borrower.topic())) {
      return LOCKED_OUT;
    }
    if (holdsBack(borrower)) {
      return "all connections that its database or its password allows are in use";
    }
    return borrower.need() == Note.Need.WRITE
        ? "all connections to PostgreSQL are in use (this home node has " + allowance.size() + ")"
        : "PostgreSQL has no room for more reads";
  }

  public static SqlException cancelled(String cause) {
    return new SqlException(SqlState.CANCELLED, "canceling statement due to " + cause);
  }

  public static SqlException notSent(String cause) {
    return new SqlException(SqlState.OVERLOADED, "the statement was not run: " + cause);
  }

  private final class Idle implements ServerConnection.Listener {
    private final ServerConnection connection;

    Idle(ServerConnection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(FramedMessage message) {
      if (message.type() == 'E') {
        onClosed();
      }
    }

    @Override
    public void onClosed() {
      if (vetted.contains(connection)) {
        connection.isRetired = true;
      } else {
        idle.remove(connection);
        connection.close(Pool.this::onGone);
      }
    }
  }
}
