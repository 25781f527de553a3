package tidemark.session.verdicts;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Profile;
import tidemark.session.text.Reasons;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Origin;

/**
 * The role whose rights a session has. PostgreSQL holds it by its id, so its name may have passed
 * to another since the session took it.
 *
 * @param user its {@code session_user}
 * @param id null only where no PostgreSQL has admitted the login, as in a rehearsal
 */
public record ActingRole(String name, String user, @Nullable String id) {
  private static final long READ_ALL_STATS = 3375;

  public static ActingRole of(PostgresSettings settings) {
    String user = userOf(settings);
    String role = Objects.requireNonNullElse(settings.get("role"), "none");
    return new ActingRole(role.equals("none") ? user : role, user, settings.get(Profile.ROLE_ID));
  }

  public static String userOf(PostgresSettings settings) {
    return String.valueOf(settings.get("session_authorization"));
  }

  /** Whether {@code pg_stat_statements} would show the session other roles' statements. */
  public static boolean seesAllStatements(PostgresSettings settings, @Nullable Origin origin) {
    ActingRole acting = of(settings);
    Role role = origin == null ? null : origin.definitions().roles().get(acting.name);
    return "on".equals(settings.profile.reported().get("is_superuser"))
        || (role != null && acting.isSameAs(role) && role.holds().contains(READ_ALL_STATS));
  }

  /** Throws the reason if the catalog may know another role by this one's name. */
  public void requireSameIn(Catalog catalog) {
    Origin origin = catalog.origin();
    Map<String, Role> roles = origin == null ? Map.of() : origin.definitions().roles();
    Role named = roles.get(name);
    if (named != null && !isSameAs(named)) {
      throw Reasons.because("its role's name has passed to another role");
    }
  }

  private boolean isSameAs(Role named) {
    return id != null ? id.equals(Long.toString(named.id())) : name.equals(user);
  }
}
