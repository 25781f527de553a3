package tidemark.session.base;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedNamespace;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.Step;
import tidemark.session.requests.UnsentRows;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.ParameterReporter;
import tidemark.session.state.State;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;

/**
 * Interprets the protocol, for either kind of database. It keeps the names of statements and
 * portals and the order of the replies, and leaves the meaning of SQL to its subclass.
 *
 * <pre>
 * Query        -> for each statement [RowDescription, DataRow*] CommandComplete; ReadyForQuery
 * Parse, Bind  -> ParseComplete, BindComplete
 * Describe     -> [ParameterDescription] RowDescription | NoData
 * Execute      -> DataRow* CommandComplete | PortalSuspended
 * Sync         -> ReadyForQuery
 * any error    -> ErrorResponse; the rest of the Query, or all up to Sync, is skipped
 * </pre>
 *
 * <p>Its replies are only {@link #steps}, and its statements count only once they are {@linkplain
 * #keepStatements kept}. So a run on a copy of the session's state can be dropped without a trace.
 * A method of the subclass that gives null or false is waiting, and is called again later.
 */
public abstract class Run<M extends WaitingMessage> {
  private static final Step PARSED = Step.signal('1');
  private static final Step BOUND = Step.signal('2');
  private static final Step CLOSED = Step.signal('3');

  /** How far a message has come. */
  public enum Progress {
    DONE,
    /** It can go on at once. */
    MORE,
    WAITING
  }

  public final State state;
  public final List<Step> steps = new ArrayList<>();
  protected final RoutedNamespace namespace;
  protected final ParameterReporter reporter;

  /** The statement of a Query whose turn it is. */
  protected int position;

  /** The statements that it has made, and as null those that it has closed. */
  private final Map<String, @Nullable RoutedStatement> changed = new HashMap<>();

  private int addedNames;

  protected Run(ClientSession<M> client, State state) {
    this.state = state;
    namespace = client.namespace;
    reporter = client.reporter;
  }

  protected abstract @Nullable RoutedStatement parse(M request);

  protected abstract @Nullable Portal bind(RoutedStatement statement, M request);

  protected abstract @Nullable Step describe(RoutedStatement statement);

  protected abstract @Nullable Step describe(Portal portal, M request);

  /** Runs a portal for the first time, and has to {@link #spend} it. */
  protected abstract boolean execute(Portal portal, M request);

  /** Throws if any of a Query's statements is malformed, so that none of them runs. */
  protected abstract int countStatements(M query);

  protected abstract boolean execute(M query, int index);

  /** Takes a Sync, a Flush, or a Query whose statements have all run. */
  protected abstract boolean endGroup(M request);

  /** What to throw for an error in the use of a name. */
  protected RuntimeException raise(SqlException error) {
    return error;
  }

  /** Takes a message, or the next statement of a Query. */
  protected Progress take(M request) {
    if (state.skipsToSync && request.type != 'S') {
      return Progress.DONE;
    }
    if (request.type == 'Q' && takesStatementOf(request)) {
      if (!execute(request, position)) {
        return Progress.WAITING;
      }
      position++;
      return Progress.MORE;
    }
    boolean isDone =
        switch (request.type) {
          case 'P' -> onParse(request);
          case 'B' -> onBind(request);
          case 'D' -> onDescribe(request);
          case 'E' -> onExecute(request);
          case 'C' -> onClose(request);
          case 'H' -> endGroup(request);
          case 'Q', 'S' -> onEnd(request);
          // What is left of a COPY that failed is dropped.
          default -> true;
        };
    return isDone ? Progress.DONE : Progress.WAITING;
  }

  private boolean takesStatementOf(M query) {
    if (position == 0) {
      closeUnnamed();
    }
    return position < countStatements(query);
  }

  private boolean onParse(M request) {
    admitStatement(request.statement);
    RoutedStatement statement = parse(request);
    if (statement == null) {
      return false;
    }
    define(request.statement, statement);
    return steps.add(PARSED);
  }

  private boolean onBind(M request) {
    RoutedStatement statement = requireStatement(request.statement);
    admitPortal(request.portal);
    Portal portal = bind(statement, request);
    if (portal == null) {
      return false;
    }
    state.portals = new Portals(request.portal, portal, state.portals);
    return steps.add(BOUND);
  }

