package tidemark.frontend;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.session.uplink.RehearsalUplink;
import tidemark.session.wire.Output;
import tidemark.sql.Call;
import tidemark.sql.Shape;

/** A client's connection in a {@link DressRehearsal}. It throws its answers away. */
final class Player implements Closeable {
  private static final int PROTOCOL_3 = 3 << 16;
  private static final int SSL_REQUEST = 80877103;

  private Socket socket = new Socket();
  private final Output out = new Output(1 << 10);
  private final Map<Shape, String> prepared = new HashMap<>();
  private @Nullable DataInputStream in;

  Player(Duration patience) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) patience.toMillis());
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  /** No other process can have it while this is open. */
  SocketAddress address() {
    return socket.getLocalSocketAddress();
  }

  /** The server is this same process, and its certificate need not name the loopback address. */
  static SSLSocketFactory trustingAnyone() throws IOException {
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .build();
    return ((JdkSslContext) context).context().getSocketFactory();
  }

  void logIn(SocketAddress port, @Nullable SSLSocketFactory tls) throws IOException {
    socket.connect(port, socket.getSoTimeout());
    if (tls != null) {
      out.int32(2 * Integer.BYTES).int32(SSL_REQUEST);
      send();
      socket.getInputStream().skipNBytes(1);
      socket = tls.createSocket(socket, "localhost", socket.getPort(), /* autoClose= */ true);
    }
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out.int32(0).int32(PROTOCOL_3).string("user").string(RehearsalUplink.LOGIN.user());
    out.string("database").string(RehearsalUplink.LOGIN.database()).int8(0).setInt32(0, out.size());
    send();
    awaitReply();
  }

  /** Sends a read in one of the ways that drivers do, which the turn chooses. */
  void ask(Call call, List<SqlType> types, int turn) throws IOException {
    Shape shape = call.shape();
    String name = turn % 16 == 0 ? "" : prepared.get(shape);
    if (name == null) {
      name = "s" + prepared.size();
      prepared.put(shape, name);
      parse(name, shape);
    } else if (name.isEmpty()) {
      parse(name, shape);
    }
    boolean isBinary = turn % 8 == 1;
    out.begin('B').string("").string(name);
    formats(isBinary).int16(types.size());
    @Nullable Object[] values = Rows.decode(call.arguments());
    for (int i = 0; i < types.size(); i++) {
      value(types.get(i), values[i], isBinary);
    }
    formats(isBinary).end();
    if (turn % 8 < 2) {
      out.begin('D').int8('P').string("").end();
    }
    out.begin('E').string("").int32(0).end();
    out.signal('S');
    send();
  }

  private void parse(String name, Shape shape) {
    out.begin('P').string(name).string(shape.sql()).int16(shape.parameterTypes().size());
    shape.parameterTypes().forEach(type -> out.int32(type == SqlType.UNKNOWN ? 0 : type.oid()));
    out.end();
  }

  private Output formats(boolean isBinary) {
    return isBinary ? out.int16(1).int16(1) : out.int16(0);
  }

  private void value(SqlType type, @Nullable Object value, boolean isBinary) {
    out.int32(-1);
    if (value != null) {
      int start = out.size();
      if (isBinary) {
        BinaryFormat.write(out.body(), type, value);
      } else {
        TextFormat.write(out.body(), type, value, ZoneOffset.UTC);
      }
      out.setInt32(start - Integer.BYTES, out.size() - start);
    }
  }

  private void send() throws IOException {
    socket.getOutputStream().write(out.since(0));
    out.clear();
  }

  /** Throws if it has an error, or does not come. */
  void awaitReply() throws IOException {
    DataInputStream reply = Objects.requireNonNull(in);
    for (int type = 0; type != 'Z'; ) {
      type = reply.readByte();
      reply.skipNBytes(reply.readInt() - Integer.BYTES);
      if (type == 'E') {
        throw new IOException("the statement failed");
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
