package tidemark.gateway.protocol;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlState;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.verdict.CollisionFinder;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.Collisions;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.SessionSql;

/**
 * What a session is told, on its way to the site. No message tells a client of a commit, or shows
 * it a row or an error, before its site has a token for that. Most commits follow a {@link
 * Note.Settled}. A notification, or a commit after which the session goes on, waits here with all
 * that follows it for a {@link Note.Covered}, and the error of a write for a {@link Note.Failed}.
 *
 * <p>Rows and other errors wait for a {@link Note.Seen}. If their transaction has ended, that comes
 * of the same look as its {@code Review}, and so costs no time. Those of a read also wait for the
 * standbys' word that none of them has taken over.
 */
final class Replies {
  private static final long LAST_PATIENCE_NANOS = 300 * Scheduler.MILLIS;

  /** Messages of which the first awaits its token. */
  private static final class Part {
    final ByteWriter bytes = new ByteWriter();
    final String server;
    final Function<Coverage, Note> noteOf;
    @Nullable Note token;
    boolean awaitsStandbys;

    /** One may come after the position for a {@link Note.Settled} has been read. */
    boolean isNotification;

    /** Whether home's own connections have failed to give it a token. */
    boolean isStranded;

    Part(String server, Function<Coverage, Note> noteOf) {
      this.server = server;
      this.noteOf = noteOf;
    }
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
  private boolean isAskingAsSession;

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

  boolean isHolding() {
    return !held.isEmpty();
  }

  /** Of all that it has been given, held or not. */
  long writtenBytes() {
    return writtenBytes;
  }

  void add(FramedMessage message) {
    Note note = message.type() == Note.TYPE ? Note.read(message) : null;
    if (note instanceof Note.Objection) {
      // Behind rows that wait for a token, it would have the transaction's end wait for another.
      ready.raw(message.bytes());
      writtenBytes += message.bytes().length;
      return;
    }
    if (message.isFirst() && source != null && isErrorOfWrite(message)) {
      holdError(source);
    } else if (message.isFirst() && server != null && tellsOfCommit(message)) {
      Part part = hold(this::covered);
      part.isNotification = message.type() == 'A';
      askForPosition(part);
      awaitStandbys(part, Objects.requireNonNull(source));
    } else if (message.isFirst()
        && (message.type() == 'D' || message.type() == 'd' || isTellingError(message))) {
      expectRows();
    }
    followsToken = false;
    if (note instanceof Note.Settled settled && settled.token() != 0) {
      followsToken = true;
      held.stream()
          .filter(part -> part.token == null && !part.isNotification)
          .forEach(part -> part.token = part.noteOf.apply(settled.coverage()));
      if (source != null && pool.dialler.hasStandbys() && settled.doings().mayHaveWritten()) {
        Part confirmation = hold(_ -> settled);
        confirmation.token = settled;
        awaitStandbys(confirmation, source);
        return;
      }
    }
    boolean isWhole = message.isFirst() && message.isLast();
    byte[] bytes = (isWhole ? message : new Note.Piece(message).message()).bytes();
    (held.isEmpty() ? ready : held.getLast().bytes).raw(bytes);
    writtenBytes += bytes.length;
  }

  private Note covered(Coverage coverage) {
    pool.timeline.hurry(site);
    return new Note.Covered(coverage);
  }

  /** An error can tell of a row, as a duplicate key does. One about room tells of nothing. */
  private static boolean isTellingError(FramedMessage message) {
    return message.type() == 'E'
        && !message.isFatal()
        && !message.field('C').equals(SqlState.OVERLOADED);
  }

  /** A procedure may have committed before it, or the write have met another's commit. */
  private boolean isErrorOfWrite(FramedMessage message) {
    Exchange current = exchange.get();
    return isTellingError(message) && current != null && current.transaction.mayHaveWritten();
  }