  private boolean onDescribe(M request) {
    Portal portal = request.isOfPortal ? requirePortal(request.portal) : null;
    Step description =
        switch (portal) {
          case null -> describe(requireStatement(request.statement));
          case Portal.Spent spent when spent.format() != null -> Step.of(spent.format()::describe);
          default -> describe(portal, request);
        };
    return description != null && steps.add(description);
  }

  private boolean onExecute(M request) {
    Portal portal = requirePortal(request.portal);
    if (!(portal instanceof Portal.Spent(RowFormat format, String tag, UnsentRows rest))) {
      return execute(portal, request);
    }
    if (state.status == 'E') {
      throw raise(State.aborted());
    }
    if (tag == null) {
      throw misuse("55000", "portal \"%s\" cannot be run", request.portal);
    }
    return steps.add(
        rest != null && format != null
            ? rest.send(format, request.maxRows)
            : Step.of(out -> out.commandComplete(tag, tag.equals("SHOW") ? Output.NO_COUNT : 0)));
  }

  private boolean onClose(M request) {
    if (request.isOfPortal) {
      state.portals = Portals.without(state.portals, request.portal);
    } else {
      define(request.statement, null);
    }
    return steps.add(CLOSED);
  }

  private boolean onEnd(M request) {
    state.skipsToSync = false;
    if (!endGroup(request)) {
      return false;
    }
    ready();
    return true;
  }

  public void ready() {
    position = 0;
    steps.add(Step.of(out -> reporter.ready(state, out)));
  }

  /** Answers a message with an error, once the transaction has been failed. */
  protected final void reportError(SqlException error, M request) {
    steps.add(Step.of(out -> out.error(error)));
    if (Awaited.endsGroup(request.type)) {
      ready();
    } else {
      state.skipsToSync = true;
    }
  }

  /** Makes room for a statement of this name, or throws. */
  protected void admitStatement(String name) {
    if (name.isEmpty()) {
      define(name, null);
    } else if (statement(name) != null) {
      throw misuse("42P05", "prepared statement \"%s\" already exists", name);
    }
  }

  /** Makes room for a portal of this name, or throws. */
  public void admitPortal(String name) {
    if (name.isEmpty()) {
      state.portals = Portals.without(state.portals, name);
    } else if (Portals.find(state.portals, name) != null) {
      throw misuse("42P03", "cursor \"%s\" already exists", name);
    }
  }

  public final void spend(String name, Portal.Spent spent) {
    state.portals = Portals.with(state.portals, name, spent);
  }

  public final void closeUnnamed() {
    define("", null);
    state.portals = Portals.without(state.portals, "");
  }

  public final void deallocate(String name) {
    define(requireStatement(name).name, null);
  }

  public void deallocateAll() {
    Set<String> names = namespace.names();
    names.addAll(changed.keySet());
    names.remove("");
    names.forEach(name -> define(name, null));
  }

  /** Gives a name another statement, or none. */
  protected final void define(String name, @Nullable RoutedStatement statement) {
    if (!name.isEmpty()) {
      addedNames += (statement == null ? 0 : 1) - (statement(name) == null ? 0 : 1);
    }
    changed.put(name, statement);
  }

  public final @Nullable RoutedStatement statement(String name) {
    return changed.containsKey(name) ? changed.get(name) : namespace.get(name);
  }

  protected final int countNamedStatements() {
    return namespace.countNamed() + addedNames;
  }

  /** Makes what it has done to prepared statements the session's. */
  public final void keepStatements() {
    if (!changed.isEmpty()) {
      changed.forEach(namespace::changeHere);
      changed.clear();
      addedNames = 0;
    }
  }

  private RoutedStatement requireStatement(String name) {
    RoutedStatement statement = statement(name);
    if (statement == null) {
      throw misuse("26000", "prepared statement \"%s\" does not exist", name);
    }
    return statement;
  }

  private Portal requirePortal(String name) {
    Portal portal = Portals.find(state.portals, name);
    if (portal == null) {
      throw misuse("34000", "portal \"%s\" does not exist", name);
    }
    return portal;
  }

  private RuntimeException misuse(String sqlState, String format, String name) {
    return raise(new SqlException(sqlState, format.formatted(FramedMessage.toText(name))));
  }
}
