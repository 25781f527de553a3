package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.session.HeldStatements;
import tidemark.pgclient.session.SessionState;

/**
 * Gives a connection the prepared statements that a session's messages name. Where it can, it uses
 * one that the connection shares among sessions, and puts that one's name into the messages.
 */
final class Preparations {
  private static final int MAX_SHARED_BYTES = 16 << 10;
  private static final FramedMessage RESULT_TYPE_CHANGED =
      FramedMessage.error(
          "ERROR",
          new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type"),
          "RevalidateCachedQuery");

  /** The way to PostgreSQL. */
  interface Line {
    /** Runs {@code onDone} if a Parse or a Close succeeds. The client is told either way. */
    void send(FramedMessage message, Runnable onDone);

    /** The client is told only of an error. */
    void sendUnseen(FramedMessage message, Consumer<FramedMessage> onAnswer);

    /** Sends nothing more until all has been answered. */
    void drain();

    /** Whether PostgreSQL will ignore whatever is sent before a Sync. */
    boolean skips();
  }

  private final Pool pool;
  private final ServerConnection connection;
  private final HeldStatements held;
  private final SessionState state;
  private final Line line;

  /** For the client's names in this group, those of the shared statements that stand in. */
  private final Map<String, String> aliases = new HashMap<>(2);

  private @Nullable FramedMessage errorInstead;

  /** Until then it may be one that the session has ended, by a Query in a {@code Convoy}. */
  private boolean isUnnamedKnown;

  Preparations(Pool pool, ServerConnection connection, SessionState state, Line line) {
    this.pool = pool;
    this.connection = connection;
    this.state = state;
    this.line = line;
    held = connection.statements;
  }

  /** PostgreSQL tells names apart by their first 63 bytes. */
  private static String nameIn(ByteBuffer body) {
    String name = FramedMessage.string(body);
    return name.substring(0, Math.min(name.length(), 63));
  }

  void prepare(Note.Prepare prepare, Transcript transcript) {
    FramedMessage parse = new FramedMessage('P', prepare.parse(), true, true);
    transcript.add(parse);
    ByteBuffer source = parse.body();
    String name = nameIn(source);
    aliases.remove(name);
    isUnnamedKnown |= name.isEmpty();
    if (prepare.use() == Note.Prepare.Use.ASKED) {
      state.noteUnparsed(prepare.id());
      line.send(
          parse,
          () -> {
            held.addOwn(name, prepare.id());
            state.unparsed.remove(prepare.id());
          });
    } else if (state.unparsed.contains(prepare.id()) || held.hasOwn(name, prepare.id())) {
      // Either way PostgreSQL's answer will be the right one.
      return;
    } else if (mayShare(prepare, source)
        && transcript.isSameForAll(parse, prepare.resultType() != 0)) {
      transcript.hasShared = true;
      share(name, source.slice(), prepare.resultType());
    } else {
      parseUnseen(name, parse, prepare.resultType(), () -> held.addOwn(name, prepare.id()));
    }
  }

  private boolean mayShare(Note.Prepare prepare, ByteBuffer source) {
    return prepare.use() == Note.Prepare.Use.BOUND
        && source.remaining() <= MAX_SHARED_BYTES
        && !state.hasTemporaries
        && held.hasRoomForShared();
  }

  private void share(String name, ByteBuffer source, long resultType) {
    HeldStatements.Key key =
        new HeldStatements.Key(
            source,
            resultType,
            connection.residue().parsingSettings(),
            pool.catalogFor(state, connection));
    String alias = key.name();
    boolean isHere = held.useShared(alias, key);
    // Two keys can have one name, and the other may be in use in this group.
    while (!isHere && aliases.containsValue(alias)) {
      alias += "+";
      isHere = held.useShared(alias, key);
    }
    String chosen = alias;
    aliases.put(name, chosen);
    if (!isHere) {
      FramedMessage parse =
          FramedMessage.of(
              'P',
              out ->
                  FramedMessage.put(out, chosen)
                      .raw(source.array(), source.arrayOffset(), source.remaining()));
      parseUnseen(chosen, parse, resultType, () -> held.addShared(chosen, key));
    }
  }

