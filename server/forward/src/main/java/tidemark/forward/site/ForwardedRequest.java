package tidemark.forward.site;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import org.jspecify.annotations.Nullable;
import tidemark.forward.floor.SiteFloors.Reach;
import tidemark.forward.link.Conduit;
import tidemark.forward.link.Failure;
import tidemark.forward.link.Outcome;
import tidemark.forward.link.Piece;
import tidemark.passthrough.tunnel.Stream;

/** One request at its cache. It gets at most one stream, to one gateway. */
final class ForwardedRequest implements Conduit.Owner {
  /** For how long it waits while no gateway answers. */
  private static final long PATIENCE_NANOS = 2 * SECONDS;

  private static final long RETRY_NANOS = 50 * MILLIS;

  /**
   * A proxy's sockets hold megabytes, which hide a slow reader's progress for many minutes. The
   * proxy itself can tell when that reader stalls.
   */
  private static final long PROXY_STALL_NANOS = 3600 * SECONDS;

  private enum Stage {
    UNSENT,
    AWAITING_HEAD,
    IN_BODY,
    /** The client has the whole response, though the application may not have the whole request. */
    ANSWERED,
    /** The client has sent all and left. */
    DESERTED,
    OVER
  }

  /** For how long home passes the request on to the application. */
  private enum Delivery {
    UNTIL_RESPONSE_ENDS,
    UNTIL_HANG_UP,
    OVER
  }

  private final ForwardPort port;
  private final ClientConnection client;
  private final HttpRequest head;
  private final Conduit conduit;
  private final HeldResponse response;
  private Stage stage = Stage.UNSENT;
  private Delivery delivery = Delivery.UNTIL_RESPONSE_ENDS;
  private @Nullable Stream stream;
  private boolean isRead;
  private boolean keepsConnection;

  ForwardedRequest(ForwardPort port, ClientConnection client, HttpRequest head) {
    this.port = port;
    this.client = client;
    this.head = head;
    conduit = new Conduit(port.scheduler, port.room, port.allowance, port.homeSite, this);
    response = new HeldResponse(port.floors, this::onRelease);
  }

  void start(Channel channel) {
    conduit.send(Heads.forHome(head, channel));
    open(port.scheduler.nowNanos() + PATIENCE_NANOS);
  }

  private void open(long deadlineNanos) {
    if (stage != Stage.UNSENT) {
      return;
    }
    stream = port.tunnel.open(port.tunnel.nextRoute(), conduit);
    if (stream != null) {
      stage = Stage.AWAITING_HEAD;
      conduit.attach(stream);
    } else if (port.scheduler.nowNanos() >= deadlineNanos) {
      fail(Failure.NO_GATEWAY);
    } else {
      port.scheduler.schedule(RETRY_NANOS, () -> open(deadlineNanos));
    }
  }

  void send(Piece piece) {
    isRead |= piece instanceof Piece.End;
    conduit.send(piece);
  }

  /** Whether the client has sent all of it. */
  boolean isRead() {
    return isRead;
  }

  boolean hasRoom() {
    return conduit.hasRoom();
  }

  @Override
  public void onRoom() {
    client.adjustReading();
  }

  @Override
  public void onPiece(Piece piece) {
    delivery =
        switch (piece) {
          case Piece.RestWanted _ -> Delivery.UNTIL_HANG_UP;
          case Piece.HangUp _, Piece.Failed _ -> Delivery.OVER;
          case Piece.End _ when delivery == Delivery.UNTIL_RESPONSE_ENDS -> Delivery.OVER;
          default -> delivery;
        };
    if (stage == Stage.DESERTED) {
      conduit.onTaken(piece.weight());
      if (delivery == Delivery.OVER) {
        end(Outcome.ABANDONED);
      }
    } else if (piece instanceof Piece.HangUp) {
      finishIfDelivered();
    } else if (!(piece instanceof Piece.RestWanted)) {
      response.add(piece);
    }
  }

