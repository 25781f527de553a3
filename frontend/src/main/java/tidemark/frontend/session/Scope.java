package tidemark.frontend.session;

import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.api.Backend;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.frontend.catalog.SystemQuery;
import tidemark.sql.Call;
import tidemark.sql.Catalog;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.Statement;
import tidemark.sql.Statement.Kind;

/**
 * What gives a statement its meaning: the session's parameters, and the catalog as its transaction
 * sees it. A look ahead works on a {@link #fork}.
 *
 * <p>A method that gives null is waiting for a catalog, and is to be called again once the session
 * has been woken.
 */
public final class Scope {
  private static final byte[] NO_ARGUMENTS = Rows.encode(new Object[0]);

  final Backend backend;
  final Schemas schemas;
  final Parameters parameters;

  final CatalogFetch fetch;

  private @Nullable Definitions definitions;
  private long nowMicros;

  /** Whether an explicit transaction is open, and whether it has failed. */
  boolean explicit;

  boolean failed;

  /** Whether the transaction has gone home, where statements see the newest catalog. */
  boolean writes;

  Scope(Backend backend, Schemas schemas, Parameters parameters, CatalogFetch fetch) {
    this.backend = backend;
    this.schemas = schemas;
    this.parameters = parameters;
    this.fetch = fetch;
  }

  Scope fork() {
    Scope fork = new Scope(backend, schemas, parameters.copy(), fetch);
    fork.definitions = definitions;
    fork.nowMicros = nowMicros;
    fork.explicit = explicit;
    fork.writes = writes;
    return fork;
  }

  public boolean isExplicit() {
    return explicit;
  }

  public boolean awaitsCatalog() {
    return fetch.isUnderWay();
  }

  public ZoneId zone() {
    return parameters.settings().zone();
  }

  /** The time of the transaction, which is that of its first use. */
  long nowMicros() {
    if (nowMicros == 0) {
      nowMicros = backend.nowMicros();
    }
    if (nowMicros == 0) {
      // The node has not heard from home yet.
      nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }
    return nowMicros;
  }

  void define(Execution definition) {
    definitions = new Definitions(definitions, definition.call(nowMicros()));
  }

  void endTransaction(boolean committed) {
    parameters.endTransaction(committed);
    fetch.forget();
    definitions = null;
    nowMicros = 0;
    explicit = false;
    failed = false;
    writes = false;
  }

