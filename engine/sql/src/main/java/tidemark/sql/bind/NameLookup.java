package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Errors;
import tidemark.sql.Names;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.Viewpoint;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.Definitions.Policy;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Definitions.RowSecurity;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Definitions.View;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Command.NamedTable;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.StatementScanner;

/**
 * Finds the relations and types that one statement names. In a mirror it follows PostgreSQL's
 * search path, checks grants, and puts a query in the place of a view or of a table with policies.
 */
public final class NameLookup {
  /** Marks a table within the query that applies its policies. No client's text can have it. */
  public static final String UNGUARDED = "\0";

  private static final int MAX_NESTED_VIEWS = 16;

  private final Compilation compilation;
  private final Shape shape;
  private final Viewpoint viewpoint;
  private final @Nullable Definitions definitions;
  private final Set<String> foundIn = new HashSet<>();
  private final Map<String, String> schemasOfTables = new HashMap<>();
  private final List<Mirrored> unguarded = new ArrayList<>();
  private final List<String> settings = new ArrayList<>();
  private final Map<String, Mirrored> tables = new HashMap<>();
  private final List<String> nestedTexts = new ArrayList<>();
  private boolean usesRole;

  /** The owner of the view that is being bound, or empty for the viewer. */
  private String reader = "";

  /** How many views and policies lie around what is being bound. */
  private int depth;

  NameLookup(Compilation compilation, Shape shape) {
    this.compilation = compilation;
    this.shape = shape;
    this.viewpoint = shape.viewpoint();
    Origin origin = compilation.catalog.origin();
    definitions = origin == null ? null : origin.definitions();
  }

  /** The least of the viewpoint under which all that has been looked up is found again. */
  public Viewpoint viewpoint() {
    List<String> schemas = viewpoint.schemas().stream().filter(foundIn::contains).toList();
    Viewpoint least = new Viewpoint(schemas, usesRole ? viewpoint.role() : "");
    return least.equals(Viewpoint.PUBLIC) ? Viewpoint.PUBLIC : least;
  }

  public List<String> settings() {
    return settings;
  }

  /** The SQL of the views and policies that it has put in. */
  public List<String> nestedTexts() {
    return nestedTexts;
  }

  public List<Integer> tableIds() {
    return tables.keySet().stream()
        .map(name -> compilation.catalog.requireTable(name).primaryKey().id())
        .toList();
  }

  /** Whether what is being bound is part of a view or a policy. */
  boolean isNested() {
    return depth > 0;
  }

  public boolean appliesPolicies() {
    return !unguarded.isEmpty();
  }

  /** Whether PostgreSQL too lets the table's first index stand for the row in {@code GROUP BY}. */
  boolean hasPrimaryKey(Table table) {
    Mirrored mirrored = mirrored(table);
    return mirrored == null || mirrored.hasPrimaryKey();
  }

  /** Null in the built-in store. */
  public @Nullable Mirrored mirrored(Table table) {
    return tables.get(table.name());
  }

  /** Takes each schema and table that stood before a column's name, once all is looked up. */
  public void requireSchemas(Set<List<String>> qualifiers) {
    for (List<String> qualifier : qualifiers) {
      String actual = definitions == null ? "public" : schemasOfTables.get(qualifier.getLast());
      if (!qualifier.getFirst().equals(actual)) {
        throw Errors.unsupported(
            "a schema other than the table's (" + String.join(".", qualifier) + ")");
      }
    }
  }

  Relation relation(NamedTable named, String alias, Function<String, Relation> derive) {
    String name = named.name();
    if (definitions == null) {
      return compilation.relation(ownTable(named), alias);
    }
    if (UNGUARDED.equals(named.schema())) {
      return table(unguarded.get(Integer.parseInt(name)), alias);
    }
    if (named.schema() == null && name.startsWith("pg_")) {
      throw Refusal.because("it reads PostgreSQL's catalog");
    }
    String schema = find(named.schema(), name, each -> each.relations().containsKey(name));
    if (depth == 0) {
      schemasOfTables.merge(name, schema, (one, other) -> one.equals(other) ? one : "");
    }
    Entry entry = Objects.requireNonNull(schema(schema).relations().get(name));
    return switch (entry) {
      case PassedThrough(String reason) ->
          throw Errors.of("42P01", "%s.%s is not in the sites, as %s", schema, name, reason);
      case View view -> {
        requireGrant(view.readers(), name);
        yield described(nested(view.runsAs(), view.sql(), derive), view);
      }
      case Mirrored table -> {
        requireGrant(table.readers(), name);
        String guard = guard(table, name);
        yield guard == null ? table(table, alias) : nested(reader, guard, derive);
      }
    };
  }

  /** Null in the built-in store, which has no enums. */
  @Nullable ServerType enumType(@Nullable String written, String name) {
    if (definitions == null || (written == null && schema("pg_catalog").types().contains(name))) {
      return null;
    }
    Predicate<Schema> has =
        each -> each.types().contains(name) || each.relations().containsKey(name);
    return schema(find(written, name, has)).enums().get(name);
  }