  private void holdError(ServerConnection connection) {
    CollisionFinder finder =
        pool.isMirrored(connection.login)
            ? Objects.requireNonNull(exchange.get()).transaction.collisionFinder()
            : null;
    Part part =
        hold(
            coverage -> {
              pool.timeline.hurryTo(site, coverage.token());
              return new Note.Failed(
                  coverage, finder == null ? Collisions.in(null) : finder.ofError());
            });
    if (finder == null) {
      askForPosition(part);
      awaitStandbys(part, connection);
    } else {
      cover(part, connection);
    }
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
      Exchange current = exchange.get();
      long floorTs = current == null ? 0 : current.transaction.floorTs();
      CollisionFinder collisionFinder =
          current == null ? null : current.transaction.collisionFinder();
      gathering = hold(coverage -> seen(coverage, floorTs, collisionFinder));
    }
  }

  private Note seen(Coverage coverage, long floorTs, @Nullable CollisionFinder collisionFinder) {
    Collisions collisions =
        collisionFinder == null ? Collisions.NONE : collisionFinder.collisions();
    if (collisions.arePossible()) {
      pool.timeline.hurryTo(site, coverage.token());
    } else {
      pool.seals.askFor(site);
    }
    return new Note.Seen(coverage, floorTs, collisions);
  }

  private Part hold(Function<Coverage, Note> noteOf) {
    held.add(new Part(Objects.requireNonNull(source).residue().server, noteOf));
    return held.getLast();
  }

  private void cover(Part rows, ServerConnection connection) {
    awaitStandbys(rows, connection);
    pool.watches.mirrored.look(
        look -> {
          Exchange current = exchange.get();
          if (look != null && current != null && !current.transaction.isEmpty()) {
            current.transaction.transcript().meet(look.graph());
          }
          if (look != null && look.server().equals(connection.residue().server)) {
            release(rows, SessionSql.position(look.position()));
          } else {
            askForPosition(rows);
          }
        });
  }

  /** A primary that has been replaced goes on giving old rows, and taking writes that are lost. */
  private void awaitStandbys(Part part, ServerConnection connection) {
    if (pool.dialler.hasStandbys()) {
      part.awaitsStandbys = true;
      pool.dialler.confirmPrimary(
          connection,
          isPrimary -> {
            if (isPrimary) {
              part.awaitsStandbys = false;
              flush();
            } else {
              giveUp(part, "A standby has taken over from the server that answered");
            }
          });
    }
  }

  private void askForPosition(Part part) {
    pool.positions.ask(
        Objects.requireNonNull(server),
        Reply.of(
            position -> pool.scheduler.execute(() -> release(part, position)),
            _ ->
                pool.scheduler.execute(
                    () -> {
                      part.isStranded = true;
                      flush();
                    })));
  }

  /**
   * Sessions must go on while home's own role cannot connect. Unless a {@link Note.Settled} is on
   * its way, a second connection of the session's role reads the position, since its own is busy.
   */
  private void maybeAskAsSession(Part first) {
    Exchange current = exchange.get();
    if (!first.isStranded
        || first.token != null
        || isAskingAsSession
        || (current != null && current.isConcluding())) {
      return;
    }
    isAskingAsSession = true;
    List<Part> parts = held.stream().filter(part -> part.isStranded).toList();
    SparePosition.read(
        pool,
        Objects.requireNonNull(source),
        Reply.of(
            position -> {
              parts.forEach(part -> release(part, position));
              isAskingAsSession = false;
              flush();
            },
            error -> {
              isAskingAsSession = false;
              if (first.token == null) {
                giveUp(first, "Cannot read the position of the log: " + error.getMessage());
              }
              flush();
            }));
  }

  private void release(Part part, long position) {
    part.isStranded = false;
    if (part.token == null) {
      pool.tokens.await(
          part.server,
          position,
          token -> {
            part.token = part.token == null ? part.noteOf.apply(Coverage.of(token)) : part.token;
            flush();
          });
    }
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
    for (Part first; (first = held.peek()) != null; held.remove()) {
      if (first.token == null || first.awaitsStandbys) {
        maybeAskAsSession(first);
        break;
      }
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
