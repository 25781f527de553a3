package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.ColumnSource;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowJson;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Node;

/** The columns that an expression can name. */
public final class Scope {
  /** A column under the name by which it can be used alone. */
  record Field(String name, Expr value) {}

  /** The name of a hidden column that is null only where an outer join found no row. */
  static final String PRESENCE = "";

  /** A hidden column, never read, of a function that gives plain values rather than rows. */
  static final ResultColumn SCALAR_MARK = new ResultColumn(PRESENCE, SqlType.UNKNOWN);

  public static final Set<String> SYSTEM_COLUMNS =
      Set.of("tableoid", "ctid", "xmin", "xmax", "cmin", "cmax");

  /** PostgreSQL's own functions that take a whole row. */
  private static final Pattern ROW_FUNCTIONS =
      Pattern.compile(
          "count|min|max|any_value|concat|\\w*(json|record|_agg)\\w*|(pg|num|quote)_\\w+");

  private final @Nullable Scope outer;
  private final Set<Expr> outerReferences;
  private final List<Relation> relations = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();

  /** The relations whose columns have aliases that their whole rows may not take. */
  private final Set<String> relabelled = new HashSet<>();

  /** Relations that PostgreSQL has here and Tidemark lacks. */
  private Set<String> lacking = Set.of();

  /** Null unless this is a function's body, which sees no name of its caller's. */
  private @Nullable Signature signature;

  private record Signature(String function, List<Field> parameters) {
    @Nullable Expr find(Node.ColumnName name) {
      boolean isOwn = name.relation() == null || name.relation().equals(function);
      return parameters.stream()
          .filter(parameter -> isOwn && parameter.name.equals(name.column()))
          .map(Field::value)
          .findAny()
          .orElse(null);
    }
  }

  /** A scope for a statement, or with an outer one, for a subquery. */
  public Scope(@Nullable Scope outer) {
    this(outer, new LinkedHashSet<>());
  }

  private Scope(@Nullable Scope outer, Set<Expr> outerReferences) {
    this.outer = outer;
    this.outerReferences = outerReferences;
  }

  public static Scope of(Relation... relations) {
    Scope scope = new Scope(null);
    for (Relation relation : relations) {
      scope.add(relation);
    }
    return scope;
  }

  /** The parameters' values are the call's arguments. */
  static Scope ofFunction(Scope caller, String name, List<Field> parameters) {
    Scope scope = new Scope(caller);
    scope.signature = new Signature(name, parameters);
    return scope;
  }

  /** What {@code $n} stands for within a function's body, counting from 0; null outside any. */
  @Nullable Expr argument(int index) {
    if (signature == null) {
      return outer == null ? null : referenced(outer.argument(index));
    }
    if (index >= signature.parameters.size()) {
      throw Errors.noParameter("$" + (index + 1));
    }
    return signature.parameters.get(index).value;
  }

  public static Scope forReturning(Relation target) {
    Scope scope = of(target);
    scope.lacking = Set.of("old", "new");
    return scope;
  }

  /** An empty scope of the same query, which sees the enclosing queries but not this scope. */
  Scope sibling() {
    return new Scope(outer, outerReferences);
  }

  /** A sibling that keeps its own list of the enclosing queries' columns that it uses. */
  Scope detached() {
    return new Scope(outer);
  }

  boolean isSiblingOf(Scope other) {
    return Objects.equals(outer, other.outer);
  }

  /** Notes columns that are used here, and that belong to the queries around an enclosing one. */
  void useThrough(Scope enclosing, List<Expr> columns) {
    outerReferences.addAll(columns);
    if (outer != null && !isSiblingOf(enclosing)) {
      outer.useThrough(enclosing, columns);
    }
  }

  void add(Relation relation) {
    addRelation(relation);
    fields.addAll(fieldsOf(relation));
  }

  void addAll(Scope other) {
    other.relations.forEach(this::addRelation);
    fields.addAll(other.fields);
    relabelled.addAll(other.relabelled);
  }

  void noteRelabelled(String alias) {
    relabelled.add(alias);
  }

  /** Puts the columns of a {@code USING} clause first, in place of those that they merge. */
  void merge(List<Field> merged) {
    for (Field field : merged) {
      fields.removeIf(existing -> existing.name.equals(field.name));
    }
    fields.addAll(0, merged);
  }

  List<Relation> relations() {
    return relations;
  }

  /** The columns of enclosing queries that have been named so far. */
  List<Expr> outerReferences() {
    return List.copyOf(outerReferences);
  }

  /** The relation that has a slot, or null if the slot is not this scope's. */
  @Nullable Relation ownerOf(int slot) {
    return relations.stream().filter(relation -> relation.hasSlot(slot)).findFirst().orElse(null);
  }

  /** The column that has a slot, here or in an enclosing query. */
  @Nullable ResultColumn columnOf(int slot) {
    Relation owner = ownerOf(slot);
    if (owner != null) {
      return owner.columns().get(slot - owner.firstSlot());
    }
    return outer == null ? null : outer.columnOf(slot);
  }

  TypeModifier modifierOf(int slot) {
    ResultColumn column = columnOf(slot);
    return column == null ? TypeModifier.NONE : column.modifier();
  }

  @Nullable ColumnSource sourceOf(int slot) {
    ResultColumn column = columnOf(slot);
    return column == null ? null : column.source();
  }

  boolean hasColumn(String name) {
    return fields.stream().anyMatch(field -> field.name.equals(name));
  }

