package tidemark.home;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import tidemark.core.Allowance;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Promises;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.net.FairRate;
import tidemark.net.LoopbackNetwork;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.net.Ration;
import tidemark.net.ThreadDelay;
import tidemark.origin.Backend;
import tidemark.origin.Database;
import tidemark.origin.Epochs;
import tidemark.origin.Extract;
import tidemark.origin.History;
import tidemark.origin.RowStream;
import tidemark.origin.Snapshots.Asker;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.protocol.Branch;
import tidemark.protocol.BusyIndex;
import tidemark.protocol.Chain;
import tidemark.protocol.FetchRequest;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeProtocol;
import tidemark.protocol.HomeRead;
import tidemark.protocol.HomeTime;
import tidemark.protocol.PackedFetch;
import tidemark.protocol.SharedLayouts;
import tidemark.results.Fill;
import tidemark.sql.catalog.Catalog;

/** Answers caches at a database replica, within each site's budget. */
public final class HomeServer {
  private static final int MAX_RUNNING = 100_000;

  /** A running read is waited for through such a stall of the log, and still fails within 5 s. */
  private static final long SHORT_STALL_NANOS = Promises.ANSWER_NANOS - 3 * Scheduler.SECONDS;

  private static final int MAX_FETCH_RANGES = 1024;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  /** Larger replies are paced. */
  private static final int PACED_REPLY_BYTES = 16 << 10;

  /** A request whose node has ignored this many reassurances in a row, 5 s of them, is given up. */
  private static final int MAX_UNANSWERED = 34;

  /** A queue for this thread that goes sooner may be a burst or a pause. */
  private static final long STANDING_NANOS = 200 * Scheduler.MILLIS;

  /** So few are not the cause of any such queue. */
  private static final int FEW_READS_A_SECOND = 500;

  private record RequestId(String peer, long id) {}

  private static final class SiteBudget {
    final Allowance fetchRanges = new Allowance();
    final Allowance fetchBytes = new Allowance();
    final LongAdder admitted;
    final LongAdder fetched;
    final LongAdder fetchedBytes;
    final LongAdder shed;
    final LongAdder rationed;
    long coldUntilNanos = Long.MIN_VALUE;

