package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
import tidemark.sql.catalog.DeclaredType;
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
import tidemark.sql.catalog.UserFunction;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.function.Library;
import tidemark.sql.plan.Refusal;
import tidemark.sql.plan.Served;
import tidemark.sql.syntax.Command.NamedTable;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.StatementScanner;

/**
 * Finds the relations and types that one statement names. In a mirror it follows PostgreSQL's
 * search path, checks grants, and puts a query in the place of a view or of a table with policies.
 */
public final class NameLookup {
  /** Marks a table within the query that applies its policies. No client's text can have it. */
  public static final String UNGUARDED = "\0";

  /** The body of a function, and the schemas in which PostgreSQL may look for its routines. */
  public record Body(String sql, Collection<String> schemas) {}

  private final Compilation compilation;
  private final Shape shape;
  private final Viewpoint viewpoint;
  private final @Nullable Definitions definitions;
  private final Set<String> foundIn = new HashSet<>();
  private final Map<String, String> schemasOfTables = new HashMap<>();
  private final List<Mirrored> unguarded = new ArrayList<>();
  private final List<Served.Setting> settings = new ArrayList<>();
  private final Map<String, Mirrored> tables = new HashMap<>();
  private final List<String> nestedTexts = new ArrayList<>();
  private final Set<Body> bodies = new HashSet<>();
  private boolean usesRole;
  private Frame frame = Frame.STATEMENT;

  /** The SQL that is being bound. */
  private String text;

  /** How often it has taken the role or a setting. */
  int sessionValues;

  NameLookup(Compilation compilation, Shape shape) {
    this.compilation = compilation;
    this.shape = shape;
    text = shape.sql();
    this.viewpoint = shape.viewpoint();
    Origin origin = compilation.catalog.origin();
    definitions = origin == null ? null : origin.definitions();
  }

  /** The least of the viewpoint under which all that has been looked up is found again. */
  public Viewpoint viewpoint() {
    List<String> schemas = viewpoint.schemas().stream().filter(foundIn::contains).toList();
    Viewpoint least =
        new Viewpoint(schemas, usesRole ? viewpoint.role() : "", viewpoint.spansTime());
    return least.equals(Viewpoint.PUBLIC) ? Viewpoint.PUBLIC : least;
  }

  public List<Served.Setting> settings() {
    return settings;
  }

  /** The SQL of the views and policies that it has put in. */
  public List<String> nestedTexts() {
    return nestedTexts;
  }

  /** Those that it has put in, but for the ones that are written as views are. */
  public Set<Body> bodies() {
    return bodies;
  }

  public List<Integer> tableIds() {
    return tables.keySet().stream()
        .map(name -> compilation.catalog.requireTable(name).primaryKey().id())
        .toList();
  }

  /** Whether what is being bound is part of a view or a policy. */
  boolean isNested() {
    return frame.depth() > 0;
  }

