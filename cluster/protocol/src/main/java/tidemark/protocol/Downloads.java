package tidemark.protocol;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.Sweeper;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.PageQueue;
import tidemark.origin.RowStream;
import tidemark.sql.ResultRows;

/**
 * Receives the later pages of large results. It tells home how many pages have come and how much
 * room there is, so a client that reads slowly slows its query down and fills nobody's memory.
 */
final class Downloads {
  /** What all downloads together ask to have waiting or on its way. */
  private static final long ALL_BYTES = 32 << 20;

  /** Enough for 16 MB/s over a round trip of 250 ms. */
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private static final long SWEEP_NANOS = 100 * Scheduler.MILLIS;

  private final class Download {
    final CursorId id;
    final Peer replica;
    final BooleanSupplier isWanted;
    final PageQueue queue = new PageQueue(this::pull);
    final Map<Long, RowStream.Page> early = new HashMap<>();
    long received;
    long heardNanos = scheduler.nowNanos();

    Download(CursorId id, Peer replica, BooleanSupplier isWanted) {
      this.id = id;
      this.replica = replica;
      this.isWanted = isWanted;
    }

    void pull() {
      if (open.containsKey(id)) {
        long window = Math.min(MAX_WINDOW_BYTES, ALL_BYTES / open.size());
        send(
            id.message(HomeProtocol.PULL)
                .varLong(received)
                .varLong(Math.max(0, window - queue.bytes())));
      }
    }

    void onPage(long number, RowStream.Page page) {
      if (number >= received) {
        early.put(number, page);
      }
      for (RowStream.Page next = early.remove(received);
          next != null;
          next = early.remove(received)) {
        received++;
        if (next.isLast()) {
          close();
        }
        queue.add(next);
      }
    }

    void fail(SqlException error) {
      close();
      queue.fail(error);
    }

    void close() {
      open.remove(id);
      send(id.message(HomeProtocol.CLOSE));
    }

    void send(ByteWriter out) {
      network.send(replica, Network.Service.HOME, Network.Lane.REQUEST, out.toBytes());
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Map<CursorId, Download> open = new LinkedHashMap<>();
  private final Sweeper sweeper;

  Downloads(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
    this.sweeper = new Sweeper(scheduler, SWEEP_NANOS, this::sweep, open::isEmpty);
  }

  RowStream start(CursorId id, Peer replica, BooleanSupplier isWanted) {
    Download download = new Download(id, replica, isWanted);
    open.put(id, download);
    sweeper.wake();
    download.pull();
    return download.queue;
  }

  void onMessage(CursorId id, int status, ByteReader in) {
    Download download = open.get(id);
    if (download == null) {
      return;
    }
    download.heardNanos = scheduler.nowNanos();
    if (status == HomeProtocol.PAGE) {
      long number = in.varLong();
      boolean isLast = in.bool();
      download.onPage(number, new RowStream.Page(ResultRows.readFrom(in), isLast));
    } else if (in.bool()) {
      download.fail(SqlException.readFrom(in));
    }
  }

  private void sweep() {
    for (Download download : List.copyOf(open.values())) {
      if (!download.isWanted.getAsBoolean()) {
        download.fail(SqlException.cancelled());
      } else if (scheduler.nowNanos() - download.heardNanos > HomeClient.PATIENCE_NANOS) {
        download.fail(
            new SqlException(
                SqlState.READ_REFUSED, "home went out of reach in the middle of a large result"));
      } else {
        download.pull();
      }
    }
  }
}
