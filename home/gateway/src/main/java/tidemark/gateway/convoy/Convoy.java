package tidemark.gateway.convoy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.gateway.catalog.CatalogWatch;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.pgclient.session.HeldStatements;
import tidemark.pgclient.session.SessionSql;

/**
 * Runs many sessions' reads on one connection, in one round trip and with one look. They share a
 * read-only transaction that is rolled back, and no session hears anything until the look has shown
 * that the catalog is the one that proved them harmless. So whatever goes wrong, a read can be run
 * again by itself, and gets its own error that way. See journal/convoys.md.
 */
public final class Convoy implements ServerConnection.Listener {
  /** No read may hold up the others for long, and none waits long enough to cause a deadlock. */
  private static final List<LoneRead> OPENING =
      List.of(
          LoneRead.ofQuery("BEGIN READ ONLY", 1),
          LoneRead.ofQuery("SET LOCAL statement_timeout = 250", 1),
          LoneRead.ofQuery("SET LOCAL lock_timeout = 20", 1));

  private static final LoneRead ROLLBACK = LoneRead.ofQuery("ROLLBACK", 1);
  private static final int MAX_REPLY_BYTES = 256 << 10;
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  /** Many reads that are each a little slow could otherwise keep the last one waiting for long. */
  private static final long MAX_NANOS = Scheduler.SECONDS;

  /** A session that waits with a read. It may leave at any time, and then ignores what follows. */
  public interface Rider extends Pool.Borrower {
    /** Null unless that is all that it waits with. */
    @Nullable LoneRead loneRead();

    /** The last of the replies is the CommandComplete. */
    void onAnswered(List<FramedMessage> replies, long token);

    /** It has to wait for a connection again. */
    void onSetDown(boolean mayRideAgain);
  }

  private final class Seat {
    final Rider rider;
    final LoneRead read;
    final List<FramedMessage> replies = new ArrayList<>();
    long replyBytes;
    boolean hasFailed;

    Seat(Rider rider) {
      this.rider = rider;
      read = Objects.requireNonNull(rider.loneRead());
    }

    void take(FramedMessage reply) {
      replyBytes += reply.bytes().length;
      totalBytes += reply.bytes().length;
      hasFailed |=
          replyBytes > MAX_REPLY_BYTES || totalBytes > MAX_TOTAL_BYTES || reply.type() == 'E';
      if (hasFailed) {
        replies.clear();
      } else if (read.expects(reply.type())) {
        replies.add(reply);
      }
    }

    /** For the replies to what its client has not sent. */
    void takeUnseen(FramedMessage reply) {
      hasFailed |= reply.type() == 'E';
    }

    boolean isAnswered() {
      return !hasFailed && !replies.isEmpty() && replies.getLast().type() == 'C';
    }
  }

  private final Pool pool;
  private final Convoys convoys;
  private final ServerConnection connection;
  private final List<Seat> seats;
  private final CatalogWatch watch;
  private final CatalogGraph graph;
  private final long blindSpots;
  private final long startNanos;
  private final Awaited<Consumer<FramedMessage>> awaited = new Awaited<>(_ -> {});

  private long token;
  private long totalBytes;

  /** That the transaction has ended, that its server is still the primary, and the look. */
  private int checksLeft = 3;

  private boolean isOver;

  Convoy(Pool pool, Convoys convoys, ServerConnection connection, List<Rider> riders) {
    this.pool = pool;
    this.convoys = convoys;
    this.connection = connection;
    seats = riders.stream().map(Seat::new).toList();
    watch = pool.watchOf(connection);
    graph = watch.graph();
    blindSpots = watch.blindSpots();
    token = pool.timeline.closedTs() + 1;
    startNanos = pool.scheduler.nowNanos();
  }

  void start() {
    connection.handOver(this);
    OPENING.forEach(statement -> sendWhole(statement, _ -> {}));
    for (Seat seat : seats) {
      if (seat.read.form() == LoneRead.Form.BIND) {
        sendRequests(seat.read, share(seat), seat::take);
      } else {
        sendWhole(seat.read, seat::take);
      }
    }
    sendWhole(ROLLBACK, _ -> {});
    connection.statements.remove("");
    send(FramedMessage.SYNC, _ -> {});
    connection.flush();
    pool.scheduler.schedule(MAX_NANOS, this::expire);
  }

