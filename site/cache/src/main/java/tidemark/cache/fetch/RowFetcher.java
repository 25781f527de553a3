package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Neighbours;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.log.LogPoint;
import tidemark.net.Peer;
import tidemark.origin.Extract;
import tidemark.origin.History;
import tidemark.origin.Slice;
import tidemark.protocol.Branch;
import tidemark.protocol.FetchRequest;
import tidemark.protocol.Fetched;
import tidemark.protocol.PackedFetch;
import tidemark.protocol.PackedSlice;
import tidemark.protocol.RecentSlices;
import tidemark.results.Frontier;
import tidemark.results.LogView;
import tidemark.rows.HeldRows;
import tidemark.rows.RowsByKey;

/** Gets ranges from a neighbour or from home, and takes them in once the log has caught up. */
final class RowFetcher {
  private static final long NEIGHBOUR_TIMEOUT_NANOS = 400 * Scheduler.MILLIS;

  private static final long PLANNED_WAIT_NANOS = 10 * Scheduler.SECONDS;

  /** Bounds the time that one request takes from the readers of either node. */
  private static final int MAX_NEIGHBOUR_BYTES = 256 << 10;

  private static final long LINK_FULL_NANOS = 30 * Scheduler.SECONDS;
  private static final int LEAST_SITE_RANGES = 384;
  private static final int FIRST_PLANNED_RANGES = 128;
  private static final int FIRST_UNPLANNED_RANGES = 128;

  /**
   * What has become of an order.
   *
   * @param rest the pieces of its range that are still to be asked for; null if nothing was taken
   *     in
   * @param wasSent whether something came, even if it could not be used
   */
  record Outcome(Extract.Order order, @Nullable List<KeyRange> rest, boolean wasSent) {}

  /** The two have windows apart, since a planned range is many times the size of the others. */
  final FetchWindow planned;

  final FetchWindow unplanned;
  private final CacheParts parts;
  private final History history;
  private final LogView log;
  private final HeldRows rows;
  private final Stock stock;
  private final Runnable onOtherHistory;

  /** What home has just sent, or this node has packed, which other cold nodes will ask for next. */
  private final RecentSlices recent;

  private long linkFullUntilNanos;

  /** Where the log stood when it last failed to reach back to a slice. */
  private long outrunTs;

  RowFetcher(
      CacheParts parts,
      History history,
      LogView log,
      HeldRows rows,
      Stock stock,
      Runnable onOtherHistory) {
    this.rows = rows;
    this.parts = parts;
    this.history = history;
    this.log = log;
    this.stock = stock;
    this.onOtherHistory = onOtherHistory;
    parts.neighbours().handle(Neighbours.Ask.ROWS, this::serve);
    recent = new RecentSlices(parts.scheduler(), parts.settings().logBytes());
    planned =
        new FetchWindow(parts.scheduler(), parts.route(), FIRST_PLANNED_RANGES, this::leastPlanned);
    unplanned = new FetchWindow(parts.scheduler(), parts.route(), FIRST_UNPLANNED_RANGES, () -> 1);
  }

  /**
   * If the link has room, what delays replies is a flood of reads at one end or the other. Only
   * rows will end that, so fetching must not give way to it.
   */
  private int leastPlanned() {
    return isLinkFull() ? 1 : Math.ceilDiv(LEAST_SITE_RANGES, parts.placement().size());
  }

  /**
   * Asks a neighbour, which sends only what it holds.
   *
   * @param done gets the slices that were taken in, none after a failure
   */
  void fromNeighbour(Peer peer, List<KeyRange> ranges, Consumer<List<Slice>> done) {
    parts
        .neighbours()
        .ask(
            peer,
            Neighbours.Ask.ROWS,
            request(FetchRequest.UNSHARED, Extract.Order.ofRows(ranges)),
            NEIGHBOUR_TIMEOUT_NANOS,
            in -> Fetched.readFrom(in).entering(branch()),
            Reply.of(
                fetched ->
                    whenUsable(
                        fetched.history(),
                        fetched.latestTs(),
                        HeldRows.UNPLANNED,
                        done,
                        () -> done.accept(install(fetched.slices(), HeldRows.UNPLANNED))),
                _ -> done.accept(List.of())));
  }

