package tidemark.bench.pg;

import com.ongres.scram.common.exception.ScramException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection: logs in, prepares the statements, then runs requests in order. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive at exceptionCaught.
final class PgConnection extends ByteToMessageDecoder {
  private static final Sql USE_TOKEN = new Sql("token", "SELECT tidemark.use_token($1)");
  private static final int HEADER_BYTES = 5;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  interface Listener {
    void onIdle(PgConnection connection);

    void onClosed(PgConnection connection, Reply.Failed failure);
  }

  private enum Stage {
    LOGGING_IN,
    PREPARING,
    READY,
    ROLLING_BACK
  }

  private record Sent(Request request, boolean replacedToken) {
    int statements() {
      return request.calls().size() + (replacedToken ? 1 : 0);
    }
  }

  private final String node;
  private final Login login;
  private final List<Sql> statements;
  private final Listener listener;
  private final long openedNanos = System.nanoTime();
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>(2);
  private final ByteBuf rows = Unpooled.buffer(128);
  private @Nullable ChannelHandlerContext context;
  private @Nullable Greeting greeting;
  private @Nullable ByteBuf unflushed;
  private Stage stage = Stage.LOGGING_IN;
  private boolean labelled;
  private long label;
  private long token;
  private long tokenAfterLastReply;
  private String source = "node";
  private int statementsCompleted;
  private Reply.@Nullable Failed failure;

  PgConnection(String node, Login login, List<Sql> statements, Listener listener) {
    this.node = node;
    this.login = login;
    this.statements = statements;
    this.listener = listener;
  }

  int requestsInFlight() {
    return inFlight.size();
  }

  /** Queues the request behind any others; {@link #flush} sends them. */
  void write(Request request) {
    boolean replaceToken = labelled && mustReplaceToken(request);
    if (replaceToken) {
      Messages.execute(output(), USE_TOKEN.with(request.token() == 0 ? "" : request.token()));
    }
    for (Call call : request.calls()) {
      Messages.execute(output(), call);
    }
    Messages.sync(output());
    inFlight.add(new Sent(request, replaceToken));
  }

  private boolean mustReplaceToken(Request request) {
    if (request.keepsHigherToken()) {
      return request.token() > token || (request.token() > 0 && !inFlight.isEmpty());
    }
    return request.token() != token || !inFlight.isEmpty();
  }

  void flush() {
    context().writeAndFlush(output(), context().voidPromise());
    unflushed = null;
  }

  void closeIfStuck(long nowNanos) {
    Sent oldest = inFlight.peek();
    boolean stuck =
        oldest == null
            ? stage != Stage.READY && nowNanos - openedNanos > READ_TIMEOUT_NANOS
            : nowNanos - oldest.request().createdNanos()
                > (oldest.request().readOnly() ? READ_TIMEOUT_NANOS : WRITE_TIMEOUT_NANOS);
    if (stuck) {
      abandon();
    }
  }

