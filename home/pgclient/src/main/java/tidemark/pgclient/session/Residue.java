package tidemark.pgclient.session;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.postgres.connect.Link;

/** What sessions have left on a connection, and what it takes for the next one not to notice. */
public final class Residue {
  /**
   * Has PostgreSQL end the statement of a session that has gone, where {@code Abandoned} may not
   * cancel it or this node has been killed.
   */
  private static final Map<String, String> CLIENT_CHECK =
      Map.of("client_connection_check_interval", "1s");

  /**
   * A home machine that loses power closes no socket. Without these, its open transactions would
   * keep their locks for two hours, or for 15 minutes if a reply was on its way, and not for ten
   * seconds.
   */
  private static final Map<String, String> KEEPALIVES =
      union(Link.KEEPALIVES, Map.of("tcp_user_timeout", "10000"));

  private static final Map<String, String> BOTH_CHECKS = union(CLIENT_CHECK, KEEPALIVES);

  /** Among the settings: the ids of its role and of any owners, if they may not run a DO. */
  public static final String LACK_PLPGSQL = "tidemark.lack_plpgsql";

  /** It is in a profile if some role may be unable to read the catalogs of tables. */
  public static final String HIDES_CATALOG = "tidemark.hides_catalog";

  /** What routines have planned here. It moves down this list, until the plans are discarded. */
  private enum Plans {
    NONE,
    /** They have passed the checks of its session's role. */
    CHECKED,
    /** They may give what new plans would not. */
    OWN
  }

  /** What PL/pgSQL keeps here. It only moves down this list. */
  private enum Routines {
    NONE,
    /** {@code LastValues} has loaded the library, or is going to. */
    LOADED,
    COMPILED
  }

  public final String server;
  public final Profile profile;

  /** What each of the profile's defaults would be without its role's or its database's say. */
  private final Map<String, String> beneathDefaults;

  private final Map<String, String> startedWith;
  private final boolean canCheckClient;

  /** Null until a session has used it. */
  public @Nullable Long session;

  /** Whether it may have something that nothing undoes, so that no other session may have it. */
  public boolean isPrivate;

  /** Whether it may have a custom setting whose name home does not know. */
  public boolean hasUnreadNames;

  /** All that a reset would undo. */
  private Map<String, String> settings = Map.of();

  /** Those of them that a new session would not know of. PostgreSQL never forgets one. */
  private int customNames;

  private Map<String, String> parsingSettings = Map.of();
  private boolean hasSequences;
  private Plans plans = Plans.NONE;
  private boolean mayAlwaysPlan;
  private Routines routines = Routines.NONE;

  /** The catalog by which a routine has compiled the user's types. Null if none has. */
  private @Nullable CatalogGraph typesFixedBy;

  /** The catalog as it was seen before the oldest of the routines' plans. Null if there is none. */
  private @Nullable CatalogGraph plannedBy;

  /** Whether a routine may mean something else here than it would on a new connection. */
  private boolean hasOwnRoutines;

  /** Those that {@code TypeRights} has looked into. */
  private final Set<Consequences.Declared> checked = new HashSet<>();

  /** What a login trigger has left for its first session, if anything. */
  private @Nullable Holdings fromLogin;

  private Consequences consequencesOfLogin = new Consequences();

  public Residue(
      String server,
      Profile profile,
      Map<String, String> beneathDefaults,
      Map<String, String> startedWith,
      boolean canCheckClient) {
    this.server = server;
    this.profile = profile;
    this.beneathDefaults = beneathDefaults;
    this.startedWith = startedWith;
    this.canCheckClient = canCheckClient;
    setSettings(profile.preset());
  }

  /** Takes what the login triggers have been found to hold, and all that they can do. */
  public void noteLogin(Holdings found, Consequences consequences) {
    consequencesOfLogin = consequences;
    hasUnreadNames = mayAddUnreadNames(consequences);
    fromLogin = hasUnreadNames || !found.equals(Holdings.NONE) ? found : null;
  }

  private static boolean mayAddUnreadNames(Consequences consequences) {
    return consequences.mayHideState() || consequences.has(Effect.ADDS_UNREAD_NAMES);
  }

  private static Map<String, String> union(Map<String, String> some, Map<String, String> others) {
    Map<String, String> all = new HashMap<>(some);
    all.putAll(others);
    return Map.copyOf(all);
  }

  public Map<String, String> settings() {
    return settings;
  }

  public @Nullable String valueOf(String setting) {
    return settings.getOrDefault(setting, profile.settings().get(setting));
  }

  public void setSettings(Map<String, String> found) {
    settings = Map.copyOf(found);
    parsingSettings =
        settingsThat(name -> name.equals(Profile.ROLE_ID) || Code.bearsOnMeanings(name));
    customNames = (int) found.keySet().stream().filter(this::isAddedName).count();
  }

  /** Those on which it can depend what a Parse makes. */
  public Map<String, String> parsingSettings() {
    return parsingSettings;
  }

