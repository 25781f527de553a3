package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.gateway.catalog.CatalogWatch;
import tidemark.gateway.catalog.CatalogWatches;
import tidemark.gateway.tokens.OtherClusterWatch;
import tidemark.gateway.tokens.SealRequests;
import tidemark.gateway.tokens.Timeline;
import tidemark.gateway.tokens.Tokens;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.AbandonedProcesses;
import tidemark.pgclient.connection.Dialler;
import tidemark.pgclient.connection.GatewayThread;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Statements;
import tidemark.pgclient.passwords.ConnectionLimit;
import tidemark.pgclient.passwords.ExternalLogins;
import tidemark.pgclient.passwords.Tickets;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.SessionState;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.connect.Positions;
import tidemark.postgres.connect.PostgresUrl;

/** Lends a bounded number of connections, in the order that its {@link WaitQueue} decides. */
public final class Pool {

  public static final String LOCKED_OUT = "too many others are waiting for a lock that it may need";

  private static final Logger LOG = LoggerFactory.getLogger(Pool.class);
  private static final long TICK_NANOS = 50 * Scheduler.MILLIS;

  private static final long LONG_LOAN_NANOS = Scheduler.SECONDS;

  private static final int MAX_WAITING = 50_000;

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

  /** What a connection may be running when it is discarded. */
  public enum Running {
    NOTHING,
    READ,
    /** Its client has hung up. No later write waits for it, as none does in PostgreSQL. */
    UNAWAITED,
    WRITE
  }

  public final GatewayThread scheduler;
  public final RandomGenerator random;
  public final Dialler dialler;
  public final Timeline timeline;
  public final Positions positions;
  public final Tokens tokens;
  public final OtherClusterWatch otherClusters;
  public final CatalogWatches watches;
  public final ExternalLogins external = new ExternalLogins();
  public final Tickets tickets;
  public final ConnectionQuota quota;
  public final Reservations reservations;
  public final SealRequests seals;

  public final LastValues lastValues = new LastValues(this);
  public final Statements statements = new Statements();
  public final WaitQueue<Borrower> queue;
  public final Shedding shedding;
  public final Retirement retirement;
  public final Matching matching;
  public final ConnectionStates stock;
  public final AbandonedProcesses abandoned;
  public final WritesInDoubt doubts;
  public final StoppedProcesses stopped;
  private final ConnectAttempts attempts;
  final LockWaits lockWaits;
  final ConnectBackoff backoff;
  final ReadLimit readLimit;

  private final String database;

  private final LongAdder loans;
  public final LongAdder longWaits;

  private long nextComplaintNanos;

  private boolean willServe;

  /** Whether some role may lack the right to call it, which hurrying a statement takes. */
  public boolean guardsSetConfig;

  /** Whether some role of the mirrored database may not ask for its transaction's id. */
  public boolean hidesXids;

