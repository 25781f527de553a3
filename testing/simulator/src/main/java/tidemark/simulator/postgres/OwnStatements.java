package tidemark.simulator.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.postgres.catalog.Dictionaries;
import tidemark.postgres.connect.Link;

/** Answers what the pool and the mirror ask on one connection of their own. */
final class OwnStatements {
  private static final Pattern HEAP_AND_FILE = Pattern.compile("\\((\\d+), (\\d+)\\)");
  private static final Pattern WANTED_VALUE =
      Pattern.compile("\\((\\d+), (\\d+), E'(\\d+)', (\\d+)\\)");
  private static final Pattern HORIZON =
      Pattern.compile("SELECT \\(pg_snapshot_xmax\\S* - (\\d+) BETWEEN");
  private static final Pattern OLD_ROW =
      Pattern.compile("AND EXISTS \\(\\s*SELECT FROM ONLY .*tableoid = (\\d+) AND (.*)");
  private static final List<List<@Nullable Object>> NONE = List.of();

  private final Server server;
  private boolean isInTransaction;

  /** What its transaction sees, from its first query on. */
  private @Nullable Commit snapshot;

  private long lockedTable;
  private String applicationName = "";

  OwnStatements(Server server) {
    this.server = server;
  }

  String applicationName() {
    return applicationName;
  }

  boolean locks(long table) {
    return table == lockedTable;
  }

  List<List<@Nullable Object>> run(String sql, List<Object> arguments, long waitedNanos)
      throws SQLException {
    if (sql.startsWith("BEGIN") || sql.equals("COMMIT") || sql.equals("ROLLBACK")) {
      isInTransaction = sql.startsWith("BEGIN");
      snapshot = null;
      lockedTable = 0;
      return NONE;
    } else if (sql.startsWith("LOCK TABLE ONLY")) {
      if (server.isMigrating()) {
        throw new SQLException("could not obtain lock", Link.LOCKED);
      }
      lockedTable = server.visible().contents.leaf(sql).table().oid;
      return NONE;
    } else if (sql.startsWith("SET application_name")) {
      applicationName = sql.substring(sql.indexOf('\'') + 1, sql.lastIndexOf('\''));
      return NONE;
    } else if (sql.contains("'tidemark home %'")) {
      return one(
          server.position(),
          server.processes.stream().map(Server.Worker::name).toArray(String[]::new),
          !arguments.containsAll(server.postgres.publications),
          true);
    } else if (sql.startsWith("SET ") || sql.startsWith("RESET ")) {
      return NONE;
    } else if (sql.contains("'tidemark padding'")) {
      // No server of the model goes back without a restart.
      return NONE;
    } else if (sql.contains("r.cmin")) {
      // The model's rows do not show which command wrote them.
      return one(false);
    } else if (sql.contains("pg_sleep")) {
      return one(waitedNanos);
    }
    Commit seen = snapshot == null ? server.visible() : snapshot;
    snapshot = isInTransaction ? seen : null;
    if (sql.equals("SELECT pg_current_snapshot()::text")) {
      return one("%1$d:%1$d:".formatted(seen.xid + Commit.XID_STEP));
    }
    List<List<@Nullable Object>> rows = answerPool(sql, seen.contents);
    rows = rows != null ? rows : answerAboutSlot(sql, arguments);
    rows = rows != null ? rows : answerTables(sql, arguments, seen.contents);
    return rows != null ? rows : answerAboutServer(sql, seen.contents);
  }

