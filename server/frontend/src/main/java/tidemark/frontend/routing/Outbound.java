package tidemark.frontend.routing;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Setting;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Message;
import tidemark.passthrough.wire.Note;

/**
 * Writes a session's messages for home, with the notes that let any connection run them. It takes
 * each message to succeed, since the next may follow at once, and says how to undo that.
 */
final class Outbound {
  private static final int MAX_PORTALS = 1_000;

  /**
   * What is known of a message that awaits its answer.
   *
   * @param traits of what it runs, if it runs anything
   * @param described the statement that it describes, if that has to be remembered
   * @param leavesOpen whether a transaction is open after it, if all goes well
   * @param undo what to do if it fails or is skipped
   */
  record Sent(
      @Nullable Traits traits,
      @Nullable ClientStatement described,
      boolean leavesOpen,
      @Nullable Runnable undo) {}

  private final Routing routing;
  private final Namespace namespace;
  private final Awaited<Sent> awaited;
  private final Map<String, ClientStatement> portals = new HashMap<>();

  /** The statements that this group has had the connection hold. */
  private final Set<ClientStatement> ensured = new HashSet<>();

  private final ByteWriter bytes = new ByteWriter();

  /** Whether a transaction is open once all that was sent has run. */
  boolean expectsTransaction;

  Outbound(Routing routing, Namespace namespace, Awaited<Sent> awaited) {
    this.routing = routing;
    this.namespace = namespace;
    this.awaited = awaited;
  }

  /** Takes all that has been written. */
  byte[] take() {
    byte[] taken = bytes.toBytes();
    bytes.clear();
    return taken;
  }

  void note(Note note) {
    bytes.raw(note.message().bytes());
  }

  /** Brings PostgreSQL up to date with what the site has answered since the last group. */
  void beginGroup(List<Request> group, State state) {
    ensured.clear();
    boolean namesOurs =
        group.stream().map(this::textOf).anyMatch(text -> text != null && text.traits().namesOurs);
    if (namesOurs && state.status != 'E') {
      note(new Note.Replay(ownSettings(state), Note.Replay.ANY));
    }
    if (!state.deferred.isEmpty()) {
      note(new Note.Replay(state.deferred, state.status));
      state.deferred = "";
      expectsTransaction = true;
    }
    namespace.takeClosed().forEach(name -> note(new Note.Forget(name)));
  }

  /** PostgreSQL takes any name with a dot, and so can answer for them in the midst of other SQL. */
  private static String ownSettings(State state) {
    return List.of(
            Parameters.TOKEN,
            Parameters.SNAPSHOT,
            Parameters.SOURCE,
            Setting.MAX_STALENESS.sqlName())
        .stream()
        .map(name -> "SET %s = '%s';".formatted(name, state.own(name)))
        .collect(Collectors.joining());
  }

  /** The text that a message parses or binds. */
  @Nullable Text textOf(Request request) {
    if (request.type == 'Q' || request.type == 'P') {
      return request.text();
    }
    ClientStatement statement = request.type == 'B' ? namespace.get(request.statement) : null;
    return statement == null ? null : statement.text;
  }

  /**
   * @param why it is not answered in the site
   */
  void send(Request request, String why) {
    switch (request.type) {
      case 'Q' -> query(request, why);
      case 'P' -> parse(request);
      case 'B' -> bind(request);
      case 'D' -> describe(request);
      case 'E' -> execute(request, why);
      case 'C' -> close(request);
      case 'F' -> pass(request, Traits.of("call"), null, null);
      case 'S' -> pass(request, null, null, null);
      case 'd' -> bytes.raw(copyData(request.message).bytes());
      default -> bytes.raw(request.message.bytes());
    }
  }

  /** Where one CopyData ends means nothing, so each piece can be a message of its own. */
  private static Message copyData(Message piece) {
    int start = piece.isFirst() ? Message.HEADER_BYTES : 0;
    return piece.isFirst() && piece.isLast()
        ? piece
        : Message.of('d', out -> out.raw(piece.bytes(), start, piece.bytes().length - start));
  }

  private void pass(
      Request request,
      @Nullable Traits traits,
      @Nullable ClientStatement described,
      @Nullable Runnable undo) {
    bytes.raw(request.message.bytes());
    awaited.add(request.type, new Sent(traits, described, expectsTransaction, undo));
  }

