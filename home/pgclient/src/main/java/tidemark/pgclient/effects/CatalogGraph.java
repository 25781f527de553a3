package tidemark.pgclient.effects;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidemark.pgclient.effects.Code.Name;
import tidemark.pgclient.effects.Code.Use;

/**
 * The code that each use of a name sets off, by one state of PostgreSQL's catalog: views, policies,
 * triggers, rules, defaults, checks, cascades and routines. One thread builds it, and then one uses
 * it.
 */
public final class CatalogGraph {
  // No routine can have these names, as none has a zero in it.
  static final String ON_DEFINITION = "\0definition";
  static final String ON_LOGIN = "\0login";

  /** PostgreSQL's own. Where it is called by name, its arguments are read instead. */
  static final String SET_CONFIG = "\0set_config";

  /** Before the name of a function in PostgreSQL's own program, which an alias may have too. */
  static final String SYMBOL = "\0symbol ";

  /** Operators, casts and domains can run their routines in any statement. */
  static final String ANYWHERE = "\0anywhere";

  /** Stands for a relation. A computed name after a dot can call any routine that takes a row. */
  static final String FIELDS = "\0fields";

  /** Before the name of a routine that an operator vouches for, with all that it runs. */
  static final String VOUCHED = "\0vouched ";

  static final int MAX_SETTINGS = 2_000;

  /** What that operator's word rules out. */
  private static final Set<Effect> VOUCHED_AGAINST =
      Set.of(
          Effect.HIDES_STATE,
          Effect.KEEPS_UNREAD_STATE,
          Effect.ADDS_UNREAD_NAMES,
          Effect.NAMES_ANY_RELATION);

  private static final Set<Effect> OF_UNKNOWN_TARGET =
      Set.of(
          Effect.WRITES_ANYTHING,
          Effect.CHANGES_SETTINGS,
          Effect.CHANGES_MEANINGS,
          Effect.ADVANCES_SEQUENCES);

  /**
   * One of the user's.
   *
   * @param extension the one that it belongs to, or empty
   */
  public record Routine(String extension, String schema, String name) {}

  final Map<Long, String> routineNames = new HashMap<>();

  /** The user's routines that are marked immutable, and can be read. */
  final Set<String> immutables = new HashSet<>();

  final Set<String> relations = new HashSet<>();

  /** The relations that are no partition or view, which is what a site can have. */
  final Set<String> tables = new HashSet<>();

  /** Those to the relations that have a deferrable constraint or trigger. */
  final Set<Name> deferrableWrites = new HashSet<>();

  /** By their relations. */
  final Map<String, Code> deferredTriggers = new HashMap<>();

  /** The names by which routines declare their variables. */
  final Set<String> declaredTypes = new HashSet<>();

  final Set<Routine> pinningRoutines = new HashSet<>();

  boolean mayResetName;

  /** The routines that are known only to read, though not from what. */
  final Set<String> readersOfUnknownTables = new HashSet<>();

  /** By the routines' names. */
  private final Map<String, Set<Consequences.Declared>> declarations = new HashMap<>();

  /** The routines that have a node for {@link Use#GIVE}. */
  private final List<String> runners = new ArrayList<>();

  private final Map<Name, Code> nodes = new HashMap<>();
  private final Map<Name, Consequences> walked = new HashMap<>();
  private Consequences anywhere = new Consequences();
  private boolean hasRoutinesAnywhere;
  private final Set<String> customSettings = new LinkedHashSet<>();

  public final ConflictTargets conflictTargets = new ConflictTargets(this);
  final Stamps stamps;

  /** A position of the WAL before which the catalog had come to this state; 0 if it is empty. */
  final long position;

  /** One that knows nothing. */
  public CatalogGraph() {
    this(new Stamps("", 0), 0);
  }

  CatalogGraph(Stamps stamps, long position) {
    this.stamps = stamps;
    this.position = position;
  }

  /** What is run by one use of a name. */
  Code node(Use use, String name) {
    return nodes.computeIfAbsent(new Name(use, name), _ -> new Code());
  }

  void addDeclarations(String routine, long id, Code source) {
    declaredTypes.addAll(source.typeNames);
    for (Name name : source.names) {
      if (name.use() == Use.DECLARE) {
        declarations
            .computeIfAbsent(routine, _ -> new HashSet<>())
            .add(new Consequences.Declared(id, name.name()));
      }
    }
  }

