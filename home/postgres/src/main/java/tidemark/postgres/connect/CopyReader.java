package tidemark.postgres.connect;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.SocketException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.jdbc.PgConnection;
import org.postgresql.util.ServerErrorMessage;

/**
 * Reads the messages of a copy, or of the stream, in bounded memory. One can be of 1 GB, and the
 * driver has no limit for them, so they are taken from its socket before it can.
 */
public final class CopyReader {
  /** There is room for an update's old and new rows, at the most that the mirror holds. */
  private static final int MAX_BYTES = 32 << 20;

  private static final int START_BYTES = 64;

  private final CopyOut copy;

  /** Null in the simulator. */
  private final @Nullable PGStream socket;

  private final Consumer<String> onNotice;

  private int unreadBytes;
  private int noticeBytes;

  public CopyReader(Link link, CopyOut copy) {
    this(link, copy, _ -> {});
  }

  /** The listener gets the message of each notice, before anything that has followed it. */
  public CopyReader(Link link, CopyOut copy, Consumer<String> onNotice) {
    this.onNotice = onNotice;
    this.copy = copy;
    socket = link.jdbc() instanceof PgConnection real ? socketOf(real) : null;
  }

  private static PGStream socketOf(PgConnection connection) {
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      return (PGStream) field.get(connection.getQueryExecutor());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the driver keeps its socket elsewhere", e);
    }
  }

  /** Null at the end. */
  public byte @Nullable [] next() throws SQLException {
    if (socket == null) {
      return copy.readFromCopy();
    }
    try {
      socket.skip(unreadBytes);
      unreadBytes = 0;
      noticeBytes = 0;
      takeAsides(socket);
      if (socket.peekChar() != 'd') {
        return copy.readFromCopy();
      }
      socket.skip(1);
      int length = socket.receiveInteger4() - Integer.BYTES;
      unreadBytes = length > MAX_BYTES ? length - START_BYTES : 0;
      return socket.receive(length - unreadBytes);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** If the driver read a setting's new value, it would keep the notices that follow to itself. */
  private void takeAsides(PGStream in) throws IOException {
    while (in.peekChar() == 'N' || in.peekChar() == 'S') {
      boolean isNotice = in.receiveChar() == 'N';
      String fields = in.receiveString(in.receiveInteger4() - Integer.BYTES);
      if (isNotice) {
        noticeBytes += fields.length();
        onNotice.accept(
            Objects.requireNonNullElse(new ServerErrorMessage(fields).getMessage(), ""));
      }
    }
  }

  /** Ends a stream. The driver's own way would keep all that PostgreSQL sends meanwhile. */
  public void abandon() throws SQLException {
    PGStream out = Objects.requireNonNull(socket);
    try {
      out.sendChar('c');
      out.sendInteger4(Integer.BYTES);
      out.flush();
    } catch (IOException e) {
      throw failure(e);
    }
    while (copy.isActive()) {
      next();
    }
  }

  private static SQLException failure(IOException cause) {
    return new SQLException("the connection has failed: " + cause.getMessage(), "08006", cause);
  }

  /** Of the notices that came just before the last message. */
  public int noticeBytes() {
    return noticeBytes;
  }

  /** What the socket's buffer holds at most just now. */
  public int bufferBytes() {
    try {
      // Java reports half of what the kernel has allowed.
      return 2 * Objects.requireNonNull(socket).getSocket().getReceiveBufferSize();
    } catch (SocketException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the last message was too long, so that only its start was given. */
  public boolean wasCut() {
    return unreadBytes > 0;
  }
}
