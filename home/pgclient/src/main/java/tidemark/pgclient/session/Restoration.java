package tidemark.pgclient.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.SettingSql;

/**
 * What brings a connection to a session's state. PostgreSQL holds a session's role by its id, and
 * sets one only by its name. So the name is looked up first, and the id is checked afterwards.
 *
 * @param plain all but the roles, which may take away the right to set it, and the next
 * @param lookedUp sets those that name an object, which may instead need the role's rights
 * @param roles those of {@link SessionSql#ROLES} that are to be set, and the id of the one that
 *     acts
 */
public record Restoration(String plain, String lookedUp, Map<String, String> roles) {
  /** A connection, on which no transaction is open. */
  public interface Target {
    void ask(String sql, Reply<?> reply, Consumer<List<List<@Nullable String>>> then);
  }

  static final Restoration NONE = new Restoration("", "", Map.of());

  private static final Set<String> NAMING_OBJECTS =
      Set.of(
          "default_table_access_method",
          "default_tablespace",
          "default_text_search_config",
          "temp_tablespaces");

  /**
   * Changes a connection's settings from some to others, with the rights of its login.
   *
   * @param startsInRole whether a reset gives it another role than that
   */
  public static Restoration between(
      Map<String, String> from, Map<String, String> to, boolean startsInRole) {
    Map<String, String> roles = new HashMap<>(to);
    roles.keySet().removeIf(name -> !isOfRoles(name));
    StringBuilder sql = new StringBuilder();
    if (!roles.isEmpty() || from.keySet().stream().anyMatch(Restoration::isOfRoles)) {
      sql.append(SessionSql.RESET_ROLES);
    }
    sql.append(startsInRole ? "SET ROLE NONE;" : "");
    for (String name : from.keySet()) {
      if (!to.containsKey(name) && !isOfRoles(name)) {
        sql.append(setting(name, null));
      }
    }
    StringBuilder lookedUp = new StringBuilder();
    to.forEach(
        (name, value) -> {
          if (!value.equals(from.get(name)) && !isOfRoles(name)) {
            (NAMING_OBJECTS.contains(name) ? lookedUp : sql)
                .append(setting(name, value.equals(Profile.AS_RESET) ? null : value));
          }
        });
    return new Restoration(sql + (startsInRole ? "RESET ROLE;" : ""), lookedUp.toString(), roles);
  }

  /**
   * Until a library is loaded, PostgreSQL takes any value for its settings. It then drops those
   * that are wrong, with a warning of the state that it would have refused them with.
   */
  public static boolean isLibrarysRefusal(String state) {
    return state.matches("22023|42602|42501|55P02");
  }

  public static boolean mayTellOfDroppedSetting(FramedMessage notice) {
    return notice.isLast() && isLibrarysRefusal(notice.field('C'));
  }

  private static boolean isOfRoles(String name) {
    return SessionSql.ROLES.contains(name) || name.equals(Profile.ROLE_ID);
  }

  private static String setting(String name, @Nullable String value) {
    return SettingSql.set(name, value, false) + ";";
  }

  /** All but the roles. */
  public String sql() {
    return plain + lookedUp;
  }

  public boolean isEmpty() {
    return sql().isEmpty();
  }

  Restoration and(String more) {
    return new Restoration(plain + more, lookedUp, roles);
  }

  /**
   * If the connection ends first, there is no reply.
   *
   * @param last a query to run with it, whose rows end the reply; or empty
   */
  public void run(Target connection, String last, Reply<List<List<@Nullable String>>> reply) {
    if (lookedUp.isEmpty()) {
      runAllButLookedUp(connection, last, reply);
      return;
    }
    Reply<List<List<@Nullable String>>> underRole =
        Reply.of(
            rows ->
                connection.ask(
                    lookedUp,
                    Reply.of(reply::succeed, error -> reply.fail(objectIsLost(error))),
                    _ -> reply.succeed(rows)),
            reply::fail);
    connection.ask(
        "SET LOCAL ROLE NONE;" + lookedUp,
        Reply.of(reply::succeed, _ -> runAllButLookedUp(connection, last, underRole)),
        _ -> runAllButLookedUp(connection, last, reply));
  }

  /** This ends the session, which otherwise could not even reset the setting. */
  private static SqlException objectIsLost(SqlException error) {
    return error.state().matches("22023|3F000|42501")
        ? new SqlException(
            "28000", "it can no longer use what a setting names: " + error.getMessage())
        : error;
  }

  private void runAllButLookedUp(
      Target connection, String last, Reply<List<List<@Nullable String>>> reply) {
    String id = roles.get(Profile.ROLE_ID);
    if (id == null) {
      connection.ask(plain + taking(roles) + last, reply, reply::succeed);
      return;
    }
    connection.ask(
        plain + SessionSql.nameOfRole(id),
        reply,
        found -> {
          Map<String, String> named = new HashMap<>(roles);
          boolean hasRole = !roles.getOrDefault("role", "none").equals("none");
          named.replace(
              hasRole ? "role" : "session_authorization",
              SessionSql.unhex(Objects.requireNonNull(found.getLast().getFirst())));
          take(connection, SessionSql.RESET_ROLES + taking(named), id, last, reply);
        });
  }

  private static void take(
      Target connection,
      String sql,
      String id,
      String last,
      Reply<List<List<@Nullable String>>> reply) {
    Reply<List<List<@Nullable String>>> checked =
        Reply.of(
            rows -> {
              if (id.equals(rows.getFirst().getFirst())) {
                reply.succeed(rows);
              } else {
                reply.fail(roleIsRenamed());
              }
            },
            error ->
                reply.fail(
                    error.state().matches("42501|42704|22023")
                        ? roleIsLost(String.valueOf(error.getMessage()))
                        : error));
    connection.ask(sql + "SELECT " + SessionSql.ROLE_ID + ";" + last, checked, checked::succeed);
  }

  public static SqlException roleIsRenamed() {
    return roleIsLost("its name has passed to another");
  }

  /** This ends the session, which otherwise could not even give up the role. */
  private static SqlException roleIsLost(String why) {
    return new SqlException("28000", "the session's role can no longer be taken: " + why);
  }

  private static String taking(Map<String, String> roles) {
    StringBuilder sql = new StringBuilder();
    SessionSql.ROLES.stream()
        .filter(roles::containsKey)
        .forEach(name -> sql.append(setting(name, roles.get(name))));
    return sql.toString();
  }
}