  /** Call it once all nodes are there. */
  void finish() {
    nodes.entrySet().stream()
        .filter(node -> node.getValue().has(Effect.RUNS_ARGUMENT))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::addGiving);
    for (String name : immutables) {
      if (walk(List.of(new Name(Use.CALL, name))).has(Effect.READS_STATE)) {
        node(Use.CALL, name).effects.add(Effect.FOLDS_STATE);
      }
    }
    deferredTriggers.forEach(this::noteFurtherDeferring);
    anywhere = walk(List.of(new Name(Use.CALL, ANYWHERE)));
    // Or else no answer could be kept, and no read could share a transaction.
    hasRoutinesAnywhere = anywhere.has(Effect.RUNS_ROUTINES);
    if (!anywhere.has(Effect.FOLDS_STATE)) {
      anywhere.effects.remove(Effect.RUNS_ROUTINES);
    }
    List<Code> setting =
        nodes.values().stream()
            .filter(
                code ->
                    !code.settings.isEmpty()
                        || !code.localSettings.isEmpty()
                        || !code.possibleSettings.isEmpty())
            .toList();
    setting.forEach(code -> code.settings.forEach(this::noteSetting));
    setting.forEach(code -> code.localSettings.forEach(this::noteSetting));
    setting.forEach(code -> code.possibleSettings.forEach(this::noteSetting));
  }

  private void noteFurtherDeferring(String relation, Code trigger) {
    Set<Name> reached = namesReachedBy(trigger);
    Consequences consequences = walk(List.copyOf(reached));
    if (!Collections.disjoint(reached, deferrableWrites)
        || consequences.written() == null
        || consequences.has(Effect.RUNS_UNREAD_CODE)) {
      node(Use.WRITE, relation).effects.add(Effect.DEFERS_AGAIN);
    }
  }

  /** Any other call of such a routine may give it any command. */
  private void addGiving(Name name) {
    Code called = node(name.use(), name.name());
    if (!immutables.contains(name.name())) {
      runners.add(name.name());
      node(Use.GIVE, name.name()).add(called);
    }
    called.addUnreadable();
  }

  /** The routines that some code calls, and that run their argument. */
  List<String> runnersIn(Code code) {
    return runners.isEmpty()
        ? List.of()
        : runners.stream().filter(name -> code.names.contains(new Name(Use.CALL, name))).toList();
  }

  private void noteSetting(String name) {
    if (customSettings.size() < MAX_SETTINGS && !name.startsWith("tidemark.")) {
      customSettings.add(name);
    }
  }

  /** Whatever in the catalog's code looks like the name of a custom setting. */
  public Set<String> customSettings() {
    return Collections.unmodifiableSet(customSettings);
  }

  /** Whether any statement may run a routine of the user's, by an operator, a cast or a domain. */
  public boolean hasRoutinesAnywhere() {
    return hasRoutinesAnywhere;
  }

  /** The routines whose own code may pin a session that runs them. */
  public Set<Routine> pinningRoutines() {
    return Set.copyOf(pinningRoutines);
  }

  /** What the login triggers run. */
  public static Code onLogin() {
    Code code = new Code();
    code.use(Use.CALL, ON_LOGIN);
    return code;
  }

  /** Whether a routine's source has something that resets {@code application_name}. */
  public boolean mayResetName() {
    return mayResetName;
  }

  public boolean hasLoginTriggers() {
    return nodes.containsKey(new Name(Use.CALL, ON_LOGIN));
  }

  public Consequences consequencesOf(Code code) {
    return consequencesOf(code, anywhere);
  }

  /** Leaves out what any statement may run, by an operator, a cast or a domain. */
  public Consequences namedConsequencesOf(Code code) {
    return consequencesOf(code, new Consequences());
  }

  /** Leaves out what only a computed name could set off. */
  public Consequences spelledConsequencesOf(Code code) {
    return spelledConsequencesOf(code, anywhere);
  }

  private Consequences spelledConsequencesOf(Code code, Consequences unnamed) {
    Consequences consequences = new Consequences();
    consequences.addOwn(code);
    forEachName(code, name -> addConsequences(name, consequences));
    consequences.add(unnamed);
    return consequences;
  }

  private Consequences consequencesOf(Code code, Consequences unnamed) {
    Consequences consequences = spelledConsequencesOf(code, unnamed);
    if (consequences.has(Effect.NAMES_ANY_RELATION)) {
      consequences.add(
          walked.computeIfAbsent(new Name(Use.WRITE, Code.ANY_NAME), _ -> ofAllRelations()));
    }
    if (consequences.has(Effect.RUNS_UNREAD_CODE) || consequences.has(Effect.HIDES_STATE)) {
      consequences.effects.add(Effect.CHANGES_MEANINGS);
      consequences.widen(this, code);
    }
    return consequences;
  }

  /** A hash of the relations and routines that some code names, and of how it uses them. */
  public int topicOf(Code code) {
    int topic = 0;
    for (Name name : code.names) {
      if (relations.contains(name.name()) || nodes.containsKey(name)) {
        topic += name.name().hashCode() * (name.use().name().hashCode() | 1);
      }
    }
    return topic;
  }

  /** Whether some code sets off the same by this graph, an earlier one, and all between them. */
  public boolean agreesOn(Code code, CatalogGraph earlier) {
    if (equals(earlier)) {
      return true;
    }
    return stamps.hasSameGround(earlier.stamps)
        && !mayMissTemporaries(code, earlier)
        && !consequencesOf(code).has(Effect.NAMES_ANY_RELATION)
        && namesReachedBy(code).stream()
            .allMatch(name -> stamps.hasSameCode(name.name(), earlier.stamps));
  }

  /**
   * Whether some code may have run a temporary routine that neither graph has as it was. Only code
   * that makes one or names its schema can, or code that cannot be read.
   */
  public boolean mayMissTemporaries(Code code, CatalogGraph earlier) {
    if (stamps.routineStirs == earlier.stamps.routineStirs) {
      return false;
    }
    return consequencesOf(code).has(Effect.WRITES_ANYTHING)
        || !code.calledIds.isEmpty()
        || namesReachedBy(code).stream().anyMatch(name -> name.name().startsWith("pg_temp"));
  }

  Set<Name> namesReachedBy(Code code) {
    List<Name> starts = new ArrayList<>(List.of(new Name(Use.CALL, ANYWHERE)));
    forEachName(code, starts::add);
    return reachedFrom(starts, _ -> true);
  }

  private Consequences ofAllRelations() {
    Consequences consequences =
        walk(nodes.keySet().stream().filter(CatalogGraph::isOfRelation).toList());
    consequences.written.clear();
    consequences.effects.addAll(OF_UNKNOWN_TARGET);
    return consequences;
  }

  private static boolean isOfRelation(Name name) {
    return name.use() != Use.CALL && name.use() != Use.GIVE && name.use() != Use.DECLARE;
  }

  private void forEachName(Code code, Consumer<Name> action) {
    code.names.forEach(action);
    for (long id : code.calledIds) {
      action.accept(new Name(Use.CALL, routineNames.getOrDefault(id, "")));
    }
  }

  private void addConsequences(Name name, Consequences consequences) {
    if (nodes.containsKey(name)) {
      consequences.add(walked.computeIfAbsent(name, _ -> walk(List.of(name))));
    } else if (name.use() == Use.GIVE) {
      // The routine has been changed since its argument was read.
      addConsequences(new Name(Use.CALL, name.name()), consequences);
    } else {
      addLeaf(name, consequences);
    }
  }

  private Consequences walk(List<Name> starts) {
    Consequences consequences = new Consequences();
    for (Name name : reachedFrom(starts, _ -> true)) {
      addLeaf(name, consequences);
      Code code = nodes.get(name);
      if (code != null) {
        consequences.addOwn(code);
      }
    }
    if (VOUCHED_AGAINST.stream().anyMatch(consequences::has)) {
      dropVouchedEffects(starts, consequences);
    }
    return consequences;
  }

  /** Code that they came from still counts as unread, and so as writing anywhere. */
  private void dropVouchedEffects(List<Name> starts, Consequences consequences) {
    Set<Effect> vouched = new HashSet<>(VOUCHED_AGAINST);
    reachedFrom(starts, name -> !name.name().startsWith(VOUCHED)).stream()
        .map(nodes::get)
        .filter(Objects::nonNull)
        .forEach(code -> vouched.removeAll(code.effects));
    if (consequences.effects.removeAll(vouched)) {
      consequences.effects.add(Effect.RUNS_UNREAD_CODE);
    }
  }

  private Set<Name> reachedFrom(List<Name> starts, Predicate<Name> isFollowed) {
    ArrayDeque<Name> rest = new ArrayDeque<>(starts.stream().filter(isFollowed).toList());
    Set<Name> seen = new HashSet<>(rest);
    while (!rest.isEmpty()) {
      Code code = nodes.get(rest.remove());
      if (code != null) {
        forEachName(
            code,
            next -> {
              if (isFollowed.test(next) && seen.add(next)) {
                rest.add(next);
              }
            });
      }
    }
    return seen;
  }

  private void addLeaf(Name name, Consequences consequences) {
    boolean isKnown = relations.contains(name.name());
    switch (name.use()) {
      case READ -> {
        if (isKnown) {
          consequences.effects.add(Effect.READS_STATE);
        }
      }
      case WRITE -> {
        if (tables.contains(name.name())) {
          consequences.written.add(name.name());
        }
      }
      case INSERT, CHANGE, UPDATE -> {
        // It is temporary, or one of PostgreSQL's own such as pg_settings.
        if (!isKnown || name.name().startsWith("pg_")) {
          consequences.effects.addAll(OF_UNKNOWN_TARGET);
        }
        if (name.name().equals("pg_settings")) {
          consequences.effects.add(Effect.FIRES_RULE);
        }
      }
      case CALL, GIVE ->
          consequences.declared.addAll(declarations.getOrDefault(name.name(), Set.of()));
      case DECLARE, ASSIGN, FIELD -> {}
    }
  }
}
