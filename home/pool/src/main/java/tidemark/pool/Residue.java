package tidemark.pool;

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
import tidemark.pool.effects.CatalogGraph;
import tidemark.pool.effects.Code;
import tidemark.pool.effects.Effect;
import tidemark.pool.effects.Reach;

/** What sessions have left on a connection, and what it takes for the next one not to notice. */
final class Residue {
  /**
   * Has PostgreSQL end the statement of a session that has gone. A cancel request would do so too,
   * but it also makes a commit visible that is still waiting for a synchronous standby.
   */
  private static final Map<String, String> CLIENT_CHECK =
      Map.of("client_connection_check_interval", "1s");

  /**
   * A home machine that loses power closes no socket. Without these, its open transactions would
   * keep their locks for two hours, or for 15 minutes if a reply was on its way, and not for ten
   * seconds.
   */
  private static final Map<String, String> KEEPALIVES =
      Map.of(
          "tcp_keepalives_idle",
          "4",
          "tcp_keepalives_interval",
          "2",
          "tcp_keepalives_count",
          "3",
          "tcp_user_timeout",
          "10000");

  private static final Map<String, String> BOTH_CHECKS = union(CLIENT_CHECK, KEEPALIVES);

  final String server;
  final Profile profile;

  /** What each of the profile's defaults would be without its role's or its database's say. */
  private final Map<String, String> beneathDefaults;

  private final Map<String, String> startedWith;
  private final boolean canCheckClient;

  /** Null until a session has used it. */
  @Nullable Long session;

  /** Whether it may have something that nothing undoes, so that no other session may have it. */
  boolean isPrivate;

  /** Whether it may have a custom setting whose name home does not know. */
  boolean hasUnreadNames;

  /** All that a reset would undo. */
  private Map<String, String> settings = Map.of();

  /** Those of them that a new session would not know of. PostgreSQL never forgets one. */
  private int customNames;

  private Map<String, String> parsingSettings = Map.of();
  private boolean hasSequences;
  private boolean hasPlans;
  private boolean mayAlwaysPlan;
  private boolean hasCompiled;

  /** Whether a routine has loaded that library, or {@link LastValues} has or is going to. */
  private boolean hasPlpgsql;

  /** Whether a routine's plan may give what a new plan would not. */
  private boolean hasOwnPlans;

  /** The catalog by which a routine has compiled the user's types. Null if none has. */
  private @Nullable CatalogGraph typesFixedBy;

  /** Whether a routine may mean something else here than it would on a new connection. */
  private boolean hasOwnRoutines;

  /** Those that {@link TypeRights} has looked into. */
  private final Set<Reach.Declared> checked = new HashSet<>();

  /** What a login trigger has left for its first session, if anything. */
  private @Nullable Holdings fromLogin;

  private Reach reachOfLogin = new Reach();

