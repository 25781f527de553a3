package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import tidemark.harness.Programs;

/** What psql, pgjdbc's metadata and the standard views say of a small schema. */
final class SchemaReport {
  private static final String SCHEMA =
      """
      create table "Order Lines" (id serial, "Line" smallint, label varchar(10) not null unique,
        price numeric(7,2), amount integer default 1 check (amount > 0), due timestamp(3),
        primary key ("Line", id));
      create table plain (id bigint generated always as identity primary key, flag boolean,
        ratio float8, note text, day date, moment timestamptz, code uuid, total numeric);
      alter table plain add gone int unique;
      alter table plain drop gone;
      alter table plain add later int;
      alter table "Order Lines" rename id to number;
      alter table "Order Lines" rename amount to quantity;
      create index on plain (day, note);
      create unique index plain_code on plain (code)""";

  private static final List<String> COMMANDS =
      List.of(
          "\\dt",
          "\\dt pl*",
          "\\di",
          "\\d plain",
          "\\d+ \"Order Lines\"",
          "\\d plain_day_note_idx",
          "\\d nosuch",
          "\\dX",
          """
          select table_name, column_name, ordinal_position, column_default, is_nullable, data_type,
            character_maximum_length, numeric_precision, numeric_scale, udt_name, is_identity
          from information_schema.columns where table_schema = 'public' order by 1, 3""",
          """
          select c.table_name, c.constraint_type, k.column_name
          from information_schema.table_constraints c
          join information_schema.key_column_usage k on k.constraint_name = c.constraint_name
          where c.table_schema = current_schema() order by 1, 2, k.ordinal_position""",
          "select * from pg_indexes where schemaname = 'public' order by indexname",
          """
          select a.attname, format_type(a.atttypid, a.atttypmod) from pg_index i
          join pg_attribute a on a.attrelid = i.indrelid and a.attnum = any(i.indkey)
          where i.indrelid = '"Order Lines"'::regclass and i.indisprimary order by 1""");

  /** These name the database or estimate sizes. */
  private static final Set<String> INCOMPARABLE =
      Set.of("TABLE_CAT", "TABLE_CATALOG", "CARDINALITY", "PAGES");

  private final StringBuilder report = new StringBuilder();

  private SchemaReport() {}

  static String of(int port, String database) throws Exception {
    SchemaReport schema = new SchemaReport();
    try (JdbcEngine engine = new JdbcEngine(port, database, false)) {
      for (String sql : SCHEMA.split(";", -1)) {
        assertInstanceOf(Outcome.Success.class, engine.run(Step.of(sql)), sql);
      }
      try {
        schema.addMetadata(engine.connection().getMetaData());
        String token = engine.parameterStatus("tidemark.token");
        for (String command : COMMANDS) {
          ProcessBuilder psql =
              new ProcessBuilder(
                  "psql",
                  "-X",
                  "-h",
                  "127.0.0.1",
                  "-p",
                  Integer.toString(port),
                  "-U",
                  "tidemark",
                  "-c",
                  command,
                  database);
          psql.environment().put("PGOPTIONS", token == null ? "" : "-c tidemark.token=" + token);
          schema.report.append(Programs.run(psql).output());
        }
      } finally {
        engine.run(Step.of("drop table plain, \"Order Lines\""));
      }
    }
    return schema.report.toString();
  }

  private void addMetadata(DatabaseMetaData metadata) throws SQLException {
    add(metadata.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}));
    add(metadata.getColumns(null, "public", "%", "%"));
    add(metadata.getSchemas(null, "p_blic"));
    for (String table : List.of("Order Lines", "plain")) {
      add(metadata.getPrimaryKeys(null, "public", table));
      add(metadata.getIndexInfo(null, "public", table, false, true));
      add(metadata.getImportedKeys(null, "public", table));
    }
    report
        .append(metadata.getMaxColumnNameLength())
        .append(metadata.getDefaultTransactionIsolation());
  }

  private void add(ResultSet rows) throws SQLException {
    while (rows.next()) {
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        String name = rows.getMetaData().getColumnLabel(i);
        if (!INCOMPARABLE.contains(name)) {
          report.append(name).append('=').append(rows.getString(i)).append(' ');
        }
      }
      report.append('\n');
    }
  }
}
