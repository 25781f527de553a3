package tidemark.sql.system;

import java.util.List;
import java.util.Map;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Table;
import tidemark.sql.system.SchemaObjects.Constraint;
import tidemark.sql.system.SystemTable.Sink;

/** The views of {@code information_schema}, with the columns that clients read. */
final class InformationSchema {
  static final Map<String, SystemTable> TABLES =
      Map.of(
          "schemata", new SystemTable("catalog_name schema_name", InformationSchema::schemata),
          "tables",
              new SystemTable(
                  "table_catalog table_schema=public table_name table_type",
                  InformationSchema::tables),
          "columns",
              new SystemTable(
                  """
              table_catalog table_schema=public table_name column_name ordinal_position:int
              column_default is_nullable data_type character_maximum_length:int
              numeric_precision:int numeric_scale:int udt_name is_identity
              """,
                  InformationSchema::columns),
          "table_constraints",
              new SystemTable(
                  """
              constraint_catalog constraint_schema=public constraint_name table_catalog
              table_schema=public table_name constraint_type
              """,
                  InformationSchema::constraints),
          "key_column_usage",
              new SystemTable(
                  """
              constraint_catalog constraint_schema=public constraint_name table_catalog
              table_schema=public table_name column_name ordinal_position:int
              """,
                  InformationSchema::keyColumns),
          "sequences",
              SystemTable.empty(
                  """
              sequence_catalog sequence_schema sequence_name data_type start_value minimum_value
              maximum_value increment cycle_option
              """),
          "views", SystemTable.empty("table_catalog table_schema table_name view_definition"));

  private InformationSchema() {}

  private static void schemata(SystemTables tables, Sink out) {
    for (String name : List.of("pg_catalog", "public", "information_schema")) {
      out.row(tables.database(), name);
    }
  }

  private static void tables(SystemTables tables, Sink out) {
    tables
        .objects()
        .tables()
        .forEach(table -> out.row(tables.database(), table.name(), "BASE TABLE"));
  }

  private static void columns(SystemTables tables, Sink out) {
    for (Table table : tables.objects().tables()) {
      for (int position : table.visiblePositions().toArray()) {
        Column column = table.columns().get(position);
        SqlType type = column.type();
        TypeModifier modifier = column.declared().modifier();
        Integer declared = modifier.precision() < 0 ? null : modifier.precision();
        Integer precision =
            switch (type) {
              case SMALLINT, INTEGER, BIGINT -> Integer.valueOf(Byte.SIZE * type.length());
              case DOUBLE -> Integer.valueOf(Double.PRECISION);
              case NUMERIC -> declared;
              default -> null;
            };
        boolean identity =
            column.generation() == Column.Generation.ALWAYS
                || column.generation() == Column.Generation.BY_DEFAULT;
        out.row(
            tables.database(),
            table.name(),
            column.name(),
            position + 1,
            SchemaObjects.defaultOf(table, column),
            column.notNull() ? "NO" : "YES",
            type.sqlName(),
            type.isText() ? declared : null,
            precision,
            precision == null || type == SqlType.DOUBLE ? null : modifier.scale(),
            type.catalogName(),
            identity ? "YES" : "NO");
      }
    }
  }

  private static void constraints(SystemTables tables, Sink out) {
    for (Constraint constraint : tables.objects().constraints()) {
      String kind =
          switch (constraint.kind()) {
            case "p" -> "PRIMARY KEY";
            case "u" -> "UNIQUE";
            default -> "CHECK";
          };
      out.row(
          tables.database(), constraint.name(), tables.database(), constraint.table().name(), kind);
    }
  }

  private static void keyColumns(SystemTables tables, Sink out) {
    for (Constraint constraint : tables.objects().constraints()) {
      Table table = constraint.table();
      List<Integer> columns = constraint.index() == null ? List.of() : constraint.index().columns();
      for (int i = 0; i < columns.size(); i++) {
        out.row(
            tables.database(),
            constraint.name(),
            tables.database(),
            table.name(),
            table.columns().get(columns.get(i)).name(),
            i + 1);
      }
    }
  }
}