  Residue(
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
  void noteLogin(Holdings found, Reach reach) {
    reachOfLogin = reach;
    hasUnreadNames = mayAddUnreadNames(reach);
    fromLogin = hasUnreadNames || !found.equals(Holdings.NONE) ? found : null;
  }

  private static boolean mayAddUnreadNames(Reach reach) {
    return reach.mayHideState() || reach.has(Effect.ADDS_UNREAD_NAMES);
  }

  private static Map<String, String> union(Map<String, String> some, Map<String, String> others) {
    Map<String, String> all = new HashMap<>(some);
    all.putAll(others);
    return Map.copyOf(all);
  }

  Map<String, String> settings() {
    return settings;
  }

  @Nullable String valueOf(String setting) {
    return settings.getOrDefault(setting, profile.settings().get(setting));
  }

  void setSettings(Map<String, String> found) {
    settings = Map.copyOf(found);
    parsingSettings =
        settingsThat(name -> name.equals(Profile.ROLE_ID) || Code.bearsOnMeanings(name));
    customNames = (int) found.keySet().stream().filter(this::isAddedName).count();
  }

  /** Those on which it can depend what a Parse makes. */
  Map<String, String> parsingSettings() {
    return parsingSettings;
  }

  /** Whether its session may yet ask what a sequence last gave it. */
  boolean hasSequences() {
    return hasSequences;
  }

  private boolean isAddedName(String name) {
    return name.contains(".") && !profile.settings().containsKey(name);
  }

  boolean hasOwnPlans() {
    return hasOwnPlans;
  }

  /** The higher, the fewer other sessions could use it instead. Negative if this one cannot. */
  int fitFor(SessionState state) {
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
        hasPlpgsql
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

  /** Whether its own session, which has nothing to lose here, needs one without that library. */
  boolean isBetterLeftBy(SessionState state) {
    return hasPlpgsql && state.namesPlpgsqlSetting && !isPrivate && !hasSequences;
  }

  /** Whether its routines have been compiled under other settings than a session now has. */
  boolean hasCompiledOtherwise(SessionState state) {
    return hasCompiled && !isPrivate && compilesOtherwise(state.settings);
  }

  private boolean compilesOtherwise(Map<String, String> changed) {
    return changed.entrySet().stream()
        .anyMatch(it -> bearsOnCompiling(it.getKey()) && !isAsReset(it.getKey(), it.getValue()));
  }

  private static boolean bearsOnCompiling(String setting) {
    return setting.equals("standard_conforming_strings") || setting.startsWith("plpgsql.");
  }

  /** False if the role in which a session started has given its name to another. */
  boolean resetsToRoleOf(SessionState state) {
    String id = state.defaults.get(Profile.ROLE_ID);
    return id == null || id.equals(profile.settings().get(Profile.ROLE_ID));
  }

  boolean hasOwnRoutines(CatalogGraph now) {
    return hasOwnRoutines || (typesFixedBy != null && !typesFixedBy.equals(now));
  }

  /**
   * A superuser can take any role. A login that starts in another role does not show if it is one.
   */
  boolean mayBeOfSuperuser() {
    return "on".equals(profile.reported().get("is_superuser")) || startsInRole();
  }

  private boolean startsInRole() {
    return !profile.settings().getOrDefault("role", "none").equals("none");
  }

  /** Whether the role that acts is known to have no right to run a {@code DO}. */
  boolean lacksPlpgsql() {
    String ids = profile.settings().get(Profiles.LACK_PLPGSQL);
    return ids != null
        && Stream.of(ids.split(" ")).anyMatch(id -> id.equals(valueOf(Profile.ROLE_ID)));
  }

  boolean hasFixedTypes() {
    return typesFixedBy != null;
  }

  /** Gives those that are new here, unless no other session can have it anyway. */
  Set<Reach.Declared> takeUnchecked(Set<Reach.Declared> declared) {
    if (isPrivate || checked.containsAll(declared)) {
      return Set.of();
    }
    Set<Reach.Declared> unchecked = new HashSet<>(declared);
    unchecked.removeAll(checked);
    checked.addAll(unchecked);
    return unchecked;
  }

  /** Its roles' rights differ or have changed, and PostgreSQL does not check them again. */
  void outdate() {
    hasOwnRoutines = true;
  }

  /** No verdict names the routines that an operator, a cast or a domain runs. */
  void expectRoutines(CatalogGraph graph) {
    mayAlwaysPlan = graph.hasRoutinesAnywhere();
    hasPlans |= mayAlwaysPlan;
  }

  /**
   * @param graphBefore the catalog as it was last seen before the code ran
   */
  void note(Reach reach, CatalogGraph graphBefore) {
    if (typesFixedBy == null && reach.has(Effect.FIXES_TYPES)) {
      typesFixedBy = graphBefore;
    }
    // The next session could change its path or its role in the middle of a transaction.
    hasOwnRoutines |= reach.has(Effect.FIXES_TYPES_BY_PATH);
    if (reach.has(Effect.RUNS_ROUTINES)) {
      hasCompiled = true;
      hasOwnRoutines |=
          compilesOtherwise(settings)
              || reach.has(Effect.CHANGES_SYNTAX)
              || Stream.concat(reach.settings().stream(), reach.localSettings().stream())
                  .anyMatch(Residue::bearsOnCompiling);
    }
    hasUnreadNames |= mayAddUnreadNames(reach);
    isPrivate |= hasOwnRoutines || hasUnreadNames;
    hasSequences |= reach.has(Effect.ADVANCES_SEQUENCES);
    hasPlpgsql |= hasCompiled || hasSequences;
    hasPlans |= reach.has(Effect.RUNS_ROUTINES);
    hasOwnPlans |=
        reach.has(Effect.FOLDS_STATE) || (hasPlans && reach.has(Effect.CHANGES_MEANINGS));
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
  Map<String, String> lacking(Map<String, String> defaults) {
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
  Restoration passTo(SessionState state, long newName) {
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
      state.noteRun(reachOfLogin);
      fromLogin = null;
    }
    Restoration change = changeTo(state);
    if (!isAnothers) {
      return change;
    }
    String discards = hasSequences ? "DISCARD SEQUENCES;" : "";
    hasSequences = false;
    // A plan has passed one role's checks, and this session may take any role at any moment.
    return change.and(discards + (hasPlans || hasOwnPlans ? discardPlans() : ""));
  }

  /** Gives the SQL that does so. */
  String discardPlans() {
    hasPlans = mayAlwaysPlan;
    hasOwnPlans = false;
    return "DISCARD PLANS;";
  }

  /** Brings about a session's settings. */
  Restoration changeTo(SessionState state) {
    Map<String, String> wanted = new HashMap<>(overridesFor(state.defaults));
    wanted.putAll(state.settings);
    if (wanted.equals(settings)) {
      return Restoration.NONE;
    }
    Restoration change = Restoration.between(settings, wanted, startsInRole());
    Map<String, String> before = parsingSettings;
    setSettings(wanted);
    hasOwnPlans |= hasPlans && !before.equals(parsingSettings);
    return change;
  }

  private Map<String, String> settingsThat(Predicate<String> matter) {
    return settings.entrySet().stream()
        .filter(setting -> matter.test(setting.getKey()))
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Whether a setting of which PostgreSQL gives no source has the value that a reset gives. */
  boolean isAsReset(String name, String value) {
    return Objects.equals(profile.settings().get(name), value);
  }
}
