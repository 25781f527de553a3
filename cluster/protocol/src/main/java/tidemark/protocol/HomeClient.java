package tidemark.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Gathering;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.net.PendingRequest;
import tidemark.net.PendingRequests;
import tidemark.net.Ration;
import tidemark.origin.Epochs;
import tidemark.origin.Layout;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.origin.Writes;
import tidemark.results.Source;
import tidemark.sql.catalog.Catalog;

/**
 * Sends requests home, finds the leader, and repeats a request until it is answered or its time is
 * up. Repeats are safe: reads change nothing, and the database runs a write at most once.
 */
public final class HomeClient {
  /** How long a statement may wait, leaving a margin within the promised five seconds. */
  public static final long PATIENCE_NANOS = Writes.START_WITHIN_MICROS * 1_000;

  private static final long SWEEP_NANOS = PendingRequests.SWEEP_NANOS;
  private static final long RESEND_MARGIN_NANOS = 400 * Scheduler.MILLIS;

  /** A link that has been silent for this long, beyond its round trip, is taken to be down. */
  private static final long LINK_DOWN_NANOS = 2 * Scheduler.SECONDS;

  /** What a site sends while proofs are late or absent. More could keep a choked link choked. */
  private static final double READS_PER_SECOND_WITHOUT_PROOFS = 200;

  /**
   * Writes closer than this share a packet. The leader has only so many, and batches them anyway.
   */
  private static final long WRITE_SPACING_NANOS = Scheduler.MILLIS / 2;

  /** A large message is allowed time to cross at 2 MB/s. */
  private static final long NANOS_PER_BYTE = 500;

  /**
   * An unwanted read is left this long beyond its round trip, since a quick one warms the cache.
   */
  private static final long GRACE_NANOS = 100 * Scheduler.MILLIS;

