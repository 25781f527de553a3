package tidemark.sql.system;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.SessionFunctions;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.function.Arguments;
import tidemark.sql.function.Builtin;

/** The system tables as one statement sees them. Each is built when it is first read. */
public final class SystemTables implements RowSource {
  /** Tidemark's tables have no owners, so this name is shown for all. */
  static final String OWNER = "tidemark";

  /** PostgreSQL's number for the encoding. */
  static final int UTF8 = 6;

  /** The statement holds up the other sessions of its thread. A checkpoint is 4,096 rows. */
  private static final int MAX_CHECKPOINTS = 1000;

  private static final long MAX_NANOS = 5_000_000_000L;
  private static final long MAX_BYTES = 64 << 20;

  private final SchemaObjects objects;
  private final SessionFunctions session;
  private final List<String> settingNames;
  private final Map<SystemTable, List<List<@Nullable Object>>> built = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private int checkpoints;

  public SystemTables(Catalog catalog, SessionFunctions session, List<String> settingNames) {
    this.settingNames = settingNames;
    objects = new SchemaObjects(catalog);
    this.session = session;
  }

  /** The names that need no schema before them. */
  public static Set<String> names() {
    return PgCatalog.TABLES.keySet();
  }

  /** A table, as a function that takes nothing and gives its rows. */
  public static Builtin rowsOf(@Nullable String schema, String name) {
    SystemTable table =
        switch (Objects.requireNonNullElse(schema, "pg_catalog")) {
          case "pg_catalog" -> PgCatalog.TABLES.get(name);
          case "information_schema" -> InformationSchema.TABLES.get(name);
          default -> null;
        };
    if (table == null) {
      throw lacking("the table \"" + name + '"');
    }
    return new Builtin(
        name,
        List.of(),
        false,
        SqlType.UNKNOWN,
        table.columns(),
        true,
        call -> of(call).built.computeIfAbsent(table, _ -> table.rows(of(call))));
  }

  public static SqlException lacking(String construct) {
    return Errors.unsupported(construct + " in a catalog query");
  }

  /** Those of the statement that makes a call. */
  static SystemTables of(Arguments call) {
    return (SystemTables) call.source();
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    throw new IllegalStateException("the system tables have no indexes");
  }

  @Override
  public void checkpoint() {
    require(++checkpoints <= MAX_CHECKPOINTS);
  }

  /** Few rows can take long too, if much is computed from each. */
  @Override
  public void pulse() {
    require(System.nanoTime() - startNanos < MAX_NANOS);
  }

  @Override
  public void onWorkingBytes(long bytes) {
    require(bytes <= MAX_BYTES);
  }

  List<String> settingNames() {
    return settingNames;
  }

  SchemaObjects objects() {
    return objects;
  }

  @Nullable Object database() {
    return session(SessionFunctions.Name.CURRENT_DATABASE);
  }

  @Nullable Object session(SessionFunctions.Name function, Object... arguments) {
    return session.call(function, List.of(arguments));
  }

  private static void require(boolean isWithinLimits) {
    if (!isWithinLimits) {
      throw Errors.limit("catalog query is too complex");
    }
  }
}