  private void expire() {
    if (!isOver) {
      convoys.onRun(seats.size(), MAX_NANOS);
      abandon();
    }
  }

  private void sendWhole(LoneRead read, Consumer<FramedMessage> onReply) {
    send(read.parseAs(""), onReply);
    sendRequests(read, "", onReply);
  }

  private void sendRequests(LoneRead read, String name, Consumer<FramedMessage> onReply) {
    read.requests().forEach(request -> send(LoneRead.naming(name, request), onReply));
  }

  /** Gives the name under which the connection has the statement, or is about to. */
  private String share(Seat seat) {
    LoneRead read = seat.read;
    HeldStatements.Key key =
        new HeldStatements.Key(
            read.source(),
            read.resultType(),
            connection.residue().parsingSettings(),
            pool.catalogFor(seat.rider.state(), connection));
    String name = key.name();
    if (!connection.statements.useShared(name, key)) {
      connection.statements.addShared(name, key);
      send(FramedMessage.about('C', 'S', name), seat::takeUnseen);
      send(read.parseAs(name), seat::takeUnseen);
      if (read.resultType() != 0) {
        send(FramedMessage.about('D', 'S', name), reply -> requireResultType(seat, reply));
      }
    }
    return name;
  }

  private void requireResultType(Seat seat, FramedMessage reply) {
    seat.takeUnseen(reply);
    if ("Tn".indexOf(reply.type()) >= 0 && reply.resultType() != seat.read.resultType()) {
      seats.stream()
          .filter(each -> each.read.source().equals(seat.read.source()))
          .forEach(each -> each.hasFailed = true);
    }
  }

  private void send(FramedMessage message, Consumer<FramedMessage> onReply) {
    awaited.add(message.type(), onReply);
    connection.send(message);
  }

  @Override
  public void onMessage(FramedMessage message) {
    Awaited.Request<Consumer<FramedMessage>> request = awaited.onReply(message.type());
    if (request == null || "SA".indexOf(message.type()) >= 0) {
      abandon();
    } else if (message.type() == 'Z') {
      onReady(message.status() != 'I');
    } else {
      request.remark().accept(message);
    }
  }

  private void onReady(boolean isAborted) {
    convoys.onRun(seats.size(), pool.scheduler.nowNanos() - startNanos);
    if (!seats.stream().allMatch(Seat::isAnswered)) {
      // Some may not have been parsed, or no longer give the columns that they did.
      connection.statements.doubtShared();
    }
    if (isAborted) {
      connection.query("ROLLBACK", outcome -> onChecked(outcome.status() == 'I'));
    } else {
      onChecked(true);
    }
    if (pool.dialler.hasStandbys()) {
      pool.dialler.confirmPrimary(connection, this::onChecked);
    } else {
      onChecked(true);
    }
    watch.look(look -> onChecked(look != null && vouches(look)));
  }

  private boolean vouches(GraphKeeper.Look look) {
    long seen = pool.tokens.of(look.server(), SessionSql.position(look.position()));
    token = Math.max(token, seen);
    return seen != 0
        && look.server().equals(connection.residue().server)
        && look.blindSpots() == blindSpots
        && seats.stream()
            .allMatch(seat -> look.graph().agreesOn(convoys.read(seat.read).code(), graph));
  }

  private void onChecked(boolean hasPassed) {
    if (!hasPassed) {
      abandon();
    } else if (--checksLeft == 0 && !isOver) {
      finish();
    }
  }

  private void finish() {
    isOver = true;
    pool.giveBack(connection, false);
    boolean hasCulprit = seats.stream().anyMatch(seat -> seat.hasFailed);
    for (Seat seat : seats) {
      if (seat.isAnswered()) {
        seat.rider.onAnswered(seat.replies, token);
      } else {
        if (seat.hasFailed) {
          convoys.bar(seat.read);
        }
        seat.rider.onSetDown(hasCulprit && !seat.hasFailed);
      }
    }
  }

  /** Whatever a read has left on the connection ends with it. */
  private void abandon() {
    if (!isOver) {
      isOver = true;
      pool.discard(connection, Pool.Running.READ);
      seats.forEach(seat -> seat.rider.onSetDown(false));
    }
  }

  @Override
  public void onClosed() {
    abandon();
  }
}
