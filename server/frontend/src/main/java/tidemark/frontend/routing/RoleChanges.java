package tidemark.frontend.routing;

import java.util.Map;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Origin;

/** Decides whether the site may follow {@code SET LOCAL ROLE} without PostgreSQL. */
final class RoleChanges {
  private RoleChanges() {}

  /** Goes by a catalog that is as fresh as a read's would be. */
  static void requireAllowed(String wanted, boolean isLocal, State state, Backend backend) {
    LogSight sight = backend.sight(state.token, state.staleness.nanos());
    Origin origin = sight == null || !sight.isFloorProved() || sight.closedTs() < sight.floorTs() ? null : sight.catalog().origin();
    Map<String, Role> roles = origin == null ? Map.of() : origin.definitions().roles();
    Role login = roles.get(String.valueOf(state.settings.get("session_authorization")));
    // PostgreSQL tells the client whenever it becomes a superuser, or ceases to be one.
    boolean isAllowed =
        isLocal
            && login != null
            && login.mayBecome().contains(wanted)
            && login.mayBecome().stream().map(roles::get).noneMatch(role -> role == null || role.readsAll());
    if (!isAllowed) {
      throw LocalRun.because("only PostgreSQL can check this change of role");
    }
  }
}
