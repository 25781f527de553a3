package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.ByteWriter;

/** A client on an embedded channel. It shows what the server sent as a short transcript. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class Wire {
  final EmbeddedChannel channel;
  final Map<String, String> parameters = new HashMap<>();
  int processId;
  int secretKey;
  String lastError = "";

  private final ByteWriter unsent = new ByteWriter();
  private final ByteWriter heard = new ByteWriter();
  private boolean showsLabels;

  Wire(SqlPort port) {
    channel = new EmbeddedChannel(port);
  }

  static Wire connect(SqlPort port, String... options) {
    Wire wire = new Wire(port);
    assertEquals("R K Z(I)", wire.startup(options).send());
    return wire;
  }

  /** From now on transcripts show where the labels arrive. */
  Wire showLabels() {
    showsLabels = true;
    return this;
  }

  Wire startup(String... options) {
    ByteWriter body = new ByteWriter().bigEndian(3 << 16, 4);
    string(string(body, "user"), "tidemark");
    for (String option : options) {
      string(body, option);
    }
    return untyped(body.int8(0));
  }

  Wire cancelRequest(int targetProcess, int key) {
    return untyped(
        new ByteWriter().bigEndian(80877102, 4).bigEndian(targetProcess, 4).bigEndian(key, 4));
  }

  Wire untyped(ByteWriter body) {
    unsent.bigEndian(body.size() + 4, 4).raw(body.toBytes());
    return this;
  }

  Wire message(char type, ByteWriter body) {
    unsent.int8(type);
    return untyped(body);
  }

  Wire raw(byte[] bytes) {
    unsent.raw(bytes);
    return this;
  }

  Wire query(String sql) {
    return message('Q', string(new ByteWriter(), sql));
  }

  Wire parse(String name, String sql) {
    return message('P', string(string(new ByteWriter(), name), sql).bigEndian(0, 2));
  }

  Wire bind(String portal, String statement, String... values) {
    ByteWriter body = string(string(new ByteWriter(), portal), statement).bigEndian(0, 2);
    body.bigEndian(values.length, 2);
    for (String value : values) {
      byte[] text = value.getBytes(StandardCharsets.UTF_8);
      body.bigEndian(text.length, 4).raw(text);
    }
    return message('B', body.bigEndian(0, 2));
  }

  /** Binds the unnamed portal to a statement that has no parameters. */
  Wire bindBinaryRows(String statement) {
    ByteWriter body = string(string(new ByteWriter(), ""), statement).bigEndian(0, 4);
    return message('B', body.bigEndian(1, 2).bigEndian(1, 2));
  }

  /** Binds the unnamed portal with one value in binary. */
  Wire bindBinary(String statement, byte[] value) {
    ByteWriter body = string(string(new ByteWriter(), ""), statement);
    body.bigEndian(1, 2).bigEndian(1, 2).bigEndian(1, 2).bigEndian(value.length, 4).raw(value);
    return message('B', body.bigEndian(0, 2));
  }

  Wire describe(char kind, String name) {
    return message('D', string(new ByteWriter().int8(kind), name));
  }

  Wire close(char kind, String name) {
    return message('C', string(new ByteWriter().int8(kind), name));
  }

  Wire execute(String portal, int maxRows) {
    return message('E', string(new ByteWriter(), portal).bigEndian(maxRows, 4));
  }

  /** Binds and executes a prepared statement. */
  Wire call(String statement, String... values) {
    return bind("", statement, values).execute("", 0);
  }

  /** Parses, binds and executes the unnamed statement. */
  Wire run(String sql, String... values) {
    return parse("", sql).call("", values);
  }

  Wire sync() {
    return message('S', new ByteWriter());
  }

  Wire flush() {
    return message('H', new ByteWriter());
  }

  Wire copyData(String text) {
    return message('d', new ByteWriter().raw(text.getBytes(StandardCharsets.UTF_8)));
  }

  Wire copyDone() {
    return message('c', new ByteWriter());
  }

  /** Takes the bytes that have been queued, without sending them. */
  byte[] take() {
    byte[] bytes = unsent.toBytes();
    unsent.clear();
    return bytes;
  }

  /** The server's bytes since the last call. */
  byte[] takeHeard() {
    byte[] bytes = heard.toBytes();
    heard.clear();
    return bytes;
  }

  String send() {
    channel.writeInbound(Unpooled.wrappedBuffer(take()));
    return receive();
  }

  String sendByteByByte() {
    for (byte next : take()) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
    }
    return receive();
  }

  String ask(String sql) {
    return query(sql).send();
  }

  /** The one value that a query gives. */
  String value(String sql) {
    String transcript = ask(sql);
    assertTrue(transcript.contains("D("), transcript + ": " + lastError);
    return transcript.replaceAll(".*? D\\((.*?)\\) C.*", "$1");
  }

  long token() {
    return Long.parseLong(parameters.get("tidemark.token"));
  }

  String receive() {
    ByteWriter received = new ByteWriter();
    channel.runPendingTasks();
    for (ByteBuf next = channel.readOutbound(); next != null; next = channel.readOutbound()) {
      received.raw(ByteBufUtil.getBytes(next));
      next.release();
      channel.runPendingTasks();
    }
    heard.raw(received.toBytes());
    List<String> shown = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(received.toBytes()); in.hasRemaining(); ) {
      char type = (char) in.get();
      byte[] body = new byte[in.getInt() - 4];
      in.get(body);
      String detail = detail(type, ByteBuffer.wrap(body));
      if (type != 'S' || (showsLabels && detail.startsWith("tidemark."))) {
        shown.add(
            detail.isEmpty() ? "" + type : type + "(" + detail.replace("tidemark.", "") + ")");
      }
    }
    return String.join(" ", shown);
  }

  private String detail(char type, ByteBuffer in) {
    List<String> parts = new ArrayList<>();
    switch (type) {
      case 'C' -> parts.add(string(in));
      case 'Z' -> parts.add("" + (char) in.get());
      case 'd' -> parts.add(new String(in.array(), StandardCharsets.UTF_8));
      case 'K' -> {
        processId = in.getInt();
        secretKey = in.getInt();
      }
      case 'S' -> {
        parts.add(string(in));
        parameters.put(parts.getFirst(), string(in));
      }
      case 'E', 'N' -> {
        for (byte field = in.get(); field != 0; field = in.get()) {
          String text = string(in);
          lastError = field == 'M' ? text : lastError;
          if (field == 'C') {
            parts.add(text);
          }
        }
      }
      case 'T', 'D', 't' -> {
        for (int left = in.getShort(); left > 0; left--) {
          parts.add(column(type, in));
        }
      }
      default -> {}
    }
    return String.join(",", parts);
  }

  private static String column(char type, ByteBuffer in) {
    if (type == 'T') {
      String name = string(in);
      in.position(in.position() + 18);
      return name;
    }
    int number = in.getInt();
    if (type == 't' || number < 0) {
      return type == 't' ? Integer.toString(number) : "NULL";
    }
    byte[] value = new byte[number];
    in.get(value);
    return new String(value, StandardCharsets.UTF_8);
  }

  static ByteWriter string(ByteWriter out, String text) {
    return out.raw(text.getBytes(StandardCharsets.UTF_8)).int8(0);
  }

  private static String string(ByteBuffer in) {
    int start = in.position();
    while (in.get() != 0) {}
    return new String(in.array(), start, in.position() - start - 1, StandardCharsets.UTF_8);
  }
}
