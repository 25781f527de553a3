package tidemark.sql.system;

import static java.util.Map.entry;
import static tidemark.sql.system.SchemaObjects.oid;
import static tidemark.sql.system.SystemTable.empty;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.SessionFunctions;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.system.SchemaObjects.Constraint;
import tidemark.sql.system.SchemaObjects.Stored;
import tidemark.sql.system.SystemTable.Sink;

/**
 * The tables of {@code pg_catalog}, with the columns that clients read. Fixed oids are
 * PostgreSQL's.
 */
final class PgCatalog {
  private static final int PUBLIC = 2200;

  /** By oid, in its order. */
  static final Map<Long, String> NAMESPACES =
      new TreeMap<>(
          Map.of(
              (long) OwnRelations.NAMESPACE,
              "pg_catalog",
              (long) PUBLIC,
              "public",
              13_000L,
              "information_schema"));

  private static final int HEAP = 2;
  private static final int BTREE = 403;
  private static final int DEFAULT_COLLATION = 100;
  private static final int NAME_TYPE = 19;

  static final Map<String, SystemTable> TABLES =
      Map.ofEntries(
          entry("pg_am", new SystemTable("oid:int amname amtype", PgCatalog::accessMethods)),
          entry("pg_attrdef", new SystemTable("adrelid:int adnum:int2 adbin", PgCatalog::defaults)),
          entry(
              "pg_attribute",
              new SystemTable(
                  """
              attrelid:int attname atttypid:int attlen:int2 attnum:int2 atttypmod:int
              attnotnull:bool atthasdef:bool attidentity attcollation:int attstorage
              attstattarget:int=-1 attndims:int=0 attcompression= attgenerated= attisdropped:bool
              attislocal:bool=t attinhcount:int=0 attacl:text[]=null attoptions:text[]=null
              """,
                  PgCatalog::attributes)),
          entry(
              "pg_class",
              new SystemTable(
                  """
              oid:int relname relkind relam:int relnatts:int2 relchecks:int2 relhasindex:bool
              relreplident relnamespace:int relowner:int=10 reloftype:int=0 reltablespace:int=0
              relpages:int=0 reltuples:int=-1 reltoastrelid:int=0 relpersistence=p
              relhasrules:bool=f relhastriggers:bool=f relhassubclass:bool=f relrowsecurity:bool=f
              relforcerowsecurity:bool=f relispartition:bool=f relacl:text[]=null
              reloptions:text[]=null relpartbound=null
              """,
                  PgCatalog::classes)),
          entry(
              "pg_collation",
              new SystemTable(
                  "oid:int collname collnamespace:int=11",
                  (_, out) -> out.row(DEFAULT_COLLATION, "default"))),
          entry(
              "pg_constraint",
              new SystemTable(
                  """
              oid:int conname contype conrelid:int conindid:int conkey:int2[] connamespace:int=2200
              condeferrable:bool=f condeferred:bool=f convalidated:bool=t conparentid:int=0
              contypid:int=0 confrelid:int=0 confkey:int2[]=null confupdtype= confdeltype=
              connoinherit:bool=f conislocal:bool=t coninhcount:int=0
              """,
                  PgCatalog::constraints)),
          entry(
              "pg_database",
              new SystemTable(
                  """
              datname oid:int=5 datdba:int=10 encoding:int=6 datlocprovider=c datistemplate:bool=f
              datallowconn:bool=t datcollate=C datctype=C daticulocale=null datacl:text[]=null
              """,
                  (tables, out) -> out.row(tables.database()))),
          entry(
              "pg_index",
              new SystemTable(
                  """
              indexrelid:int indrelid:int indnatts:int2 indnkeyatts:int2 indisunique:bool
              indisprimary:bool indkey:vector indoption:vector indnullsnotdistinct:bool=f indisexclusion:bool=f
              indimmediate:bool=t indisclustered:bool=f indisvalid:bool=t indisready:bool=t
              indisreplident:bool=f indexprs=null indpred=null
              """,
                  PgCatalog::indexes)),
          entry(
              "pg_indexes",
              new SystemTable(
                  "schemaname=public tablename indexname tablespace=null indexdef",
                  PgCatalog::indexView)),
          entry(
              "pg_namespace",
              new SystemTable(
                  "oid:int nspname nspowner:int=10 nspacl:text[]=null", PgCatalog::namespaces)),
          entry(
              "pg_roles",
              new SystemTable(
                  "oid:int rolname",
                  (_, _) -> {
                    throw SystemTables.lacking("the table \"pg_roles\"");
                  })),
          entry("pg_settings", new SystemTable("name setting", PgCatalog::settings)),
          entry(
              "pg_tables",
              new SystemTable(
                  "schemaname=public tablename tableowner tablespace=null hasindexes:bool=t",
                  PgCatalog::tableView)),
          entry(
              "pg_type",
              new SystemTable(
                  """
              oid:int typname typlen:int2 typcategory typelem:int typarray:int typinput
              typcollation:int typnamespace:int=11 typowner:int=10 typtype=b typdelim=,
              typrelid:int=0 typnotnull:bool=f typbasetype:int=0 typtypmod:int=-1 typndims:int=0
              typdefault=null
              """,
                  PgCatalog::types)),
          entry("pg_description", empty("objoid:int classoid:int objsubid:int description")),
          entry("pg_enum", empty("oid:int enumtypid:int enumsortorder:int enumlabel")),
          entry("pg_extension", empty("oid:int extname extnamespace:int extversion")),
          entry(
              "pg_inherits",
              empty("inhrelid:int inhparent:int inhseqno:int inhdetachpending:bool")),
          entry("pg_partitioned_table", empty("partrelid:int partstrat")),
          entry(
              "pg_policy",
              empty(
                  "polname polrelid:int polcmd polpermissive:bool polroles:int[] polqual polwithcheck")),
          entry("pg_publication", empty("oid:int pubname puballtables:bool")),
          entry("pg_publication_namespace", empty("oid:int pnpubid:int pnnspid:int")),
          entry(
              "pg_publication_rel", empty("oid:int prpubid:int prrelid:int prqual prattrs:int2[]")),
          entry(
              "pg_statistic_ext",
              empty(
                  "oid:int stxrelid:int stxname stxnamespace:int stxstattarget:int stxkind:text[]")),
          entry("pg_views", empty("schemaname viewname viewowner definition")));

