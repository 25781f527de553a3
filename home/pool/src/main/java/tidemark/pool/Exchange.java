package tidemark.pool;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Doings;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.pool.effects.Code;
import tidemark.pool.effects.Effect;

/**
 * A session's messages on one connection. PostgreSQL is given one group at a time, up to a Sync or
 * a Query. Only its answer shows whether a transaction has ended, and so whether a query of ours
 * may follow without the session noticing. That wait is a round trip inside the home site.
 */
final class Exchange implements ServerConnection.Listener {
  private static final long CANCEL_RETRY_NANOS = 20 * Scheduler.MILLIS;
  private static final FramedMessage RESULT_TYPE_CHANGED =
      FramedMessage.error(
          "ERROR",
          new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type"),
          "RevalidateCachedQuery");

  /** The session's side. */
  interface Owner {
    void tell(FramedMessage message);

    /** Offers whatever is waiting, and sends what has been told. */
    void proceed();

    /** The session is outside a transaction, with nothing under way. */
    void onSettled(boolean usedSequences);

    void lose();
  }

  /**
   * @param onAnswer null if the client sent it; otherwise it takes the answer in the client's place
   */
  private record Sent(@Nullable Consumer<FramedMessage> onAnswer, @Nullable Runnable onParsed) {
    static final Sent CLIENTS = new Sent(null, null);
    static final Sent OURS = new Sent(_ -> {}, null);
  }

  private final Pool pool;
  private final ServerConnection connection;
  private final SessionState state;
  private final String site;
  private final Owner owner;
  private final Awaited<Sent> awaited = new Awaited<>(_ -> {});

  /** Whether nothing more is sent until all has been answered. */
  private boolean drains;

  /** Queries and cancel requests of our own that are under way. */
  private int errands;

  private boolean settlesAfterErrands;
  private boolean isAskedSoFar;
  private boolean nextCopies;
  private boolean takesCopyData;
  private boolean dropsPieces;

  /** Whether the last error answered a message that the client does not know of. */
  private boolean failedUnasked;

  private @Nullable FramedMessage errorInstead;

  /** The last CommandComplete of a group and what follows, which its token is to precede. */
  private final List<FramedMessage> held = new ArrayList<>();

  private boolean groupHasEnded;
  private long groups;
  private long closedTsAtStart;
  private boolean ran;

  /** Null while nothing has been sent since the last transaction. */
  private @Nullable Transcript transcript;

  Exchange(Pool pool, ServerConnection connection, SessionState state, String site, Owner owner) {
    this.pool = pool;
    this.connection = connection;
    this.state = state;
    this.site = site;
    this.owner = owner;
    connection.handOver(this);
  }

  static boolean isCopyData(FramedMessage message) {
    return message.type() == 'd' || message.type() == 'c' || message.type() == 'f';
  }

  boolean isBusy() {
    return !awaited.isEmpty() || errands > 0;
  }

  /** Gives false if the message has to wait. */
  boolean offer(FramedMessage message) {
    if (!connection.channel.isWritable()) {
      return false;
    }
    if (!message.isFirst()) {
      if (!dropsPieces) {
        transcript().add(message);
        connection.send(message);
      }
      return true;
    }
    dropsPieces = false;
    if (takesCopyData) {
      copy(message);
      return true;
    }
    if (drains || errands > 0) {
      return false;
    }
    switch (message.type()) {
      case Note.TYPE -> {
        return heed(Note.read(message));
      }
      case 'Q', 'F' -> {
        return query(message);
      }
      case 'H' -> connection.send(message);
      case 'd', 'c', 'f' -> {}
      default -> extended(message);
    }
    return true;
  }

  private void copy(FramedMessage message) {
    if (message.type() == 'S') {
      owner.tell(new Note.SyncIgnored().message());
    } else if (message.type() == 'd') {
      connection.send(message);
    } else if (isCopyData(message)) {
      takesCopyData = false;
      connection.send(message);
      if (!groupHasEnded) {
        connection.send(FramedMessage.FLUSH);
      }
    } else if (message.type() != 'H') {
      throw ByteReader.malformed();
    }
  }

  private boolean query(FramedMessage message) {
    if (!awaited.isEmpty()) {
      // After an error PostgreSQL would ignore it.
      drain();
      return false;
    }
    if (!awaited.skips()) {
      connection.statements.remove("");
      noteRun();
      transcript().add(message);
      endGroup(message);
    } else {
      dropsPieces = true;
      if (failedUnasked) {
        endGroup(FramedMessage.SYNC);
      }
    }
    return true;
  }

