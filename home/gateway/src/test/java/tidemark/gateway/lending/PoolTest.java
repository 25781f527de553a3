package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.gateway.tokens.Timeline;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.connection.Dialler;
import tidemark.pgclient.connection.GatewayThread;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.passwords.Tickets;
import tidemark.pgclient.session.FixedAtLogin;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.SessionState;
import tidemark.postgres.accord.Budget;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.Credentials;
import tidemark.transport.tls.NodeRole;

/** Who gets the idle connections, while new ones are slow to come. */
class PoolTest {
  private static final int SIZE = 50;
  private static final int IDLE = 40;
  private static final int WAITING = 2_000;
  private static final PostgresLogin LOGIN = new PostgresLogin("app", "shop", "", Map.of());
  private static final PostgresUrl URL = PostgresUrl.parse("postgresql://app@127.0.0.1:1/shop");

  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create("shop");

  private final List<String> refusals = new ArrayList<>();
  private final Turns thread = new Turns();
  private final List<Long> served = new ArrayList<>();
  private final List<Long> ended = new ArrayList<>();
  private final Pool pool = newPool();

  /** How often the pool has asked anyone who they are. */
  private long questions;

  @Test
  void newDefaultsLeaveASessionItsPrivateConnection() {
    ServerConnection shared = privateTo(1);
    shared.residue().isPrivate = false;
    pool.giveBack(shared, false);
    pool.giveBack(privateTo(2), false);

    pool.retirement.renew(LOGIN, new FixedAtLogin(null, Set.of(), false));
    pool.borrow(new Writer(1));
    pool.borrow(new Writer(2));
    thread.finishTurn();

    assertEquals(List.of(2L), served);
  }

  @Test
  void withoutATokenOnlyASessionThatIsOlderThanAHandEditGetsAnOlderConnection() {
    pool.external.onAccepted(LOGIN, true);
    pool.external.onRefused(LOGIN);
    ServerConnection shared = privateTo(1);
    shared.residue().isPrivate = false;
    pool.giveBack(shared, false);
    long editNanos = thread.nowNanos();
    pool.retirement.onHandEdit(editNanos);
    Writer newer = new Writer(2);
    newer.state().loginNanos = editNanos + 1;
    Writer older = new Writer(3);
    older.state().loginNanos = editNanos;

    pool.borrow(newer);
    pool.borrow(older);
    thread.finishTurn();

    assertEquals(List.of("28000"), refusals);
    assertEquals(List.of(3L), served);
  }

  @Test
  void aSitesChecksLeaveNothingThatTakesTheRoomOfASessionsConnection() {
    adopt(privateTo(1));
    for (int check = 0; check < SIZE - 1; check++) {
      runCheckThatLeavesState(100 + check);
    }

    assertEquals(1, pool.stock.idle.size());
  }

  @Test
  void aPrivateConnectionIsNotReplacedWhileAnotherIsJustLeaving() {
    for (long owner = 1; owner < SIZE; owner++) {
      adopt(privateTo(owner));
    }
    // One is closing, and its process never goes.
    pool.stock.count++;
    pool.borrow(new Writer(200));
    thread.finishTurn();
    assertEquals(SIZE - 1, pool.stock.idle.size());

    thread.tickAfter(Scheduler.SECONDS / 2);
    assertEquals(SIZE - 2, pool.stock.idle.size());
  }

  private void adopt(ServerConnection connection) {
    pool.stock.count++;
    pool.giveBack(connection, false);
  }

  private void runCheckThatLeavesState(long name) {
    ServerConnection connection = privateTo(name);
    Writer check = new Writer(name);
    check.state().hidden = Hidden.UNWANTED;
    pool.stock.count++;
    pool.lend(connection, check);
    pool.giveBack(connection, false);
  }

