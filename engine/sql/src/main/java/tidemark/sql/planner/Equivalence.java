package tidemark.sql.planner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.DifferingZones;
import tidemark.core.SqlType;
import tidemark.sql.Shape;
import tidemark.sql.Viewpoint;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.NameLookup;
import tidemark.sql.bind.Vetting;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Origin;
import tidemark.sql.exec.NewerForms;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Refusal;
import tidemark.sql.plan.Served;
import tidemark.sql.plan.Signature;
import tidemark.sql.plan.Viewer;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Parser;
import tidemark.sql.syntax.SettingQueries;

/**
 * Decides whether a plan gives what PostgreSQL would give a viewer. Planning itself refuses what
 * depends on the catalog alone: see {@link NameLookup}, {@code Collating} and {@code Vetting}. This
 * adds the search path, what it may put in the place of built-in functions, and the settings.
 */
public final class Equivalence {
  private static final String BUILT_IN = "pg_catalog";

  /** These change how any statement is read or answered. */
  private static final Map<String, String> REQUIRED =
      Map.of(
          "client_encoding", "UTF8",
          "standard_conforming_strings", "on",
          "transform_null_equals", "off",
          "array_nulls", "on",
          "backslash_quote", "safe_encoding",
          "quote_all_identifiers", "off",
          "restrict_nonsystem_relation_kind", "");

  /** Keywords stand for these, so a statement may use one without writing it. */
  public static final Set<String> IMPLIED_OPERATORS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*");

  private final Catalog catalog;
  private final Definitions definitions;
  private final Viewer viewer;

  Equivalence(Catalog catalog, Viewer viewer) {
    Origin origin = catalog.origin();
    if (origin == null) {
      throw Refusal.because("the site has no catalog yet");
    }
    this.catalog = catalog;
    this.definitions = origin.definitions();
    this.viewer = viewer;
    definitions.zones().follow();
  }

  Served serve(Shape shape, Function<Shape, Plan> plans) {
    REQUIRED.forEach(this::require);
    requireUnalteredBuiltIns(definitions);
    if (shape.sql().contains(NameLookup.UNGUARDED)) {
      throw Refusal.because("it has a zero byte");
    }
    List<String> path = path();
    requireBuiltInRoutines(shape.sql(), path);
    Shape asked = shape.seenFrom(new Viewpoint(path, viewer.role(), shape.viewpoint().spansTime()));
    Compilation compilation = new Compilation(catalog, asked);
    if (!(Plans.compile(asked, compilation) instanceof Query query) || query.locksRows()) {
      throw Refusal.because("it writes or locks rows");
    }
    requireBuiltInRoutinesWithin(compilation.lookup.nestedTexts());
    compilation.lookup.bodies().forEach(body -> requireBuiltInRoutines(body.sql(), body.schemas()));
    if (compilation.usesSession && !onlySetsConfig(shape, compilation)) {
      throw Refusal.because("it asks about the session");
    }
    if (!compilation.usesSession && compilation.chances > 0) {
      throw Refusal.because("it depends on chance");
    }
    compilation.vetting.requireDescribed(query.columns());
    requireSettings(compilation);
    compilation.vetting.lackingIndexes.requireNoneNeeded(compilation);
    NameLookup lookup = compilation.lookup;
    if (compilation.vetting.readsNewerForms() && !compilation.readsNewerForms()) {
      throw Refusal.because(NewerForms.REASON);
    }
    // Only a read of a table proves that the catalog is fresh.
    if (!query.readsTables() && compilation.vetting.types().contains(SqlType.ENUM)) {
      throw Refusal.because("it uses an enum, but no table");
    }
    Shape resolved = Signature.sign(shape.seenFrom(lookup.viewpoint()), query);
    return new Served(
        resolved,
        (Query) plans.apply(resolved),
        compilation.latitude,
        lookup.tableIds(),
        lookup.settings(),
        compilation.vetting.serverTypedParameters(),
        compilation.vetting.hasLooseParameter(),
        readsMonthFirst(),
        compilation.readsNewerForms(),
        definitions.zones());
  }

  /** No value may depend on a setting, since an earlier call may have changed that. */
  private static boolean onlySetsConfig(Shape shape, Compilation compilation) {
    return compilation.chances == SettingQueries.callsIn(Parser.parse(shape).command())
        && compilation.vetting.types().stream().allMatch(Vetting::isFreeOfSettings);
  }

  public static void requireUnalteredBuiltIns(Definitions definitions) {
    Definitions.Routine altered = definitions.routines().get(Definitions.ALTERED_BUILT_INS);
    if (altered != null) {
      throw Refusal.because(
          "a superuser has altered a built-in object, " + String.join("", altered.queries()));
    }
  }

  /** The schemas that PostgreSQL searches after its own. */
  private List<String> path() {
    Role role = definitions.roles().get(viewer.role());
    if (role == null) {
      throw Refusal.because("the site does not know the role " + viewer.role() + " yet");
    }
    List<String> path = new ArrayList<>();
    for (String name : viewer.searchPath().stream().distinct().toList()) {
      Schema schema = definitions.schemas().get(name);
      if (name.equals(BUILT_IN) ? !path.isEmpty() : name.equals("information_schema")) {
        throw Refusal.because("its search path has information_schema, or has pg_catalog late");
      }
      if (schema != null && !name.equals(BUILT_IN) && role.isGranted(schema.users())) {
        path.add(name);
      }
    }
    return List.copyOf(path);
  }