  /** Closes the connection; what is in flight counts as timed out. */
  void abandon() {
    failure = new Reply.Failed(Reply.Failed.TIMEOUT, node + " did not answer");
    if (context != null) {
      context.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    this.context = context;
    greeting = new Greeting(login, context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    var cause =
        failure != null
            ? failure
            : new Reply.Failed(Reply.Failed.LOST, node + " closed the connection");
    listener.onClosed(this, cause);
    // Whatever the server said last, a request without its ReadyForQuery has an unknown outcome.
    String code =
        cause.code().equals(Reply.Failed.TIMEOUT) ? Reply.Failed.TIMEOUT : Reply.Failed.LOST;
    for (Sent sent = inFlight.poll(); sent != null; sent = inFlight.poll()) {
      sent.request().end(new Reply.Failed(code, cause.message()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failure = new Reply.Failed(Reply.Failed.LOST, node + ": " + cause);
    context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws IOException, ScramException {
    if (stage == Stage.LOGGING_IN && greeting().awaitsTlsAnswer()) {
      greeting().onTlsAnswer(in.readByte());
    }
    while (in.readableBytes() >= HEADER_BYTES) {
      int length = in.getInt(in.readerIndex() + 1);
      if (length < Integer.BYTES || length > MAX_MESSAGE_BYTES) {
        throw new IOException("a message claims a length of " + length);
      }
      if (in.readableBytes() <= length) {
        return;
      }
      int end = in.readerIndex() + 1 + length;
      byte type = in.readByte();
      onMessage(type, in.skipBytes(Integer.BYTES), end);
      in.readerIndex(end);
    }
  }

  private void onMessage(byte type, ByteBuf body, int end) throws IOException, ScramException {
    switch (type) {
      case 'D' -> onRow(body);
      case 'C' -> statementsCompleted++;
      case 'S' -> onParameter(body);
      case 'E' -> onError(body);
      case 'Z' -> onReady(body.readByte() == 'I');
      case 'R' ->
          greeting()
              .onAuthentication(
                  body.readInt(),
                  body.readString(end - body.readerIndex(), StandardCharsets.UTF_8));
      default -> {}
    }
  }

  private void onRow(ByteBuf body) {
    if (statementsCompleted < inFlight.element().statements() - 1) {
      return;
    }
    for (int remaining = body.readShort(); remaining > 0; remaining--) {
      int length = body.readInt();
      if (length < 0) {
        rows.writeByte('\\').writeByte('N');
      } else {
        rows.writeBytes(body, length);
      }
      rows.writeByte(remaining == 1 ? '\n' : '\t');
    }
  }

  private void onParameter(ByteBuf body) {
    switch (readString(body)) {
      case "tidemark.snapshot" -> label = parseTimestamp(readString(body));
      case "tidemark.source" -> source = readString(body);
      case "tidemark.token" -> {
        token = parseTimestamp(readString(body));
        labelled = true;
      }
      default -> {}
    }
  }

  private void onError(ByteBuf body) {
    Map<Byte, String> fields = new HashMap<>();
    for (byte field = body.readByte(); field != 0; field = body.readByte()) {
      fields.put(field, readString(body));
    }
    if (stage == Stage.ROLLING_BACK) {
      // The first error says what became of the transaction.
      return;
    }
    failure =
        new Reply.Failed(
            fields.getOrDefault((byte) 'C', "XX000"), node + ": " + fields.get((byte) 'M'));
  }

  private void onReady(boolean outsideTransaction) {
    switch (stage) {
      case LOGGING_IN -> prepare();
      case PREPARING -> {
        if (failure != null) {
          context().close();
          return;
        }
        stage = Stage.READY;
        tokenAfterLastReply = token;
        listener.onIdle(this);
      }
      case READY -> finishRequest(outsideTransaction);
      case ROLLING_BACK -> onRolledBack(outsideTransaction);
    }
  }

  private void prepare() {
    stage = Stage.PREPARING;
    if (labelled) {
      Messages.parse(output(), USE_TOKEN);
    }
    statements.forEach(sql -> Messages.parse(output(), sql));
    Messages.sync(output());
    flush();
  }

  private void finishRequest(boolean outsideTransaction) {
    if (failure != null && !outsideTransaction) {
      stage = Stage.ROLLING_BACK;
      Messages.query(output(), "ROLLBACK");
      flush();
      return;
    }
    Sent sent = inFlight.remove();
    Reply reply = failure;
    if (reply == null) {
      byte[] answer = new byte[rows.readableBytes()];
      rows.readBytes(answer);
      long asked = sent.request().token();
      long required = sent.replacedToken() ? asked : Math.max(asked, tokenAfterLastReply);
      reply = new Reply.Answered(label == 0 ? token : label, required, source, answer, node);
    }
    rows.clear();
    failure = null;
    statementsCompleted = 0;
    tokenAfterLastReply = token;
    Request next = sent.request().next();
    if (next != null && reply instanceof Reply.Answered) {
      write(next);
      flush();
    } else if (inFlight.isEmpty()) {
      listener.onIdle(this);
    }
    sent.request().end(reply);
  }

  private void onRolledBack(boolean outsideTransaction) {
    if (outsideTransaction) {
      stage = Stage.READY;
      finishRequest(true);
    } else {
      context().close();
    }
  }

  private ByteBuf output() {
    if (unflushed == null) {
      unflushed = context().alloc().ioBuffer(256);
    }
    return unflushed;
  }

  private Greeting greeting() {
    return Objects.requireNonNull(greeting);
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }

  private static long parseTimestamp(String text) {
    return text.isEmpty() ? 0 : Long.parseLong(text);
  }

  private static String readString(ByteBuf body) {
    String text = body.readString(body.bytesBefore((byte) 0), StandardCharsets.UTF_8);
    body.skipBytes(1);
    return text;
  }
}
