package tidemark.builtin.session;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.session.text.SentCommand;
import tidemark.session.verdicts.PlainQuery;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.SystemQuery;
import tidemark.sql.syntax.Statement;

/**
 * A command with the types that one catalog gives its parameters and its result. Sessions may share
 * it.
 */
final class Prepared {
  final SentCommand command;
  final SentCommand.Access access;
  private final List<SqlType> parameterTypes;
  private final List<ResultColumn> columns;
  private final Schema.@Nullable Planned planned;

  /** Where the types come from; null if they depend on no catalog. */
  final @Nullable Catalog catalog;

  /** As it was last asked for. Threads may race on it, since it is immutable. */
  private @Nullable PlainQuery plain;

  Prepared(SentCommand command, List<SqlType> parameterTypes, List<ResultColumn> columns) {
    this(command, command.access(), parameterTypes, columns, null, null);
  }

  Prepared(SentCommand command, Schema.Planned planned, @Nullable Catalog catalog) {
    this(
        command,
        command.access(),
        command.statement() instanceof Statement.CopyIn ? List.of() : planned.parameterTypes,
        command.statement() instanceof Statement.Explain
            ? LocalStatements.columnsOf(command.statement())
            : planned.columns,
        planned,
        catalog);
  }

  private Prepared(
      SentCommand command,
      SentCommand.Access access,
      List<SqlType> parameterTypes,
      List<ResultColumn> columns,
      Schema.@Nullable Planned planned,
      @Nullable Catalog catalog) {
    this.command = command;
    this.access = access;
    this.parameterTypes = parameterTypes;
    this.columns = columns;
    this.planned = planned;
    this.catalog = catalog;
  }

  /** A query that names no table, to be run wherever reads are. */
  Prepared asRead() {
    return new Prepared(
        command, SentCommand.Access.READ, parameterTypes, columns, planned, catalog);
  }

  SentCommand command() {
    return command;
  }

  List<SqlType> parameterTypes() {
    return parameterTypes;
  }

  /** Empty if the statement returns no rows. */
  List<ResultColumn> columns() {
    return columns;
  }

  /** Intervals are written in one style only, so such a statement must fail under another. */
  boolean suits(PostgresSettings settings) {
    return planned == null
        || !planned.writesIntervals
        || Setting.INTERVAL_STYLE.in(settings).equals("postgres");
  }

  /** Null unless it is a query that depends only on its values and its tables. */
  @Nullable PlainQuery plainUnder(PostgresSettings settings) {
    if (catalog == null
        || access != SentCommand.Access.READ
        || !(command.statement() instanceof Statement.Plannable)
        || command.parsed().token() != 0
        || ((Query) plan()).isVolatile()) {
      return null;
    }
    String zoneName = Setting.TIME_ZONE.in(settings);
    PlainQuery known = plain;
    if (known == null || !known.zoneName().equals(zoneName)) {
      known =
          new PlainQuery(
              shape(),
              catalog.version(),
              parameterTypes,
              columns,
              settings.zone(),
              zoneName,
              null,
              null,
              null);
      plain = known;
    }
    return known;
  }

  Plan plan() {
    return Objects.requireNonNull(planned).plan();
  }

  /** Only a definition is left for home to plan. */
  Shape shape() {
    SystemQuery system = command.systemQuery();
    return planned != null
        ? planned.shape
        : system != null ? system.shape() : Objects.requireNonNull(command.plannable()).shape();
  }
}
