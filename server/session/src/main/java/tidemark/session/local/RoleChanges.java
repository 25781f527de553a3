package tidemark.session.local;

import java.util.Map;
import java.util.Objects;
import tidemark.passthrough.wire.Profile;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Origin;

/** Decides whether the site may follow {@code SET LOCAL ROLE}, and notes which role that is. */
final class RoleChanges {
  private RoleChanges() {}

  static void requireAllowed(String wanted, boolean isLocal, State state, LocalReads reads) {
    Origin origin = reads.freshCatalog().origin();
    Map<String, Role> roles = origin == null ? Map.of() : origin.definitions().roles();
    Role login = roles.get(String.valueOf(state.settings.get("session_authorization")));
    // PostgreSQL tells the client whenever it becomes a superuser, or ceases to be one.
    boolean isAllowed =
        isLocal
            && login != null
            && login.mayBecome().contains(wanted)
            && login.mayBecome().stream()
                .map(roles::get)
                .noneMatch(role -> role == null || role.readsAll());
    if (!isAllowed) {
      throw Reasons.because("only PostgreSQL can check this change of role");
    }
    String id = Long.toString(Objects.requireNonNull(roles.get(wanted)).id());
    state.rolesTaken = state.rolesTaken.with(wanted, id);
    state.changeSettings(settings -> settings.having(Profile.ROLE_ID, id), true);
  }
}