  private @Nullable List<List<@Nullable Object>> answerPool(String sql, Contents contents) {
    long xid = server.snapshot().xmax();
    Stream<Table> tables = contents.tables().values().stream();
    if (sql.contains("'now'::timestamptz")) {
      return one(0, 0, true, server.printedPosition(), contents.catalogVersion(), 0, 0, 0, xid, 0);
    } else if (sql.contains("AS routines")) {
      return one(contents.catalogVersion(), 0, server.printedPosition());
    } else if (sql.startsWith("WITH news")) {
      // As on an untried version, every relation is read each time.
      return one("%1$d:%1$d:".formatted(xid), false, new Long[0], 1, 1);
    } else if (sql.contains("GROUP BY relation")) {
      long version = contents.catalogVersion();
      return tables
          .map(table -> row(table.oid, "public", table.name, "r", false, 0, 0, version, 0, 0, 0, 0))
          .toList();
    } else if (sql.startsWith("SELECT relation FROM")
        || sql.contains("AS watchable")
        || sql.contains("'pg_sequence'")) {
      return NONE;
    } else if (sql.startsWith("SELECT r.oid, relname")) {
      return tables.map(OwnStatements::stamped).toList();
    } else if (sql.startsWith("WITH definitions")) {
      return one(0);
    } else if (sql.equals(Dictionaries.ARE_SHOWN)) {
      return one(false);
    } else if (sql.startsWith("WITH newest")) {
      return one(0, "", false, contents.triggersVersion(), xid, xid);
    } else if (sql.contains("AS lasting") || sql.contains("AS gaps")) {
      return one(0, 0, 0, false, xid);
    } else if (sql.contains("'pg_prepared_statements'::regclass")) {
      return one(12_000);
    } else if (sql.contains("proargdefaults")) {
      return Stream.of(Routine.BUILT_IN, Routine.CALLABLE, List.of(Routine.ECHO))
          .flatMap(List::stream)
          .map(
              it ->
                  row(
                      it.oid(),
                      it.name(),
                      it.volatility(),
                      it.language(),
                      it.source(),
                      "",
                      new String[0],
                      "",
                      null,
                      false,
                      "public"))
          .toList();
    } else if (sql.contains("AS trees")) {
      return tables
          .filter(table -> table.trigger != 0)
          .map(table -> row(table.oid, "rule", ":funcid " + Routine.ECHO.oid(), table.trigger))
          .toList();
    } else if (sql.contains("AS spreads")
        || sql.contains("GROUP BY typname")
        || sql.contains("'anywhere'")) {
      return NONE;
    } else if (sql.contains("pg_conf_load_time()")) {
      return one(server.run(), true, false);
    } else if (sql.startsWith("WITH RECURSIVE let_in")) {
      return one(Postgres.DATABASE, new Long[] {0L});
    } else if (sql.contains("FROM pg_roles")) {
      return one(
          Postgres.USER,
          "",
          new Long[] {0L, 0L, 0L},
          true,
          Catalogs.ROLE,
          new Long[0],
          true,
          0,
          false);
    }
    return null;
  }

  private static List<@Nullable Object> stamped(Table table) {
    Long[] columns = new Long[table.width];
    Arrays.fill(columns, 0L);
    table.columns.forEach(column -> columns[column.number() - 1] = column.version());
    return row(table.oid, table.name, "r", false, table.oid * 31 + table.named, columns);
  }

  private @Nullable List<List<@Nullable Object>> answerAboutSlot(String sql, List<Object> arguments)
      throws SQLException {
    if (sql.startsWith("SELECT 'tidemark_")) {
      return one(sql.split("'", -1)[1] + 1);
    } else if (sql.contains("wal_status")) {
      Server.Slot slot = server.slot(arguments.getFirst().toString());
      return slot.position == null
          ? NONE
          : one(true, slot.position, slot.holder == null ? 0 : slot.number, slot.holderName);
    } else if (sql.contains("pg_terminate_backend")) {
      server.slots.values().stream()
          .filter(slot -> arguments.contains(slot.number))
          .forEach(Server.Slot::evictHolder);
      return one(true);
    } else if (sql.contains("pg_drop_replication_slot")) {
      Server.Slot slot = server.slot(arguments.getFirst().toString());
      if (slot.holder != null) {
        throw new SQLException("the slot is active", "55006");
      }
      slot.position = null;
      return NONE;
    } else if (sql.startsWith("CREATE_REPLICATION_SLOT")) {
      Server.Slot slot = server.slot(sql.split(" ", -1)[1]);
      if (slot.position != null) {
        throw new SQLException("the slot exists already", "42710");
      }
      slot.position = server.position();
      return NONE;
    }
    return null;
  }