  /** Throws if the transaction has failed, unless the command ends it. */
  public void requireUsable(Command command) {
    if (failed
        && !command.isEmpty()
        && !(command.statement() instanceof Statement.Commit)
        && !(command.statement() instanceof Statement.Rollback)) {
      throw new SqlException(
          "25P02",
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  public @Nullable Prepared prepare(Command command) {
    requireUsable(command);
    Statement.Plannable plannable = command.plannable();
    if (command.isDefinition()) {
      return new Prepared(command, List.of(), List.of());
    }
    if (plannable != null && plannable.kind() == Kind.TABLELESS_SELECT) {
      return planned(command, schemas.empty.plan(plannable.shape()));
    }
    SystemQuery system = command.systemQuery();
    if (system != null) {
      return new Prepared(command, system.parameterTypes(), system.columns());
    }
    if (plannable == null && !(command.statement() instanceof Statement.CopyIn)) {
      return new Prepared(command, List.of(), LocalStatements.columnsOf(command.statement()));
    }
    return withSchema(command, schema -> prepare(command, schema));
  }

  private static Prepared prepare(Command command, Schema schema) {
    Shape shape =
        command.statement() instanceof Statement.CopyIn copy
            ? copy.insert(schema.catalog())
            : Objects.requireNonNull(command.plannable()).shape();
    Schema.Planned planned = schema.plan(shape);
    Prepared prepared = planned.prepared;
    if (prepared == null
        || !schema.catalog().equals(prepared.catalog)
        || !prepared.command.equals(command)) {
      prepared = planned(command, planned);
      prepared.catalog = schema.catalog();
      if (command.parsed().literals().isEmpty()) {
        planned.prepared = prepared;
      }
    }
    return prepared;
  }

  private static Prepared planned(Command command, Schema.Planned planned) {
    List<SqlType> parameterTypes =
        command.statement() instanceof Statement.CopyIn
            ? List.of()
            : planned.shape.parameterTypes();
    List<ResultColumn> columns =
        command.statement() instanceof Statement.Explain
            ? LocalStatements.columnsOf(command.statement())
            : planned.columns;
    Prepared prepared = new Prepared(command, parameterTypes, columns);
    prepared.planned = planned;
    return prepared;
  }

  /** Prepares a command that has no parameters but its own literals, and binds those. */
  public @Nullable Execution bindLiterals(Command command) {
    SystemQuery system = command.systemQuery();
    if (system != null) {
      requireNoParameters(system.parameterTypes().size());
      return bind(new Prepared(command, List.of(), system.columns()), NO_ARGUMENTS);
    }
    Prepared prepared = prepare(command);
    if (prepared == null) {
      return null;
    }
    requireNoParameters(prepared.parameterTypes().size() - command.parsed().literals().size());
    byte[] arguments =
        prepared.parameterTypes().isEmpty()
            ? NO_ARGUMENTS
            : command.parsed().arguments(prepared.plan(), zone());
    return new Execution(prepared, arguments, List.of(), parameters.settings());
  }

  private static void requireNoParameters(int count) {
    if (count > 0) {
      throw new SqlException("42P02", "there is no parameter $1");
    }
  }

  /** Binds arguments, encoded as one row, to a statement that may have been prepared long ago. */
  public @Nullable Execution bind(Prepared prepared, byte[] arguments) {
    requireUsable(prepared.command);
    if (needsCheck(prepared)
        && withSchema(prepared.command, schema -> check(prepared, schema)) == null) {
      return null;
    }
    return new Execution(prepared, arguments, List.of(), parameters.settings());
  }

  public Call callOf(Prepared prepared, byte[] arguments) {
    return new Call(prepared.shape(), arguments, parameters.settings().zoneName(), 0);
  }

  /** See {@link Backend#expect}. */
  public void expect(List<Call> reads) {
    backend.expect(reads);
  }

  /** A node that is behind the token waits for nothing here: the result names its own catalog. */
  private boolean needsCheck(Prepared prepared) {
    if (prepared.catalog == null || prepared.command.systemQuery() != null) {
      return prepared.command.systemQuery() != null;
    }
    Catalog newest = backend.catalogAt(parameters.token());
    return newest != null && (definitions != null || newest.version() > prepared.catalog.version());
  }

  private static Prepared check(Prepared prepared, Schema schema) {
    if (prepared.planned != null) {
      Schema.Planned again = schema.plan(prepared.planned.shape);
      if (!again.columns.equals(prepared.planned.columns)) {
        throw Prepared.resultTypeChanged();
      }
      prepared.planned = again;
    }
    prepared.catalog = schema.catalog();
    return prepared;
  }

  /**
   * Plans on the node's catalog. That may lack a table which the statement would find, so an error
   * counts only on a catalog as fresh as the statement's own view: for a write, the newest.
   */
  private @Nullable Prepared withSchema(Command command, Function<Schema, Prepared> planning) {
    long token = Math.max(parameters.token(), command.parsed().token());
    long staleness = parameters.settings().maxStalenessNanos();
    boolean atHome = writes || command.access() == Command.Access.WRITE;
    Catalog catalog = backend.catalogAt(token);
    if (catalog == null) {
      catalog = fresh(token, staleness, atHome);
    }
    try {
      return catalog == null ? null : planning.apply(viewOf(catalog));
    } catch (SqlException unconfirmed) {
      boolean needsNewest = atHome && !unconfirmed.state().equals(SqlState.FEATURE_NOT_SUPPORTED);
      catalog = fresh(token, needsNewest ? 0 : staleness, atHome);
      return catalog == null ? null : planning.apply(viewOf(catalog));
    }
  }

  private @Nullable Catalog fresh(long token, long maxStalenessNanos, boolean forWrite) {
    try {
      return fetch.get(token, maxStalenessNanos);
    } catch (SqlException error) {
      throw forWrite && error.state().equals(SqlState.READ_REFUSED)
          ? new SqlException(SqlState.OVERLOADED, "the write was not sent: " + error.getMessage())
          : error;
    }
  }

  private Schema viewOf(Catalog committed) {
    Schema base = schemas.of(committed);
    return definitions == null ? base : definitions.appliedTo(base);
  }
}