  boolean isInGuard() {
    return isNested() && text.contains(UNGUARDED);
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
    String schema = find(named.schema(), name, each -> schema(each).relations().containsKey(name));
    if (!isNested()) {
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
        VirtualColumns virtual =
            new VirtualColumns(compilation.catalog.requireTable(table.name()), table.columns());
        if (virtual.mayBeReadIn(text, alias)) {
          View whole = virtual.over(guard == null ? unguarded(table) : "(" + guard + ")");
          yield described(nested(frame.reader(), whole.sql(), derive), whole);
        }
        yield guard == null ? table(table, alias) : nested(frame.reader(), guard, derive);
      }
    };
  }

  /** Null unless it is an enum or citext, which the built-in store lacks. */
  @Nullable ServerType namedType(@Nullable String written, String name) {
    if (definitions == null || (written == null && schema("pg_catalog").types().contains(name))) {
      return null;
    }
    Predicate<String> has =
        each -> schema(each).types().contains(name) || schema(each).relations().containsKey(name);
    return schema(find(written, name, has)).enums().get(name);
  }

  /** Whether an operator, perhaps written with a schema, leads to those of a {@link #namedType}. */
  boolean findsOperatorsOf(ServerType type, @Nullable String written, String operator) {
    String found = search(written, each -> type.equals(schema(each).enums().get(type.name())));
    return found != null
        && !schema(found).routines().contains(operator)
        && (written != null || !asksForBuiltInOperator());
  }

  /** The parser drops the schema of {@code OPERATOR(pg_catalog.=)}. */
  private boolean asksForBuiltInOperator() {
    Lexemes words = Lexemes.of(text);
    return words.has("operator") && words.has("pg_catalog");
  }

  /** Whether no function of the users' that has this name can take a value of the type. */
  boolean isOnlyBuiltIn(String function, ServerType type) {
    Definitions all = Objects.requireNonNull(definitions);
    return !all.routines().containsKey(function)
        && all.plainTypes().containsKey(Integer.toUnsignedLong(type.oid()));
  }

  /** What a function gives that is the same throughout a statement and known in a site, or null. */
  @Nullable Expr sessionValue(String function, List<Node> arguments) {
    if (definitions == null || !compilation.readsTables) {
      return null;
    }
    if (arguments.isEmpty() && function.matches("current_user|current_role|user")) {
      sessionValues++;
      usesRole |= frame.user().isEmpty();
      return new Expr.Constant(
          frame.user().isEmpty() ? viewpoint.role() : frame.user(), SqlType.NAME);
    }
    boolean isPlainCall =
        arguments.size() == 1
            || (arguments.size() == 2 && arguments.getLast() instanceof Node.Literal(Boolean _));
    String name =
        function.equals("current_setting") && isPlainCall
            ? settingNamedBy(arguments.getFirst())
            : null;
    if (name == null) {
      return null;
    }
    sessionValues++;
    Served.Setting setting =
        new Served.Setting(name, arguments.getLast().equals(new Node.Literal(true)));
    if (!settings.contains(setting)) {
      settings.add(setting);
    }
    StatementScanner scanner = new StatementScanner(shape.sql());
    scanner.next();
    int given = Math.max(shape.parameterTypes().size(), scanner.highestParameter());
    return compilation.coercion.resolved(compilation.parameter(given + settings.indexOf(setting)));
  }

  /** Null unless it plainly names a custom one that is not Tidemark's. */
  private static @Nullable String settingNamedBy(Node argument) {
    return switch (argument) {
      case Node.Cast(Node operand, DeclaredType type) when type.type() == SqlType.TEXT ->
          settingNamedBy(operand);
      case Node.Literal(String name) when name.matches("(?is)(?!tidemark\\.).*\\..*") ->
          Comparisons.lower(name);
      default -> null;
    };
  }

  /**
   * Null unless the call can only be to a function of the users'. Throws unless sites may run it.
   */
  @Nullable UserFunction function(Node.FunctionCall call) {
    if (definitions == null || !isInlined(call)) {
      return null;
    }
    int dot = call.name().indexOf('.');
    String name = call.name().substring(dot + 1);
    String written = dot < 0 ? null : call.name().substring(0, dot);
    Collection<String> inReach = written == null ? schemasInReach() : List.of(written);
    List<UserFunction> rivals =
        definitions.functionsNamed(name).stream()
            .filter(each -> inReach.contains(each.schema()) || each.schema().equals("pg_catalog"))
            .filter(
                each ->
                    each.query().isEmpty()
                        || each.parameterTypes().size() == call.arguments().size())
            .toList();
    if (!compilation.readsTables
        || call.distinct()
        || rivals.stream().anyMatch(each -> each.query().isEmpty())
        || rivals.stream().map(UserFunction::parameterTypes).distinct().count() > 1) {
      throw Refusal.because("sites cannot run this call of the database's own " + name);
    }
    Map<String, UserFunction> bySchema =
        rivals.stream().collect(Collectors.toMap(UserFunction::schema, each -> each));
    UserFunction function =
        Objects.requireNonNull(bySchema.get(find(written, name, bySchema::containsKey)));
    Role caller = role(frame.user());
    if (caller != null && !caller.isAmong(function.callers())) {
      throw Refusal.because("its role has no grant on the function " + name);
    }
    return function;
  }

  boolean isInlined(Node.FunctionCall call) {
    return definitions != null
        && isInlined(call.name().substring(call.name().indexOf('.') + 1), definitions);
  }

  /** Whether a call by this name is either bound through {@link #function}, or fails. */
  public static boolean isInlined(String name, Definitions definitions) {
    return !definitions.functionsNamed(name).isEmpty()
        && !name.contains(".")
        && !Library.givesRows(name)
        && !AggregateBinder.knows(name);
  }

  /** Binds a function's body as the role, and under the search path, that it runs with. */
  Expr within(UserFunction function, Supplier<Expr> body) {
    String runsAs =
        function.definer() == 0
            ? frame.user()
            : Objects.requireNonNull(definitions).nameOfRole(function.definer());
    if (runsAs == null) {
      throw Refusal.because("the site does not know the owner of its function");
    }
    return within(frame.inFunction(function, runsAs), function.query(), body);
  }

  /** Null unless some column has this enum. */
  @Nullable ServerType enumType(long id) {
    return Objects.requireNonNull(definitions).schemas().values().stream()
        .flatMap(schema -> schema.enums().values().stream())
        .filter(type -> type.oid() == (int) id && type.form() == ServerType.Form.ENUM)
        .findAny()
        .orElse(null);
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
  private String find(@Nullable String written, String name, Predicate<String> has) {
    if (written != null && (written.startsWith("pg_") || written.equals("information_schema"))) {
      throw Refusal.because("it uses PostgreSQL's " + written + "." + name);
    }
    String found = search(written, has);
    if (found == null) {
      throw new SqlException("42P01", "the site knows of no " + name);
    }
    return found;
  }

  private @Nullable String search(@Nullable String written, Predicate<String> has) {
    List<String> path = Objects.requireNonNullElse(frame.path(), viewpoint.schemas());
    List<String> searched =
        written != null ? List.of(written) : frame.isStored() ? List.of() : path;
    String found = searched.stream().filter(has).findFirst().orElse(null);
    if (found == null || frame.isStored()) {
      return found;
    }
    requireGrant(schema(found).users(), "the schema " + found);
    if (written == null && frame.path() == null) {
      foundIn.add(found);
    }
    // The path may have that schema as "$user", or have others that only the definer may use.
    if (written == null
        && frame.hasUnknownPath()
        && (found.equals(viewpoint.role()) || schemasInReach().stream().filter(has).count() > 1)) {
      throw Refusal.because("its SECURITY DEFINER function has no search path of its own");
    }
    return found;
  }

  /** All in which a bare name may be looked for, after PostgreSQL's own. */
  private Collection<String> schemasInReach() {
    if (frame.hasUnknownPath()) {
      return Objects.requireNonNull(definitions).schemas().keySet();
    }
    return frame.isStored()
        ? List.of()
        : Objects.requireNonNullElse(frame.path(), viewpoint.schemas());
  }

  private Schema schema(String name) {
    Schema schema = Objects.requireNonNull(definitions).schemas().get(name);
    return schema != null ? schema : new Schema(Set.of(), Map.of(), Set.of(), Set.of(), Map.of());
  }

  /** Null if the plan is for any viewer, whose grants {@code Proof} has checked. */
  private @Nullable Role role(String ofFrame) {
    String name = ofFrame.isEmpty() ? viewpoint.role() : ofFrame;
    Role role = Objects.requireNonNull(definitions).roles().get(name);
    if (role == null && !name.isEmpty()) {
      throw Refusal.because("the site does not know the role " + name);
    }
    return role;
  }

  private void requireGrant(Set<Long> grantees, String object) {
    Role role = role(frame.reader());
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
    usesRole |= frame.reader().isEmpty();
    Role role = role(frame.reader());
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
    return "SELECT * FROM %s %s WHERE %s%s"
        .formatted(unguarded(table), Names.quote(name), any, all);
  }

  /** A name for the table's stored rows. */
  private String unguarded(Mirrored table) {
    unguarded.add(table);
    return "\"%s\".\"%d\"".formatted(UNGUARDED, unguarded.size() - 1);
  }

  private Relation nested(String role, String sql, Function<String, Relation> derive) {
    return within(frame.inStoredText(role), sql, () -> derive.apply(sql));
  }

  private <T> T within(Frame inner, String sql, Supplier<T> bind) {
    Frame outer = frame;
    String outerText = text;
    frame = inner;
    text = sql;
    if (inner.isStored()) {
      nestedTexts.add(sql);
    } else {
      bodies.add(new Body(sql, schemasInReach()));
    }
    T bound = bind.get();
    frame = outer;
    text = outerText;
    return bound;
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