  /** Whether its session may yet ask what a sequence last gave it. */
  public boolean hasSequences() {
    return hasSequences;
  }

  public void onSequencesDiscarded() {
    hasSequences = false;
  }

  private boolean isAddedName(String name) {
    return name.contains(".") && !profile.settings().containsKey(name);
  }

  public boolean hasOwnPlans() {
    return plans == Plans.OWN;
  }

  /** PostgreSQL does not plan again when a newer object hides one that a plan names. */
  public boolean hasPlansOlderThan(CatalogGraph now) {
    return plannedBy != null && !plannedBy.equals(now);
  }

  /** The higher, the fewer other sessions could use it instead. Negative if this one cannot. */
  public int fitFor(SessionState state) {
    boolean showsOthersNames =
        customNames > 0
            && settings.keySet().stream()
                .anyMatch(
                    name ->
                        isAddedName(name)
                            && !state.settings.containsKey(name)
                            && !state.defaults.containsKey(name));
    boolean resetsAlike = lacking(state.defaults).isEmpty() && resetsToRoleOf(state);
    // Until the library is loaded, anyone may set its settings.
    boolean mayRefuseSetting =
        routines != Routines.NONE
            && (state.namesPlpgsqlSetting
                || state.settings.keySet().stream().anyMatch(name -> name.startsWith("plpgsql.")));
    return isPrivate
            || showsOthersNames
            || !resetsAlike
            || mayRefuseSetting
            || hasCompiledOtherwise(state)
        ? -1
        : customNames;
  }

  /** No connection's {@link #fitFor} is higher. */
  public static int bestFitFor(SessionState state) {
    return customNamesIn(state.settings) + customNamesIn(state.defaults);
  }

  private static int customNamesIn(Map<String, String> settings) {
    int count = 0;
    for (String name : settings.keySet()) {
      count += name.contains(".") ? 1 : 0;
    }
    return count;
  }

  /** Whether its own session, which has nothing to lose here, needs one without that library. */
  public boolean isBetterLeftBy(SessionState state) {
    return routines != Routines.NONE && state.namesPlpgsqlSetting && !isPrivate && !hasSequences;
  }

  /** Whether its routines have been compiled under other settings than a session now has. */
  public boolean hasCompiledOtherwise(SessionState state) {
    return routines == Routines.COMPILED && !isPrivate && compilesOtherwise(state.settings);
  }

  private boolean compilesOtherwise(Map<String, String> changed) {
    return changed.entrySet().stream()
        .anyMatch(it -> bearsOnCompiling(it.getKey()) && !isAsReset(it.getKey(), it.getValue()));
  }

  private static boolean bearsOnCompiling(String setting) {
    return setting.equals("standard_conforming_strings") || setting.startsWith("plpgsql.");
  }

  /** False if the role in which a session started has given its name to another. */
  public boolean resetsToRoleOf(SessionState state) {
    String id = state.defaults.get(Profile.ROLE_ID);
    return id == null || id.equals(profile.settings().get(Profile.ROLE_ID));
  }

  public boolean hasOwnRoutines(CatalogGraph now) {
    return hasOwnRoutines || (typesFixedBy != null && !typesFixedBy.equals(now));
  }

  /**
   * A superuser can take any role. A login that starts in another role does not show if it is one.
   */
  public boolean mayBeOfSuperuser() {
    return "on".equals(profile.reported().get("is_superuser")) || startsInRole();
  }

  private boolean startsInRole() {
    return !profile.settings().getOrDefault("role", "none").equals("none");
  }

  /** Whether the role that acts is known to have no right to run a {@code DO}. */
  public boolean lacksPlpgsql() {
    String ids = profile.settings().get(LACK_PLPGSQL);
    return ids != null
        && Stream.of(ids.split(" ")).anyMatch(id -> id.equals(valueOf(Profile.ROLE_ID)));
  }

  public boolean hidesCatalog() {
    return profile.settings().containsKey(HIDES_CATALOG);
  }

  public boolean hasFixedTypes() {
    return typesFixedBy != null;
  }

  /** Gives those that are new here, unless no other session can have it anyway. */
  public Set<Consequences.Declared> takeUnchecked(Set<Consequences.Declared> declared) {
    if (isPrivate || checked.containsAll(declared)) {
      return Set.of();
    }
    Set<Consequences.Declared> unchecked = new HashSet<>(declared);
    unchecked.removeAll(checked);
    checked.addAll(unchecked);
    return unchecked;
  }

  /** Its roles' rights differ or have changed, and PostgreSQL does not check them again. */
  public void outdate() {
    hasOwnRoutines = true;
  }

  /** No verdict names the routines that an operator, a cast or a domain runs. */
  public void expectRoutines(CatalogGraph graph) {
    mayAlwaysPlan = graph.hasRoutinesAnywhere();
    notePlans(mayAlwaysPlan, false);
  }