    SiteBudget(Metrics metrics, String site) {
      admitted =
          metrics.counter("tidemark_home_requests_total", "Forwarded reads taken on", "site", site);
      fetched =
          metrics.counter(
              "tidemark_home_fetches_total", "Ranges fetched for a site to hold", "site", site);
      fetchedBytes =
          metrics.counter(
              "tidemark_home_fetched_bytes_total",
              "Size of the ranges fetched for a site, before compression",
              "site",
              site);
      rationed =
          metrics.counter(
              "tidemark_home_rationed_total",
              "Forwarded reads taken on while the site was refusing others",
              "site",
              site);
      shed =
          metrics.counter(
              "tidemark_home_shed_total", "Forwarded reads refused as over budget", "site", site);
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Database database;
  private final Metrics metrics;
  private HomeLimits limits;
  private final Consumer<String> onAnswered;
  private final Chain chain;
  private final SharedFills fills;
  private final SharedSlices slices;
  private final SharedLayouts layouts;
  private final BusyIndexes busyIndexes = new BusyIndexes();
  private final Cursors cursors;
  private final FairRate siteRate;
  private final Map<String, SiteBudget> budgets = new HashMap<>();
  private final ThreadDelay threadDelay;
  private final Map<RequestId, Exchange> running = new LinkedHashMap<>();
  private final RunningNotices notices;
  private final LeavingReplies leaving;
  private long reassuredAtTs;
  private long closedNanos;

  /** {@code onAnswered} is told the site of each cache that is sent an answer. */
  public HomeServer(
      Scheduler scheduler,
      Network network,
      Database database,
      Metrics metrics,
      HomeLimits limits,
      Consumer<String> onAnswered) {
    this.onAnswered = onAnswered;
    this.scheduler = scheduler;
    this.network = new LoopbackNetwork(scheduler, network);
    this.database = database;
    chain = Chain.following(database);
    this.metrics = metrics;
    this.limits = limits;
    this.siteRate = new FairRate(FEW_READS_A_SECOND, limits.readsPerSitePerSecond());
    this.threadDelay = new ThreadDelay(scheduler);
    this.fills = new SharedFills(scheduler, database, limits.cacheBytes());
    this.slices = new SharedSlices(scheduler, database, 2 * limits.cacheBytes(), metrics);
    this.layouts = new SharedLayouts(scheduler, database::layout, /* reuse= */ 50);
    this.notices = new RunningNotices(scheduler, this.network);
    this.leaving = new LeavingReplies(scheduler, network, notices);
    metrics.gauge(
        "tidemark_home_site_read_limit",
        "Reads a second that each site may now forward",
        siteRate::perSite);
    this.cursors = new Cursors(scheduler, this.network, leaving, metrics);
    this.network.listen(Service.HOME, this::onRequest);
    scheduler.repeat(HomeProtocol.RUNNING_PERIOD_NANOS, this::reassure);
  }

  /** Changes the sites' rates, but not the memory for what they share. */
  public void setLimits(HomeLimits changed) {
    limits = changed;
    siteRate.setMostPerSite(changed.readsPerSitePerSecond());
  }

  /** What this replica's own SQL port talks to. Call it once. */
  public Backend backend(List<Peer> replicas, RandomGenerator random) {
    return new DirectBackend(scheduler, network, database, replicas, random);
  }

  private void onRequest(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    Exchange exchange = new Exchange(from, in.int64());

    int kind = in.int8();
    if (kind == HomeProtocol.PULL || kind == HomeProtocol.CLOSE) {
      cursors.onMessage(from, exchange.id.id(), kind, in);
      return;
    }
    if (kind == HomeProtocol.INTEREST) {
      onInterests(from, in);
      return;
    }
    if (running.containsKey(exchange.id) || leaving.has(from, exchange.id.id())) {
      return;
    }
    History history = database.history();
    if (history == null || running.size() >= MAX_RUNNING) {
      exchange.redirect();
      return;
    }
    switch (kind) {
      case HomeProtocol.READ, HomeProtocol.READ_IN_PAGES ->
          read(exchange, history, kind, in.varLong(), HomeRead.readFrom(in));
      case HomeProtocol.WRITE -> {
        long issuedTs = in.varLong();
        Write write = Write.readFrom(in);
        database.write(write, issuedTs, exchange.start().replyWith(WriteOutcome::writeTo));
      }
      case HomeProtocol.CATALOG -> {
        Floor floor = Floor.readFrom(in);
        Reply<Catalog> reply =
            exchange.start().replyWith((catalog, out) -> out.bytes(catalog.encode()));
        reach(floor, history, reply, _ -> reply.succeed(database.catalog()));
      }
      case HomeProtocol.FETCH -> {
        FetchRequest request = FetchRequest.readFrom(in);
        if (request.isCold()) {
          network.hurryBulk(from.site());
          budget(from).coldUntilNanos = scheduler.nowNanos() + Scheduler.SECONDS;
        }
        fetch(exchange, history, request);
      }
      case HomeProtocol.TIME ->
          database.prove(
              exchange
                  .start()
                  .replyWith(
                      (closedTs, out) ->
                          new HomeTime(closedTs, scheduler.wallMicros()).writeTo(out)));
      case HomeProtocol.PING -> exchange.start().<Boolean>replyWith((_, _) -> {}).succeed(true);
      case HomeProtocol.BUSY_INDEXES -> {
        List<BusyIndex> all =
            busyIndexes.exchange(
                in.list(BusyIndex::readFrom),
                id -> database.catalog().index(id) != null,
                scheduler.nowNanos());
        exchange
            .start()
            .<List<BusyIndex>>replyWith((busy, out) -> out.list(busy, BusyIndex::writeTo))
            .succeed(all);
      }
      case HomeProtocol.LAYOUT -> {
        int indexId = in.varInt();
        int blockBytes = in.varInt();
        layouts.get(
            indexId,
            exchange.start().replyWith((layout, out) -> layout.coarsened(blockBytes).writeTo(out)));
      }
      default -> throw ByteReader.malformed();
    }
  }

  private void onInterests(Peer from, ByteReader in) {
    while (in.remaining() > 0) {
      Exchange exchange = running.get(new RequestId(from.name(), in.int64()));
      boolean isWanted = in.bool();
      if (exchange != null) {
        exchange.onInterest(isWanted);
      }
    }
  }

  private void read(
      Exchange exchange, History history, int kind, long wantedPerSecond, HomeRead read) {
    // The budget is for caches; a replica's own clients are bounded by the store's queue.
    SiteBudget budget = read.shared() ? budget(exchange.peer) : null;
    if (budget != null && !admit(exchange, budget, wantedPerSecond)) {
      return;
    }
    Reply<Consumer<ByteWriter>> reply =
        exchange
            .start()
            .replyWith(
                (body, out) ->
                    body.accept(
                        out.varLong(
                            budget == null ? Ration.UNLIMITED : siteRate.grant(exchange.peer))));
    boolean isCold = scheduler.nowNanos() < budget(exchange.peer).coldUntilNanos;
    Asker asker = new Asker(exchange.peer.site(), limits.wholeResultBytes(), isCold);
    reach(
        read.floor(),
        history,
        reply,
        floorTs -> {
          exchange.isQuerying = true;
          Function<Fill, HomeRead.Answer> answer =
              fill -> new HomeRead.Answer(epochNow(history), floorTs, fill).linkedTo(chain);
          Reply<Fill> onFill = reply.after(fill -> reply.succeed(answer.apply(fill)::writeTo));
          if (kind == HomeProtocol.READ_IN_PAGES) {
            readInPages(exchange, read, asker, answer, reply);
          } else if (read.shared() && read.pinnedTs() == 0) {
            fills.read(read.call(), floorTs, asker, onFill);
          } else {
            database.read(read.call(), read.pinnedTs(), asker, onFill);
          }
        });
  }

  private void readInPages(
      Exchange exchange,
      HomeRead read,
      Asker asker,
      Function<Fill, HomeRead.Answer> answer,
      Reply<Consumer<ByteWriter>> reply) {
    Cursors.Cursor cursor = cursors.open(exchange.peer, exchange.id.id());
    if (cursor == null) {
      reply.fail(new SqlException(SqlState.OVERLOADED, "home is sending too many large results"));
      return;
    }
    database.readInPages(
        read.call(),
        read.pinnedTs(),
        asker,
        Reply.of(
            first -> {
              RowStream rest = first.rest();
              if (rest == null) {
                cursor.close();
              } else {
                cursor.start(rest);
              }
              reply.succeed(
                  out -> {
                    answer.apply(first.fill()).writeTo(out);
                    out.bool(rest != null);
                    network.self().writeTo(out);
                    out.int64(cursor.id.requestId()).int64(cursor.id.openedNanos());
                  });
            },
            error -> {
              cursor.close();
              reply.fail(error);
            },
            () -> cursor.isOpen() && reply.isWanted()));
  }

  /** The epoch for an answer. Another leader may have begun one since the request came. */
  private UUID epochNow(History asked) {
    History now = database.history();
    return (now != null && now.id().equals(asked.id()) ? now : asked).epochs().current();
  }

  /** Goes on once this replica has closed the floor, proving freshness if the sender could not. */
  private void reach(Floor floor, History history, Reply<?> reply, LongConsumer then) {
    if (history.hasLost(floor.token())) {
      reply.fail(Floor.lostToken(floor.token()));
      return;
    }
    boolean sameHistory = history.epochs().has(floor.history(), floor.ts());
    boolean proved = floor.proved() && sameHistory;
    long ts = sameHistory ? floor.ts() : floor.token();
    if (proved && ts <= database.closedTs()) {
      then.accept(ts);
      return;
    }
    database.prove(
        Reply.of(
            closedTs -> {
              if (ts <= closedTs) {
                then.accept(proved ? ts : closedTs);
              } else {
                reply.fail(
                    new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "token " + ts + " is above any timestamp that home has issued"));
              }
            },
            reply::fail));
  }

