package tidemark.pgclient.effects;

import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.pgclient.effects.Code.Name;
import tidemark.pgclient.effects.Code.Use;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Mentions;

/**
 * Which queries a physical standby answers as its primary would, by one state of the catalog. All
 * the code that such a query can reach leaves no state, and reads nothing that the WAL does not
 * carry. A {@link PortabilityReader} fills it, and then one thread uses it.
 */
public final class Portability {
  /** A call that does not plainly name a custom setting. PostgreSQL reads it as Java does. */
  static final String READS_SERVERS_SETTING = "current_setting(?!\\s*\\(\\s*'\\w+\\.)";

  /** It shows a temporary schema, for which a site looks out only if the query itself names it. */
  private static final Name LISTS_SCHEMAS = new Name(Use.CALL, "current_schemas");

  private static final Pattern SERVERS_SETTING =
      Pattern.compile(READS_SERVERS_SETTING, Pattern.CASE_INSENSITIVE);

  private static final String ANYWHERE = "an operator, a cast or a domain";

  private static final String SEARCHES_UNPROVED =
      " may search by a dictionary whose file cannot be compared with the primary's";

  private static final Set<Effect> HARMLESS =
      Set.of(
          Effect.RUNS_ROUTINES,
          Effect.READS_STATE,
          Effect.FOLDS_STATE,
          Effect.NEEDS_OWN_TRANSACTION,
          Effect.TIMES_STATEMENT,
          Effect.USES_RARE_OPERATOR,
          Effect.FIXES_TYPES,
          Effect.FIXES_TYPES_BY_PATH);

  /** Something that a portable query may do. */
  public enum Trait {
    /** It reads a table or a view of the user's. */
    READS_RELATIONS,
    /** It may leave the plans of users' routines on its connection. */
    RUNS_ROUTINES,
    /** It is portable only if its session's default configuration of text search is proved. */
    MAY_SEARCH_BY_DEFAULT,
    READS_CLOCK,
    DRAWS_RANDOM_NUMBERS
  }

  /**
   * What a portable query depends on.
   *
   * @param tables their bare names, and those of all by which their rows can be written
   * @param settings the custom ones that it reads by name
   */
  public record Needs(Set<String> tables, Set<String> settings, Set<Trait> traits) {
    public boolean has(Trait trait) {
      return traits.contains(trait);
    }

    public Needs with(Trait trait) {
      Set<Trait> more = EnumSet.of(trait);
      more.addAll(traits);
      return new Needs(tables, settings, more);
    }
  }

  /** The uses of names that may give what only one server has, or its time. */
  final Set<Name> particular = new HashSet<>(Set.of(LISTS_SCHEMAS));

  final Set<Name> ofClock = new HashSet<>();

  /** Those whose code has {@link Searches}. */
  final Set<Name> searching = new HashSet<>();

  /** By symbol, what the operators run that no query reaches without spelling them. */
  final Map<String, Code> spelledOperators = new HashMap<>();

  /** What each routine's source may run by those. */
  final Map<Name, Code> operatorsIn = new HashMap<>();

  /** With partitions. */
  final Set<String> tables = new HashSet<>();

  /**
   * By table, those under whose names its rows can be written. A write to a partition is known by
   * its root's, so only inheritance leads down to children.
   */
  final Map<String, Set<String>> relatives = new HashMap<>();

  /** The names that only materialized views have, whose queries do not run as they are read. */
  final Set<String> materialized = new HashSet<>();

  /** What any query may run by an operator, a cast or a domain's check. */
  final Code unnamed = new Code();

  CatalogGraph graph = new CatalogGraph();
  Set<String> routines = Set.of();

  /** The ids of the user's relations that it has judged. */
  final Set<String> relationIds = new HashSet<>();

  final TextDates textDates;
  final Searches searches;
  final TopologyCasts topology;

  /** Whether a domain's check or a cast that no query need name may read the clock. */
  boolean readsClockAnywhere;

  boolean searchesAnywhere;

  Portability(TextDates textDates, Searches searches, TopologyCasts topology) {
    this.topology = topology;
    this.searches = searches;
    this.textDates = textDates;
  }

  public boolean knowsRelation(String id) {
    return relationIds.contains(id);
  }

  /** Throws the reason if code that any query may reach leaves none portable. */
  public void requireOfUse() {
    Needs least;
    try {
      least = of("SELECT");
    } catch (SqlException reason) {
      throw new SqlException(
          reason.state(),
          "any query may reach %s, and %s".formatted(ANYWHERE, reason.getMessage()));
    }
    if (least.has(Trait.READS_CLOCK)) {
      refuse("any query may reach %s that reads the clock".formatted(ANYWHERE));
    }
  }

  /** Throws unless a configuration of text search is sure to be the primary's. */
  public void requireProved(String configuration) {
    if (!searches.isProved(configuration)) {
      refuse("it" + SEARCHES_UNPROVED);
    }
  }

  /** What a text may run by the operators that it has to spell. */
  Code operatorsSpelledIn(String sql) {
    Code all = new Code();
    spelledOperators.forEach(
        (symbol, code) -> {
          if (sql.contains(symbol)) {
            all.add(code);
          }
        });
    return all;
  }

