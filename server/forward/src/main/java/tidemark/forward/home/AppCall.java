package tidemark.forward.home;

import static tidemark.core.Scheduler.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.forward.link.Conduit;
import tidemark.forward.link.Failure;
import tidemark.forward.link.Hop;
import tidemark.forward.link.Outcome;
import tidemark.forward.link.Piece;

/** One request at home. It is written to one connection, once. */
final class AppCall implements Conduit.Owner {
  private static final long RESPONSE_NANOS = 300 * SECONDS;

  /** For a response that has begun, such as an event stream or a WebSocket. */
  private static final long SILENCE_NANOS = 3_600 * SECONDS;

  /** For the rest of a request that has had its response. */
  private static final long REST_NANOS = 60 * SECONDS;

  private enum Stage {
    /** Nothing has been written to the application. */
    CONNECTING,
    AWAITING_HEAD,
    /** In a body whose length was given, so that its client waits for the last byte. */
    IN_SIZED_BODY,
    /** In a body on any part of which its client may act. */
    IN_OPEN_BODY,
    /** The response has ended before the request. */
    ANSWERED_EARLY,
    WEB_SOCKET,
    OVER
  }

  final Conduit conduit;

  private final AppGateway gateway;
  private final Coverage response;
  private final ArrayDeque<Piece> unwritten = new ArrayDeque<>();
  private Stage stage = Stage.CONNECTING;
  private Piece.@Nullable Request head;
  private @Nullable AppConnection connection;
  private boolean isRequestWritten;
  private boolean isRefused;
  private boolean keepsConnection;

  AppCall(AppGateway gateway, String site) {
    this.gateway = gateway;
    conduit = new Conduit(gateway.scheduler, gateway.room, gateway.allowance, site, this);
    response = new Coverage(gateway.scheduler, gateway.tokens, site, conduit);
  }

  @Override
  public void onPiece(Piece piece) {
    unwritten.add(piece);
    if (connection != null) {
      writeWhilePermitted();
    } else if (piece instanceof Piece.Request request) {
      head = request;
      if (!request.headers().contains(HttpHeaderNames.HOST)) {
        request.headers().add("Host", gateway.authority);
      }
      if (gateway.isFull()) {
        fail(Failure.BUSY);
      } else {
        gateway.connections.take(this::onConnection);
      }
    }
  }

  private void onConnection(@Nullable AppConnection opened) {
    if (opened == null) {
      fail(Failure.NO_APPLICATION);
    } else if (stage == Stage.OVER) {
      gateway.connections.giveBack(opened);
    } else {
      stage = Stage.AWAITING_HEAD;
      connection = opened;
      opened.serve(this);
      writeWhilePermitted();
    }
  }

  @Override
  public void onPermitted() {
    writeWhilePermitted();
  }

  private void writeWhilePermitted() {
    while (connection != null && !unwritten.isEmpty() && conduit.mayStart()) {
      write(connection, unwritten.remove());
    }
  }

  private void write(AppConnection to, Piece piece) {
    if (piece instanceof Piece.HangUp) {
      to.afterWrites(() -> hangUp(Outcome.ABANDONED));
      return;
    }
    int bytes = piece.weight();
    boolean isLast = piece instanceof Piece.End;
    to.write(piece)
        .addListener(
            written -> {
              isRequestWritten = isLast && written.isSuccess();
              conduit.onTaken(bytes);
              if (isLast && stage == Stage.ANSWERED_EARLY) {
                hangUp(Outcome.ANSWERED);
              }
            });
  }

  boolean wantsOnlyHead() {
    return head != null && head.method().equals("HEAD");
  }

  void onResponsePart(Object part) {
    if (stage == Stage.ANSWERED_EARLY) {
      hangUp(Outcome.ANSWERED);
    } else if (part instanceof HttpObject decoded && decoded.decoderResult().isFailure()) {
      fail(Failure.LOST_APPLICATION);
    } else if (part instanceof HttpResponse given) {
      onHead(given);
    } else if (part instanceof ByteBuf bytes) {
      response.send(new Piece.Body(ByteBufUtil.getBytes(bytes), true));
    } else if (stage == Stage.IN_SIZED_BODY || stage == Stage.IN_OPEN_BODY) {
      onBody(Piece.of((HttpContent) part, stage == Stage.IN_OPEN_BODY));
    }
    onRoom();
  }