  @Test
  void aTransactionKeepsOnlyTheEffectsOfAClosedStatement() {
    Transcript transcript = new Transcript(pool, privateTo(1));
    FramedMessage plain = FramedMessage.parse("plain", "SELECT 1", List.of());
    transcript.add(plain);
    transcript.add(FramedMessage.parse("listener", "LISTEN x", List.of()));
    assertTrue(transcript.isSameForAll(plain, true));

    transcript.add(FramedMessage.about('C', 'S', "plain"));
    transcript.forget("listener");
    assertFalse(transcript.isSameForAll(plain, true), "it is still kept");

    transcript.add(FramedMessage.query("EXECUTE listener"));
    assertTrue(transcript.code.has(Effect.HOLDS));
  }

  @Test
  void aTurnsArrivalsShareOneSearchWhichFindsAPrivateConnectionsOwner() {
    for (long owner = 0; owner < IDLE; owner++) {
      pool.giveBack(privateTo(owner), false);
    }
    for (int i = 0; i < WAITING; i++) {
      pool.borrow(new Writer(IDLE + i));
    }
    pool.borrow(new Writer(7));
    thread.finishTurn();

    assertEquals(List.of(7L), served);
    assertEquals(List.of(), refusals);
    // A search for each arrival would ask six million times.
    assertTrue(questions < 12 * WAITING, questions + " questions");
  }

  @Test
  void onlyATicketOfAHomeNodesGetsAConnectionThatAnotherTokenOpened() {
    PostgresLogin expired = new PostgresLogin("app", "shop", "expired", Map.of());
    PostgresLogin madeUp = new PostgresLogin("app", "shop", "made up", Map.of());
    byte[] good = ticketsOf("db-2", NodeRole.REPLICA).issue(expired);
    pool.external.onAccepted(LOGIN, true);
    pool.giveBack(new ServerConnection(thread, new EmbeddedChannel(), LOGIN, new Silent()), false);

    pool.borrow(new Writer(1, madeUp, new byte[0]));
    pool.borrow(new Writer(2, madeUp, good));
    pool.borrow(new Writer(3, madeUp, ticketsOf("eu-1", NodeRole.CACHE).issue(madeUp)));
    pool.borrow(new Writer(4, expired, good));
    thread.finishTurn();

    assertEquals(List.of(4L), served);
    assertEquals(List.of("28000", "28000", "28000"), refusals);
  }

  @ParameterizedTest
  @EnumSource(Note.Need.class)
  void aPinnedSessionGivesWayIfThoseOfOneStatementKeepItFromStarting(Note.Need need) {
    pin(45);
    pool.borrow(new Writer(100, LOGIN, new byte[0], need));
    thread.tickAfter(Scheduler.SECONDS);
    thread.finishTurn();

    assertEquals(List.of(0L), ended);
  }

  @ParameterizedTest
  @EnumSource(Note.Need.class)
  void aPinnedSessionDoesNotGiveWayToThoseWhoOnlyWaitForConnectionsToBeMade(Note.Need need) {
    pin(20);
    for (int i = 0; i < 10; i++) {
      pool.borrow(new Writer(100 + i, LOGIN, new byte[0], i < 8 ? Note.Need.WRITE : need));
    }
    thread.finishTurn();
    thread.tickAfter(2 * Scheduler.SECONDS);

    assertEquals(2, pool.queue.size());
    assertEquals(List.of(), ended);
  }

  private void pin(int sessions) {
    for (long session = 0; session < sessions; session++) {
      ServerConnection connection = privateTo(session);
      pool.giveBack(connection, false);
      pool.borrow(new Writer(session));
      thread.finishTurn();
      pool.pin(connection, new IdleHolder(session));
    }
    assertEquals(sessions, served.size());
  }

  private final class IdleHolder implements Pins.Holder {
    private final long session;

    IdleHolder(long session) {
      this.session = session;
    }

    @Override
    public boolean isIdle() {
      return true;
    }

    @Override
    public boolean mayGiveWay() {
      return true;
    }

    @Override
    public void giveWay() {
      ended.add(session);
    }
  }