  private void extended(FramedMessage message) {
    if (message.type() == 'S') {
      endGroup(message);
      return;
    }
    if (message.type() == 'C' && message.body().get() == 'S' && !awaited.skips()) {
      connection.statements.remove(nameIn(message, 1));
    }
    transcript().add(message);
    send(message, Sent.CLIENTS);
    // Planning can call routines too.
    if (message.type() == 'B' || message.type() == 'E') {
      noteRun();
    }
    if (message.type() == 'E' && nextCopies) {
      nextCopies = false;
      // Whether PostgreSQL answers the Sync that follows depends on how far the COPY gets.
      drain();
    }
  }

  private Transcript transcript() {
    if (transcript == null) {
      transcript = new Transcript(pool, connection);
    }
    return transcript;
  }

  /** PostgreSQL tells names apart by their first 63 bytes. */
  private static String nameIn(FramedMessage message, int offset) {
    ByteBuffer body = message.body();
    String name = FramedMessage.string(body.position(body.position() + offset));
    return name.substring(0, Math.min(name.length(), 63));
  }

  private void noteRun() {
    if (!ran) {
      ran = true;
      closedTsAtStart = pool.timeline.closedTs();
    }
  }

  private void endGroup(FramedMessage message) {
    send(message, Sent.CLIENTS);
    groupHasEnded = true;
    nextCopies = false;
    drains = true;
  }

  private void drain() {
    if (!awaited.isEmpty()) {
      connection.send(FramedMessage.FLUSH);
      drains = true;
    }
  }

  private void send(FramedMessage message, Sent sent) {
    awaited.add(message.type(), sent);
    connection.send(message);
  }

  private boolean heed(Note note) {
    switch (note) {
      case Note.Prepare prepare -> prepare(prepare);
      case Note.Forget forget -> forget(forget.name());
      case Note.Foresee hint -> {
        nextCopies = hint.copies();
        transcript().setsStaleness |= hint.setsStaleness();
      }
      case Note.AskSoFar _ -> isAskedSoFar = true;
      case Note.Replay replay -> replay(replay);
      default -> throw ByteReader.malformed();
    }
    return true;
  }

  private void forget(String name) {
    if (!awaited.skips()) {
      connection.statements.remove(name);
      send(FramedMessage.about('C', 'S', name), Sent.OURS);
    }
  }

  private void prepare(Note.Prepare prepare) {
    FramedMessage parse = new FramedMessage('P', prepare.parse(), true, true);
    String name = nameIn(parse, 0);
    transcript().add(parse);
    Runnable remember = () -> connection.statements.put(name, prepare.id());
    if (prepare.isAsked()) {
      state.noteUnparsed(prepare.id());
      send(
          parse,
          new Sent(
              null,
              () -> {
                remember.run();
                state.unparsed.remove(prepare.id());
              }));
    } else if (!state.unparsed.contains(prepare.id())
        && !Objects.equals(connection.statements.get(name), prepare.id())) {
      forget(name);
      send(parse, new Sent(_ -> {}, remember));
      if (prepare.resultType() != 0) {
        send(
            FramedMessage.about('D', 'S', name),
            new Sent(answer -> requireResultType(name, prepare.resultType(), answer), null));
        drain();
      }
    }
  }

  /** The connection that first prepared it would refuse to run it, and the client would misread. */
  private void requireResultType(String name, long told, FramedMessage answer) {
    if (answer.type() != 't' && answer.resultType() != told) {
      forget(name);
      errorInstead = RESULT_TYPE_CHANGED;
      send(FramedMessage.about('D', 'S', name), Sent.OURS);
      drain();
    }
  }

  private void replay(Note.Replay replay) {
    noteRun();
    transcript().addQuery(replay.sql());
    errands++;
    connection.query(
        replay.sql(),
        outcome -> {
          errands--;
          if (replay.status() != Note.Replay.ANY && outcome.status() != replay.status()) {
            owner.lose();
          }
        });
  }

  /** Cancels the group that is running, or the one that is about to. */
  void cancel() {
    long group = groups;
    if (!awaited.isEmpty()) {
      // Nothing else is sent meanwhile, so that a slow request cannot hit the next statement.
      errands++;
      pool.dialler.cancel(
          connection,
          () -> {
            errands--;
            if (errands == 0 && settlesAfterErrands) {
              settlesAfterErrands = false;
              settle();
            }
            owner.proceed();
          });
    } else if (errands > 0 && !groupHasEnded) {
      pool.scheduler.schedule(
          CANCEL_RETRY_NANOS,
          () -> {
            if (groups == group && connection.channel.isActive()) {
              cancel();
            }
          });
    }
  }