  private PgCatalog() {}

  private static void accessMethods(SystemTables tables, Sink out) {
    out.row(HEAP, "heap", "t");
    out.row(BTREE, "btree", "i");
  }

  private static void namespaces(SystemTables tables, Sink out) {
    NAMESPACES.forEach(out::row);
  }

  private static void classes(SystemTables tables, Sink out) {
    for (Stored stored : tables.objects().relations()) {
      int width = stored.columns().size();
      if (stored.index() == null) {
        out.row(
            stored.oid(),
            stored.name(),
            "r",
            HEAP,
            width,
            stored.table().checks().size(),
            true,
            "d",
            PUBLIC);
      } else {
        out.row(stored.oid(), stored.name(), "i", BTREE, width, 0, false, "n", PUBLIC);
      }
    }
    for (OwnRelations.Own own : OwnRelations.ALL) {
      out.row(
          own.oid(),
          own.name(),
          own.isView() ? "v" : "r",
          own.isView() ? 0 : HEAP,
          columnsOf(own).size(),
          0,
          false,
          "n",
          OwnRelations.NAMESPACE);
    }
  }

  private static List<ResultColumn> columnsOf(OwnRelations.Own own) {
    return SystemTables.rowsOf(null, own.name()).columns();
  }

  private static void attributes(SystemTables tables, Sink out) {
    for (Stored stored : tables.objects().relations()) {
      boolean ofTable = stored.index() == null;
      int number = 0;
      for (Column column : stored.columns()) {
        SqlType type = column.type();
        String identity =
            switch (ofTable ? column.generation() : Column.Generation.NONE) {
              case ALWAYS -> "a";
              case BY_DEFAULT -> "d";
              case NONE, SERIAL -> "";
            };
        out.row(
            stored.oid(),
            column.isHidden() ? "........pg.dropped." + (number + 1) + "........" : column.name(),
            column.isHidden() ? 0 : type.oid(),
            type.length(),
            ++number,
            column.declared().modifier().typmod(type),
            ofTable && column.notNull(),
            ofTable && SchemaObjects.defaultOf(stored.table(), column) != null,
            identity,
            collation(type),
            storage(type),
            column.isHidden());
      }
    }
    for (OwnRelations.Own own : OwnRelations.ALL) {
      int number = 0;
      for (ResultColumn column : columnsOf(own)) {
        SqlType type = column.type();
        out.row(
            own.oid(),
            column.name(),
            type.oid(),
            type.length(),
            ++number,
            -1,
            false,
            false,
            "",
            collation(type),
            storage(type),
            false);
      }
    }
  }