  List<Field> expand(Node.Star star) {
    if (star.relation() == null) {
      if (relations.isEmpty()) {
        throw Errors.syntax("SELECT * with no tables specified is not valid");
      }
      return fields;
    }
    Relation relation = find(star.relation());
    if (relation != null) {
      return fieldsOf(relation);
    }
    if (outer == null || signature != null) {
      throw missingRelation(star.relation());
    }
    List<Field> found = outer.expand(star);
    found.forEach(field -> outerReferences.add(field.value));
    return found;
  }

  Expr resolve(Node.ColumnName name) {
    Expr column = lookUp(name);
    if (column != null) {
      return column;
    }
    if (name.relation() != null) {
      throw missingRelation(name.relation());
    }
    Relation function = find(name.column());
    if (function != null && isScalar(function)) {
      return function.slot(0);
    }
    if (canName(name.column())) {
      throw Errors.unsupported("a whole row as a value");
    }
    throw Errors.of("42703", "column \"%s\" does not exist", name.column());
  }

  /** The row of the relation that a node names, or null if it is something else. */
  @Nullable RowJson wholeRow(Node node) {
    String alias =
        switch (node) {
          case Node.Star star -> star.relation();
          case Node.ColumnName name when name.relation() == null && lookUp(name) == null ->
              name.column();
          default -> null;
        };
    Relation relation = alias == null ? null : find(alias);
    if (relation == null || isScalar(relation)) {
      return null;
    }
    if (relabelled.contains(relation.alias())) {
      throw Errors.unsupported("a whole row of a table whose columns have aliases");
    }
    List<Field> columns = fieldsOf(relation);
    List<Expr> operands = new ArrayList<>(List.of(presence(relation)));
    columns.forEach(column -> operands.add(column.value));
    return new RowJson(columns.stream().map(Field::name).toList(), operands);
  }

  /** The alias of a function that gives plain values stands for the value. */
  private static boolean isScalar(Relation relation) {
    return relation.columns().getLast().equals(SCALAR_MARK);
  }

  private static Expr presence(Relation relation) {
    Table table = relation.table();
    for (int i = 0; i < relation.columns().size(); i++) {
      if (table == null
          ? relation.columns().get(i).name().equals(PRESENCE)
          : table.columns().get(i).notNull()) {
        return relation.slot(i);
      }
    }
    throw Errors.unsupported("a whole row of this relation as a value");
  }

  /** Searches from this scope outwards. */
  private @Nullable Expr lookUp(Node.ColumnName name) {
    String qualifier = name.relation();
    if (signature != null) {
      return signature.find(name);
    }
    if (mayBeParameter(name)
        && find(Objects.requireNonNullElse(qualifier, name.column())) != null) {
      throw Refusal.because(
          "its function's parameter "
              + name.column()
              + " could be taken for a table's row or column");
    }
    Relation relation = qualifier == null ? null : find(qualifier);
    if (qualifier == null || relation != null) {
      List<Field> candidates = relation != null ? fieldsOf(relation) : fields;
      List<Field> found = candidates.stream().filter(f -> f.name.equals(name.column())).toList();
      if (found.size() > 1) {
        throw Errors.of("42702", "column reference \"%s\" is ambiguous", name.column());
      }
      if (found.size() == 1) {
        return found.getFirst().value;
      }
      if (SYSTEM_COLUMNS.contains(name.column()) && !relations.isEmpty()) {
        throw Errors.unsupported("system column " + name.column());
      }
    }
    if (relation != null) {
      // PostgreSQL reads t.f as f(t) if t has no such column.
      if (ROW_FUNCTIONS.matcher(name.column()).matches()) {
        throw Errors.unsupported("a function written as a column");
      }
      throw Errors.of("42703", "column %s.%s does not exist", relation.alias(), name.column());
    }
    return outer == null ? null : referenced(outer.lookUp(name));
  }

  /**
   * A table must not answer to such a name too. PostgreSQL prints a parameter as {@code f.x}, just
   * as a column of a table {@code f}, and takes a bare {@code x} for the row of a table {@code x}.
   */
  private boolean mayBeParameter(Node.ColumnName name) {
    return signature != null
        ? signature.find(name) != null
        : outer != null && outer.mayBeParameter(name);
  }

  private @Nullable Expr referenced(@Nullable Expr ofOuter) {
    if (ofOuter != null && ofOuter.depends(Expr.ON_ROW)) {
      outerReferences.add(ofOuter);
    }
    return ofOuter;
  }

  private boolean canName(String alias) {
    return find(alias) != null
        || lacking.contains(alias)
        || (outer != null && outer.canName(alias));
  }

  private void addRelation(Relation relation) {
    if (find(relation.alias()) != null) {
      throw Errors.of("42712", "table name \"%s\" specified more than once", relation.alias());
    }
    relations.add(relation);
  }

  private @Nullable Relation find(String alias) {
    return relations.stream().filter(each -> each.alias().equals(alias)).findFirst().orElse(null);
  }

  private static List<Field> fieldsOf(Relation relation) {
    List<Field> own = new ArrayList<>();
    for (ResultColumn column : relation.columns()) {
      own.add(new Field(column.name(), relation.slot(own.size())));
    }
    own.removeIf(field -> field.name.equals(PRESENCE));
    return own;
  }

  private SqlException missingRelation(String alias) {
    if (canName(alias)) {
      return Errors.unsupported(alias + " in RETURNING");
    }
    return Errors.of("42P01", "missing FROM-clause entry for table \"%s\"", alias);
  }
}