  public Pool(
      GatewayThread scheduler,
      Dialler dialler,
      Tickets tickets,
      Timeline timeline,
      Offsets offsets,
      ConnectionQuota quota,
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
    otherClusters = new OtherClusterWatch(offsets, url);
    this.readLimit = readLimit;
    database = url.database();
    random = url.machine().random();
    this.quota = quota;
    reservations = new Reservations(quota::size);
    seals = new SealRequests(scheduler, timeline);
    backoff = new ConnectBackoff(scheduler::nowNanos);
    watches = new CatalogWatches(scheduler, url, settings.stateless(), this::complain);

    lockWaits = new LockWaits(probe::findLockWaits, quota::size, scheduler::nowNanos);
    stock = new ConnectionStates(quota, lockWaits);
    abandoned = new AbandonedProcesses(scheduler, dialler, probe);
    doubts = new WritesInDoubt(scheduler, abandoned::onAwaited);
    stopped = new StoppedProcesses(this, probe);
    matching = new Matching(this, stock);
    attempts = new ConnectAttempts(this, stock);
    shedding = new Shedding(this, stock, matching, metrics);
    retirement = new Retirement(this, stock, matching, metrics);
    queue = new WaitQueue<>(scheduler, readLimit, quota::size, stock::held, quota::besides);
    metrics.gauge(
        "tidemark_pool_read_limit",
        "Reads that PostgreSQL has room to run at once",
        readLimit::reads);
    String name = "tidemark_pool_connections";
    metrics.gauge(name, "Connections to PostgreSQL for clients", stock.lent::size, "state", "lent");
    metrics.gauge(name, "Connections to PostgreSQL for clients", stock.idle::size, "state", "idle");
    metrics.gauge(
        "tidemark_pool_pinned", "Lent connections that hold a session's state", stock.pinned::size);
    metrics.gauge(
        "tidemark_pool_lock_waits", "Lent connections that wait for a lock", lockWaits::count);
    metrics.gauge("tidemark_pool_size", "This node's share of the connections", quota::size);
    metrics.gauge("tidemark_pool_waiting", "Sessions that wait for a connection", queue::size);
    loans = metrics.counter("tidemark_pool_loans_total", "Times that a session took a connection");
    longWaits =
        metrics.counter(
            "tidemark_pool_long_waits_total", "Writes that went on waiting their turn after 3.5 s");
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

  /** Names the catalog under which a shared statement must have been parsed to serve a session. */
  public long catalogFor(SessionState state, ServerConnection connection) {
    return watchOf(connection).changes(at -> timestampOf(connection, at) >= state.openingToken);
  }

  public void borrow(Borrower borrower) {
    if (queue.size() >= MAX_WAITING) {
      shedding.shed(borrower);
    } else {
      borrower.state().deadlineNanos = deadlineOf(borrower);
      queue.add(borrower, scheduler.nowNanos());
      shedding.heedLocks(borrower);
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
        + (external.has(login) || backoff.remembers(ConnectionLimit.ofRole(login))
            ? login.user().hashCode()
            : 0);
  }

  /** Gives the topic of that process's loan. It uses no core, so it leaves its place to a read. */
  private @Nullable Integer onLockWait(int pid) {
    for (Map.Entry<ServerConnection, WaitQueue.Line> loan : stock.lent.entrySet()) {
      if (loan.getKey().pid() == pid) {
        keep(loan.getKey());
        return loan.getValue().topic();
      }
    }
    return null;
  }

  public void withdraw(Borrower borrower) {
    queue.remove(borrower);
    ConnectionStates.Call call = stock.dialling.remove(borrower);
    end(call == null ? null : call.line());
  }

  WaitQueue.Line start(WaitQueue.Line line) {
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
    if (connection.isRetired || (connection.isForOneQuery && connection.isPrivate())) {
      lastValues.saveAndLeave(connection, this::onGone);
      return;
    }
    if (connection.residue == null
        || !"0".equals(connection.residue.valueOf("idle_session_timeout"))) {
      // A message that has no answer stops that clock, which the site keeps for its sessions.
      connection.sendNow(FramedMessage.FLUSH);
    }
    stock.idle.add(connection);
    connection.handOver(new Idle(connection));
    connection.resume();
    serveSoon();
  }

  /** The connection stays with its session between groups, and so is no longer a mere read's. */
  public void keep(ServerConnection connection) {
    WaitQueue.Line line = stock.lent.get(connection);
    if (line != null && !line.isLasting()) {
      end(stock.lent.put(connection, start(line.kept())));
      serveSoon();
    }
  }

  /** It stays between transactions too. */
  public void pin(ServerConnection connection, Pins.Holder holder) {
    keep(connection);
    connection.releasedNanos = scheduler.nowNanos();
    stock.pinned.add(connection, holder);
  }

  /** Ends a connection that has something of a session's, and with it that session's locks. */
  public void discard(ServerConnection connection, Running running) {
    endLoan(connection);
    if (running == Running.NOTHING) {
      connection.leave(() -> onDiscarded(connection));
    } else if (connection.residue == null || !connection.isOpen()) {
      // Its server may be gone, and the next one must find room in the pool.
      connection.close(() -> onDiscarded(connection));
      if (running == Running.WRITE) {
        abandoned.add(connection, connection.residue().server, /* mayWrite= */ true, () -> {});
      }
    } else {
      abandoned.add(
          connection,
          connection.residue.server,
          running == Running.WRITE,
          () -> onDiscarded(connection));
    }
  }

  private void onDiscarded(ServerConnection connection) {
    if (stock.pinned.onGone(connection)) {
      backoff.onRoomMadeBy(connection.login);
    }
    onGone();
  }

  /** For one whom no new connection suits. Gives false if none is idle that does. */
  public boolean lendOlder(Borrower borrower) {
    ServerConnection older = matching.freeFor(borrower, /* mayDial= */ false);
    if (older != null) {
      older.isIrreplaceable = true;
      lendIdle(older, borrower);
    }
    return older != null;
  }

  /** Whether anything would be lost if it stopped now, other than what pins idle sessions. */
  public boolean isBusy() {
    return stock.lent.size() > stock.pinned.size() || queue.size() > 0 || !stock.dialling.isEmpty();
  }

  public void complain(String problem) {
    if (scheduler.nowNanos() >= nextComplaintNanos) {
      nextComplaintNanos = scheduler.nowNanos() + 10 * Scheduler.SECONDS;
      LOG.warn("{}", problem);
    }
  }

  private void endLoan(ServerConnection connection) {
    stock.pinned.remove(connection);
    end(stock.lent.remove(connection));
  }

  void closeIdle(ServerConnection connection) {
    stock.idle.remove(connection);
    lastValues.saveAndLeave(connection, this::onGone);
  }

  void onGone() {
    stock.count--;
    serveSoon();
  }

  /** A pass may search the whole queue, so all that happens in one turn of the loop shares one. */
  void serveSoon() {
    if (!willServe) {
      willServe = true;
      scheduler.execute(this::serve);
    }
  }

  private void serve() {
    willServe = false;
    for (Borrower next; (next = queue.next()) != null; ) {
      ServerConnection free = matching.freeFor(next);
      if (free != null) {
        lendIdle(free, next);
      } else if (external.newestFor(next.opening().login()) == null) {
        next.refuse(new SqlException("28000", "the session's password has expired: connect again"));
      } else if (matching.canDialFor(next.opening().login())) {
        stock.count++;
        attempts.dial(next, Runnable::run);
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
    if (stock.idle.isEmpty()) {
      return false;
    }
    Map<String, Long> madeNanos = new HashMap<>();
    Set<@Nullable Long> owners = new HashSet<>();
    for (ServerConnection each : stock.idle) {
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
              return mayHaveOne && matching.freeFor(each) != null;
            });
    if (lucky != null) {
      lendIdle(Objects.requireNonNull(matching.freeFor(lucky)), lucky);
    }
    return lucky != null;
  }

  private void lendIdle(ServerConnection connection, Borrower borrower) {
    stock.idle.remove(connection);
    Residue residue = connection.residue;
    if (residue != null
        && residue.hasFixedTypes()
        && !connection.isLastOf(borrower.state().session)) {
      attempts.dial(borrower, replace -> attempts.vet(connection, borrower, replace));
    } else {
      queue.remove(borrower);
      lend(connection, borrower);
    }
  }

  /** Closes a connection that is of no use to a borrower, and says if it dials in its place. */
  private boolean replaceOneFor(Borrower borrower) {
    ServerConnection spare =
        stock.dialling.size() >= Matching.MAX_DIALLING
            ? null
            : matching.spareFor(borrower.opening().login());
    if (spare != null
        && spare.isPrivate()
        && stock.expectsRoom()
        && !queue.hasWaitedLong(borrower)) {
      return false;
    }
    if (spare != null && matching.isWorthSparing(spare, queue.sinceNanos(borrower))) {
      return false;
    }
    if (spare != null && matching.mayDial()) {
      stock.idle.remove(spare);
      attempts.dial(borrower, replace -> lastValues.saveAndLeave(spare, replace));
      return true;
    }
    // PostgreSQL is full. One connection at a time is given up, for the next try.
    if (spare != null && stock.count == stock.idle.size() + stock.lent.size()) {
      closeIdle(spare);
    }
    return false;
  }

  /** Whether a borrower may have a connection of a login that is like its own. */
  public boolean mayShare(Borrower borrower, PostgresLogin login) {
    Note.Open opening = borrower.opening();
    return login.equals(opening.login()) || tickets.wasTaken(opening.login(), opening.ticket());
  }

  void lend(ServerConnection connection, Borrower borrower) {
    if (!mayShare(borrower, connection.login)) {
      giveBack(connection, false);
      borrower.refuse(
          new SqlException(
              "28000", "home cannot tell that PostgreSQL took the password: connect again"));
      return;
    }
    stock.lent.put(connection, start(WaitQueue.Line.of(borrower)));
    connection.lentNanos = scheduler.nowNanos();
    connection.isForOneQuery = borrower.state().hidden == Hidden.UNWANTED;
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

  private void tick() {
    backoff.forgetOld();
    reportDemand();
    retirement.maybeGiveRoom();
    watches.tick(
        () -> stock.connectedLogins().map(PostgresLogin::database).collect(Collectors.toSet()));
    lockWaits.update(stock.lent.size() - stock.pinned.size(), this::onLockWait);
    if (lockWaits.count() > 0) {
      queue.all().forEach(shedding::heedLocks);
    }
    if (stock.pinned.size() > 0) {
      queue.oldest(Matching.MAX_DIALLING).stream()
          .skip(stock.pinned.leaving())
          .forEach(retirement::maybeMakeRoom);
    }
    shedding.shedOverdue();
    retirement.closeUnneeded();
    timeline.setIdleRestores(retirement.idleRestores(scheduler.nowNanos()));
    serve();
  }

  private void reportDemand() {
    long nowNanos = scheduler.nowNanos();
    int unshared = (int) stock.idle.stream().filter(ServerConnection::isPrivate).count();
    quota.update(
        stock.count,
        stock.lent.size() + unshared + stock.dialling.size() + queue.size(),
        stock.held(),
        (int)
            stock.lent.keySet().stream()
                .filter(it -> nowNanos - it.lentNanos > LONG_LOAN_NANOS)
                .count(),
        (int) stock.idle.stream().filter(Matching::isMissed).count(),
        backoff.isAskingOthers());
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
      if (stock.vetted.contains(connection)) {
        connection.isRetired = true;
      } else {
        stock.idle.remove(connection);
        connection.close(Pool.this::onGone);
      }
    }
  }
}