  /** For the text of one query. Throws the reason unless it is portable. */
  public Needs of(String sql) {
    Lexemes words = Lexemes.of(sql, _ -> refuse("a part of it cannot be read"));
    if (SERVERS_SETTING.matcher(sql).find()) {
      refuse("it may read one of the server's own settings");
    }
    if (topology.isTypeSpelledIn(sql)) {
      refuse("it may read a topology's tables by a cast");
    }
    Code code = TextScan.ofStatements(sql);
    dropColumns(code, words);
    code.add(operatorsSpelledIn(sql));
    if (code.names.remove(LISTS_SCHEMAS)) {
      code.add(graph.node(Use.CALL, LISTS_SCHEMAS.name()));
    }
    if (searchesAnywhere || !searches.nameOnlyProved(words)) {
      refuse("it" + SEARCHES_UNPROVED);
    }
    Walk walk = new Walk();
    walk.addIf(searches.mayUseDefault(words), Trait.MAY_SEARCH_BY_DEFAULT);
    walk.addIf(
        words.all().stream()
            .anyMatch(word -> word.isString() && Mentions.CLOCK_WORD.matcher(word.text()).find()),
        Trait.READS_CLOCK);
    walk.takeAll(code, "it");
    walk.addIf(
        readsClockAnywhere || textDates.areInText(sql, Mentions.Form.STATEMENT), Trait.READS_CLOCK);
    walk.addIf(walk.effects.contains(Effect.RUNS_ROUTINES), Trait.RUNS_ROUTINES);
    walk.takeAll(unnamed, ANYWHERE);
    walk.addIf(walk.effects.contains(Effect.FOLDS_STATE), Trait.RUNS_ROUTINES);
    return new Needs(Set.copyOf(walk.read), Set.copyOf(walk.settings), walk.traits);
  }

  /** These are common names of columns, which a scan also takes for a command or a call. */
  private void dropColumns(Code code, Lexemes words) {
    if (!graph.relations.contains("show")) {
      code.names.remove(new Name(Use.READ, "show"));
    }
    Set<String> columns = new HashSet<>(List.of("age", "version"));
    for (int at = 0; at < words.size(); at++) {
      if (words.at(at + 1).is("(") || words.at(at - 2).is(")")) {
        columns.remove(words.at(at).text());
      }
    }
    Set<Name> ofRows = graph.node(Use.READ, CatalogGraph.FIELDS).names;
    columns.stream()
        .map(column -> new Name(Use.CALL, column))
        .filter(call -> !ofRows.contains(call))
        .forEach(code.names::remove);
  }

  private static void refuse(String reason) {
    throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, reason);
  }

  private final class Walk {
    final Set<String> read = new HashSet<>();
    final Set<String> settings = new HashSet<>();
    final Set<Trait> traits = EnumSet.noneOf(Trait.class);
    final Set<Effect> effects = EnumSet.noneOf(Effect.class);

    private final Set<Name> seen = new HashSet<>();
    private final ArrayDeque<Name> rest = new ArrayDeque<>();

    void addIf(boolean condition, Trait trait) {
      if (condition) {
        traits.add(trait);
      }
    }

    void takeAll(Code start, String subject) {
      take(start, subject);
      for (Name name; (name = rest.poll()) != null; ) {
        boolean isCall = name.use() == Use.CALL;
        if (particular.contains(name)) {
          refuse("%s uses %s, which may differ between servers".formatted(subject, name.name()));
        }
        if (searching.contains(name)) {
          refuse(name.name() + SEARCHES_UNPROVED);
        }
        Code operators = operatorsIn.get(name);
        if (operators != null) {
          take(operators, name.name());
        }
        addIf(ofClock.contains(name), Trait.READS_CLOCK);
        addIf(
            isCall && PortableBuiltIns.CHANCE_FUNCTIONS.contains(name.name()),
            Trait.DRAWS_RANDOM_NUMBERS);
        addIf(!isCall && graph.relations.contains(name.name()), Trait.READS_RELATIONS);
        if (!isCall && tables.contains(name.name())) {
          addWithRelatives(name.name());
        }
        if (isCall
            ? routines.contains(name.name())
            : graph.relations.contains(name.name()) && !materialized.contains(name.name())) {
          take(graph.node(name.use(), name.name()), name.name());
        }
      }
    }

    private void addWithRelatives(String table) {
      ArrayDeque<String> unread = new ArrayDeque<>(List.of(table));
      for (String next; (next = unread.poll()) != null; ) {
        if (read.add(next)) {
          unread.addAll(relatives.getOrDefault(next, Set.of()));
        }
      }
    }

    private void take(Code code, String owner) {
      List<Name> used =
          code.names.stream()
              .filter(name -> name.use() != Use.DECLARE && name.use() != Use.FIELD)
              .toList();
      if (!HARMLESS.containsAll(code.effects)
          || !code.settings.isEmpty()
          || !code.nameParameters.isEmpty()
          || used.stream().anyMatch(name -> name.use() != Use.READ && name.use() != Use.CALL)) {
        refuse(owner + " may do more than read");
      }
      settings.addAll(code.readSettings);
      effects.addAll(code.effects);
      used.forEach(this::follow);
      for (long id : code.calledIds) {
        // The graph leaves out only the built-in functions that are immutable.
        follow(new Name(Use.CALL, graph.routineNames.getOrDefault(id, "")));
      }
    }

    private void follow(Name name) {
      if (seen.add(name)) {
        rest.add(name);
      }
    }
  }
}