  /** Asks a neighbour for a planned range. */
  void aheadFromNeighbour(Peer peer, Extract.Order order, int round, Consumer<Outcome> done) {
    List<Extract.Order> orders = List.of(order);
    parts
        .neighbours()
        .ask(
            peer,
            Neighbours.Ask.ROWS,
            request(oldestUsableTs(), orders),
            PLANNED_WAIT_NANOS,
            in -> PackedFetch.readFrom(in).entering(branch()),
            settling(orders, round, outcomes -> done.accept(outcomes.getFirst())));
  }

  private static Consumer<ByteWriter> request(long oldestTs, List<Extract.Order> orders) {
    return out -> out.varLong(oldestTs).list(orders, Extract.Order::writeTo);
  }

  /**
   * Asks home for rows that are not planned. Each range is a database read. It fails at once if
   * their window is full.
   */
  void fromHome(List<KeyRange> ranges, int maxBytesEach, Consumer<List<Slice>> done) {
    if (unplanned.room() == 0) {
      done.accept(List.of());
      return;
    }
    Reply<PackedFetch> reply =
        Reply.of(packed -> takeIn(packed, HeldRows.UNPLANNED, done), _ -> done.accept(List.of()));
    FetchRequest request =
        new FetchRequest(
            Extract.Order.ofRows(ranges), maxBytesEach, FetchRequest.UNSHARED, stock.isCold());
    parts.home().fetch(parts.home().reader(), request, unplanned.track(ranges.size(), reply));
  }

  /** Whether home has lately said that the link to this site is full. */
  boolean isLinkFull() {
    return parts.scheduler().nowNanos() < linkFullUntilNanos;
  }

  /** Asks home for planned ranges, and gives an outcome for each order, in their order. */
  void aheadFromReplica(
      Peer replica,
      List<Extract.Order> orders,
      int maxBytesEach,
      int round,
      Consumer<List<Outcome>> done) {
    Reply<PackedFetch> reply = settling(orders, round, done);
    parts
        .home()
        .fetch(
            replica,
            new FetchRequest(orders, maxBytesEach, oldestUsableTs(), stock.isCold()),
            planned.track(
                orders.size(),
                reply.after(
                    packed -> {
                      if (packed.history().equals(history.id()) && parts.placement().size() > 1) {
                        packed.slices().forEach(recent::add);
                      }
                      reply.succeed(packed);
                    })));
  }

  /** The oldest snapshot that the recent log is likely to bring a slice forward from. */
  private long oldestUsableTs() {
    LogPoint now = log.changes().now();
    return Math.max(outrunTs, Math.max(now.redefinedTs(), now.lastBulkTs()));
  }

  private void serve(ByteReader in, Reply<Consumer<ByteWriter>> reply) {
    long oldestTs = in.varLong();
    boolean forRead = oldestTs == FetchRequest.UNSHARED;
    List<Extract.Order> orders = in.list(Extract.Order::readFrom);
    orders.removeIf(order -> log.catalog().tableOfIndex(order.range().indexId()) == null);
    PackedSlice ready = orders.size() == 1 ? recent.find(orders.getFirst(), oldestTs) : null;
    if (ready != null) {
      reply.succeed(
          new PackedFetch(history.id(), List.of(ready), false).leaving(branch())::writeTo);
      return;
    }
    stock.copy(
        orders.stream().map(Extract.Order::range).toList(),
        MAX_NEIGHBOUR_BYTES / Math.max(1, orders.size()),
        forRead,
        slices -> {
          Fetched fetched = new Fetched(history.id(), slices, false);
          if (!forRead) {
            onWorker(
                fetched::pack,
                reply.after(
                    packed -> {
                      packed.slices().forEach(recent::add);
                      reply.succeed(packed.leaving(branch())::writeTo);
                    }));
          } else {
            reply.succeed(fetched.leaving(branch())::writeTo);
          }
        });
  }

