package tidemark.pool;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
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
  private static final long LAST_PATIENCE_NANOS = 300 * Scheduler.MILLIS;

  /** Messages of which the first awaits its token. */
  private static final class Part {
    final ByteWriter bytes = new ByteWriter();
    @Nullable Note token;
    boolean hasRows;
    boolean awaitsStandbys;

    /** Whether home's own connections have failed to give it a token. */
    boolean isStranded;
  }

  private final Pool pool;
  private final String site;
  private final Stream stream;
  private final Supplier<@Nullable Exchange> exchange;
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
   * @param exchange the session's, while it has one
   * @param onNoToken run once what was held has been dropped, and has to end the session
   */
  Replies(
      Pool pool,
      String site,
      Stream stream,
      Supplier<@Nullable Exchange> exchange,
      Runnable onNoToken) {
    this.pool = pool;
    this.site = site;
    this.stream = stream;
    this.exchange = exchange;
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
    if (followsToken
        && !held.isEmpty()
        && Note.read(message) instanceof Note.Settled settled
        && settled.token() != 0) {
      held.stream()
          .filter(part -> part.hasRows && part.token == null)
          .forEach(part -> part.token = new Note.Seen(settled.token()));
    }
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
      gathering.hasRows = true;
    }
  }

  private Part hold() {
    held.add(new Part());
    return held.getLast();
  }

  private void cover(Part rows, ServerConnection connection) {
    Exchange current = exchange.get();
    if (pool.dialler.hasStandbys() && (current == null || !current.hasWritten())) {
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
            error -> pool.scheduler.execute(() -> onNoPosition(part, error))));
  }

  /** Reads must go on when home's own role cannot connect, since all of them then come this way. */
  private void onNoPosition(Part part, SqlException error) {
    if (part.hasRows) {
      part.isStranded = true;
      flush();
    } else {
      giveUp(part, "Cannot read the position of the log: " + error.getMessage());
    }
  }

  /**
   * Stranded rows wait for a {@link Note.Settled} that is on its way, and otherwise go as they are.
   */
  private boolean mayLeave(Part part) {
    Exchange current = exchange.get();
    return !part.awaitsStandbys
        && (part.token != null
            || (part.isStranded && (current == null || !current.isConcluding())));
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

  /** The last word is not kept back for long, since the tokens' server may be what has failed. */
  void flushLast(Note lastWord) {
    flush();
    if (!held.isEmpty()) {
      pool.scheduler.schedule(
          LAST_PATIENCE_NANOS,
          () -> {
            if (!held.isEmpty()) {
              held.clear();
              ready.raw(lastWord.message().bytes());
              flush();
            }
          });
    }
  }

  void flush() {
    Part rows = gathering;
    if (rows != null) {
      gathering = null;
      cover(rows, Objects.requireNonNull(source));
    }
    for (Part first; (first = held.peek()) != null && mayLeave(first); held.remove()) {
      byte[] note = first.token == null ? new byte[0] : first.token.message().bytes();
      writtenBytes += note.length;
      ready.raw(note).raw(first.bytes.toBytes());
    }
    if (ready.size() > 0) {
      stream.write(ready.toBytes());
      ready.clear();
    }
  }
}
