package tidemark.standby;

import static tidemark.standby.Refusals.because;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.Restoration;
import tidemark.pgclient.session.SessionSql;

/** A connection to the standby that has a session's login, role and settings. */
final class StandbyConnection {
  /** Those that a session's profile names, as they are and as they are built in. */
  private static final String STARTING_SETTINGS =
      """
      SELECT %s, %s, %s FROM pg_catalog.unnest(%%s) AS wanted LEFT JOIN pg_catalog.pg_settings
        ON pg_catalog.lower(name) OPERATOR(pg_catalog.=) wanted;
      SELECT EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time())
      """
          .formatted(
              SessionSql.hex("wanted"),
              SessionSql.hex("pg_catalog.current_setting(wanted, true)"),
              SessionSql.hex("boot_val"));

  /** Who may use it. A new era may bring other rights, defaults or types. */
  record Key(Gate.Era era, SessionIdentity.Fixed fixed) {}

  final Key key;
  final ServerConnection connection;
  long idleSinceNanos;

  /** What it has now. */
  private SessionIdentity identity;

  StandbyConnection(Key key, ServerConnection connection) {
    this.key = key;
    this.connection = connection;
    identity = new SessionIdentity(key.fixed, Map.of());
  }

  /** The site keeps the session's timeouts. A lock on a standby is a migration's, and may last. */
  static Map<String, String> startupParameters(SessionIdentity.Fixed fixed) {
    return Map.of(
        "application_name", "tidemark standby read",
        "default_transaction_isolation",
            fixed.isRepeatable() ? "repeatable read" : "read committed",
        "lock_timeout", "200",
        "statement_timeout", "0",
        "idle_session_timeout", "0",
        "idle_in_transaction_session_timeout", "0");
  }

  /** Its address may lead to several. */
  static void requireServer(Gate.Era era, @Nullable String start) {
    if (!era.server().start().equals(start)) {
      throw because("its address has led to another server than the one that is watched");
    }
  }

  /** Gives a new connection its settings. If that ends first, there is no reply. */
  void furnish(Reply<StandbyConnection> reply) {
    Set<String> names = new HashSet<>(SessionIdentity.MEANINGS);
    names.addAll(key.fixed.settings().keySet());
    names.addAll(key.fixed.missing());
    names.add("transaction_timeout");
    Reply<StandbyConnection> explained =
        Reply.of(
            reply::succeed,
            error ->
                reply.fail(
                    because("it refuses the session's role or settings, with " + error.state())));
    connection.ask(
        STARTING_SETTINGS.formatted(SessionSql.array(names)),
        explained,
        rows -> {
          Restoration restoration;
          try {
            requireServer(key.era, rows.removeLast().getFirst());
            restoration = restoring(SessionSql.settingsIn(rows), SessionSql.settingsIn(rows, 2));
          } catch (SqlException reason) {
            reply.fail(reason);
            return;
          }
          restoration.run(connection, "", explained.after(_ -> reply.succeed(this)));
        });
  }

  /** A role may lack the right to set what it has by default, so that is left alone. */
  private Restoration restoring(Map<String, String> started, Map<String, String> builtIn) {
    for (String name : key.fixed.missing()) {
      if (started.containsKey(name)) {
        throw because("it has the setting %s, which the primary lacks".formatted(name));
      }
    }
    Map<String, String> wanted = new HashMap<>(builtIn);
    wanted.keySet().removeIf(name -> !SessionIdentity.MEANINGS.contains(name));
    wanted.putAll(key.fixed.settings());
    if (started.containsKey("transaction_timeout")) {
      wanted.put("transaction_timeout", "0");
    }
    started.forEach(
        (name, value) -> {
          if (!SessionIdentity.MEANINGS.contains(name) && !name.equals(Profile.ROLE_ID)) {
            wanted.remove(name, value);
          }
        });
    return Restoration.between(Map.of(), wanted, !"none".equals(started.get("role")));
  }

  /** The SQL that gives it a session's present settings, which it is then taken to have. */
  String changeTo(SessionIdentity next) {
    String sql = Restoration.between(identity.customs(), next.customs(), false).sql();
    if (!next.fixed().equals(identity.fixed())) {
      Map<String, String> from = new HashMap<>(identity.fixed().settings());
      Map<String, String> to = new HashMap<>(next.fixed().settings());
      from.entrySet().removeIf(setting -> to.remove(setting.getKey(), setting.getValue()));
      if (to.keySet().stream().anyMatch(SessionIdentity::isOfRoles)) {
        throw Refusals.unfit("the transaction has changed its role since its first query");
      }
      sql += Restoration.between(from, to, false).sql();
      connection.isRetired = true;
    }
    identity = next;
    return sql;
  }
}