  /** A request that it has sent whole still arrives whole, as it would over TCP. */
  void onClientLeft() {
    if (isRead && stage != Stage.UNSENT && delivery != Delivery.OVER) {
      stage = Stage.DESERTED;
      response.drop();
      conduit.send(new Piece.HangUp());
    } else {
      end(Outcome.ABANDONED);
    }
  }

  private void onRelease(Piece piece) {
    if (piece instanceof Piece.Failed failed) {
      fail(failed.failure());
    } else {
      int bytes = piece.weight();
      boolean isLast = piece instanceof Piece.End;
      (piece instanceof Piece.Response given ? writeHead(given) : client.write(piece))
          .addListener(written -> onWritten(bytes, isLast && written.isSuccess()));
      if (isLast && delivery == Delivery.OVER) {
        closeStream();
      }
    }
  }

  private ChannelFuture writeHead(Piece.Response given) {
    HttpResponse passed = Heads.forClient(given);
    if (given.isInterim()) {
      return Heads.isOld(head)
          ? client.writeSoon(Unpooled.EMPTY_BUFFER)
          : client.writeWithoutBody(passed);
    }
    stage = Stage.IN_BODY;
    Heads.addTokenCookie(passed, response.token());
    if (response.reach() == Reach.UNKNOWN) {
      Heads.addHomeCookie(passed);
    }
    if (given.switchesProtocols()) {
      ChannelFuture written = client.writeWithoutBody(passed);
      client.becomeWebSocket();
      return written;
    }
    boolean endsByClosing = Heads.isOpenEnded(passed) && Heads.isOld(head);
    HttpUtil.setTransferEncodingChunked(passed, Heads.isOpenEnded(passed) && !endsByClosing);
    boolean willBeRead = isRead || !(given.refuses() || HttpUtil.is100ContinueExpected(head));
    keepsConnection =
        willBeRead && HttpUtil.isKeepAlive(head) && !endsByClosing && !port.isDraining();
    if (!keepsConnection || Heads.isOld(head)) {
      passed.headers().add("Connection", keepsConnection ? "keep-alive" : "close");
    }
    return client.writeSoon(passed);
  }

  private void onWritten(int bytes, boolean isLast) {
    conduit.onTaken(bytes);
    if (isLast && stage == Stage.IN_BODY) {
      stage = Stage.ANSWERED;
      finishIfDelivered();
    }
  }

  private void finishIfDelivered() {
    if (stage == Stage.ANSWERED && delivery == Delivery.OVER) {
      end(Outcome.ANSWERED);
      client.onAnswered(keepsConnection && isRead);
    }
  }

  @Override
  public void onClogged() {
    fail(Failure.CLOGGED);
  }

  @Override
  public void onStreamEnd() {
    fail(Failure.LOST_GATEWAY);
  }

  void tick() {
    conduit.reportRest();
    if (conduit.isCloggedFor(Heads.isProxied(head) ? PROXY_STALL_NANOS : Conduit.STALL_NANOS)) {
      onClogged();
    }
  }

  void stop() {
    fail(stage == Stage.UNSENT ? Failure.NO_GATEWAY : Failure.STOPPED);
  }

  /** The application may act on a head alone, so only a request that has not left is refused. */
  void onMalformedBody() {
    fail(conduit.hasSent() ? Failure.BROKEN_BODY : Failure.MALFORMED);
  }

  void onNoRoom() {
    fail(conduit.hasSent() ? Failure.CLOGGED : Failure.BUSY);
  }

  private void fail(Failure failure) {
    Stage failed = stage;
    end(failure.outcome());
    switch (failed) {
      case UNSENT, AWAITING_HEAD -> client.refuse(failure);
      case IN_BODY, ANSWERED -> client.reset();
      case DESERTED, OVER -> {}
    }
  }

  private void end(Outcome outcome) {
    if (stage == Stage.OVER) {
      return;
    }
    stage = Stage.OVER;
    port.onEnd(outcome);
    response.drop();
    conduit.release();
    closeStream();
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
    }
  }
}