  /** Goes by the statement's words, so that no construct can be overlooked. */
  private void requireBuiltInRoutines(String sql, Collection<String> path) {
    if (definitions.hasOwnCasts()) {
      throw Refusal.because("the database has casts of its own between built-in types");
    }
    Set<String> used = new HashSet<>(IMPLIED_OPERATORS);
    Lexemes words = Lexemes.of(sql);
    used.addAll(words.routineNames());
    used.removeIf(name -> NameLookup.isInlined(name, definitions));
    // The planner sees neither that schema nor the quotes around a name.
    for (int i = 0; i < words.size(); i++) {
      String name = words.at(i).text();
      if (words.at(i).isName()
          && words.at(i + 1).is("(")
          && (name.contains(".")
              || (words.at(i - 2).text().equals(BUILT_IN)
                  && NameLookup.isInlined(name, definitions)))) {
        throw Refusal.because("the site knows of no function " + name);
      }
      if (words.at(i).isName() && words.at(i + 1).is("(")) {
        requireNoType(name, path);
      }
    }
    requireNoOwn(used, Stream.concat(Stream.of(BUILT_IN), path.stream()).toList());
  }

  /**
   * A view or a policy is written with the schema of each routine that is not built in, but for the
   * operators that keywords stand for. Those may be of any schema.
   */
  private void requireBuiltInRoutinesWithin(List<String> texts) {
    for (String sql : Set.copyOf(texts)) {
      Lexemes words = Lexemes.of(sql);
      requireNoOwn(words.routineNames(), List.of(BUILT_IN));
      if (IntStream.range(0, words.size()).anyMatch(i -> hidesOperator(words, i))) {
        requireNoOwn(IMPLIED_OPERATORS, definitions.schemas().keySet());
      }
    }
  }

  /** Of a comparison of rows, PostgreSQL writes only the first column's operator. */
  private static boolean hidesOperator(Lexemes words, int i) {
    return switch (words.at(i).keyword()) {
      case "using", "natural", "nullif", "row" -> true;
      case "distinct" -> words.at(i + 1).is("from");
      case "case" -> !words.at(i + 1).is("when");
      case "in" -> words.at(i - 1).is(")");
      case "any", "all" -> words.at(i - 2).is(")");
      default -> false;
    };
  }

  /** PostgreSQL may read a call as a cast, if a type has the function's name. */
  private void requireNoType(String called, Collection<String> path) {
    for (String name : path) {
      Schema schema = definitions.schemas().get(name);
      if (schema != null && !name.equals(BUILT_IN) && schema.types().contains(called)) {
        throw Refusal.because("it may cast to the database's own " + name + "." + called);
      }
    }
  }

  private void requireNoOwn(Set<String> used, Collection<String> schemas) {
    for (String name : schemas) {
      Schema schema = definitions.schemas().get(name);
      for (String routine : used) {
        if (schema != null && schema.routines().contains(routine)) {
          throw Refusal.because("it may use the database's own " + name + "." + routine);
        }
      }
    }
  }

  private void requireSettings(Compilation compilation) {
    for (SqlType type : compilation.vetting.types()) {
      switch (type.catalogName()) {
        case "date", "timestamp", "timestamptz" -> {
          require("timezone_abbreviations", "Default");
          require("datestyle", viewer.setting("datestyle", "ISO").startsWith("ISO"));
        }
        case "float4", "float8" ->
            require(
                "extra_float_digits", viewer.setting("extra_float_digits", "1").matches("[123]"));
        case "bytea" -> require("bytea_output", "hex");
        // Only that style reads an interval in another way.
        case "interval" ->
            require(
                "intervalstyle",
                !viewer.setting("intervalstyle", "").equalsIgnoreCase("sql_standard"));
        default -> {}
      }
    }
    require("datestyle", readsMonthFirst() || !compilation.vetting.readsDates());
    if (compilation.usesTimeZone || compilation.vetting.types().contains(SqlType.TIMESTAMPTZ)) {
      String zone = viewer.setting("timezone", "");
      if (definitions.zones().isAnyIn(zone)) {
        throw Refusal.because(DifferingZones.REASON + "the time zone " + zone);
      }
    }
    if (compilation.vetting.readsMoney()) {
      require(
          "lc_monetary",
          viewer.setting("lc_monetary", "").matches("POSIX|(C|en_US)(\\.(UTF-8|utf8))?"));
    }
    if (compilation.writesIntervals) {
      require("intervalstyle", "postgres");
    }
    if (compilation.lookup.appliesPolicies()) {
      require("row_security", "on");
    }
  }

  private boolean readsMonthFirst() {
    return viewer.setting("datestyle", "MDY").endsWith("MDY");
  }

  private void require(String setting, String value) {
    require(setting, viewer.setting(setting, value).equalsIgnoreCase(value));
  }

  private void require(String setting, boolean isFollowed) {
    if (!isFollowed) {
      throw Refusal.because("its session has " + setting + " = " + viewer.setting(setting, ""));
    }
  }
}
