package tidemark.e2e.postgres;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import tidemark.core.ByteWriter;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;

/** A client that sends any messages, and gives each answer as a line that can be compared. */
final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private byte[] cancelKey = {};
  private String lastError = "none";

  /** What the ParameterStatus messages have said. */
  final Map<String, String> parameters = new TreeMap<>();

  /** Set if its tables are new, so that their numbers cannot be compared. */
  boolean makesTables;

  /** The status in the last ReadyForQuery. */
  char status;

  RawClient(int port, String user, String... options) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    byte[] startup =
        FramedMessage.of(
                '?',
                out -> {
                  out.bigEndian(3 << 16, 4);
                  List.of("user", user, "database", "shop")
                      .forEach(it -> FramedMessage.put(out, it));
                  List.of(options).forEach(it -> FramedMessage.put(out, it));
                  out.int8(0);
                })
            .bytes();
    socket.getOutputStream().write(startup, 1, startup.length - 1);
    for (FramedMessage reply = read(); reply.type() != 'Z'; reply = read()) {
      if (reply.type() == 'E') {
        throw new IOException(reply.field('C') + " " + reply.field('M'));
      }
      if (reply.type() == 'K') {
        cancelKey =
            Arrays.copyOfRange(reply.bytes(), FramedMessage.HEADER_BYTES, reply.bytes().length);
      }
      if (reply.type() == 'R' && reply.body().getInt() != 0) {
        send(FramedMessage.of('p', out -> FramedMessage.put(out, "secret")));
      }
    }
  }

  static FramedMessage query(String sql) {
    return FramedMessage.query(FramedMessage.fromText(sql));
  }

  static FramedMessage parse(String name, String sql) {
    return FramedMessage.parse(name, FramedMessage.fromText(sql), List.of());
  }

  static FramedMessage bind(String portal, String statement, String... values) {
    return FramedMessage.of(
        'B',
        out -> {
          FramedMessage.put(FramedMessage.put(out, portal), statement).bigEndian(0, 2);
          out.bigEndian(values.length, 2);
          for (String value : values) {
            byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
            out.bigEndian(bytes.length, 4).raw(bytes);
          }
          out.bigEndian(0, 2);
        });
  }

  static FramedMessage execute(String portal, int maxRows) {
    return FramedMessage.of('E', out -> FramedMessage.put(out, portal).bigEndian(maxRows, 4));
  }

  /** A FunctionCall with one argument, in text. */
  static FramedMessage call(String routineId, String argument) {
    byte[] bytes = argument.getBytes(StandardCharsets.UTF_8);
    ByteBuffer body = ByteBuffer.allocate(14 + bytes.length);
    body.putInt(Integer.parseUnsignedInt(routineId)).putShort((short) 0).putShort((short) 1);
    body.putInt(bytes.length).put(bytes).putShort((short) 0);
    return FramedMessage.of('F', out -> out.raw(body.array()));
  }

  static FramedMessage copyData(String text) {
    return FramedMessage.of('d', out -> out.raw(text.getBytes(StandardCharsets.UTF_8)));
  }

  static FramedMessage copyDone() {
    return FramedMessage.of('c', _ -> {});
  }

  /** The values of each row, or the code of an error. */
  static String valuesIn(List<String> replies) {
    return replies.stream()
        .filter(line -> line.startsWith("D ") || line.startsWith("E "))
        .map(
            line ->
                line.startsWith("D ")
                    ? line.substring(8)
                    : line.replaceAll("(?s).*?\\|C(\\w{5}).*", "$1"))
        .collect(Collectors.joining(" "));
  }

  void send(FramedMessage... messages) throws IOException {
    ByteWriter all = new ByteWriter();
    for (FramedMessage message : messages) {
      all.raw(message.bytes());
    }
    send(all.toBytes());
  }

  int port() {
    return socket.getPort();
  }

  /** The one that it was given at login. */
  int processId() {
    return ByteBuffer.wrap(cancelKey).getInt();
  }

  void cancel() throws IOException {
    cancelAt(port());
  }

  /** Returns once the server has closed the request's connection, as libpq does. */
  void cancelAt(int port) throws IOException {
    byte[] request =
        FramedMessage.of('?', out -> out.bigEndian(80877102, 4).raw(cancelKey)).bytes();
    try (Socket other = new Socket(socket.getInetAddress(), port)) {
      other.getOutputStream().write(request, 1, request.length - 1);
      other.setSoTimeout(60_000);
      other.getInputStream().readAllBytes();
    }
  }

  void send(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Sends messages, and gives the answers up to the ReadyForQuery of the last Sync or Query. */
  List<String> exchange(FramedMessage... messages) throws IOException {
    send(messages);
    List<String> lines = new ArrayList<>();
    for (FramedMessage message : messages) {
      if (Awaited.endsGroup(message.type())) {
        lines.addAll(until("Z"));
      }
    }
    return lines;
  }

  List<String> run(String sql) throws IOException {
    return exchange(query(sql));
  }

  /** Gives the values or the error of a query that the test will hold up. */
  Future<String> runAside(String sql) {
    FutureTask<String> values = new FutureTask<>(() -> valuesIn(run(sql)));
    Thread.ofVirtual().start(values);
    return values;
  }

  /** The answers up to one of these types, without those about Tidemark's own parameters. */
  List<String> until(String types) throws IOException {
    List<String> lines = new ArrayList<>();
    FramedMessage reply;
    do {
      reply = read();
      String line = lineOf(reply);
      if (!line.startsWith("S tidemark.")) {
        // Parameters are reported in no particular order.
        int place = lines.size();
        while (line.startsWith("S ")
            && place > 0
            && lines.get(place - 1).startsWith("S ")
            && lines.get(place - 1).compareTo(line) > 0) {
          place--;
        }
        lines.add(place, line);
      }
    } while (types.indexOf(reply.type()) < 0);
    return lines;
  }

  /** Like {@link #until}, but for the answers that have arrived whole. It does not wait. */
  List<String> arrived() throws IOException {
    List<String> lines = new ArrayList<>();
    while (in.available() >= FramedMessage.HEADER_BYTES) {
      in.mark(FramedMessage.HEADER_BYTES);
      String type = Character.toString(in.read());
      int bytes = 1 + in.readInt();
      in.reset();
      if (in.available() < bytes) {
        break;
      }
      lines.addAll(until(type));
    }
    return lines;
  }

  FramedMessage read() throws IOException {
    int type = in.read();
    if (type < 0) {
      throw new EOFException("the server hung up, and its last error was " + lastError);
    }
    byte[] body = in.readNBytes(in.readInt() - 4);
    FramedMessage reply = FramedMessage.of((char) type, out -> out.raw(body));
    if (type == 'S') {
      ByteBuffer fields = reply.body();
      parameters.put(FramedMessage.string(fields), FramedMessage.string(fields));
    } else if (type == 'Z') {
      status = reply.status();
    } else if (type == 'E') {
      lastError = reply.field('S') + " " + reply.field('C') + " " + reply.field('M');
      RawErrors.note(lastError);
    }
    return reply;
  }

  private String lineOf(FramedMessage reply) {
    if (reply.type() == 'T' && makesTables) {
      return "T " + reply.resultType();
    }
    // These may come from the site, or from preparing again, and so name other lines of source.
    boolean isAlsoOurs =
        "NE".indexOf(reply.type()) >= 0
            && (reply.field('C').matches("25P0[12]") || reply.field('M').startsWith("cached plan"));
    if (isAlsoOurs) {
      return reply.type() + " " + reply.field('C') + " " + reply.field('M');
    }
    // A notification starts with the process that sent it.
    int start = FramedMessage.HEADER_BYTES + (reply.type() == 'A' ? 4 : 0);
    String body =
        new String(reply.bytes(), start, reply.bytes().length - start, StandardCharsets.ISO_8859_1);
    return reply.type() + " " + body.replace('\0', '|');
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
