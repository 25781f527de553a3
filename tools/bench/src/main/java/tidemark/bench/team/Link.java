package tidemark.bench.team;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.function.Consumer;

/** A TCP connection between two generators. One thread may read while another writes. */
@SuppressWarnings("EnumOrdinal") // All generators of a run are the same build.
final class Link implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;

  interface Handler {
    void serve(Link link) throws IOException, InterruptedException;
  }

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  private Link(Socket socket, Duration patience) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) patience.toMillis());
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  /** Connecting, and each later read, fails after {@code patience}. */
  static Link to(InetSocketAddress address, Duration patience) throws IOException {
    var socket = new Socket();
    try {
      socket.connect(address, (int) patience.toMillis());
      return new Link(socket, patience);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Serves each connection on a thread of its own, until the returned socket is closed. */
  static ServerSocket listen(
      InetSocketAddress address, Duration patience, Handler handler, Consumer<String> log)
      throws IOException {
    var server = new ServerSocket(address.getPort(), Seat.MAX_GENERATORS, address.getAddress());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket socket = server.accept();
              Thread.startVirtualThread(() -> serve(socket, patience, handler, log));
            }
          } catch (IOException e) {
            if (!server.isClosed()) {
              log.accept("cannot accept other generators: " + e);
            }
          }
        });
    return server;
  }

  private static void serve(
      Socket socket, Duration patience, Handler handler, Consumer<String> log) {
    try (socket) {
      handler.serve(new Link(socket, patience));
    } catch (IOException | InterruptedException | RuntimeException e) {
      log.accept("the connection from " + socket.getRemoteSocketAddress() + " ended: " + e);
    }
  }

  InetAddress localAddress() {
    return socket.getLocalAddress();
  }

  Message read() throws IOException {
    int kind = in.readUnsignedByte();
    int length = in.readInt();
    if (kind >= Message.Kind.values().length || length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException("the other end is not a generator");
    }
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw new IOException("the connection closed within a message");
    }
    return new Message(Message.Kind.values()[kind], body);
  }

  void write(Message message) throws IOException {
    out.writeByte(message.kind().ordinal());
    out.writeInt(message.body().length);
    out.write(message.body());
    out.flush();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
