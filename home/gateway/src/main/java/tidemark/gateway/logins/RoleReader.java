package tidemark.gateway.logins;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.postgres.admin.VerifierFunction;
import tidemark.postgres.connect.Link;

/**
 * Finds, with no privilege, which roles have changed in anything that decides a login.
 *
 * <p>PostgreSQL shows no ordinary role that a password has changed. But a backend caches each role
 * that it has looked up until that role's row changes, and it counts its own index scans. So a
 * look-up that needs a scan tells of a change. The backend may also drop its whole cache, which
 * only makes every role seem changed. Nothing else on this connection may look up a role.
 */
final class RoleReader {
  /** A login trigger may refuse for any reason, so only a login can tell. */
  private static final String SERVER =
      """
      SELECT concat_ws(' ', pg_conf_load_time(), d.xmin,
          (SELECT sum(xmin::text::bigint + oid::bigint) FROM pg_extension),
          (SELECT sum(xmin::text::bigint + oid::bigint) FROM pg_parameter_acl),
          (SELECT sum(xmin::text::bigint) FROM pg_database
            WHERE datacl IS NOT NULL OR NOT datallowconn OR datconnlimit = 0),
          (SELECT sum(xmin::text::bigint) FROM pg_db_role_setting
            WHERE setrole = 0 AND setdatabase IN (0, d.oid))),
        current_setting('track_counts')::boolean
          AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtevent = 'login'),
        has_column_privilege('pg_authid', 'rolname', 'SELECT')
          AND has_column_privilege('pg_authid', 'rolpassword', 'SELECT'),
        coalesce(%s, 0)
      FROM pg_database d WHERE datname = current_database()
      """
          .formatted(VerifierFunction.OWNER);

  /**
   * The backend looks up its own role whenever it checks a right. Before PostgreSQL 16 it also
   * looks up those whose rights that role inherits.
   */
  private static final String ROLES =
      """
      SELECT rolname,
        concat_ws(' ', r.oid, rolcanlogin, rolconnlimit, rolsuper, rolinherit, rolbypassrls,
          r.oid = (SELECT datdba FROM pg_database WHERE datname = current_database()),
          rolvaliduntil < now(), m.stamp),
        ARRAY[pg_stat_get_xact_numscans('pg_authid_oid_index'::regclass),
          length(pg_get_userbyid(r.oid)),
          pg_stat_get_xact_numscans('pg_authid_oid_index'::regclass)],
        rolname = current_user OR (current_setting('server_version_num')::int < 160000
          AND NOT current_setting('is_superuser')::boolean AND pg_has_role(r.oid, 'USAGE')),
        r.oid, coalesce(m.groups, '{}'), rolcanlogin AND (rolsuper OR rolconnlimit <> 0),
        coalesce(s.stamp, 0), rolconnlimit >= 0
          OR (SELECT datconnlimit >= 0 FROM pg_database WHERE datname = current_database())
      FROM pg_roles r
      LEFT JOIN (SELECT setrole, sum(xmin::text::bigint) AS stamp FROM pg_db_role_setting
        GROUP BY 1) s ON setrole = r.oid
      LEFT JOIN (SELECT member, sum(xmin::text::bigint + roleid::bigint) AS stamp,
        array_agg(roleid::bigint) AS groups FROM pg_auth_members GROUP BY 1) m ON member = r.oid
      """;

  /**
   * Each database, and the roles that may connect to it; 0 stands for all. {@code
   * has_database_privilege} would look up every role, so this is worked out from the grants.
   */
  private static final String ADMITTED =
      """
      WITH RECURSIVE let_in(datname, oid) AS (
        SELECT datname, CASE grantee WHEN (SELECT oid FROM pg_roles WHERE rolname = 'pg_database_owner')
            THEN datdba ELSE grantee END
          FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba)))
          WHERE privilege_type = 'CONNECT' AND datallowconn AND datconnlimit <> 0
        UNION SELECT datname, member FROM let_in JOIN pg_auth_members m ON roleid = let_in.oid
          JOIN pg_roles r ON r.oid = member
          WHERE coalesce((to_jsonb(m) ->> 'inherit_option')::boolean, rolinherit))
      SELECT datname, array_agg(oid::bigint) FROM (TABLE let_in
        UNION SELECT datname, r.oid FROM pg_database, pg_roles r WHERE rolsuper AND datallowconn
      ) AS admitted GROUP BY datname
      """;

  private static final String VERIFIERS =
      "SELECT rolname, rolpassword FROM pg_authid WHERE rolpassword LIKE 'SCRAM-SHA-256$%'";

  /**
   * What one look found.
   *
   * @param changed new and dropped roles too, and the members of those that changed
   * @param altered the roles of an earlier look whose attributes or memberships are seen to differ,
   *     and their members. Unlike those that changed, they never come of a dropped cache.
   * @param stamps for the reader that follows this one
   * @param watched the roles of which no change can escape the next look
   * @param verifiers by role; none unless home's role may read them
   */
  record Look(
      boolean allChanged,
      Set<String> changed,
      Set<String> altered,
      Map<String, Stamp> stamps,
      Set<String> watched,
      Map<String, Standing> standings,
      Map<String, String> verifiers) {}

