package tidemark.pgclient.session;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a connection was given as it logged in, and the pool can neither take away nor give to
 * another. A session that logged in with anything else cannot run on it. See
 * journal/defaults-that-cannot-be-restored.md.
 *
 * @param lockedSettings those that its role may not be able to set, as one text; null for none
 * @param customNames PostgreSQL never forgets one, so it would read as empty and not as missing
 * @param pins whether a login trigger may have left something else, which is one new session's
 */
public record FixedAtLogin(@Nullable String lockedSettings, Set<String> customNames, boolean pins) {
  /** Among a profile's settings and defaults, by which a session brings its own along. */
  public static final String LOCKED_SETTINGS = "tidemark.locked_settings";

  public boolean suits(SessionState state) {
    if (pins && !state.isArriving) {
      return false;
    }
    if (!Objects.equals(lockedSettings, state.defaults.get(LOCKED_SETTINGS))) {
      return false;
    }
    for (String name : customNames) {
      if (!state.defaults.containsKey(name) && !state.settings.containsKey(name)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a connection that has this can be made for every session that the other suits. */
  public boolean canReplace(FixedAtLogin older) {
    return !pins
        && Objects.equals(lockedSettings, older.lockedSettings)
        && older.customNames.containsAll(customNames);
  }
}