  private void query(Request request, String why) {
    Text text = request.text();
    namespace.remove("");
    Runnable undo = prepareFor(text, why);
    foresee(text.traits(), text.traits().customSettings, text.traits().copies());
    boolean isUnchanged = text.traits().tokenCalls.isEmpty();
    bytes.raw((isUnchanged ? request.message : Message.query(text.forPostgres())).bytes());
    awaited.add('Q', new Sent(text.traits(), null, expectsTransaction, undo));
  }

  private void parse(Request request) {
    ClientStatement statement = namespace.create(request.statement, request.text());
    ClientStatement taken = statement.name.isEmpty() ? null : namespace.get(statement.name);
    if (taken != null) {
      // So that PostgreSQL reports it.
      occupy(taken.name);
    } else {
      namespace.put(statement);
      ensured.add(statement);
    }
    statement.wasSent = true;
    note(new Note.Prepare(statement.id, statement.parse().bytes(), true, 0));
    Runnable undo =
        () -> {
          if (statement.equals(namespace.get(statement.name))) {
            namespace.remove(statement.name);
          }
        };
    awaited.add('P', new Sent(null, null, expectsTransaction, undo));
  }

  private void bind(Request request) {
    ClientStatement statement = ensure(request.statement);
    if (portals.size() >= MAX_PORTALS) {
      portals.clear();
    }
    portals.remove(request.portal);
    if (statement != null) {
      portals.put(request.portal, statement);
      Traits traits = statement.text.traits();
      Set<String> names = traits.customSettings;
      if (traits.callsSetConfig) {
        names = new LinkedHashSet<>(names);
        Traits.findDottedNames(StandardCharsets.ISO_8859_1.decode(request.message.body()), names);
      }
      foresee(traits, names, false);
    }
    pass(request, null, null, null);
  }

  private void describe(Request request) {
    ClientStatement statement =
        request.isOfPortal ? portals.get(request.portal) : ensure(request.statement);
    // Nobody relies on the description of an unnamed statement's portal for the next.
    boolean matters = statement != null && !(request.isOfPortal && statement.name.isEmpty());
    pass(request, null, matters ? statement : null, null);
  }

  private void execute(Request request, String why) {
    ClientStatement statement = portals.get(request.portal);
    if (statement == null) {
      pass(request, Traits.of("fetch"), null, null);
      return;
    }
    Traits traits = statement.text.traits();
    Runnable undo = prepareFor(statement.text, why);
    if (traits.copies()) {
      foresee(traits, Set.of(), true);
    }
    pass(request, traits, null, undo);
  }

  private void close(Request request) {
    ClientStatement closed = request.isOfPortal ? null : namespace.remove(request.statement);
    pass(request, null, null, closed == null ? null : () -> restore(closed));
  }

  /** Does for a text what its SQL does to prepared statements, and gives the way to undo that. */
  private @Nullable Runnable prepareFor(Text text, String why) {
    Traits traits = text.traits();
    routing.reasons.count(text, why);
    expectsTransaction = traits.leavesOpen(expectsTransaction);
    traits.executed.forEach(this::ensure);
    if (!traits.deallocatesAll && traits.deallocated.isEmpty()) {
      return null;
    }
    List<ClientStatement> dropped =
        namespace.all().stream()
            .filter(each -> !each.name.isEmpty())
            .filter(each -> traits.deallocatesAll || traits.deallocated.contains(each.name))
            .toList();
    for (ClientStatement statement : dropped) {
      namespace.remove(statement.name);
      if (traits.deallocated.contains(statement.name)) {
        occupy(statement.name);
      }
    }
    return () -> dropped.forEach(this::restore);
  }

  private void restore(ClientStatement statement) {
    if (namespace.get(statement.name) == null) {
      namespace.put(statement);
    }
  }

  private @Nullable ClientStatement ensure(String name) {
    ClientStatement statement = namespace.get(name);
    if (statement != null && ensured.add(statement)) {
      statement.wasSent = true;
      note(new Note.Prepare(statement.id, statement.parse().bytes(), false, statement.resultType));
    }
    return statement;
  }

  /** Gives the connection a statement of this name, by a Parse that cannot fail. */
  private void occupy(String name) {
    ClientStatement empty = namespace.create(name, new Text("", List.of()));
    note(new Note.Prepare(empty.id, empty.parse().bytes(), false, 0));
    ensured.removeIf(each -> each.name.equals(name));
  }

  private void foresee(Traits traits, Set<String> customSettings, boolean copies) {
    if (copies || traits.changesSession || !traits.routines.isEmpty()) {
      note(
          new Note.Foresee(
              copies,
              traits.changesSession,
              List.copyOf(traits.routines),
              List.copyOf(customSettings),
              traits.readsSequences));
    }
  }
}
