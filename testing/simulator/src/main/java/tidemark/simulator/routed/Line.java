package tidemark.simulator.routed;

import static tidemark.passthrough.wire.FramedMessage.put;
import static tidemark.passthrough.wire.FramedMessage.string;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.Splitter;
import tidemark.simulator.Promise;
import tidemark.simulator.machine.NodeChannel;
import tidemark.simulator.postgres.Answer;
import tidemark.simulator.postgres.Postgres;
import tidemark.testkit.World;

/** A client's connection to a cache. It has one request under way at a time. */
final class Line {
  private static final long DELAY_NANOS = 50_000;
  private static final int PROTOCOL = 3 << 16;

  enum Form {
    SIMPLE,
    UNNAMED,
    PREPARED
  }

  /** What a statement that succeeded gave. */
  record Result(String tag, Answer answer) {
    @Override
    public String toString() {
      return answer.fields().isEmpty() ? tag : answer.toString();
    }
  }

  /**
   * @param results of the statements before the error
   * @param status of the transaction, or {@link #CLOSED}
   */
  record Reply(List<Result> results, @Nullable SqlException error, char status) {
    static final char CLOSED = 'X';
  }

  final Deployment.Door door;
  private final IntConsumer onNotification;
  private final NodeChannel socket;
  private final Splitter input = new Splitter("", Integer.MAX_VALUE);
  private final Map<String, String> prepared = new HashMap<>();

  // Of the request that is under way.
  private @Nullable Consumer<Reply> waiter;
  private List<Result> results = new ArrayList<>();
  private List<Answer.Field> fields = List.of();
  private List<List<@Nullable String>> rows = new ArrayList<>();
  private @Nullable SqlException error;

  private int names;
  private boolean isClosed;
  String token = "0";
  String source = "";

  /** It starts to log in. */
  Line(
      World world,
      Deployment.Door door,
      String loginStaleness,
      IntConsumer onNotification,
      Consumer<Reply> onLogin) {
    this.door = door;
    this.onNotification = onNotification;
    socket =
        new NodeChannel(door.node) {
          @Override
          protected void onOutput(byte[] bytes) {
            world.after(DELAY_NANOS, () -> onBytes(bytes));
          }
        };
    socket.closeFuture().addListener(_ -> world.after(DELAY_NANOS, this::close));
    door.node.execute(() -> socket.pipeline().addLast(door.port));
    byte[] typed =
        FramedMessage.of(
                '?',
                out -> {
                  out.bigEndian(PROTOCOL, Integer.BYTES);
                  Stream.of(
                          "user",
                          Postgres.USER,
                          "database",
                          Postgres.DATABASE,
                          Profile.LOGIN_STALENESS,
                          loginStaleness,
                          "")
                      .forEach(word -> put(out, word));
                })
            .bytes();
    send(Arrays.copyOfRange(typed, 1, typed.length), onLogin);
  }

  /** Whether the last read was answered in the site. */
  boolean isLocal() {
    return source.equals("node") || source.equals("site");
  }

  boolean isClosed() {
    return isClosed;
  }

  void send(List<Step> steps, Form form, Consumer<Reply> then) {
    ByteWriter out = new ByteWriter();
    if (form == Form.SIMPLE) {
      out.raw(
          FramedMessage.query(steps.stream().map(Step::sql).collect(Collectors.joining("; ")))
              .bytes());
    } else {
      steps.forEach(step -> write(step, form, out));
      out.raw(FramedMessage.SYNC.bytes());
    }
    send(out.toBytes(), then);
  }

  private void write(Step step, Form form, ByteWriter to) {
    String known = form == Form.PREPARED ? prepared.get(step.parameterised()) : null;
    String name = known != null ? known : form == Form.PREPARED ? "s" + ++names : "";
    if (known == null) {
      List<Integer> types = Collections.nCopies(step.numbers().size(), Answer.INTEGER);
      to.raw(FramedMessage.parse(name, step.parameterised(), types).bytes());
    }
    if (form == Form.PREPARED) {
      prepared.put(step.parameterised(), name);
    }
    FramedMessage bind =
        FramedMessage.of(
            'B',
            out -> {
              put(put(out, ""), name)
                  .bigEndian(0, Short.BYTES)
                  .bigEndian(step.numbers().size(), Short.BYTES);
              for (int number : step.numbers()) {
                byte[] text = Integer.toString(number).getBytes(StandardCharsets.UTF_8);
                out.bigEndian(text.length, Integer.BYTES).raw(text);
              }
              out.bigEndian(0, Short.BYTES);
            });
    to.raw(bind.bytes()).raw(FramedMessage.DESCRIBE.bytes()).raw(FramedMessage.EXECUTE.bytes());
  }

  private void send(byte[] bytes, Consumer<Reply> then) {
    waiter = then;
    door.node.schedule(DELAY_NANOS, () -> socket.receive(bytes));
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      door.node.schedule(
          DELAY_NANOS,
          () -> {
            var _ = socket.close();
          });
      finish(Reply.CLOSED);
    }
  }

  private void onBytes(byte[] bytes) {
    input.add(bytes);
    for (FramedMessage message; !isClosed && (message = input.next()) != null; ) {
      take(message);
    }
  }

  private void take(FramedMessage message) {
    ByteBuffer body = message.body();
    Promise.ERROR_HAS_CAUSE.require(
        waiter != null || "SAN".indexOf(message.type()) >= 0 || message.isFatal(),
        () -> "a client that has asked nothing gets a message " + message.type());
    switch (message.type()) {
      case 'T' -> fields = fieldsIn(body);
      case 'D' -> rows.add(message.values());
      case 'C' -> {
        results.add(new Result(string(body), new Answer(fields, rows)));
        fields = List.of();
        rows = new ArrayList<>();
      }
      case 'E' -> error = error == null ? message.asErrorWithFields() : error;
      case 'S' -> {
        switch (string(body)) {
          case "tidemark.token" -> token = string(body);
          case "tidemark.source" -> source = string(body);
          default -> {}
        }
      }
      case 'A' -> {
        string(body.position(body.position() + Integer.BYTES));
        onNotification.accept(Integer.parseInt(string(body)));
      }
      case 'Z' -> finish(message.status());
      default -> {}
    }
  }

  private static List<Answer.Field> fieldsIn(ByteBuffer body) {
    List<Answer.Field> found = new ArrayList<>();
    for (int left = body.getShort(); left > 0; left--) {
      found.add(new Answer.Field(string(body), body.getInt(body.position() + 6)));
      body.position(body.position() + 18);
    }
    return found;
  }

  private void finish(char status) {
    Consumer<Reply> then = waiter;
    Reply reply = new Reply(results, error, status);
    if (error != null) {
      // As a driver does, it prepares its statements again.
      prepared.clear();
    }
    waiter = null;
    results = new ArrayList<>();
    rows = new ArrayList<>();
    error = null;
    if (then != null) {
      then.accept(reply);
    }
  }
}