  @Override
  public void onMessage(FramedMessage message) {
    if (!message.isFirst()) {
      owner.tell(message);
      return;
    }
    char type = message.type();
    Awaited.Request<Sent> request = awaited.onReply(type);
    Sent sent = request == null ? Sent.CLIENTS : request.remark();
    if (type == '1' && sent.onParsed != null) {
      sent.onParsed.run();
    }
    if (type == 'Z') {
      onReady(message);
      return;
    }
    if (sent.onAnswer != null && "123tTn".indexOf(type) >= 0) {
      sent.onAnswer.accept(message);
    } else {
      pass(message, sent);
    }
    drains &= !awaited.isEmpty();
  }

  private void pass(FramedMessage message, Sent sent) {
    if (message.type() == 'S') {
      transcript().code.add(Code.of(Effect.CHANGES_SETTINGS));
      if (!held.isEmpty()) {
        held.add(message);
        return;
      }
    }
    releaseCompletion();
    switch (message.type()) {
      case 'C' -> {
        noteTag(FramedMessage.string(message.body()));
        if (groupHasEnded) {
          held.add(message);
          return;
        }
      }
      case 'G' -> takesCopyData = true;
      case 'E' -> {
        takesCopyData = false;
        failedUnasked = sent.onAnswer != null;
        FramedMessage instead = errorInstead;
        errorInstead = null;
        if (instead != null && !message.isFatal()) {
          owner.tell(instead);
          return;
        }
      }
      default -> {}
    }
    owner.tell(message);
  }

  private void noteTag(String tag) {
    if (tag.startsWith("DEALLOCATE") || tag.equals("DISCARD ALL")) {
      connection.statements.clear();
    }
  }

  private void releaseCompletion() {
    held.forEach(owner::tell);
    held.clear();
  }

  private void onReady(FramedMessage ready) {
    if (ready.status() != 'I') {
      pool.keep(connection, false);
      if (isAskedSoFar && ready.status() == 'T' && errands == 0) {
        errands++;
        Interim.judge(pool, connection, transcript(), soFar -> onSoFar(soFar, ready));
      } else {
        finishGroup(ready);
      }
    } else if (errands > 0) {
      settlesAfterErrands = true;
    } else {
      settle();
    }
  }

  private void onSoFar(Note.@Nullable SoFar soFar, FramedMessage ready) {
    if (connection.isOpen()) {
      errands--;
      // A note in front of a chained COMMIT would pass for its token.
      releaseCompletion();
      if (soFar != null) {
        owner.tell(soFar.message());
        pool.hurry(site, false);
      }
      finishGroup(ready);
      owner.proceed();
    }
  }

  private void settle() {
    if (!ran) {
      onSettled(state.settled(0, Doings.NOTHING, null), false);
      return;
    }
    errands++;
    Reply<Review.Finding> reply =
        Reply.of(
            finding -> {
              errands--;
              pool.hurry(site, finding.note().doings().mayHaveWritten());
              if (finding.reach().has(Effect.RECALLS_SEQUENCES)) {
                pool.noteThatSequencesAreRead(connection.login);
              }
              onSettled(finding.note(), finding.reach().has(Effect.ADVANCES_SEQUENCES));
            },
            error -> {
              pool.complain("Cannot read a session's state: " + error.getMessage());
              owner.lose();
            });
    new Review(pool, connection, state, transcript(), closedTsAtStart + 1, reply).start();
  }

  private void onSettled(Note.Settled settled, boolean usedSequences) {
    owner.tell(settled.message());
    finishGroup(FramedMessage.of('Z', out -> out.int8('I')));
    ran = false;
    transcript = null;
    owner.onSettled(usedSequences);
    owner.proceed();
  }

  private void finishGroup(FramedMessage ready) {
    releaseCompletion();
    owner.tell(ready);
    groups++;
    isAskedSoFar = false;
    groupHasEnded = false;
    drains = false;
  }

  @Override
  public void onLull() {
    owner.proceed();
  }

  @Override
  public void onWritable() {
    owner.proceed();
  }

  @Override
  public void onClosed() {
    owner.lose();
  }
}