  private void onBody(Piece piece) {
    if (!(piece instanceof Piece.End)) {
      response.send(piece);
    } else if (isRequestWritten || isRefused) {
      response.send(piece);
      end(Outcome.ANSWERED);
    } else {
      stage = Stage.ANSWERED_EARLY;
      conduit.send(new Piece.RestWanted());
      response.send(piece);
    }
  }

  private void onHead(HttpResponse given) {
    HttpResponseStatus status = given.status();
    boolean upgrades = status.equals(HttpResponseStatus.SWITCHING_PROTOCOLS);
    boolean mayUpgrade =
        Hop.upgradesToWebSocket(given.headers())
            && Hop.upgradesToWebSocket(Objects.requireNonNull(head).headers());
    if (status.code() < 100
        || status.code() > 999
        || !Hop.isPlainlyFramed(given)
        || (upgrades && !mayUpgrade)) {
      fail(Failure.LOST_APPLICATION);
      return;
    }
    Piece.Response piece =
        new Piece.Response(
            status.code(), status.reasonPhrase(), Hop.passOn(given.headers(), upgrades));
    response.send(piece);
    if (upgrades) {
      stage = Stage.WEB_SOCKET;
      Objects.requireNonNull(connection).becomeWebSocket();
    } else if (!piece.isInterim()) {
      stage = HttpUtil.isContentLengthSet(given) ? Stage.IN_SIZED_BODY : Stage.IN_OPEN_BODY;
      isRefused = piece.refuses();
      keepsConnection = isRequestWritten && HttpUtil.isKeepAlive(given);
    }
  }

  void onHangUp() {
    if (stage == Stage.WEB_SOCKET) {
      response.send(Piece.of(LastHttpContent.EMPTY_LAST_CONTENT, true));
      end(Outcome.ANSWERED);
    } else if (stage == Stage.ANSWERED_EARLY) {
      hangUp(Outcome.ANSWERED);
    } else {
      fail(Failure.LOST_APPLICATION);
    }
  }

  private void hangUp(Outcome outcome) {
    if (stage != Stage.OVER) {
      conduit.send(new Piece.HangUp());
      end(outcome);
    }
  }

  @Override
  public void onRoom() {
    if (connection != null) {
      connection.setReading(conduit.hasRoom());
    }
  }

  @Override
  public void onClogged() {
    fail(Failure.CLOGGED);
  }

  @Override
  public void onStreamEnd() {
    end(Outcome.ABANDONED);
    conduit.release();
    gateway.forget(this);
  }

  void tick() {
    conduit.reportRest();
    if (conduit.isCloggedFor(Conduit.STALL_NANOS)) {
      onClogged();
    } else if (conduit.silentNanos() > longestSilenceNanos()) {
      fail(Failure.TIMED_OUT);
    }
  }

  private long longestSilenceNanos() {
    return switch (stage) {
      case AWAITING_HEAD -> RESPONSE_NANOS;
      case ANSWERED_EARLY -> REST_NANOS;
      default -> SILENCE_NANOS;
    };
  }

  void fail(Failure failure) {
    if (stage != Stage.OVER) {
      boolean isUntold = stage == Stage.CONNECTING && failure.outcome() != Outcome.UNSENT;
      Failure told = isUntold ? Failure.NO_APPLICATION : failure;
      response.send(new Piece.Failed(told));
      end(told.outcome());
    }
  }

  private void end(Outcome outcome) {
    if (stage == Stage.OVER) {
      return;
    }
    stage = Stage.OVER;
    gateway.outcomes.accept(outcome);
    unwritten.clear();
    conduit.stopReceiving();
    if (connection != null && outcome == Outcome.ANSWERED && keepsConnection) {
      gateway.connections.giveBack(connection);
    } else if (connection != null) {
      connection.close();
    }
    connection = null;
  }
}