  private static final long OBSTACLE_KEPT_NANOS = 10 * Scheduler.SECONDS;
  private static final int MAX_PENDING = 50_000;
  private static final long MAX_PENDING_BYTES =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8);

  /** The rest is for small requests, so that large ones cannot crowd them out. */
  private static final long MAX_PENDING_BYTES_FOR_LARGE = MAX_PENDING_BYTES * 3 / 4;

  private static final class Request<T> extends PendingRequest<T> {
    final int kind;
    Consumer<ByteWriter> body;
    byte[] encoded = new byte[0];
    @Nullable Peer target;
    int attempts;
    String lastObjection = "";
    long resendNanos;
    long startedNanos;
    boolean isCancelled;

    Request(int kind, Consumer<ByteWriter> body, Function<ByteReader, T> decoder, Reply<T> reply) {
      super(decoder, reply);
      this.kind = kind;
      this.body = body;
    }

    boolean isRead() {
      return kind == HomeProtocol.READ || kind == HomeProtocol.READ_IN_PAGES;
    }

    void encode() {
      ByteWriter out = new ByteWriter(256).int64(id()).int8(kind);
      body.accept(out);
      encoded = out.toBytes();
      // Only the message is counted, so its values must not stay as well.
      body = _ -> {};
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final HomeRoute route;
  private final IntSupplier siteSize;
  private final PendingRequests<Request<?>> pending;
  private final Allowance trickle = new Allowance();
  private final Ration ration = new Ration();
  private final Readers readers;
  private final Downloads downloads;
  private final Interests interests;
  private final Executor writes = new Gathering(this::whenWritesAreDue, Runnable::run);
  private long writesSentNanos;
  private long repliedNanos = Long.MIN_VALUE;

  private String lastLeader = "";
  private volatile @Nullable String obstacle;
  private volatile long obstacleNanos;

  public HomeClient(
      Scheduler scheduler,
      Network network,
      HomeRoute route,
      IntSupplier siteSize,
      RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.route = route;
    this.siteSize = siteSize;
    this.readers = new Readers(scheduler, route, network.self().site());
    this.interests = new Interests(scheduler, network);
    this.downloads = new Downloads(scheduler, network);
    this.pending =
        new PendingRequests<>(
            scheduler, random, request -> explained(timeout(request)), this::resendOverdue);
    network.listen(
        Service.HOME_REPLY,
        new Network.Receiver() {
          @Override
          public void onMessage(Peer from, byte[] message) {
            onReply(from, new ByteReader(message));
          }

          @Override
          public void onUnreachable(Peer peer) {
            hurry(peer);
          }
        });
  }

  /** Fails with {@link SqlState#NEEDS_PAGES} if the result is large. */
  public void read(HomeRead read, long deadlineNanos, Reply<HomeRead.Answer> reply) {
    read(HomeProtocol.READ, read, this::readAnswer, deadlineNanos, reply);
  }

  private HomeRead.Answer readAnswer(ByteReader in) {
    return HomeRead.Answer.readFrom(in).entering(route.branch());
  }

  /** For a result of any size. It is neither shared nor kept. */
  public void readInPages(HomeRead read, Reply<ReadResult> reply) {
    Function<ByteReader, ReadResult> decoder =
        in -> {
          ReadResult first = readAnswer(in).toResult(read.pinnedTs(), Source.HOME);
          if (!in.bool()) {
            return first;
          }
          Peer replica = Peer.readFrom(in);
          CursorId cursor = CursorId.readFrom(in.int64(), replica.name(), in);
          return first.followedBy(downloads.start(cursor, replica, reply::isWanted));
        };
    read(HomeProtocol.READ_IN_PAGES, read, decoder, defaultDeadline(), reply);
  }

  private <T> void read(
      int kind,
      HomeRead read,
      Function<ByteReader, T> decoder,
      long deadlineNanos,
      Reply<T> reply) {
    long nowNanos = scheduler.nowNanos();
    if (nowNanos >= deadlineNanos) {
      reply.fail(explained(outOfTime()));
      return;
    }
    if (hasNoRoomFor(read.call().shape().weight() + read.call().arguments().length)) {
      reply.fail(tooManyWaiting());
      return;
    }
    ration.want(nowNanos);
    boolean proved = read.floor().proved();
    if ((isLinkDown() || (!proved && !route.hasFreshProof()))
        && route.roundTripNanos() > 0
        && !trickle.tryTake(READS_PER_SECOND_WITHOUT_PROOFS / siteSize.getAsInt(), nowNanos)) {
      reply.fail(explained(refusal()));
    } else if (!ration.tryTake(nowNanos)) {
      reply.fail(overBudget());
    } else {
      submitTo(
          proved && read.pinnedTs() == 0 ? reader() : route.leader(),
          kind,
          out ->
              read.leaving(route.branch()).writeTo(out.varLong(ration.wantedPerSecond(nowNanos))),
          in -> {
            takeGrant(in);
            return decoder.apply(in);
          },
          deadlineNanos,
          reply);
    }
  }

  /** The replica to ask for what need not come from the leader. */
  public Peer reader() {
    return readers.choose();
  }

  private void takeGrant(ByteReader in) {
    ration.grant(in.varLong(), scheduler.nowNanos());
  }

  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    if (hasNoRoomFor(write.bytes())) {
      reply.fail(tooManyWaiting());
      return;
    }
    long sinceNanos = scheduler.nowNanos() - waitedNanos;
    submit(
        HomeProtocol.WRITE,
        out ->
            write.writeTo(
                out.varLong(route.homeMicros() - (scheduler.nowNanos() - sinceNanos) / 1_000)),
        WriteOutcome::readFrom,
        sinceNanos + PATIENCE_NANOS,
        reply);
  }

  private boolean hasNoRoomFor(long bytes) {
    return bytes > Write.SMALL_BYTES
        && pending.bytes() > 0
        && pending.bytes() + bytes > MAX_PENDING_BYTES_FOR_LARGE;
  }

  private static SqlException tooManyWaiting() {
    return new SqlException(SqlState.OVERLOADED, "too many requests are waiting for home");
  }

  public void catalog(Floor floor, long deadlineNanos, Reply<Catalog> reply) {
    if (scheduler.nowNanos() >= deadlineNanos) {
      reply.fail(refusal());
      return;
    }
    submit(
        HomeProtocol.CATALOG,
        floor.leaving(route.branch())::writeTo,
        in -> Catalog.decode(in.bytes()),
        deadlineNanos,
        reply);
  }

  /** A replica that does not lead may use an older snapshot. */
  public void fetch(Peer replica, FetchRequest request, Reply<PackedFetch> reply) {
    submitTo(
        replica,
        HomeProtocol.FETCH,
        request::writeTo,
        in -> PackedFetch.readFrom(in).entering(route.branch()),
        defaultDeadline(),
        reply);
  }

  /** Gives it {@link Layout#coarsened} to blocks of about so many bytes. */
  public void layout(int indexId, int leastBlockBytes, Reply<Layout> reply) {
    submit(
        HomeProtocol.LAYOUT,
        out -> out.varLong(indexId).varLong(leastBlockBytes),
        Layout::readFrom,
        defaultDeadline(),
        reply);
  }

  /** Tells the leader which indexes this site holds and reads, and gives those of all sites. */
  public void busyIndexes(List<BusyIndex> own, Reply<List<BusyIndex>> reply) {
    submit(
        HomeProtocol.BUSY_INDEXES,
        out -> out.list(own, BusyIndex::writeTo),
        in -> in.list(BusyIndex::readFrom),
        defaultDeadline(),
        reply);
  }

  /** A timestamp that the leader closes after this call. */
  public void time(long deadlineNanos, Reply<HomeTime> reply) {
    submit(HomeProtocol.TIME, _ -> {}, HomeTime::readFrom, deadlineNanos, reply);
  }

  /** Asks for nothing but a reply. */
  public void ping(Reply<Boolean> reply) {
    submit(HomeProtocol.PING, _ -> {}, _ -> true, defaultDeadline(), reply);
  }

  /** When any replica last replied to this node itself, and not by way of its relay. */
  public long repliedNanos() {
    return repliedNanos;
  }

  public boolean isLinkDown() {
    return route.silenceNanos() > LINK_DOWN_NANOS + route.roundTripNanos();
  }

  public static SqlException refusal() {
    return new SqlException(
        SqlState.READ_REFUSED,
        "read refused: this node cannot prove a fresh enough answer, and home is out of reach");
  }

  /** For a read that has used up its time in the site, which is no fault of a home that answers. */
  public SqlException outOfTime() {
    return isLinkDown() || !route.hasFreshProof()
        ? refusal()
        : new SqlException(SqlState.OVERLOADED, "this site is too busy to answer the read in time");
  }

  /** Why a replica has lately said that it waits, unless home has answered since. */
  public @Nullable String obstacle() {
    return scheduler.nowNanos() - obstacleNanos < OBSTACLE_KEPT_NANOS ? obstacle : null;
  }

  private void noteObstacle(String reason) {
    if (!reason.isEmpty()) {
      obstacle = reason;
      obstacleNanos = scheduler.nowNanos();
    }
  }

  private SqlException explained(SqlException error) {
    String reason = obstacle();
    return reason == null
        ? error
        : new SqlException(error.state(), error.getMessage() + ". " + reason);
  }

  private long defaultDeadline() {
    return scheduler.nowNanos() + PATIENCE_NANOS;
  }

  private <T> void submit(
      int kind,
      Consumer<ByteWriter> body,
      Function<ByteReader, T> decoder,
      long deadlineNanos,
      Reply<T> reply) {
    submitTo(route.leader(), kind, body, decoder, deadlineNanos, reply);
  }

  private <T> void submitTo(
      Peer first,
      int kind,
      Consumer<ByteWriter> body,
      Function<ByteReader, T> decoder,
      long deadlineNanos,
      Reply<T> reply) {
    if (pending.size() >= MAX_PENDING || pending.bytes() >= MAX_PENDING_BYTES) {
      reply.fail(kind != HomeProtocol.WRITE && isLinkDown() ? refusal() : tooManyWaiting());
      return;
    }
    Request<T> request = new Request<>(kind, body, decoder, reply);
    request.startedNanos = scheduler.nowNanos();
    long untilNanos = deadlineNanos;
    if (kind != HomeProtocol.WRITE && isLinkDown() && route.roundTripNanos() > 0) {
      // One try tells whether the link has come back.
      untilNanos = Math.min(deadlineNanos, scheduler.nowNanos() + resendDelay(request));
    }
    if (pending.size() == 0) {
      lastLeader = route.leader().name();
    }
    pending.add(request, untilNanos);
    maybeSend(request, first);
  }

  /** A write is held back while the link is down: unsent, it can still fail for certain. */
  private void maybeSend(Request<?> request, Peer target) {
    if (request.attempts == 0) {
      if (request.kind == HomeProtocol.WRITE && (isLinkDown() || route.homeMicros() == 0)) {
        return;
      }
      request.encode();
      pending.charge(request, request.encoded.length);
    }
    request.attempts++;
    request.target = target;
    request.resendNanos = scheduler.nowNanos() + resendDelay(request);
    if (request.kind == HomeProtocol.WRITE && !target.name().equals(network.self().name())) {
      writes.execute(() -> network.send(target, Service.HOME, Lane.REQUEST, request.encoded));
    } else {
      network.send(target, Service.HOME, Lane.REQUEST, request.encoded);
    }
  }

  private void whenWritesAreDue(Runnable send) {
    long nowNanos = scheduler.nowNanos();
    writesSentNanos = Math.max(nowNanos, writesSentNanos + WRITE_SPACING_NANOS);
    scheduler.schedule(writesSentNanos - nowNanos, send);
  }

  private long resendDelay(Request<?> request) {
    long delay = 2 * route.roundTripNanos() + RESEND_MARGIN_NANOS;
    // Rows queue behind each other on the link, and asking again would only lengthen the queue.
    return request.kind == HomeProtocol.FETCH
        ? PATIENCE_NANOS
        : delay + NANOS_PER_BYTE * request.encoded.length;
  }

  private void onReply(Peer from, ByteReader in) {
    readers.onReply(from);
    repliedNanos = scheduler.nowNanos();
    long id = in.int64();
    int status = in.int8();
    if (status == HomeProtocol.PAGE || status == HomeProtocol.CURSOR) {
      downloads.onMessage(CursorId.readFrom(id, from.name(), in), status, in);
      return;
    }
    if (status == HomeProtocol.RUNNING) {
      onRunning(from, id);
      while (in.remaining() > 0) {
        onRunning(from, in.int64());
      }
      return;
    }
    Request<?> request = pending.get(id);
    if (request == null) {
      return;
    }
    switch (status) {
      case HomeProtocol.DONE -> {
        obstacle = null;
        route.branch().learn(Epochs.readFrom(in));
        pending.succeed(request, in);
      }
      case HomeProtocol.FAILED -> onFailure(request, SqlException.readFrom(in));
      case HomeProtocol.ELSEWHERE -> {
        String leader = in.string();
        noteObstacle(in.string());
        if (!leader.isEmpty()
            && route.replicas().stream().map(Peer::name).noneMatch(leader::equals)) {
          noteObstacle("The home node %s leads, but --db does not list it".formatted(leader));
        }
        onRedirect(request, from, leader);
      }
      case HomeProtocol.SHED -> {
        takeGrant(in);
        pending.fail(request, overBudget());
      }
      default -> throw ByteReader.malformed();
    }
  }

  private void onRunning(Peer from, long id) {
    Request<?> request = pending.get(id);
    interests.tell(from, id, request != null && !request.isCancelled);
    if (request == null) {
      return;
    }
    request.resendNanos = scheduler.nowNanos() + resendDelay(request);
    // One that has outrun its five seconds anyway is not given up for a busy home's pause.
    boolean isLong =
        scheduler.nowNanos() - request.startedNanos > PATIENCE_NANOS + Scheduler.SECONDS;
    request.extendTo(scheduler.nowNanos() + (isLong ? LINK_DOWN_NANOS : Scheduler.SECONDS));
  }

  /**
   * A write that has been sent goes on waiting: only its outcome tells whether it stopped in time.
   */
  private void cancelUnwanted() {
    long sentBeforeNanos = scheduler.nowNanos() - route.roundTripNanos() - GRACE_NANOS;
    List<Request<?>> unwanted =
        pending.all().stream()
            .filter(
                request ->
                    request.kind == HomeProtocol.WRITE || request.startedNanos < sentBeforeNanos)
            .filter(request -> !request.isCancelled && !request.isWanted())
            .toList();
    for (Request<?> request : unwanted) {
      request.isCancelled = true;
      if (request.target != null) {
        interests.tell(request.target, request.id(), false);
      }
      if (request.kind != HomeProtocol.WRITE || request.attempts == 0) {
        pending.fail(request, SqlException.cancelled());
      }
    }
  }

  private void onFailure(Request<?> request, SqlException error) {
    // This attempt did nothing, but another copy of it may yet commit. Only an outcome settles it.
    if (request.kind == HomeProtocol.WRITE && !error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
      request.lastObjection = " (its last answer: " + error.getMessage() + ")";
      request.resendNanos =
          scheduler.nowNanos()
              + SWEEP_NANOS * Math.min(request.attempts, 10)
              + NANOS_PER_BYTE / 8 * request.encoded.length;
      return;
    }
    pending.fail(request, error);
  }

  private void onRedirect(Request<?> request, Peer from, String leader) {
    if (request.target == null || !request.target.name().equals(from.name())) {
      return;
    }
    if (request.isRead() && request.attempts == 1) {
      readers.passOver(request.target);
    }
    for (Peer replica : route.replicas()) {
      if (replica.name().equals(leader) && !leader.equals(from.name()) && request.attempts < 4) {
        maybeSend(request, replica);
        return;
      }
    }
    request.resendNanos = scheduler.nowNanos() + 2 * SWEEP_NANOS;
  }

  private void hurry(Peer unreachable) {
    if (route.replicas().contains(unreachable)) {
      readers.passOver(unreachable);
    }
    long soonNanos = scheduler.nowNanos() + 2 * SWEEP_NANOS;
    for (Request<?> request : pending.all()) {
      if (request.target != null && request.target.name().equals(unreachable.name())) {
        request.resendNanos = Math.min(request.resendNanos, soonNanos);
      }
    }
  }

  private void resendOverdue() {
    cancelUnwanted();
    long nowNanos = scheduler.nowNanos();
    Peer leader = route.leader();
    boolean newLeader = !leader.name().equals(lastLeader);
    lastLeader = leader.name();
    List<Request<?>> abandoned = new ArrayList<>(0);
    for (Request<?> request : pending.all()) {
      Peer target = request.target;
      if (target == null || (newLeader && !target.name().equals(leader.name()))) {
        maybeSend(request, leader);
      } else if (nowNanos >= request.resendNanos) {
        resend(request, target, leader);
      } else if (request.kind == HomeProtocol.FETCH
          && !target.equals(leader)
          && isAbandoned(request, target)) {
        readers.passOver(target);
        abandoned.add(request);
      }
    }
    abandoned.forEach(fetch -> pending.fail(fetch, refusal()));
  }

  /**
   * A follower that is only slow keeps saying so. The fetcher asks another in a dead one's place.
   */
  private boolean isAbandoned(Request<?> fetch, Peer follower) {
    long patienceNanos = 2 * (route.roundTripNanos() + RESEND_MARGIN_NANOS);
    return scheduler.nowNanos() - fetch.startedNanos > patienceNanos
        && !readers.wasHeard(follower, patienceNanos)
        && route.silenceNanos() < RESEND_MARGIN_NANOS;
  }

  private void resend(Request<?> request, Peer last, Peer leader) {
    if (request.isRead()
        && ration.isLimited(scheduler.nowNanos())
        && readers.isAnswering(last, resendDelay(request))) {
      // Home has said that it is busy. A repeat would only add to that.
      request.resendNanos = scheduler.nowNanos() + resendDelay(request);
      return;
    }
    if (!request.isRead() || last.equals(leader) || request.attempts > 1) {
      maybeSend(request, nextTarget(request, leader));
    } else if (readers.isAnswering(last, resendDelay(request))) {
      // It is only busy. Asking the others as well would spread its overload to them.
      request.resendNanos = scheduler.nowNanos() + resendDelay(request);
    } else {
      readers.passOver(last);
      maybeSend(request, reader());
    }
  }

  /** The leader on every other attempt, and between those each replica in turn. */
  private Peer nextTarget(Request<?> request, Peer leader) {
    List<Peer> replicas = route.replicas();
    return request.attempts % 2 == 0
        ? leader
        : replicas.get((replicas.indexOf(leader) + 1 + request.attempts / 2) % replicas.size());
  }

  private SqlException timeout(Request<?> request) {
    if (request.kind != HomeProtocol.WRITE) {
      boolean leftLate = scheduler.nowNanos() - request.startedNanos < LINK_DOWN_NANOS;
      return request.isRead() && leftLate ? outOfTime() : refusal();
    }
    return request.attempts == 0
        ? new SqlException(SqlState.OVERLOADED, "home is out of reach, so the write was not sent")
        : new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "home did not answer in time; the write may have committed" + request.lastObjection);
  }

  private static SqlException overBudget() {
    return new SqlException(
        SqlState.OVERLOADED, "this site is over its budget of reads forwarded to home");
  }
}
