package tidemark.pool;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * What a session is told, on its way to the site. No message tells a client of a commit, or shows
 * it a row, before its site has a token for that. Most commits follow a {@link Note.Settled}. A
 * notification, or a commit after which the session goes on, waits here with all that follows it
 * for a {@link Note.Covered}.
 *
 * <p>Rows wait for a {@link Note.Seen}. If their transaction has ended, that comes of the same look
 * as its {@link Review}, and so costs no time. Those of a read also wait for the standbys' word
 * that none of them has taken over.
 */
final class Replies {
  /** Messages of which the first awaits its token. */
  private static final class Part {
    final ByteWriter bytes = new ByteWriter();
    @Nullable Note token;
    boolean awaitsStandbys;
  }

  private final Pool pool;
  private final String site;
  private final Stream stream;
  private final BooleanSupplier hasWritten;
  private final Runnable onNoToken;
  private final ByteWriter ready = new ByteWriter();
  private final ArrayDeque<Part> held = new ArrayDeque<>(0);

  /** The part whose token has yet to be asked for, and so will cover more rows. */
  private @Nullable Part gathering;

  private @Nullable ServerConnection source;
  private @Nullable InetSocketAddress server;
  private long writtenBytes;
  private boolean followsToken;

  /**
   * @param hasWritten whether the session's transaction is known to be a write
   * @param onNoToken run once what was held has been dropped, and has to end the session
   */
  Replies(Pool pool, String site, Stream stream, BooleanSupplier hasWritten, Runnable onNoToken) {
    this.pool = pool;
    this.site = site;
    this.stream = stream;
    this.hasWritten = hasWritten;
    this.onNoToken = onNoToken;
  }

  void comeFrom(ServerConnection connection) {
    source = connection;
    server = (InetSocketAddress) connection.channel.remoteAddress();
  }

  /** Of all that it has been given, held or not. */
  long writtenBytes() {
    return writtenBytes;
  }

  void add(FramedMessage message) {
    if (message.isFirst() && server != null && tellsOfCommit(message)) {
      askForPosition(
          hold(),
          token -> {
            pool.hurry(site, true);
            return new Note.Covered(token);
          });
    } else if (message.isFirst() && (message.type() == 'D' || message.type() == 'd')) {
      expectRows();
    }
    followsToken = message.type() == Note.TYPE;
    (held.isEmpty() ? ready : held.getLast().bytes).raw(message.bytes());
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

  /** What is added from now on waits for a token that is read after the next {@link #flush}. */
  void expectRows() {
    if (gathering == null && source != null && pool.isMirrored(source.login)) {
      gathering = hold();
    }
  }

  private Part hold() {
    held.add(new Part());
    return held.getLast();
  }

  private void cover(Part rows, ServerConnection connection) {
    if (pool.dialler.hasStandbys() && !hasWritten.getAsBoolean()) {
      rows.awaitsStandbys = true;
      pool.dialler.confirmPrimary(
          connection,
          isPrimary -> {
            if (isPrimary) {
              rows.awaitsStandbys = false;
              flush();
            } else {
              giveUp(rows, "A standby has taken over from the server that answered a read");
            }
          });
    }
    pool.watches.mirrored.look(
        look -> {
          if (look != null && look.server().equals(connection.residue().server)) {
            release(rows, Note.Seen::new, SessionSql.position(look.position()));
          } else {
            askForPosition(rows, Note.Seen::new);
          }
        });
  }

  private void askForPosition(Part part, LongFunction<Note> noteOf) {
    pool.timeline.readPosition(
        Objects.requireNonNull(server),
        Reply.of(
            position -> pool.scheduler.execute(() -> release(part, noteOf, position)),
            error ->
                pool.scheduler.execute(
                    () ->
                        giveUp(
                            part, "Cannot read the position of the log: " + error.getMessage()))));
  }

  private void release(Part part, LongFunction<Note> noteOf, long position) {
    part.token = noteOf.apply(pool.tokenOf(position));
    flush();
  }

  private void giveUp(Part part, String problem) {
    if (held.contains(part)) {
      pool.complain(problem);
      held.clear();
      gathering = null;
      onNoToken.run();
    }
  }

  void flush() {
    Part rows = gathering;
    if (rows != null) {
      gathering = null;
      cover(rows, Objects.requireNonNull(source));
    }
    for (Part first;
        (first = held.peek()) != null && first.token != null && !first.awaitsStandbys;
        held.remove()) {
      byte[] note = first.token.message().bytes();
      writtenBytes += note.length;
      ready.raw(note).raw(first.bytes.toBytes());
    }
    if (ready.size() > 0) {
      stream.write(ready.toBytes());
      ready.clear();
    }
  }
}