  /**
   * Notes what a transaction may have left here.
   *
   * @param graphBefore the catalog as it was last seen before the code ran
   */
  public void note(Consequences consequences, CatalogGraph graphBefore) {
    if (typesFixedBy == null && consequences.has(Effect.FIXES_TYPES)) {
      typesFixedBy = graphBefore;
    }
    if (plannedBy == null && (mayAlwaysPlan || consequences.has(Effect.RUNS_ROUTINES))) {
      plannedBy = graphBefore;
    }
    // The next session could change its path or its role in the middle of a transaction.
    hasOwnRoutines |= consequences.has(Effect.FIXES_TYPES_BY_PATH);
    if (consequences.has(Effect.RUNS_ROUTINES)) {
      routines = Routines.COMPILED;
      hasOwnRoutines |=
          compilesOtherwise(settings)
              || consequences.has(Effect.CHANGES_SYNTAX)
              || Stream.concat(
                      consequences.settings().stream(), consequences.localSettings().stream())
                  .anyMatch(Residue::bearsOnCompiling);
    }
    hasUnreadNames |= mayAddUnreadNames(consequences);
    isPrivate |= hasOwnRoutines || hasUnreadNames;
    hasSequences |= consequences.has(Effect.ADVANCES_SEQUENCES);
    routines = hasSequences && routines == Routines.NONE ? Routines.LOADED : routines;
    notePlans(consequences.has(Effect.RUNS_ROUTINES), consequences.has(Effect.CHANGES_MEANINGS));
    plans = consequences.has(Effect.FOLDS_STATE) ? Plans.OWN : plans;
  }

  private void notePlans(boolean mayHavePlanned, boolean haveMeaningsChanged) {
    plans = mayHavePlanned && plans == Plans.NONE ? Plans.CHECKED : plans;
    plans = haveMeaningsChanged && plans == Plans.CHECKED ? Plans.OWN : plans;
  }

  /**
   * What has to be set here though a session has not set it. A session keeps the defaults that its
   * role had when it logged in, and this connection may have logged in under others.
   */
  Map<String, String> overridesFor(Map<String, String> defaults) {
    boolean checksClient =
        canCheckClient && !profile.settings().keySet().containsAll(CLIENT_CHECK.keySet());
    Map<String, String> ours = checksClient ? BOTH_CHECKS : canCheckClient ? KEEPALIVES : Map.of();
    Map<String, String> lacking = lacking(defaults);
    return lacking.isEmpty() ? ours : union(ours, lacking);
  }

  /** Where a {@code RESET} would give another value here than it should for a session. */
  public Map<String, String> lacking(Map<String, String> defaults) {
    if (defaults.equals(profile.defaults())) {
      return Map.of();
    }
    Map<String, String> overrides = new HashMap<>(beneathDefaults);
    overrides.putAll(defaults);
    overrides.remove(Profile.ROLE_ID);
    overrides.entrySet().removeAll(profile.settings().entrySet());
    overrides.entrySet().removeAll(profile.defaults().entrySet());
    overrides.entrySet().removeAll(startedWith.entrySet());
    return overrides;
  }

  /**
   * Makes it a session's.
   *
   * @param newName for the session, unless this was its last connection
   */
  public Restoration passTo(SessionState state, long newName) {
    boolean isAnothers = session != null && session != state.session;
    if (session == null || isAnothers) {
      state.onMoved(newName);
    }
    session = state.session;
    if (fromLogin != null) {
      isPrivate = true;
      state.hold(fromLogin, CatalogGraph.onLogin());
      // Even if it drops them, the trigger would make them again on any other connection.
      state.hidesState |= state.holdsAnything();
      state.noteRun(consequencesOfLogin);
      fromLogin = null;
    }
    Restoration change = changeTo(state);
    if (!isAnothers) {
      return change;
    }
    String discards = hasSequences ? "DISCARD SEQUENCES;" : "";
    hasSequences = false;
    // A plan has passed one role's checks, and this session may take any role at any moment.
    return change.and(discards + (plans != Plans.NONE ? discardPlans() : ""));
  }

  /** Gives the SQL that does so. */
  public String discardPlans() {
    plans = mayAlwaysPlan ? Plans.CHECKED : Plans.NONE;
    plannedBy = null;
    return "DISCARD PLANS;";
  }

  /** Brings about a session's settings. */
  public Restoration changeTo(SessionState state) {
    Map<String, String> wanted = new HashMap<>(overridesFor(state.defaults));
    wanted.putAll(state.settings);
    if (wanted.equals(settings)) {
      return Restoration.NONE;
    }
    Restoration change = Restoration.between(settings, wanted, startsInRole());
    Map<String, String> before = parsingSettings;
    setSettings(wanted);
    notePlans(false, !before.equals(parsingSettings));
    return change;
  }

  private Map<String, String> settingsThat(Predicate<String> matter) {
    return settings.entrySet().stream()
        .filter(setting -> matter.test(setting.getKey()))
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Whether a setting of which PostgreSQL gives no source has the value that a reset gives. */
  public boolean isAsReset(String name, String value) {
    return Objects.equals(profile.settings().get(name), value);
  }
}