  /** What a function gives that is the same throughout a statement and known in a site, or null. */
  @Nullable Expr sessionValue(String function, List<Node> arguments) {
    if (depth > 0 && arguments.isEmpty() && function.matches("current_user|current_role|user")) {
      usesRole = true;
      return new Expr.Constant(viewpoint.role(), SqlType.NAME);
    }
    if (depth == 0
        || !function.equals("current_setting")
        || arguments.isEmpty()
        || !(arguments.getFirst() instanceof Node.Cast(Node.Literal(String written), _))
        || !written.contains(".")
        || (arguments.size() > 1 && !(arguments.getLast() instanceof Node.Literal(Boolean _)))) {
      return null;
    }
    String name = Comparisons.lower(written);
    if (!settings.contains(name)) {
      settings.add(name);
    }
    StatementScanner scanner = new StatementScanner(shape.sql());
    scanner.next();
    int given = Math.max(shape.parameterTypes().size(), scanner.highestParameter());
    return compilation.coercion.resolved(compilation.parameter(given + settings.indexOf(name)));
  }

  private Table ownTable(NamedTable named) {
    String name = named.name();
    if (named.schema() != null && !named.schema().equals("public")) {
      throw Errors.unsupported("a schema other than public (" + named.schema() + "." + name + ")");
    }
    if (name.startsWith("pg_") && compilation.catalog.table(name) == null) {
      throw Errors.unsupported("the system table " + name + " in this statement");
    }
    return compilation.catalog.requireTable(name);
  }

  /** The schema that has a name. Those in a view or a policy were found when it was made. */
  private String find(@Nullable String written, String name, Predicate<Schema> has) {
    if (written != null && (written.startsWith("pg_") || written.equals("information_schema"))) {
      throw Refusal.because("it uses PostgreSQL's " + written + "." + name);
    }
    List<String> searched =
        written != null ? List.of(written) : depth == 0 ? viewpoint.schemas() : List.of();
    for (String candidate : searched) {
      if (has.test(schema(candidate))) {
        if (written == null) {
          foundIn.add(candidate);
        } else if (depth == 0) {
          requireGrant(schema(candidate).users(), "the schema " + candidate);
        }
        return candidate;
      }
    }
    throw new SqlException("42P01", "the site knows of no " + name);
  }

  private Schema schema(String name) {
    Schema schema = Objects.requireNonNull(definitions).schemas().get(name);
    return schema != null ? schema : new Schema(Set.of(), Map.of(), Set.of(), Set.of(), Map.of());
  }

  /** Null if the plan is for any viewer, whose grants {@code Proof} has checked. */
  private @Nullable Role readingRole() {
    String name = reader.isEmpty() ? viewpoint.role() : reader;
    Role role = Objects.requireNonNull(definitions).roles().get(name);
    if (role == null && !name.isEmpty()) {
      throw Refusal.because("the site does not know the role " + name);
    }
    return role;
  }

  private void requireGrant(Set<Long> grantees, String object) {
    Role role = readingRole();
    if (role != null && !role.isGranted(grantees)) {
      throw Refusal.because("its role has no grant on the whole of " + object);
    }
  }

  /** The query for the rows that policies show, or null if none apply. */
  private @Nullable String guard(Mirrored table, String name) {
    RowSecurity security = table.security();
    if (security == null) {
      return null;
    }
    usesRole |= reader.isEmpty();
    Role role = readingRole();
    if (role == null) {
      throw Refusal.because(name + " has row-level security");
    }
    if (role.bypassesPolicies() || role.isAmong(security.exempt())) {
      return null;
    }
    StringJoiner any = new StringJoiner(" OR ", "(", ")").setEmptyValue("false");
    StringBuilder all = new StringBuilder();
    for (Policy policy : security.policies()) {
      if (role.isAmong(policy.roles()) && policy.isPermissive()) {
        any.add("(" + policy.condition() + ")");
      } else if (role.isAmong(policy.roles())) {
        all.append(" AND (").append(policy.condition()).append(')');
      }
    }
    unguarded.add(table);
    return "SELECT * FROM \"%s\".\"%d\" %s WHERE %s%s"
        .formatted(UNGUARDED, unguarded.size() - 1, Names.quote(name), any, all);
  }

  private Relation nested(String role, String sql, Function<String, Relation> derive) {
    if (++depth > MAX_NESTED_VIEWS) {
      throw Refusal.because("its views or policies are nested too deeply");
    }
    String outer = reader;
    reader = role;
    nestedTexts.add(sql);
    Relation relation = derive.apply(sql);
    reader = outer;
    depth--;
    return relation;
  }

  /** A column that the mirror has added to tell rows apart comes last, and has no name here. */
  private Relation table(Mirrored mirrored, String alias) {
    Table table = compilation.catalog.requireTable(mirrored.name());
    tables.put(table.name(), mirrored);
    Relation plain = compilation.relation(table, alias);
    List<ResultColumn> columns = new ArrayList<>(plain.columns());
    for (int i = 0; i < mirrored.columns().size(); i++) {
      columns.set(i, columns.get(i).from(mirrored.columns().get(i)));
    }
    return new Relation(alias, plain.firstSlot(), columns, table);
  }

  private Relation described(Relation query, View view) {
    List<ResultColumn> columns = new ArrayList<>();
    for (ResultColumn column : query.columns().subList(0, view.columns().size())) {
      ColumnSource source = view.columns().get(columns.size());
      if (column.oid() != source.type().oid()
          || compilation.vetting.mayMistakeModifier(column, source)) {
        throw Refusal.because("sites cannot compute the view's column " + column.name());
      }
      columns.add(column.named(view.names().get(columns.size())).from(source));
    }
    columns.add(query.columns().getLast());
    return new Relation(query.alias(), query.firstSlot(), columns, null);
  }
}