  private void parseUnseen(String name, FramedMessage parse, long resultType, Runnable onParsed) {
    forget(name);
    line.sendUnseen(parse, _ -> onParsed.run());
    if (resultType != 0) {
      line.sendUnseen(
          FramedMessage.about('D', 'S', name),
          answer -> requireResultType(name, resultType, answer));
      line.drain();
    }
  }

  /** The connection that first prepared it would refuse to run it, and the client would misread. */
  private void requireResultType(String name, long told, FramedMessage answer) {
    if (answer.type() != 't' && answer.resultType() != told) {
      forget(name);
      errorInstead = RESULT_TYPE_CHANGED;
      line.sendUnseen(FramedMessage.about('D', 'S', name), _ -> {});
      line.drain();
    }
  }

  void forget(String name) {
    if (!line.skips()) {
      held.doubt(name);
      line.sendUnseen(FramedMessage.about('C', 'S', name), _ -> held.remove(name));
    }
  }

  /** Before a statement runs that would show other sessions' texts, closes those. */
  void hideShared(Transcript transcript, boolean isIdle) {
    if (held.hasShared() && transcript.foresees(Effect.LISTS_PREPARED)) {
      for (String name : held.sharedNames()) {
        if (isIdle) {
          held.remove(name);
          connection.closeUnseen(name);
        } else if (!aliases.containsValue(name)) {
          forget(name);
        }
      }
    }
  }

  /** Sends a message of the client's that is part of an extended query. */
  void send(FramedMessage message) {
    ByteBuffer body = message.body();
    char type = message.type();
    boolean namesStatement = type == 'B' || ((type == 'C' || type == 'D') && body.get() == 'S');
    if (!namesStatement) {
      isUnnamedKnown |= type == 'P' && nameIn(body).isEmpty();
      line.send(message, () -> {});
      return;
    }
    if (type == 'B') {
      FramedMessage.string(body);
    }
    int start = body.position();
    String name = nameIn(body);
    if (type == 'C') {
      aliases.remove(name);
      held.doubt(name);
      line.send(message, () -> held.remove(name));
    } else {
      if (name.isEmpty() && !isUnnamedKnown) {
        isUnnamedKnown = true;
        forget("");
      }
      String alias = aliases.get(name);
      line.send(
          alias == null ? message : replace(message, start, body.position() - 1, alias), () -> {});
    }
  }

  /** Also works on the first piece of a long message. */
  private static FramedMessage replace(FramedMessage message, int start, int end, String with) {
    byte[] old = message.bytes();
    byte[] bytes =
        new ByteWriter(old.length + with.length())
            .raw(old, 0, start)
            .raw(with.getBytes(StandardCharsets.ISO_8859_1))
            .raw(old, end, old.length - end)
            .toBytes();
    ByteBuffer.wrap(bytes).putInt(1, ByteBuffer.wrap(old).getInt(1) + bytes.length - old.length);
    return new FramedMessage(message.type(), bytes, true, message.isLast());
  }

  /** An error of PostgreSQL's, as the client would have had it on a connection of its own. */
  FramedMessage translate(FramedMessage error) {
    FramedMessage instead = errorInstead;
    errorInstead = null;
    if (instead != null && !error.isFatal()) {
      return instead;
    }
    String text = new String(error.bytes(), StandardCharsets.ISO_8859_1);
    for (Map.Entry<String, String> alias : aliases.entrySet()) {
      int start = text.indexOf(alias.getValue());
      if (start >= 0) {
        return replace(error, start, start + alias.getValue().length(), alias.getKey());
      }
    }
    return error;
  }

  void onCompleted(String tag) {
    if (tag.equals("DEALLOCATE ALL") || tag.equals("DISCARD ALL")) {
      held.removeNamed();
    } else if (tag.equals("DEALLOCATE")) {
      held.doubtOwn();
    }
  }

  void endGroup() {
    aliases.clear();
  }
}
