package tidemark.sql.footprint;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tidemark.core.SqlException;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.Definitions.Routine;
import tidemark.sql.catalog.Definitions.RowSecurity;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Definitions.View;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets;
import tidemark.sql.plan.Refusal;
import tidemark.sql.plan.Viewer;
import tidemark.sql.planner.Equivalence;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Mentions;
import tidemark.sql.syntax.Mentions.Form;
import tidemark.sql.syntax.Mentions.Name;

/**
 * All that PostgreSQL's answer to a query can depend on, besides its catalog and the session's role
 * and settings. It goes by words, through views, policies and functions, so it needs no plan.
 *
 * @param query its text, without the comments around it
 * @param token the one that a comment hands in, or 0
 * @param tables the ids of their primary indexes
 * @param settings those that it reads by name
 * @param uses of those tables of which only a part may matter
 */
public record Footprint(
    String query, long token, List<Integer> tables, List<String> settings, List<TableUse> uses) {
  /**
   * Among the tables if a change to any relation may matter: the query reads the catalog, or a
   * table that is made in another schema could hide one of its own.
   */
  public static final int NEW_RELATIONS = Integer.MAX_VALUE;

  /** With this bit a table's id stands for its columns, indexes, rights and policies. */
  public static final int DEFINITION = 1 << 30;

  /** Bounds the work on one query. */
  private static final int MAX_CHARS = 1 << 20;

  /** Throws the reason if the answer may depend on anything else. */
  public static Footprint of(String sql, Viewer viewer, Catalog catalog) {
    Origin origin = catalog.origin();
    if (origin == null) {
      throw Refusal.because("the site has no catalog yet");
    }
    if (!origin.definitions().roles().containsKey(viewer.role())) {
      throw Refusal.because("the site does not know the role " + viewer.role() + " yet");
    }
    Equivalence.requireUnalteredBuiltIns(origin.definitions());
    List<String> path = viewer.searchPath();
    if (path.contains("information_schema")) {
      throw Refusal.because("its search path has information_schema");
    }
    if (path.stream()
        .limit(Math.max(0, path.indexOf("pg_catalog")))
        .anyMatch(origin.definitions().schemas()::containsKey)) {
      throw Refusal.because("its search path lets a schema hide PostgreSQL's own types");
    }
    Walk walk = new Walk(catalog, origin.definitions());
    walk.call(Definitions.CASTS, _ -> true);
    Equivalence.IMPLIED_OPERATORS.forEach(name -> walk.call(name, _ -> true));
    Mentions mentions = walk.visit(sql, Form.STATEMENT, path);
    walk.steadiness.require();
    if (walk.readsCatalog || walk.steadiness.namesRelations()) {
      walk.tables.add(NEW_RELATIONS);
    }
    return new Footprint(
        mentions.core,
        mentions.token,
        List.copyOf(walk.tables),
        List.copyOf(walk.settings),
        walk.uses.values().stream().filter(TableUse::isLogged).toList());
  }

  /** Whether an answer may be kept for a parameter of the type that a client has declared. */
  public static boolean allowsParameter(int oid, Catalog catalog) {
    Origin origin = catalog.origin();
    return origin != null && Steadiness.isSteady(oid, origin.definitions());
  }

  private static final class Walk {
    private static final int MAX_DEPTH = 32;

    /** The columns of built-in functions, and of {@code VALUES}. */
    private static final String GIVEN_COLUMNS = "key|value|ordinality|column\\d+";

    final Set<Integer> tables = new TreeSet<>();
    final Set<String> settings = new TreeSet<>();
    final Map<Integer, TableUse> uses = new TreeMap<>();
    final Steadiness steadiness;
    private final Catalog catalog;
    private final Definitions definitions;
    private final Set<String> columns = new HashSet<>();
    private final Set<Name> seenRelations = new HashSet<>();
    private final Set<String> seenRoutines = new HashSet<>();
    private boolean readsCatalog;
    private int chars;
    private int depth;

    Walk(Catalog catalog, Definitions definitions) {
      this.catalog = catalog;
      this.definitions = definitions;
      steadiness = new Steadiness(definitions);
    }

    Mentions visit(String sql, Form form, Collection<String> path) {
      chars += sql.length();
      if (chars > MAX_CHARS || ++depth > MAX_DEPTH) {
        throw Refusal.because("it is too large, with its views and functions");
      }
      Mentions mentions = new Mentions(sql, form);
      // A function may have a search path of its own.
      Predicate<String> isInReach =
          schema ->
              form != Form.STATEMENT
                  || schema.startsWith("pg_")
                  || path.contains(schema)
                  || Lexemes.of(sql).all().stream().anyMatch(word -> word.text().equals(schema));
      if (mentions.fields.stream()
          .map(Name::name)
          .anyMatch(
              name ->
                  SteadyFunctions.mayShowRow(name) || definitions.routines().containsKey(name))) {
        mentions.takeWholeRows();
      }
      settings.addAll(mentions.settings);
      readsCatalog |= mentions.namesObjects;
      Set<TableUse> named = new HashSet<>();
      for (Name name : mentions.names) {
        boolean mustBeFound = mentions.relations.contains(name);
        boolean isWatched = WatchedCatalog.hasRelation(name);
        readsCatalog |= isWatched;
        if (mustBeFound && !isWatched && isPostgresOwn(name)) {
          throw unwatched(name);
        }
        if (!read(name, path, named) && mustBeFound && !isWatched) {
          throw Refusal.because("the site knows of no " + name.name());
        }
      }
      for (TableUse use : named) {
        if (depth == 1 && form == Form.STATEMENT) {
          use.addQuery(mentions, !Targets.mayCompareOtherwise(definitions));
        } else {
          use.addStoredText(mentions);
        }
      }
      requireWatched(mentions);
      // Only where a query names it is a session with a temporary schema sent home.
      if ((depth > 1 || form != Form.STATEMENT) && mentions.calls.contains("current_schemas")) {
        throw unsteady("current_schemas");
      }
      mentions.possibleCalls.forEach(name -> call(name, isInReach));
      for (String name : mentions.calls) {
        boolean isWatched = WatchedCatalog.hasFunction(name);
        readsCatalog |= isWatched;
        if (!call(name, isInReach) && !isWatched && !SteadyFunctions.NAMES.contains(name)) {
          throw unsteady(name);
        }
      }
      for (Name field : mentions.fields) {
        if (!call(field.name(), isInReach) && !callsNothingUnsteady(field, mentions)) {
          throw Refusal.because(
              "sites cannot tell whether " + field.name() + " is a column or a call");
        }
      }
      requireUnhidden(mentions, path);
      // A view or a policy holds on to what it names.
      if (mentions.namesCollation && (depth == 1 || form != Form.STATEMENT)) {
        throw Refusal.because("it names a collation, and sites do not know which ones exist");
      }
      steadiness.addText(mentions, form);
      depth--;
      return mentions;
    }

    private static boolean isPostgresOwn(Name name) {
      return name.name().startsWith("pg_") || name.qualifier().equals("information_schema");
    }

    /** An alias that is a keyword can make a relation's name seem to stand outside {@code FROM}. */
    private void requireWatched(Mentions mentions) {
      for (Name name : mentions.names) {
        if (isPostgresOwn(name)
            && mentions.mayBeRelation(name)
            && !WatchedCatalog.hasRelation(name)
            && !columns.contains(name.name())
            && !definitions.plainTypes().containsValue(name.name())) {
          throw unwatched(name);
        }
        // Home sees no grant on a composite type.
        if (name.name().equals("pg_type") && mentions.mayName("typacl")) {
          throw unwatched(new Name("", "typacl"));
        }
      }
    }

    private static SqlException unwatched(Name name) {
      return Refusal.because("sites do not hear of changes to PostgreSQL's " + name.name());
    }

    /** For a field whose name is that of no routine of the users'. */
    private boolean callsNothingUnsteady(Name field, Mentions mentions) {
      String name = field.name();
      if (definitions.schemas().containsKey(field.qualifier())
          && !mentions.isInFrom(field.qualifier())) {
        return true;
      }
      if (SteadyFunctions.mayBeOtherOfARow(name)
          || (SteadyFunctions.mayBeOtherOfOneArgument(name) && mentions.mayBeOfValue(field))) {
        return false;
      }
      return columns.contains(name)
          || mentions.mayDefine(field)
          || name.matches(GIVEN_COLUMNS)
          || (readsCatalog && WatchedCatalog.mayHaveColumn(name))
          || SteadyFunctions.NAMES.contains(name);
    }

    /** Takes in every relation that a name may stand for, and gives whether there is any. */
    private boolean read(Name name, Collection<String> path, Set<TableUse> named) {
      boolean isFound = false;
      for (String schemaName : name.qualifier().isEmpty() ? path : List.of(name.qualifier())) {
        Schema schema = definitions.schemas().get(schemaName);
        Entry entry = schema == null ? null : schema.relations().get(name.name());
        if (entry != null && seenRelations.add(new Name(schemaName, name.name()))) {
          read(name.name(), entry);
        }
        if (entry != null && name.qualifier().isEmpty() && canBeHidden(schemaName, path)) {
          tables.add(NEW_RELATIONS);
        }
        if (entry instanceof Mirrored mirrored) {
          named.add(useOf(name.name(), mirrored));
        }
        isFound |= entry != null;
      }
      return isFound;
    }

    /** Nothing tells a site of a type that is made and dropped within one seal. */
    private void requireUnhidden(Mentions mentions, Collection<String> path) {
      for (String schemaName : path) {
        Schema schema = definitions.schemas().get(schemaName);
        if (schema != null
            && !schemaName.matches("pg_catalog|information_schema")
            && canBeHidden(schemaName, path)
            && schema.types().stream().anyMatch(mentions::looksUpType)) {
          throw Refusal.because(
              "it names a type that another schema in its search path could hide");
        }
      }
    }

    /** Within a function, the order of the schemas is not known. */
    private boolean canBeHidden(String schema, Collection<String> path) {
      return path.stream()
          .filter(each -> !each.equals("pg_catalog") && !each.equals("information_schema"))
          .filter(definitions.schemas()::containsKey)
          .limit(depth == 1 ? 1 : 2)
          .anyMatch(each -> !each.equals(schema));
    }

    private void read(String name, Entry entry) {
      switch (entry) {
        case PassedThrough other when other.equals(PassedThrough.INDEX) -> {}
        case PassedThrough(String reason) ->
            throw Refusal.because(name + " is not in the sites, as " + reason);
        case View view -> {
          addColumns(view.names(), view.columns());
          visit(view.sql(), Form.STATEMENT, List.of());
        }
        case Mirrored mirrored -> {
          Table table = catalog.requireTable(mirrored.name());
          tables.add(table.primaryKey().id());
          addColumns(table.columns().stream().map(Column::name).toList(), mirrored.columns());
          RowSecurity security = mirrored.security();
          if (security != null) {
            TableUse use = useOf(name, mirrored);
            for (Definitions.Policy policy : security.policies()) {
              use.addOwnPolicy(visit("SELECT " + policy.condition(), Form.STATEMENT, List.of()));
            }
          }
        }
      }
    }

    private TableUse useOf(String name, Mirrored mirrored) {
      Table table = catalog.requireTable(mirrored.name());
      return uses.computeIfAbsent(
          table.primaryKey().id(), _ -> new TableUse(name, table, mirrored.columns()));
    }

    private void addColumns(List<String> names, List<ColumnSource> sources) {
      columns.addAll(names);
      for (int i = 0; i < sources.size(); i++) {
        steadiness.addColumn(names.get(i), sources.get(i));
      }
    }

    /**
     * Takes in the users' routines of a name, and gives whether there is any. They are opaque if
     * they share it with a built-in function that is not steady.
     */
    boolean call(String name, Predicate<String> isSchemaInReach) {
      Routine routine = definitions.routines().get(name);
      if (routine != null && routine.opaqueIn().stream().anyMatch(isSchemaInReach)) {
        throw unsteady(name);
      }
      if (routine != null && seenRoutines.add(name)) {
        List<String> anywhere = new ArrayList<>(definitions.schemas().keySet());
        try {
          routine.queries().forEach(body -> visit(body, Form.QUERIES, anywhere));
          routine.programs().forEach(body -> visit(body, Form.PROGRAM, anywhere));
        } catch (SqlException reason) {
          throw Refusal.because("in its function " + name + ", " + reason.getMessage());
        }
      }
      return routine != null;
    }

    private static SqlException unsteady(String routine) {
      return Refusal.because(
          routine.equals(Definitions.CASTS)
              ? "the database has a cast or a domain that may give another value each time"
              : "it calls " + routine + ", which may give another value each time");
    }
  }
}
