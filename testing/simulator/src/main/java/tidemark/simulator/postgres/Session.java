package tidemark.simulator.postgres;

import static tidemark.simulator.postgres.Edit.Kind.DELETE;
import static tidemark.simulator.postgres.Edit.Kind.UPDATE;
import static tidemark.simulator.postgres.Edit.Kind.UPSERT;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Profile;

/** What one connection's statements mean, and the state that they leave on it. */
final class Session {
  private static final Pattern SET =
      Pattern.compile("SET (LOCAL )?\"?([\\w.]+)\"? (?:=|TO) E?'?([^']*)'?");
  private static final Pattern SET_CONFIG =
      Pattern.compile(
          "SELECT (?:pg_catalog\\.)?set_config\\(E?'([^']*)', (?:E?'([^']*)'|NULL), (\\w+)\\)");
  private static final Pattern NAMES = Pattern.compile("unnest\\(ARRAY\\[([^]]*)]");

  /** The model numbers a transaction as it commits, so that has to follow in the same instant. */
  static final String XID = "pg_current_xact_id_if_assigned()";

  /** How a new connection starts, by the names in lower case. */
  static final SortedMap<String, String> PROFILE =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("client_encoding", "UTF8"),
              Map.entry("datestyle", "ISO, MDY"),
              Map.entry("default_transaction_isolation", "read committed"),
              Map.entry("default_transaction_read_only", "off"),
              Map.entry("max_connections", "100"),
              Map.entry("role", "none"),
              Map.entry("row_security", "on"),
              Map.entry("search_path", "public"),
              Map.entry("session_authorization", Postgres.USER),
              Map.entry("standard_conforming_strings", "on"),
              Map.entry("statement_timeout", "0"),
              Map.entry("tidemark.can_check_client", "yes"),
              Map.entry("timezone", "UTC"),
              Map.entry(Profile.TAKEN_PREFIXES, "plpgsql tidemark")));

  /** A statement's tag, and its rows if it is a query. */
  record Outcome(String tag, @Nullable Answer answer) {
    static Outcome of(Answer answer) {
      return new Outcome("SELECT " + answer.rows().size(), answer);
    }
  }

  private final Server server;
  final Probes probes = new Probes();

  // Of the open transaction.
  final List<Edit> edits = new ArrayList<>();
  private final List<Integer> writes = new ArrayList<>();
  private final Set<Long> writtenTables = new HashSet<>();
  private final Map<String, String> localSettings = new TreeMap<>();
  private Map<String, String> settings = new TreeMap<>();

  private Map<String, String> committedSettings = Map.of();

  /** PostgreSQL never forgets a custom setting's name, and then gives it as empty. */
  private final Set<String> customNames = new HashSet<>();

  private int advisoryLock;
  boolean listens;
  private boolean isReadOnly;
  private boolean isRepeatable;

  /** From the first query of a transaction at {@code REPEATABLE READ}. */
  private @Nullable Contents snapshot;

  Session(Server server) {
    this.server = server;
  }

  void begin(String sql) {
    isReadOnly = sql.toUpperCase(Locale.ROOT).contains("READ ONLY");
    isRepeatable = sql.toUpperCase(Locale.ROOT).contains("REPEATABLE READ");
  }

  /** The model cannot show a snapshot's rows under a later catalog, so no migration passes one. */
  boolean locks(long table) {
    return snapshot != null || writtenTables.contains(table);
  }

  /** Ends the transaction, and gives what has to enter the WAL in this instant, if anything. */
  @Nullable Commit commit() {
    Commit commit = writes.isEmpty() ? null : server.begin();
    if (commit != null) {
      edits.forEach(commit::apply);
      commit.writes.addAll(writes);
    }
    committedSettings = settings;
    rollBack();
    return commit;
  }

  boolean hasWritten() {
    return !writes.isEmpty();
  }

  void rollBack() {
    settings = new TreeMap<>(committedSettings);
    localSettings.clear();
    edits.clear();
    writes.clear();
    writtenTables.clear();
    isReadOnly = false;
    isRepeatable = false;
    snapshot = null;
  }

  /** The columns that a statement would give now, or null. Its numbers must all be 0. */
  @Nullable List<Answer.Field> describe(String sql) {
    Answer answer =
        (sql.startsWith("SELECT") || sql.startsWith("SHOW")) && !Probes.isOne(sql)
            ? new Session(server).run(sql).answer
            : null;
    return answer == null ? null : answer.fields();
  }

  /** Throws {@link SqlException} as PostgreSQL would. */
  Outcome run(String sql) {
    Contents seen = snapshot == null ? server.visible().contents : snapshot;
    snapshot = isRepeatable && sql.startsWith("SELECT") ? seen : snapshot;
    if (Probes.isOne(sql)) {
      Contents written = Commit.overlay(server.visible().contents, edits);
      return Outcome.of(
          Answer.unnamed(probes.answer(sql, written, edits, server.printedPosition())));
    }
    Query.Asked query = Query.of(sql);
    if (query != null) {
      return Outcome.of(query.on(seen, edits, setting("app.tenant")));
    }
    for (Command command : Command.values()) {
      Template.Blanks blanks = command.template.match(sql);
      if (blanks != null) {
        return run(command, blanks);
      }
    }
    return runOther(sql);
  }

  private Outcome run(Command command, Template.Blanks blanks) {
    int first = blanks.number(0);
    int second = blanks.number(1);
    return switch (command) {
      case UPSERT -> new Outcome("INSERT 0 " + write(UPSERT, blanks.table(), first, second), null);
      case UPDATE -> new Outcome("UPDATE " + write(UPDATE, blanks.table(), second, first), null);
      case DELETE -> new Outcome("DELETE " + write(DELETE, blanks.table(), first, second), null);
      case WRITE_IN_FUNCTION -> {
        write(UPDATE, "t1", first, second);
        yield returned("reverse", 0);
      }
      case BECOME -> {
        set("app.tenant", Integer.toString(first), false);
        yield returned("become", 0);
      }
      case LOCK -> {
        advisoryLock = Math.max(advisoryLock, first);
        yield returned("take_lock", 0);
      }
      case UNLOCK -> {
        advisoryLock = 0;
        yield Outcome.of(Answer.of("pg_advisory_unlock_all", Answer.TEXT, ""));
      }
      case SHOW_LOCK -> returned("held_lock", advisoryLock);
    };
  }

  private static Outcome returned(String function, int value) {
    return Outcome.of(Answer.of(function, Answer.INTEGER, value));
  }

  /** Gives the number of rows. */
  private int write(Edit.Kind kind, String name, int key, int write) {
    if (isReadOnly) {
      throw new SqlException("25006", "cannot write in a read-only transaction");
    }
    Contents seen = Commit.overlay(server.visible().contents, edits);
    Table table = seen.table(name);
    List<Edit> made = new ArrayList<>();
    if (kind == UPSERT
        || (table.rows.containsKey(key)
            && server.isFree(name, key, kind == DELETE, edits)
            && !server.isCommitting(name, key))) {
      made.add(new Edit(kind, name, key, Table.VALUE, write));
      if (table.trigger != 0 && kind != DELETE) {
        made.add(new Edit(UPSERT, "t2", key, Table.VALUE, write));
      }
    }
    writtenTables.add(table.oid);
    made.forEach(edit -> writtenTables.add(seen.table(edit.table()).oid));
    made.forEach(edit -> probes.count(edit, seen.table(edit.table())));
    edits.addAll(made);
    writes.add(write);
    server.postgres.history.onRun(write, made);
    return made.isEmpty() ? 0 : 1;
  }

  private Outcome runOther(String sql) {
    Matcher set = SET.matcher(sql);
    Matcher setConfig = SET_CONFIG.matcher(sql);
    if (set.matches() && set.group(2).startsWith("tidemark_")) {
      throw new SqlException("42704", "unrecognized configuration parameter " + set.group(2));
    } else if (set.matches()) {
      set(set.group(2), set.group(3), set.group(1) != null);
      return new Outcome("SET", null);
    } else if (setConfig.matches()) {
      set(setConfig.group(1), setConfig.group(2), setConfig.group(3).equals("true"));
      return Outcome.of(Answer.of("set_config", Answer.TEXT, setting(setConfig.group(1))));
    } else if (sql.startsWith("RESET ")) {
      set(sql.substring("RESET ".length()).replace("\"", "").toLowerCase(Locale.ROOT), null, false);
      return new Outcome("RESET", null);
    } else if (sql.equals("SET SESSION AUTHORIZATION DEFAULT")) {
      set("session_authorization", null, false);
      return new Outcome("SET", null);
    } else if (sql.equals("SET TRANSACTION NOT DEFERRABLE")) {
      return new Outcome("SET", null);
    } else if (sql.startsWith("SHOW ")) {
      String name = sql.substring("SHOW ".length());
      return new Outcome(
          "SHOW", Answer.of(name, Answer.TEXT, Objects.requireNonNullElse(setting(name), "0")));
    } else if (sql.startsWith("LISTEN ")) {
      listens = true;
      return new Outcome("LISTEN", null);
    } else if (sql.startsWith("DISCARD ") && !sql.equals("DISCARD ALL")) {
      return new Outcome(sql, null);
    }
    return Outcome.of(Answer.unnamed(answerPool(sql)));
  }

  private List<List<@Nullable String>> answerPool(String sql) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    Matcher names = NAMES.matcher(sql);
    if (sql.contains("pg_db_role_setting")) {
      PROFILE.forEach((name, value) -> rows.add(Answer.row(hex(name), hex(value), null, null)));
      rows.add(Answer.row(hex("tidemark.server"), hex(server.run()), null, null));
    } else if (sql.contains("pg_current_wal_insert_lsn()")) {
      rows.add(Answer.row(server.printedPosition()));
    } else if (sql.endsWith(XID)) {
      rows.add(Answer.row(hasWritten() ? Long.toString(server.begin().xid) : null));
    } else if (sql.contains("pg_publication")) {
      server.postgres.publications.stream()
          .filter(name -> !sql.contains("'" + name + "'"))
          .forEach(name -> rows.add(Answer.row(name)));
    } else if (sql.contains("pg_my_temp_schema()")) {
      rows.add(Answer.row("f", "f", "f", listens || advisoryLock != 0 ? "t" : "f"));
    } else if (sql.contains("has_parameter_privilege")) {
      settings.forEach(
          (name, value) -> {
            if (isListed(name)) {
              rows.add(Answer.row(hex(name), hex(value), "f"));
            }
          });
    } else if (names.find()) {
      for (String name : names.group(1).replace("'", "").split(", ", -1)) {
        String value = setting(name);
        if (isListed(name) || value != null) {
          rows.add(
              Answer.row(hex(name), isListed(name) || value == null ? null : hex(value), null));
        }
      }
    } else if (sql.contains("pg_event_trigger")) {
      return List.of();
    } else if (!sql.contains("statement_timeout") && !sql.equals("SELECT")) {
      throw new AssertionError("the model of PostgreSQL does not know this statement: " + sql);
    }
    return rows;
  }

  private static boolean isListed(String name) {
    return !name.contains(".") && !name.equals("role") && !name.equals("session_authorization");
  }

  private void set(String name, @Nullable String value, boolean isLocal) {
    if (name.contains(".")) {
      customNames.add(name);
    }
    localSettings.remove(name);
    (isLocal ? localSettings : settings).compute(name, (_, _) -> value);
  }

  private @Nullable String setting(String name) {
    String value = localSettings.getOrDefault(name, settings.getOrDefault(name, PROFILE.get(name)));
    return value == null && customNames.contains(name) ? "" : value;
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
  }
}