  private static void defaults(SystemTables tables, Sink out) {
    for (Table table : tables.objects().tables()) {
      for (int i = 0; i < table.columns().size(); i++) {
        String expression = SchemaObjects.defaultOf(table, table.columns().get(i));
        if (expression != null) {
          out.row(oid(table), i + 1, expression);
        }
      }
    }
  }

  private static void indexes(SystemTables tables, Sink out) {
    for (Table table : tables.objects().tables()) {
      for (Index index : table.indexes()) {
        int width = index.columns().size();
        out.row(
            oid(index),
            oid(table),
            width,
            width,
            index.unique(),
            index.equals(table.primaryKey()),
            columnNumbers(index),
            Collections.nCopies(width, 0L));
      }
    }
  }

  private static void constraints(SystemTables tables, Sink out) {
    for (Constraint constraint : tables.objects().constraints()) {
      Index index = constraint.index();
      out.row(
          constraint.oid(),
          constraint.name(),
          constraint.kind(),
          oid(constraint.table()),
          index == null ? 0 : oid(index),
          index == null ? null : columnNumbers(index));
    }
  }

  private static void types(SystemTables tables, Sink out) {
    // pgjdbc takes the longest name's length from this type.
    out.row(NAME_TYPE, "name", 64, "S", 0, 0, "namein", 0);
    for (SqlType type : SqlType.values()) {
      if (type.isMirrored() || type.isSystem()) {
        continue;
      }
      if (type.isArray()) {
        out.row(
            type.oid(),
            type.catalogName(),
            -1,
            "A",
            type.element().oid(),
            0,
            "array_in",
            collation(type.element()));
      } else if (type != SqlType.UNKNOWN && !type.isParameterText()) {
        out.row(
            type.oid(),
            type.catalogName(),
            type.length(),
            category(type),
            0,
            type.array().oid(),
            inputFunction(type),
            collation(type));
      }
    }
  }

  private static void settings(SystemTables tables, Sink out) {
    for (String name : tables.settingNames()) {
      out.row(name, tables.session(SessionFunctions.Name.CURRENT_SETTING, name));
    }
  }

  private static void tableView(SystemTables tables, Sink out) {
    tables.objects().tables().forEach(table -> out.row(table.name(), SystemTables.OWNER));
  }

  private static void indexView(SystemTables tables, Sink out) {
    for (Table table : tables.objects().tables()) {
      for (Index index : table.indexes()) {
        out.row(table.name(), index.name(), tables.objects().indexDefinition(oid(index), 0));
      }
    }
  }

  private static List<Long> columnNumbers(Index index) {
    return index.columns().stream().map(position -> position + 1L).toList();
  }

  private static int collation(SqlType type) {
    return type.isText() ? DEFAULT_COLLATION : 0;
  }

  private static String inputFunction(SqlType type) {
    boolean underscored = type.isTemporal() || type == SqlType.NUMERIC || type == SqlType.UUID;
    return type.catalogName() + (underscored ? "_in" : "in");
  }

  private static String storage(SqlType type) {
    if (type.isText()) {
      return "x";
    }
    return type == SqlType.NUMERIC ? "m" : "p";
  }

  private static String category(SqlType type) {
    return switch (type) {
      case BOOLEAN -> "B";
      case TEXT, VARCHAR -> "S";
      case DATE, TIMESTAMP, TIMESTAMPTZ -> "D";
      case UUID, JSON, JSONB -> "U";
      case INTERVAL -> "T";
      default -> "N";
    };
  }
}
