package tidemark.builtin.session;

import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.origin.Backend;
import tidemark.session.queries.QueriesView;
import tidemark.session.state.State;
import tidemark.session.text.SentCommand;
import tidemark.sql.Errors;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Parsed;
import tidemark.sql.plan.Signature;
import tidemark.sql.planner.SystemQuery;
import tidemark.sql.syntax.Statement;

/**
 * What gives a statement its meaning: the session's parameters, and the catalog as its transaction
 * sees it. A look ahead works on a {@link #fork}.
 *
 * <p>A method that gives null is waiting for a catalog or a parser, and is to be called again once
 * the session has been woken.
 *
 * <p>The node's catalog may be out of date. What succeeds on it carries a {@link Signature}, which
 * whoever runs the statement checks. What fails on it is tried again on a fresh one.
 */
final class StatementContext {
  private static final byte[] NO_ARGUMENTS = Rows.encode(new Object[0]);

  /** Arrays or JSON of this size take a few milliseconds to read. */
  private static final int LONG_VALUES_BYTES = 64 << 10;

  final Backend backend;
  final Schemas schemas;
  final Parameters parameters;

  final CatalogFetch fetch;
  final ParserTasks parserTasks;
  private final LongSupplier wallMicros;

  private @Nullable PendingDdl definitions;
  private long nowMicros;

  /** Whether the transaction has gone home, where statements see the newest catalog. */
  boolean writes;

  StatementContext(
      Backend backend,
      LongSupplier wallMicros,
      Schemas schemas,
      Parameters parameters,
      CatalogFetch fetch,
      ParserTasks parserTasks) {
    this.parserTasks = parserTasks;
    this.backend = backend;
    this.wallMicros = wallMicros;
    this.schemas = schemas;
    this.parameters = parameters;
    this.fetch = fetch;
  }

  StatementContext fork() {
    StatementContext fork =
        new StatementContext(backend, wallMicros, schemas, parameters.copy(), fetch, parserTasks);
    fork.definitions = definitions;
    fork.nowMicros = nowMicros;
    fork.writes = writes;
    return fork;
  }

  boolean isExplicit() {
    return parameters.state.status != 'I';
  }

  boolean isWaiting() {
    return fetch.isUnderWay() || parserTasks.areUnderWay();
  }

  ZoneId zone() {
    return parameters.settings().zone();
  }

  /** The time of the transaction, which is that of its first use. */
  long nowMicros() {
    if (nowMicros == 0) {
      nowMicros = backend.nowMicros();
    }
    if (nowMicros == 0) {
      // The node has not heard from home yet.
      nowMicros = wallMicros.getAsLong();
    }
    return nowMicros;
  }

  /** Whether the transaction has no time yet, and the node's may be old. */
  boolean lacksTime() {
    return nowMicros == 0 && backend.isTimeInDoubt();
  }

  void define(Execution definition) {
    definitions = new PendingDdl(definitions, definition.call(nowMicros()));
  }

  void endTransaction(boolean committed) {
    parameters.state.endTransaction(committed);
    fetch.forget();
    fetch.dropFloor();
    parserTasks.dropAll();
    definitions = null;
    nowMicros = 0;
    writes = false;
  }

  /** Throws if the transaction has failed, unless the command ends it. */
  void requireUsable(SentCommand command) {
    if (parameters.state.status == 'E'
        && !command.isEmpty()
        && !(command.statement() instanceof Statement.Commit)
        && !(command.statement() instanceof Statement.Rollback)) {
      throw State.aborted();
    }
  }

  @Nullable Prepared prepare(SentCommand command) {
    requireUsable(command);
    return command.needsSchema()
        ? withSchema(command, schema -> schema.prepare(command))
        : prepareWithoutSchema(command);
  }

  private Prepared prepareWithoutSchema(SentCommand command) {
    QueriesView view = command.view();
    if (view != null) {
      return new Prepared(command, view.plan().parameterTypes(), view.plan().columns());
    }
    SystemQuery system = command.systemQuery();
    if (system != null) {
      return new Prepared(command, system.parameterTypes(), system.columns());
    }
    Statement.Plannable plannable = command.plannable();
    return plannable == null || command.isDefinition()
        ? new Prepared(command, List.of(), LocalStatements.columnsOf(command.statement()))
        : new Prepared(command, schemas.empty.plan(plannable.shape()), null);
  }

  /** Binds a command that has no parameters but its own literals. */
  @Nullable Execution bindLiterals(SentCommand command) {
    return bind(command, new Literals(command.parsed()));
  }

  private record Literals(Parsed parsed) implements Values {
    @Override
    public byte[] encode(Prepared prepared, ZoneId zone) {
      return literals(prepared, zone);
    }

    @Override
    public int sentBytes() {
      int bytes = 0;
      for (Object literal : parsed.literals()) {
        bytes += literal instanceof String text ? text.length() : 0;
      }
      return bytes;
    }
  }