  private static Tickets ticketsOf(String node, NodeRole role) {
    try {
      return new Tickets(
          Credentials.of(
              node,
              Set.of("db-1", "db-2"),
              AUTHORITY.own().certificate(),
              AUTHORITY.issueNode(node, role)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Pool newPool() {
    Timeline timeline =
        (Timeline)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Timeline.class},
                (_, method, _) -> method.getReturnType() == long.class ? (Object) 0L : true);
    ReadLimit limit = new ReadLimit(thread, _ -> {}, () -> 0);
    Dialler dialler = new Dialler(thread, URL, false);
    DelayProbe probe = new DelayProbe(thread, URL);
    return new Pool(
        thread,
        dialler,
        ticketsOf("db-1", NodeRole.REPLICA),
        timeline,
        new Offsets(URL.machine(), List::of, Claim.NONE, Duration.ZERO),
        new ConnectionQuota(new Budget(thread::nowNanos), SIZE, thread::nowNanos),
        limit,
        probe,
        URL,
        PoolSettings.ofSize(SIZE),
        Metrics.NONE);
  }

  private ServerConnection privateTo(long owner) {
    ServerConnection connection =
        new ServerConnection(thread, new EmbeddedChannel(), LOGIN, new Silent());
    Profile profile = new Profile(true, Map.of(), Map.of(), Map.of(), Map.of());
    connection.residue = new Residue("", profile, Map.of(), Map.of(), false);
    connection.residue.session = owner;
    connection.residue.isPrivate = true;
    return connection;
  }

  private static final class Silent implements ServerConnection.Listener {
    @Override
    public void onMessage(FramedMessage message) {}

    @Override
    public void onClosed() {}
  }

  private final class Writer implements Pool.Borrower {
    private final Note.Open open;
    private final SessionState state;

    Writer(long session) {
      this(session, LOGIN, new byte[0]);
    }

    Writer(long session, PostgresLogin login, byte[] ticket) {
      this(session, login, ticket, Note.Need.WRITE);
    }

    Writer(long session, PostgresLogin login, byte[] ticket, Note.Need need) {
      open =
          new Note.Open(
              login,
              ticket,
              session,
              Hidden.NOTHING,
              Map.of(),
              Map.of(),
              "",
              need,
              Note.Readers.NONE,
              0,
              0,
              0);
      state = new SessionState(open);
    }

    @Override
    public Note.Open opening() {
      questions++;
      return open;
    }

    @Override
    public SessionState state() {
      return state;
    }

    @Override
    public String site() {
      return "eu";
    }

    @Override
    public Note.Need need() {
      return open.need();
    }

    @Override
    public int topic() {
      return 0;
    }

    @Override
    public boolean isHeldBack() {
      return pool.matching.holdsBack(this);
    }

    @Override
    public long waitingBytes() {
      return 0;
    }

    @Override
    public boolean tryToHurry() {
      return false;
    }

    @Override
    public void onLent(ServerConnection connection) {
      served.add(open.session());
    }

    @Override
    public void changeLine() {}

    @Override
    public void refuse(SqlException reason) {
      pool.withdraw(this);
      refusals.add(reason.state());
    }
  }

  /** Its clock moves only when told, and no connection is ever made. */
  private static final class Turns implements GatewayThread {
    private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private final List<Runnable> timers = new ArrayList<>();
    private long nowNanos = 1;

    @Override
    public void repeat(long periodNanos, Runnable task) {
      timers.add(task);
    }

    void tickAfter(long nanos) {
      nowNanos += nanos;
      timers.forEach(Runnable::run);
    }

    void finishTurn() {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
      }
    }

    @Override
    public long nowNanos() {
      return nowNanos;
    }

    @Override
    public long wallMicros() {
      return 1;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public void guarded(Runnable task) {
      task.run();
    }

    @Override
    public Executor newWorker(String name) {
      return _ -> {};
    }

    @Override
    public InetAddress resolve(String hostName) {
      return InetAddress.getLoopbackAddress();
    }

    @Override
    public ChannelFuture connect(SocketAddress address) {
      return new EmbeddedChannel().newPromise();
    }
  }
}
