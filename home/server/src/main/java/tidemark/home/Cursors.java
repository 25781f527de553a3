package tidemark.home;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.Sweeper;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Database;
import tidemark.origin.RowStream;
import tidemark.protocol.CursorId;
import tidemark.protocol.HomeProtocol;

/**
 * Sends the later pages of large results, each as fast as its node has room for. A page is kept
 * until the node says that it has come, which also bounds what waits in the network's queues.
 */
final class Cursors {
  /** Each holds a snapshot, a thread and a few pages. */
  private static final int MAX_OPEN = 128;

  private static final long ALL_UNCONFIRMED_BYTES = 32 << 20;
  private static final long SILENCE_NANOS = 5 * Scheduler.SECONDS;
  private static final long FIRST_RESEND_NANOS = 3 * Scheduler.SECONDS;
  private static final long MAX_IDLE_NANOS = 600 * Scheduler.SECONDS;

  /** A cursor whose client has taken nothing for this long makes way for a new one. */
  private static final long MAX_IDLE_WHEN_FULL_NANOS = 10 * Scheduler.SECONDS;

  private static final long SWEEP_NANOS = 250 * Scheduler.MILLIS;

  /** One result. It counts from before its first page, and is open until nobody wants it. */
  final class Cursor {
    final CursorId id;
    private final Peer peer;
    private final ArrayDeque<byte[]> unconfirmed = new ArrayDeque<>();
    private @Nullable RowStream rest;
    private @Nullable SqlException error;
    private volatile boolean isOpen = true;
    private boolean isAsking;
    private boolean hasAll;
    private long confirmed;
    private long unconfirmedBytes;
    private long roomBytes;
    private long heardNanos;
    private long movedNanos;
    private long resendAfterNanos = FIRST_RESEND_NANOS;

    private Cursor(CursorId id, Peer peer) {
      this.id = id;
      this.peer = peer;
    }

    boolean isOpen() {
      return isOpen;
    }

    void start(RowStream pages) {
      rest = pages;
      heardNanos = scheduler.nowNanos();
      movedNanos = heardNanos;
    }

    void close() {
      isOpen = false;
      open.remove(id, this);
    }

    private void onPull(long received, long room) {
      heardNanos = scheduler.nowNanos();
      if (received < confirmed) {
        return;
      }
      for (; confirmed < received && !unconfirmed.isEmpty(); confirmed++) {
        unconfirmedBytes -= unconfirmed.remove().length;
        movedNanos = heardNanos;
        resendAfterNanos = FIRST_RESEND_NANOS;
      }
      roomBytes = room;
      ask();
    }

    private void ask() {
      if (isOpen
          && rest != null
          && !isAsking
          && !hasAll
          && unconfirmedBytes < Math.min(roomBytes, ALL_UNCONFIRMED_BYTES / open.size())) {
        isAsking = true;
        rest.next(Reply.of(this::onPage, cause -> error = cause));
      }
    }

    private void onPage(RowStream.Page page) {
      ByteWriter out = id.message(HomeProtocol.PAGE).varLong(confirmed + unconfirmed.size());
      page.rows().writeTo(out.bool(page.isLast()));
      if (unconfirmed.isEmpty()) {
        movedNanos = scheduler.nowNanos();
      }
      unconfirmed.add(out.toBytes());
      unconfirmedBytes += out.size();
      isAsking = false;
      hasAll = page.isLast();
      send(unconfirmed.getLast());
      scheduler.execute(this::ask);
    }

    private boolean hasIdled(long nanos) {
      return rest != null && !isAsking && scheduler.nowNanos() - movedNanos > nanos;
    }

    private void sweep() {
      long nowNanos = scheduler.nowNanos();
      if (leaving.has(peer, id.requestId())) {
        // Its node cannot ask for more until the first page has come.
        heardNanos = nowNanos;
        movedNanos = nowNanos;
      }
      if (rest != null && (nowNanos - heardNanos > SILENCE_NANOS || hasIdled(MAX_IDLE_NANOS))) {
        close();
      } else if (!unconfirmed.isEmpty() && nowNanos - movedNanos > resendAfterNanos) {
        resendAfterNanos *= 2;
        unconfirmed.stream().filter(page -> !network.isQueued(page)).forEach(this::send);
      }
    }

    private void send(byte[] page) {
      network.send(peer, Network.Service.HOME_REPLY, Network.Lane.AWAITED, page);
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final LeavingReplies leaving;
  private final Map<CursorId, Cursor> open = new LinkedHashMap<>();
  private final Sweeper sweeper;
  private long lastOpenedNanos;

  Cursors(Scheduler scheduler, Network network, LeavingReplies leaving, Metrics metrics) {
    this.leaving = leaving;
    this.scheduler = scheduler;
    this.network = network;
    this.sweeper =
        new Sweeper(
            scheduler,
            SWEEP_NANOS,
            () -> List.copyOf(open.values()).forEach(Cursor::sweep),
            open::isEmpty);
    metrics.gauge("tidemark_home_cursors", "Large results that are being sent", open::size);
  }

  /** Null if there are too many. */
  @Nullable Cursor open(Peer peer, long requestId) {
    if (open.size() >= MAX_OPEN) {
      open.values().stream()
          .filter(cursor -> cursor.hasIdled(MAX_IDLE_WHEN_FULL_NANOS))
          .findFirst()
          .ifPresent(Cursor::close);
    }
    if (open.size() >= MAX_OPEN) {
      return null;
    }
    lastOpenedNanos = Math.max(lastOpenedNanos + 1, scheduler.nowNanos());
    Cursor cursor =
        new Cursor(new CursorId(requestId, network.self().name(), lastOpenedNanos), peer);
    open.put(cursor.id, cursor);
    sweeper.wake();
    return cursor;
  }

  void onMessage(Peer from, long requestId, int kind, ByteReader in) {
    CursorId id = CursorId.readFrom(requestId, network.self().name(), in);
    Cursor cursor = open.get(id);
    if (kind == HomeProtocol.CLOSE) {
      if (cursor != null) {
        cursor.close();
      }
      return;
    }
    if (cursor != null) {
      cursor.onPull(in.varLong(), in.varLong());
    }
    SqlException error = cursor == null ? lost() : cursor.error;
    ByteWriter out = id.message(HomeProtocol.CURSOR).bool(error != null);
    if (error != null) {
      (error.is(Database.UNAVAILABLE) ? lost() : error).writeTo(out);
    }
    network.send(from, Network.Service.HOME_REPLY, Network.Lane.REQUEST, out.toBytes());
  }

  private static SqlException lost() {
    return new SqlException(
        SqlState.READ_REFUSED,
        "the rest of this large result is gone: it was left unread for too long, or its home node restarted");
  }
}