  private void fetch(Exchange exchange, History history, FetchRequest request) {
    List<Extract.Order> ranges = request.orders();
    if (ranges.isEmpty() || ranges.size() > MAX_FETCH_RANGES) {
      throw ByteReader.malformed();
    }
    // Fetches have an allowance apart: they are what ends a flood of reads, and must not cause one.
    SiteBudget budget = budget(exchange.peer);
    Allowance bytes = budget.fetchBytes;
    long nowNanos = scheduler.nowNanos();
    if (!bytes.isOpen((double) limits.fetchBytesPerSitePerSecond(), nowNanos)
        || !budget.fetchRanges.isOpen(limits.fetchRangesPerSitePerSecond(), nowNanos)) {
      exchange.fail(new SqlException(SqlState.OVERLOADED, "the site is fetching rows too fast"));
      return;
    }
    exchange.pacedLane = Lane.BULK;
    budget.fetchRanges.take(ranges.size());
    budget.fetched.add(ranges.size());
    boolean isLinkFull = network.isFull(exchange.peer.site());
    slices.fetch(
        history.id(),
        request,
        Math.clamp(request.maxBytesEach(), 1, MAX_FETCH_BYTES / ranges.size()),
        exchange
            .start()
            .replyWith(
                (packed, out) -> {
                  PackedFetch fetched = new PackedFetch(epochNow(history), packed, isLinkFull);
                  bytes.take((double) fetched.rowBytes());
                  budget.fetchedBytes.add(fetched.rowBytes());
                  fetched.linkedTo(chain).writeTo(out);
                }));
  }

