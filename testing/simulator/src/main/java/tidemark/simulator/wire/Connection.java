package tidemark.simulator.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.simulator.model.Column;
import tidemark.simulator.wire.Request.Sent;
import tidemark.testkit.World;

/**
 * A client's end of a connection: it sends requests, and sorts the server's messages into answers.
 */
public final class Connection {
  private static final long MAX_COPY_DELAY_NANOS = 100 * Scheduler.MILLIS;

  private final World world;
  private final SimulatedPort port;
  private final RandomGenerator random;
  private final SimulatedSocket socket;
  private final ByteBuf unread = Unpooled.buffer();
  private final ArrayDeque<Request> unanswered = new ArrayDeque<>();
  private final Map<String, String> status = new HashMap<>();
  private boolean greeted;
  private boolean inTransaction;
  private int position;
  private List<Integer> parameterOids = List.of();
  private List<Column> columns = List.of();
  private List<List<@Nullable String>> rows = new ArrayList<>();

  public Connection(World world, SimulatedPort port, RandomGenerator random, Observer observer) {
    this.world = world;
    this.port = port;
    this.random = random;
    // The client hears outside the server's handlers, which would swallow a broken promise.
    socket = new SimulatedSocket(port, bytes -> world.after(0, () -> hear(bytes)), observer);
    transmit(new Messages().startup());
  }

  /** Sends them in one write. A {@code COPY} may only be in the last. */
  public void send(List<Request> requests) {
    Messages out = new Messages();
    requests.forEach(request -> request.writeTo(out));
    unanswered.addAll(requests);
    transmit(out);
  }

  public boolean isWaiting() {
    return !unanswered.isEmpty();
  }

  public boolean isInTransaction() {
    return inTransaction;
  }

  /** The session's token, as the server last reported it. */
  public long token() {
    return timestamp("tidemark.token");
  }

  @Override
  public String toString() {
    return unanswered + " at " + port.node.self().name();
  }

  private void transmit(Messages messages) {
    port.node.execute(() -> socket.receive(messages.toBytes()));
  }

  private void hear(byte[] bytes) {
    unread.writeBytes(bytes);
    while (unread.readableBytes() > Integer.BYTES
        && unread.readableBytes() > unread.getInt(unread.readerIndex() + 1)) {
      char type = (char) unread.readByte();
      onMessage(type, unread.readSlice(unread.readInt() - Integer.BYTES));
    }
    unread.discardReadBytes();
  }

  private void onMessage(char type, ByteBuf body) {
    switch (type) {
      case 'S' -> status.put(string(body), string(body));
      case 't' -> parameterOids = list(body, body::readInt);
      case 'T', 'n' -> {
        columns = type == 'n' ? List.of() : list(body, () -> column(body));
        if (unanswered.getFirst().form() == Request.Form.PREPARE) {
          complete(0);
        }
      }
      case 'D' -> rows.add(list(body, () -> cell(body)));
      case 'C' -> {
        String tag = string(body);
        String last = tag.substring(tag.lastIndexOf(' ') + 1);
        complete(Character.isDigit(last.charAt(0)) ? Long.parseLong(last) : -1);
      }
      case 'G' -> {
        String data =
            Objects.requireNonNull(Objects.requireNonNull(current()).statement().copyData());
        world.after(
            random.nextLong(MAX_COPY_DELAY_NANOS), () -> transmit(new Messages().copy(data)));
      }
      case 'E' -> unanswered.getFirst().listener().onError(current(), refusal(body));
      case 'Z' -> onReady(body.readByte() != 'I');
      case 'R', 'K', 'N', '1', '2' -> {}
      default -> throw new IllegalStateException("message " + type + " in answer to " + this);
    }
  }

  private @Nullable Sent current() {
    List<Sent> statements = unanswered.getFirst().statements();
    return position < statements.size() ? statements.get(position) : null;
  }

  private void complete(long count) {
    Request request = unanswered.getFirst();
    Sent sent = request.statements().get(position++);
    boolean toldBefore = request.form() != Request.Form.PREPARE;
    Request.Answer answer =
        new Request.Answer(
            parameterOids,
            toldBefore && sent.named() != null ? sent.named().columns() : columns,
            rows,
            count,
            timestamp("tidemark.snapshot"),
            status.getOrDefault("tidemark.source", ""));
    forgetResult();
    request.listener().onAnswer(sent, answer);
  }

  private void onReady(boolean isInTransaction) {
    inTransaction = isInTransaction;
    position = 0;
    forgetResult();
    if (greeted) {
      unanswered.removeFirst().listener().onReady(timestamp("tidemark.snapshot"));
    }
    greeted = true;
  }

  private void forgetResult() {
    columns = List.of();
    rows = new ArrayList<>();
  }

  private long timestamp(String name) {
    return Long.parseLong(status.getOrDefault(name, "0"));
  }

  private static Request.Refusal refusal(ByteBuf body) {
    Map<Character, String> fields = new HashMap<>();
    for (byte field = body.readByte(); field != 0; field = body.readByte()) {
      fields.put((char) field, string(body));
    }
    return new Request.Refusal(fields.getOrDefault('C', ""), fields.getOrDefault('M', ""));
  }

  private static Column column(ByteBuf body) {
    Column column = new Column(string(body), body.skipBytes(6).readInt());
    body.skipBytes(8);
    return column;
  }

  private static @Nullable String cell(ByteBuf body) {
    int length = body.readInt();
    return length < 0 ? null : body.readString(length, UTF_8);
  }

  private static <T extends @Nullable Object> List<T> list(ByteBuf body, Supplier<T> next) {
    List<T> items = new ArrayList<>();
    for (int left = body.readShort(); left > 0; left--) {
      items.add(next.get());
    }
    return items;
  }

  private static String string(ByteBuf body) {
    String text = body.readString(body.bytesBefore((byte) 0), UTF_8);
    body.skipBytes(1);
    return text;
  }
}