  private Branch branch() {
    return parts.route().branch();
  }

  private Reply<PackedFetch> settling(
      List<Extract.Order> orders, int round, Consumer<List<Outcome>> done) {
    BiConsumer<List<PackedSlice>, List<Slice>> report =
        (sent, installed) ->
            done.accept(orders.stream().map(order -> outcome(order, sent, installed)).toList());
    return Reply.of(
        packed -> takeIn(packed, round, installed -> report.accept(packed.slices(), installed)),
        _ -> report.accept(List.of(), List.of()));
  }

  private static Outcome outcome(
      Extract.Order order, List<PackedSlice> sent, List<Slice> installed) {
    KeyRange asked = order.range();
    PackedSlice packed =
        sent.stream()
            .filter(one -> one.range().overlaps(asked) && one.range().contains(asked.low()))
            .findFirst()
            .orElse(null);
    Slice got = installed.stream().filter(one -> one.holdsStartOf(asked)).findFirst().orElse(null);
    if (packed == null || got == null) {
      return new Outcome(order, null, packed != null);
    }
    KeyRange rest = new KeyRange(asked.indexId(), got.range().high(), asked.high());
    List<KeyRange> pieces =
        rest.cutAt(packed.restCuts().stream().filter(rest::contains).toList()).stream()
            .filter(piece -> piece.contains(piece.low()))
            .toList();
    return new Outcome(order, pieces, true);
  }

  /** The scheduler's thread follows the log, which reads with a token wait for. */
  private <T> void onWorker(Supplier<T> work, Reply<T> reply) {
    parts
        .workers()
        .execute(
            () -> {
              try {
                T value = work.get();
                parts.scheduler().execute(() -> reply.succeed(value));
              } catch (SqlException malformed) {
                parts.scheduler().execute(() -> reply.fail(malformed));
              }
            });
  }

  private void takeIn(PackedFetch packed, int round, Consumer<List<Slice>> done) {
    if (packed.isLinkFull()) {
      linkFullUntilNanos = parts.scheduler().nowNanos() + LINK_FULL_NANOS;
    }
    Reply<Fetched> installing =
        Reply.of(
            fetched -> done.accept(install(fetched.slices(), round)), _ -> done.accept(List.of()));
    whenUsable(
        packed.history(),
        packed.latestTs(),
        round,
        done,
        () -> onWorker(() -> packed.unpack(this::addRows), installing));
  }

  private @Nullable Slice addRows(Slice keys) {
    Frontier frontier = log.frontier();
    return RowsByKey.fill(keys, rows, frontier.point(), frontier.catalog());
  }

  /** Goes on once the log has reached the rows, or gives none if they are of another history. */
  private void whenUsable(
      UUID ofHistory, long ts, int round, Consumer<List<Slice>> done, Runnable use) {
    if (!ofHistory.equals(history.id())) {
      onOtherHistory.run();
      done.accept(List.of());
    } else if (ts <= log.provenTs() || !awaitLog(ts, round, use)) {
      use.run();
    }
  }

  /** Nobody waits for planned rows, and dropping them would keep a node that is behind cold. */
  private boolean awaitLog(long ts, int round, Runnable install) {
    return round == HeldRows.UNPLANNED
        ? parts.logWait().park(ts, install)
        : parts.logWait().parkFor(PLANNED_WAIT_NANOS, ts, install);
  }

  private List<Slice> install(List<Slice> slices, int round) {
    if (!branch().name().equals(history.id())) {
      // They waited for the log, and the disk has meanwhile been given to another history.
      return List.of();
    }
    List<Slice> installed = new ArrayList<>();
    for (Slice slice : slices) {
      if (stock.install(slice, round)) {
        installed.add(slice);
      } else if (round != HeldRows.UNPLANNED) {
        outrunTs = log.provenTs();
      }
    }
    return installed;
  }
}