  /** Each part differs once that has changed. Defaults bear on no connection that is open. */
  record Stamp(String rights, long defaults) {}

  /**
   * What the catalog says of a role's logins.
   *
   * @param admitted the roles that may connect to each database, which all standings share
   */
  record Standing(long id, boolean mayLogIn, boolean hasLimit, Map<String, List<Long>> admitted) {
    static final Standing UNKNOWN = new Standing(0, false, true, Map.of());

    boolean mayLogInTo(String database) {
      List<Long> roles = admitted.getOrDefault(database, List.of());
      return mayLogIn && (roles.contains(0L) || roles.contains(id));
    }
  }

  /**
   * @param functionOwner of the {@link VerifierFunction}, whom each call looks up; 0 if there is
   *     none
   */
  private record Server(
      String stamp, boolean showsEverything, boolean showsVerifiers, long functionOwner) {
    static Server read(ResultSet row) throws SQLException {
      return new Server(row.getString(1), row.getBoolean(2), row.getBoolean(3), row.getLong(4));
    }
  }

  private record Role(
      String name,
      Stamp stamp,
      boolean wasScanned,
      boolean isOurs,
      long oid,
      List<Long> groups,
      Standing standing) {
    static Role read(ResultSet row, Map<String, List<Long>> admitted) throws SQLException {
      Long[] scans = (Long[]) row.getArray(3).getArray();
      boolean isOurs = row.getBoolean(4);
      return new Role(
          row.getString(1),
          new Stamp(row.getString(2) + isOurs, row.getLong(8)),
          scans[2] > scans[0],
          isOurs,
          row.getLong(5),
          List.of((Long[]) row.getArray(6).getArray()),
          new Standing(row.getLong(5), row.getBoolean(7), row.getBoolean(9), admitted));
    }
  }

  final Link link;
  private Server server = new Server("", false, false, 0);
  private Map<String, Stamp> stamps;

  /** The roles for which a scan has been seen, which shows that the method works here. */
  private final Set<String> proved = new HashSet<>();

  RoleReader(Link link, Map<String, Stamp> earlierStamps) {
    this.link = link;
    stamps = earlierStamps;
  }

  Look look() throws SQLException {
    Server before = server;
    server = link.one(SERVER, Server::read);
    Map<String, List<Long>> admitted = new HashMap<>();
    List<Role> roles = link.list(ROLES, row -> Role.read(row, admitted));
    link.list(
            ADMITTED,
            row -> Map.entry(row.getString(1), List.of((Long[]) row.getArray(2).getArray())))
        .forEach(database -> admitted.put(database.getKey(), database.getValue()));
    List<Map.Entry<String, String>> verifiers =
        server.showsVerifiers || server.functionOwner != 0
            ? link.list(
                server.showsVerifiers ? VERIFIERS : "SELECT * FROM " + VerifierFunction.CALL,
                row -> Map.entry(row.getString(1), row.getString(2)))
            : List.of();
    Set<String> changed = new HashSet<>(stamps.keySet());
    Map<String, Stamp> found = new HashMap<>();
    ArrayDeque<Role> spreading = new ArrayDeque<>();
    ArrayDeque<Role> differing = new ArrayDeque<>();
    for (Role role : roles) {
      if (!role.stamp.rights.equals(stamps.getOrDefault(role.name, role.stamp).rights)) {
        differing.add(role);
      }
      changed.remove(role.name);
      found.put(role.name, role.stamp);
      if (role.wasScanned || !role.stamp.equals(stamps.get(role.name))) {
        spreading.add(role);
      }
      if (role.isOurs || role.oid == server.functionOwner) {
        proved.remove(role.name);
      } else if (role.wasScanned) {
        proved.add(role.name);
      }
    }
    proved.removeAll(changed);
    stamps = found;
    Set<String> altered = new HashSet<>(changed);
    addWithMembers(differing, roles, altered);
    addWithMembers(spreading, roles, changed);
    return new Look(
        !server.equals(before),
        changed,
        altered,
        found,
        server.showsEverything ? Set.copyOf(proved) : Set.of(),
        roles.stream().collect(Collectors.toMap(Role::name, Role::standing)),
        verifiers.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Membership decides the right to connect, and which line of {@code pg_hba.conf} applies. */
  private static void addWithMembers(ArrayDeque<Role> groups, List<Role> roles, Set<String> to) {
    Map<Long, Set<Role>> members = new HashMap<>();
    for (Role role : groups.isEmpty() ? List.<Role>of() : roles) {
      role.groups.forEach(group -> members.computeIfAbsent(group, _ -> new HashSet<>()).add(role));
    }
    for (Role next; (next = groups.poll()) != null; ) {
      if (to.add(next.name)) {
        groups.addAll(members.getOrDefault(next.oid, Set.of()));
      }
    }
  }
}
