package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.cache.placement.Neighbours;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.log.LogPoint;
import tidemark.net.Peer;
import tidemark.origin.History;
import tidemark.origin.Slice;
import tidemark.protocol.Branch;
import tidemark.protocol.FetchRequest;
import tidemark.protocol.Fetched;
import tidemark.protocol.PackedFetch;
import tidemark.protocol.PackedSlice;
import tidemark.protocol.RecentSlices;
import tidemark.results.LogView;
import tidemark.rows.HeldRows;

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

  /** The two have windows apart, since a planned range is many times the size of the others. */
  final FetchWindow planned;

  final FetchWindow unplanned;
  private final CacheParts parts;
  private final History history;
  private final LogView log;
  private final Stock stock;
  private final Runnable onOtherHistory;

  /** What home has just sent, or this node has packed, which other cold nodes will ask for next. */
  private final RecentSlices recent;

  private long linkFullUntilNanos;

  /** Where the log stood when it last failed to reach back to a slice. */
  private long outrunTs;

  RowFetcher(CacheParts parts, History history, LogView log, Stock stock, Runnable onOtherHistory) {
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
  void fromNeighbour(Peer peer, List<KeyRange> ranges, int round, Consumer<List<Slice>> done) {
    boolean forRead = round == HeldRows.UNPLANNED;
    Reply<Fetched> reply = installing(round, done);
    Consumer<ByteWriter> request =
        out -> out.varLong(oldestUsableTs(round)).list(ranges, KeyRange::writeTo);
    long timeoutNanos = forRead ? NEIGHBOUR_TIMEOUT_NANOS : PLANNED_WAIT_NANOS;
    Neighbours neighbours = parts.neighbours();
    if (!forRead) {
      neighbours.ask(
          peer,
          Neighbours.Ask.ROWS,
          request,
          timeoutNanos,
          in -> PackedFetch.readFrom(in).entering(branch()),
          unpacking(reply));
    } else {
      neighbours.ask(
          peer,
          Neighbours.Ask.ROWS,
          request,
          timeoutNanos,
          in -> Fetched.readFrom(in).entering(branch()),
          reply);
    }
  }

  /**
   * Likewise from home, for rows that are not planned. Each range is a database read. It fails at
   * once if their window is full.
   */
  void fromHome(List<KeyRange> ranges, int maxBytesEach, Consumer<List<Slice>> done) {
    if (unplanned.room() == 0) {
      done.accept(List.of());
    } else {
      fromReplica(parts.home().reader(), ranges, maxBytesEach, HeldRows.UNPLANNED, done);
    }
  }

  /** Whether home has lately said that the link to this site is full. */
  boolean isLinkFull() {
    return parts.scheduler().nowNanos() < linkFullUntilNanos;
  }

  void fromReplica(
      Peer replica,
      List<KeyRange> ranges,
      int maxBytesEach,
      int round,
      Consumer<List<Slice>> done) {
    FetchWindow window = round == HeldRows.UNPLANNED ? unplanned : planned;
    Reply<PackedFetch> reply = unpacking(installing(round, done));
    parts
        .home()
        .fetch(
            replica,
            new FetchRequest(ranges, maxBytesEach, oldestUsableTs(round), stock.isCold()),
            window.track(
                ranges.size(),
                reply.after(
                    packed -> {
                      if (round != HeldRows.UNPLANNED
                          && packed.history().equals(history.id())
                          && parts.placement().size() > 1) {
                        packed.slices().forEach(recent::add);
                      }
                      reply.succeed(packed);
                    })));
  }

  /** The oldest snapshot that the recent log is likely to bring a slice forward from. */
  private long oldestUsableTs(int round) {
    LogPoint now = log.changes().now();
    return round == HeldRows.UNPLANNED
        ? FetchRequest.UNSHARED
        : Math.max(outrunTs, Math.max(now.redefinedTs(), now.lastBulkTs()));
  }

  private void serve(ByteReader in, Reply<Consumer<ByteWriter>> reply) {
    long oldestTs = in.varLong();
    boolean forRead = oldestTs == FetchRequest.UNSHARED;
    List<KeyRange> ranges = in.list(KeyRange::readFrom);
    ranges.removeIf(range -> log.catalog().tableOfIndex(range.indexId()) == null);
    PackedSlice ready = ranges.size() == 1 ? recent.find(ranges.getFirst(), oldestTs) : null;
    if (ready != null) {
      reply.succeed(
          new PackedFetch(history.id(), List.of(ready), false).leaving(branch())::writeTo);
      return;
    }
    stock.copy(
        ranges,
        MAX_NEIGHBOUR_BYTES / Math.max(1, ranges.size()),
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

  private Reply<PackedFetch> unpacking(Reply<Fetched> reply) {
    return reply.after(packed -> onWorker(packed::unpack, reply));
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

  private Reply<Fetched> installing(int round, Consumer<List<Slice>> done) {
    return Reply.of(
        fetched -> {
          if (!fetched.history().equals(history.id())) {
            onOtherHistory.run();
            done.accept(List.of());
            return;
          }
          if (fetched.isLinkFull()) {
            linkFullUntilNanos = parts.scheduler().nowNanos() + LINK_FULL_NANOS;
          }
          long ts = fetched.slices().stream().mapToLong(Slice::snapshotTs).max().orElse(0);
          Runnable install = () -> done.accept(install(fetched.slices(), round));
          if (ts <= log.provenTs() || !awaitLog(ts, round, install)) {
            install.run();
          }
        },
        _ -> done.accept(List.of()));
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