  private static byte[] literals(Prepared prepared, ZoneId zone) {
    Parsed parsed = prepared.command.parsed();
    if (prepared.parameterTypes().size() > parsed.literals().size()) {
      throw new SqlException("42P02", "there is no parameter $1");
    }
    return prepared.parameterTypes().isEmpty()
        ? NO_ARGUMENTS
        : parsed.arguments(prepared.plan(), zone);
  }

  private @Nullable Execution bind(SentCommand command, Values values) {
    requireUsable(command);
    return command.needsSchema()
        ? withSchema(command, schema -> encode(schema.prepare(command), values))
        : encode(prepareWithoutSchema(command), values);
  }

  /** Binds values to a statement that may have been prepared long ago. */
  @Nullable Execution bind(Prepared prepared, Values values) {
    requireUsable(prepared.command);
    if (isCurrent(prepared)) {
      try {
        return encode(prepared, values);
      } catch (SqlException unconfirmed) {
        // It comes again, unless a newer catalog does away with it.
      }
    }
    return bind(prepared.command, values);
  }

  private @Nullable Execution encode(Prepared prepared, Values values) {
    if (!prepared.suits(parameters.settings())) {
      throw Errors.unsupported("the text of an interval in any IntervalStyle but postgres");
    }
    int bytes = values.sentBytes();
    List<SqlType> types = prepared.parameterTypes();
    byte[] arguments =
        bytes >= LONG_VALUES_BYTES
                && types.stream().anyMatch(type -> type.isArray() || type.isJson())
            ? parserTasks.get(
                List.of(values, types, zone()),
                bytes,
                byte[].class,
                values.encoder(prepared, zone()))
            : values.encode(prepared, zone());
    return arguments == null
        ? null
        : new Execution(prepared, values, arguments, List.of(), parameters.settings());
  }

  /** A node that is behind the token waits for nothing here, since the signature will tell. */
  private boolean isCurrent(Prepared prepared) {
    if (prepared.catalog == null) {
      return true;
    }
    Catalog newest = backend.catalogAt(0);
    return definitions == null
        && (newest == null || newest.version() <= prepared.catalog.version());
  }

  /** Whether a statement's types are final, because it may have gone home with its transaction. */
  boolean hasGoneHome() {
    return writes;
  }

  /** Binds a statement again, on a catalog that has reached the token. False while it waits. */
  boolean rebind(Execution execution) {
    SentCommand command = execution.prepared.command;
    return !command.needsSchema()
        || withSchema(command, schema -> execution.bindTo(schema.prepare(command))) != null;
  }

  /** The same on home's newest catalog. */
  boolean rebindOnNewest(Execution write) {
    Catalog catalog = fresh(parameters.token(), 0, true);
    if (catalog != null) {
      write.bindTo(viewOf(catalog).prepare(write.prepared.command));
    }
    return catalog != null;
  }

  /** Does what the catalog still has to do for a statement to run now. False while it waits. */
  boolean makeReady(Execution execution) {
    SentCommand command = execution.prepared.command;
    if (!command.showsSchema()) {
      return !execution.needsBinding || rebind(execution);
    }

    Catalog catalog = fresh(parameters.token(), parameters.maxStalenessNanos(), false);
    if (catalog == null) {
      return false;
    }
    if (!parameters.sharesSnapshot()) {
      // Later statements are to find the tables that this one shows.
      parameters.raiseToken(catalog.version());
    }
    Schema schema = viewOf(catalog);
    execution.shown = schema.catalog();
    if (command.needsSchema()) {
      execution.bindTo(schema.prepare(command));
    }
    return true;
  }

  /**
   * Plans on the node's catalog. The statement might not fail where it runs, so an error counts
   * only on a catalog as fresh as the statement's own view: for a write, the newest.
   */
  private <T> @Nullable T withSchema(SentCommand command, Function<Schema, @Nullable T> planning) {
    long token = Math.max(parameters.token(), command.parsed().token());
    long staleness = parameters.maxStalenessNanos();
    boolean atHome = writes || command.access() == SentCommand.Access.WRITE;
    Catalog catalog = backend.catalogAt(Math.max(token, fetch.floorTs()));
    if (catalog == null) {
      catalog = fresh(token, staleness, atHome);
    }
    try {
      return catalog == null ? null : planning.apply(viewOf(catalog));
    } catch (SqlException unconfirmed) {
      if (Signature.isMismatch(unconfirmed)) {
        throw unconfirmed;
      }
      catalog = fresh(token, atHome ? 0 : staleness, atHome);
      return catalog == null ? null : planning.apply(viewOf(catalog));
    }
  }

  private @Nullable Catalog fresh(long token, long maxStalenessNanos, boolean forWrite) {
    try {
      return fetch.get(token, maxStalenessNanos);
    } catch (SqlException error) {
      throw forWrite ? ofUnsentWrite(error) : error;
    }
  }

  static SqlException ofUnsentWrite(SqlException error) {
    return error.state().equals(SqlState.READ_REFUSED)
        ? new SqlException(SqlState.OVERLOADED, "the write was not sent: " + error.getMessage())
        : error;
  }

  private Schema viewOf(Catalog committed) {
    Schema base = schemas.of(committed);
    return definitions == null ? base : definitions.appliedTo(base);
  }
}
