package tidemark.pool;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * What a session is told, on its way to the site. No message tells a client of a commit before its
 * site has a token for it. Most follow a {@link Note.Settled}. A notification, or a commit after
 * which the session goes on, waits here with all that follows it for a {@link Note.Covered}.
 */
final class Replies {
  private final Pool pool;
  private final String site;
  private final Stream stream;
  private final Runnable onNoToken;
  private final ByteWriter ready = new ByteWriter();

  /** Each starts with a message that awaits its token. */
  private final ArrayDeque<ByteWriter> held = new ArrayDeque<>(0);

  private @Nullable InetSocketAddress server;
  private long writtenBytes;
  private boolean followsToken;

  /**
   * @param onNoToken run once what was held has been dropped, and has to end the session
   */
  Replies(Pool pool, String site, Stream stream, Runnable onNoToken) {
    this.pool = pool;
    this.site = site;
    this.stream = stream;
    this.onNoToken = onNoToken;
  }

  void comeFrom(ServerConnection connection) {
    server = (InetSocketAddress) connection.channel.remoteAddress();
  }

  /** Of all that it has been given, held or not. */
  long writtenBytes() {
    return writtenBytes;
  }

  void add(FramedMessage message) {
    if (message.isFirst() && server != null && tellsOfCommit(message)) {
      hold(server);
    }
    followsToken = message.type() == Note.TYPE;
    (held.isEmpty() ? ready : held.getLast()).raw(message.bytes());
    writtenBytes += message.bytes().length;
  }

  private boolean tellsOfCommit(FramedMessage message) {
    if (message.type() != 'C' || followsToken) {
      return message.type() == 'A';
    }
    // A procedure or a block may commit by itself.
    String tag = FramedMessage.string(message.body());
    return tag.startsWith("COMMIT") || tag.equals("CALL") || tag.equals("DO");
  }

  private void hold(InetSocketAddress at) {
    ByteWriter part = new ByteWriter();
    held.add(part);
    pool.timeline.readPosition(
        at,
        Reply.of(
            position -> pool.scheduler.execute(() -> release(part, position)),
            error -> pool.scheduler.execute(() -> giveUp(part, error))));
  }

  private void release(ByteWriter part, long position) {
    if (held.remove(part)) {
      byte[] note = new Note.Covered(pool.tokenOf(position)).message().bytes();
      writtenBytes += note.length;
      ready.raw(note).raw(part.toBytes());
      pool.hurry(site, true);
      flush();
    }
  }

  private void giveUp(ByteWriter part, SqlException error) {
    if (held.contains(part)) {
      pool.complain("Cannot read the position of the log: " + error.getMessage());
      held.clear();
      onNoToken.run();
    }
  }

  void flush() {
    if (ready.size() > 0) {
      stream.write(ready.toBytes());
      ready.clear();
    }
  }
}