  private boolean admit(Exchange exchange, SiteBudget budget, long wantedPerSecond) {
    siteRate.wish(exchange.peer, wantedPerSecond, scheduler.nowNanos());
    countAgainstThread(scheduler.nowNanos());
    if (!siteRate.admit(exchange.peer, scheduler.nowNanos())) {
      budget.shed.increment();
      exchange.send(exchange.header(HomeProtocol.SHED).varLong(siteRate.grant(exchange.peer)));
      return false;
    }

    budget.admitted.increment();

    if (siteRate.grant(exchange.peer) != Ration.UNLIMITED) {
      budget.rationed.increment();
    }
    return true;
  }

  /** This thread spends about as much on a refusal as on a cheap read, so the sites must refuse. */
  private void countAgainstThread(long nowNanos) {
    siteRate.onServed();
    long waitNanos = threadDelay.nanos();
    if (siteRate.isDue(nowNanos)) {
      if (siteRate.standingNanos() >= STANDING_NANOS) {
        siteRate.ration(nowNanos);
      }
      siteRate.step(waitNanos, nowNanos);
    }
  }

  private SiteBudget budget(Peer peer) {
    return budgets.computeIfAbsent(peer.site(), site -> new SiteBudget(metrics, site));
  }

  /**
   * Tells those whose requests are slow that home is still at work. They say whether it should be.
   */
  private void reassure() {
    // A replica that closes no timestamps may have lost its majority, and will then finish nothing.
    boolean isClosing = database.closedTs() != reassuredAtTs;
    if (isClosing) {
      reassuredAtTs = database.closedTs();
      closedNanos = scheduler.nowNanos();
    } else if (scheduler.nowNanos() - closedNanos > SHORT_STALL_NANOS) {
      return;
    }
    long slowBeforeNanos = scheduler.nowNanos() - HomeProtocol.RUNNING_PERIOD_NANOS;
    for (Exchange exchange : running.values()) {
      if (exchange.startedNanos > slowBeforeNanos) {
        break;
      } else if (!isClosing && !exchange.isQuerying) {
        continue;
      }
      notices.tell(exchange.peer, exchange.id.id());
      if (++exchange.unanswered > MAX_UNANSWERED) {
        exchange.isWanted = false;
      }
    }
  }

  /** One request, until it is answered. */
  private final class Exchange {
    final Peer peer;
    final RequestId id;
    long startedNanos;
    Lane pacedLane = Lane.AWAITED;
    int unanswered;

    /** Whether it is a read that has reached its floor, and so needs no more of the log. */
    boolean isQuerying;

    volatile boolean isWanted = true;

    Exchange(Peer peer, long id) {
      this.peer = peer;
      this.id = new RequestId(peer.name(), id);
    }

    void onInterest(boolean wanted) {
      unanswered = 0;
      if (!wanted) {
        isWanted = false;
      }
    }

    Exchange start() {
      startedNanos = scheduler.nowNanos();
      running.put(id, this);
      return this;
    }

    <T> Reply<T> replyWith(BiConsumer<T, ByteWriter> encoder) {
      return Reply.of(
          value -> {
            running.remove(id);
            ByteWriter out = header(HomeProtocol.DONE);
            History history = database.history();
            (history == null ? Epochs.NONE : history.epochs().last(Branch.TOLD_EPOCHS))
                .writeTo(out);
            encoder.accept(value, out);
            if (out.size() > Network.MAX_MESSAGE_BYTES) {
              fail(new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the answer is too large"));
            } else {
              send(out);
            }
          },
          this::fail,
          () -> isWanted);
    }

    void fail(SqlException error) {
      running.remove(id);
      // If its node does still want what was given up, it will ask again.
      if (error.is(Database.UNAVAILABLE) || (!isWanted && error.is(SqlState.CANCELLED))) {
        redirect();
      } else {
        ByteWriter out = header(HomeProtocol.FAILED);
        error.writeTo(out);
        send(out);
      }
    }

    void redirect() {
      send(
          header(HomeProtocol.ELSEWHERE)
              .string(Objects.requireNonNullElse(database.leader(), ""))
              .string(Objects.requireNonNullElse(database.obstacle(), "")));
    }

    ByteWriter header(int status) {
      return new ByteWriter().int64(id.id()).int8(status);
    }

    void send(ByteWriter out) {
      byte[] message = out.toBytes();
      boolean paced = message.length > PACED_REPLY_BYTES;
      onAnswered.accept(peer.site());
      network.send(peer, Service.HOME_REPLY, paced ? pacedLane : Lane.REQUEST, message);
      if (paced && !peer.site().equals(network.self().site())) {
        leaving.add(peer, id.id(), message);
      }
    }
  }
}