  private @Nullable List<List<@Nullable Object>> answerTables(
      String sql, List<Object> arguments, Contents contents) throws SQLException {
    if (sql.startsWith("COPY")) {
      return Pages.copy(sql, contents).stream().map(message -> row((Object) message)).toList();
    } else if (sql.contains("?::regclass")) {
      return one(server.visible().contents.leaf(arguments.getFirst().toString()).heap().oid());
    } else if (sql.contains("pg_table_size")) {
      // So large that it is read in several ranges.
      return one(Table.PAGES, 18 << 20);
    } else if (sql.contains("pg_relation_filenode")) {
      return one(
          HEAP_AND_FILE
              .matcher(sql)
              .results()
              .allMatch(
                  wanted ->
                      contents
                          .leaf(Long.parseLong(wanted.group(1)))
                          .map(Contents.Leaf::heap)
                          .filter(
                              heap ->
                                  heap.file() == Long.parseLong(wanted.group(2))
                                      && !heap.hasHadRows())
                          .isPresent()));
    } else if (sql.contains("attmissingval")) {
      return missingValues(sql, contents);
    } else if (sql.contains("pg_xact_status")) {
      return Pattern.compile("-?\\d+")
          .matcher(arguments.getFirst().toString())
          .results()
          .map(id -> row(Integer.parseInt(id.group()), false))
          .toList();
    } else if (sql.contains("pg_walfile_name")) {
      return sql.contains("pg_postmaster_start_time")
          ? one(server.run(), server.timeline)
          : one(server.timeline, false, "");
    } else if (sql.contains("FROM pg_locks") || sql.contains("pg_stat")) {
      // Edits take effect at their commit, so no writer is earlier than a publication.
      return NONE;
    }
    return null;
  }

  private static List<List<@Nullable Object>> missingValues(String sql, Contents contents) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Matcher wanted = WANTED_VALUE.matcher(sql); wanted.find(); ) {
      Optional<Table> table =
          contents.leaf(Long.parseLong(wanted.group(1))).map(Contents.Leaf::table);
      for (Table.Column column : table.map(found -> found.columns).orElse(List.of())) {
        if (column.number() == Integer.parseInt(wanted.group(2))
            && column.version() == Long.parseLong(wanted.group(3))) {
          Integer value = column.missing();
          ByteWriter array = new ByteWriter().raw(new byte[Pages.ARRAY_HEADER_BYTES]);
          rows.add(
              row(
                  Integer.parseInt(wanted.group(4)),
                  value == null ? null : column.write(value, array).toBytes()));
        }
      }
    }
    return rows;
  }

  private List<List<@Nullable Object>> answerAboutServer(String sql, Contents contents)
      throws SQLException {
    Matcher horizon = HORIZON.matcher(sql);
    Matcher oldRow = OLD_ROW.matcher(sql);
    if (horizon.lookingAt() && oldRow.find()) {
      Contents.Leaf leaf = contents.leaf(sql);
      return one(
          server.snapshot().xmax() >= Long.parseLong(horizon.group(1))
              && leaf.heap().oid() == Long.parseLong(oldRow.group(1))
              && leaf.rows().stream().anyMatch(row -> Pages.holds(oldRow.group(2), row)));
    } else if (sql.matches("SELECT [\\w.( ]*pg_postmaster_start_time[^ ]*( 'hex'.)?")) {
      return one(server.run());
    } else if (sql.startsWith("SELECT (SELECT obj_description")
        || sql.startsWith("SELECT (SELECT CASE WHEN pubname")) {
      return one(server.seat);
    } else if (sql.startsWith("SELECT has_function_privilege")
        || sql.startsWith("SELECT EXISTS (SELECT obj_description")) {
      return one(false);
    } else if (sql.equals("SELECT pg_current_wal_insert_lsn()")) {
      return one(server.printedPosition());
    } else if (sql.equals("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8")) {
      return one(server.position());
    }
    throw new AssertionError("the model of PostgreSQL does not know this statement: " + sql);
  }

  private static List<@Nullable Object> row(@Nullable Object... values) {
    return Arrays.asList(values);
  }

  private static List<List<@Nullable Object>> one(@Nullable Object... values) {
    return List.of(row(values));
  }
}
