package tidemark.frontend.catalog;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.sql.SessionFunctions;
import tidemark.sql.catalog.Catalog;

/** The system tables as one statement sees them. Each is built when it is first read. */
final class SystemTables {
  /** Tidemark's tables have no owners, so this name is shown for all. */
  static final String OWNER = "tidemark";

  /** PostgreSQL's number for the encoding. */
  static final int UTF8 = 6;

  private final SchemaObjects objects;
  private final SessionFunctions session;
  private final List<String> settingNames;
  private final Map<SystemTable, List<@Nullable Object[]>> built = new HashMap<>();

  SystemTables(Catalog catalog, SessionFunctions session, List<String> settingNames) {
    this.settingNames = settingNames;
    objects = new SchemaObjects(catalog);
    this.session = session;
  }

  static Relation relation(@Nullable String schema, String name) {
    SystemTable table =
        switch (Objects.requireNonNullElse(schema, "pg_catalog")) {
          case "pg_catalog" -> PgCatalog.TABLES.get(name);
          case "information_schema" -> InformationSchema.TABLES.get(name);
          default -> null;
        };
    if (table == null) {
      throw Datums.unsupported("the table \"" + name + '"');
    }
    return new Relation(
        table.columns(),
        new BitSet(),
        run -> run.tables.built.computeIfAbsent(table, _ -> table.rows(run.tables)));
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
}
