package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.exec.Addend;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Inlined;
import tidemark.sql.exec.NewerForms;
import tidemark.sql.exec.Opened;
import tidemark.sql.exec.RangeCall;
import tidemark.sql.exec.Remembered;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;
import tidemark.sql.plan.Refusal;
import tidemark.sql.plan.Served;
import tidemark.sql.syntax.Node;

/**
 * Looks over each expression of a statement on a mirror. It refuses what sites cannot compute as
 * PostgreSQL does, finds which enum or carried type a value has, and notes what {@code Proof}
 * needs.
 */
public final class Vetting {
  /** The id of {@code C}. */
  private static final long COLLATION_OF_NAMES = 950;

  private final Compilation compilation;
  private final boolean isMirror;
  private final Set<Expr> vetted = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<SqlType> types = EnumSet.noneOf(SqlType.class);
  private final Map<Integer, ServerType> serverTypedParameters = new HashMap<>();
  public final LackingIndexes lackingIndexes = new LackingIndexes();
  final Folding folding;
  private final Map<Integer, SqlType> comparedParameters = new HashMap<>();
  private final Set<Long> ownCollations = new HashSet<>();

  /** The modifiers of the domains that it reads, by the type under each. */
  private final Map<SqlType, Set<TypeModifier>> modifiedByDomains = new EnumMap<>(SqlType.class);

  /** How many dates and times it has so far that are read from text. */
  int timesFromText;

  private boolean hasOwnCollations;
  private boolean hasDomains;
  private boolean readsDates;
  private boolean readsMoney;
  private boolean hasLooseParameter;
  private boolean readsNewerForms;

  Vetting(Compilation compilation) {
    this.compilation = compilation;
    isMirror = compilation.catalog.origin() != null;
    folding = new Folding(compilation);
  }

  /** The types of all values, and of the elements of arrays and ranges. */
  public Set<SqlType> types() {
    return types;
  }

  public Map<Integer, ServerType> serverTypedParameters() {
    return serverTypedParameters;
  }

  /** Null unless the parameter's text stands for a value of a carried type. */
  @Nullable ServerType carriedParameter(int index) {
    ServerType type = serverTypedParameters.get(index);
    return type == null || type.form() == ServerType.Form.ENUM ? null : type;
  }

  /** Whether any value so far is of a domain. */
  boolean hasDomains() {
    return hasDomains;
  }

  /** Whether any value so far has another collation than the database's. */
  boolean hasOwnCollations() {
    return hasOwnCollations;
  }

  /**
   * Whether it reads a date from text, other than a parameter, that may not start with its year.
   */
  public boolean readsDates() {
    return readsDates;
  }

  public boolean readsMoney() {
    return readsMoney;
  }

  /** Whether it has a string that PostgreSQL 15 would not take. */
  public boolean readsNewerForms() {
    return readsNewerForms;
  }

  /** Whether it has a parameter where only a string could do without a type. */
  public boolean hasLooseParameter() {
    return hasLooseParameter;
  }

  /** For a value in a place from which PostgreSQL takes no type, or several. */
  Expr loose(Expr value) {
    hasLooseParameter |= value instanceof Expr.Argument && value.type() == SqlType.UNKNOWN;
    return value;
  }

  /**
   * In a comparison of rows, PostgreSQL finds a parameter's type anew in each place, and fails if
   * they differ. Those are spelled out by now, so this goes for any comparison.
   */
  void noteCompared(Expr value, Expr other) {
    if (value instanceof Expr.Argument(int index, SqlType type)
        && (type == SqlType.UNKNOWN || comparedParameters.containsKey(index))) {
      SqlType found =
          other.type() == SqlType.UNKNOWN || other.type().isText() ? SqlType.TEXT : other.type();
      hasLooseParameter |= comparedParameters.computeIfAbsent(index, _ -> found) != found;
    }
  }

  void noteLiteral(String text, SqlType type) {
    SqlType scalar = type.isArray() ? type.element() : type;
    readsDates |= scalar.isTemporal() && !Served.ISO_DATE_FIRST.matcher(text).matches();
    readsNewerForms |= NewerForms.mayBeIn(text, scalar);
    if (scalar.isTemporal()) {
      timesFromText++;
      compilation.zones().requireNoneIn(text);
    }
  }

  Expr vet(Expr value, Scope scope) {
    if (!isMirror) {
      if (value.type().isMirrored()) {
        throw Errors.unsupported("type " + value.type().sqlName());
      }
    } else if (vetted.add(value)) {
      for (Expr operand : value.operands()) {
        vet(operand, scope);
      }
      note(value, scope);
      check(value, scope);
      folding.requireNoFailure(value);
      lackingIndexes.note(value, scope);
    }
    return value;
  }

  /** The argument of an aggregate, in the form that makes its result PostgreSQL's. */
  Expr aggregated(Aggregate.Kind kind, boolean distinct, Expr argument, Scope scope) {
    if (distinct) {
      requireEquality(argument, scope);
    }
    boolean adds = kind == Aggregate.Kind.SUM || kind == Aggregate.Kind.AVG;
    if (isMirror && adds && argument.type() == SqlType.DOUBLE) {
      return new Addend(argument);
    }
    if (kind != Aggregate.Kind.MIN && kind != Aggregate.Kind.MAX) {
      return argument;
    }
    if (argument.type() == SqlType.BYTEA) {
      throw Refusal.because("it takes the least or greatest bytea");
    }
    return compilation.collating.ordered(argument, scope);
  }

  /** For a value by which rows are grouped or told apart. */
  void requireEquality(Expr value, Scope scope) {
    if (value.type() == SqlType.OPAQUE) {
      ServerType type = sharedType(List.of(value), scope);
      if (!type.isEqualAsBytes()) {
        throw carried(type);
      }
    }
  }

  /** Gives a column of a select list the source that PostgreSQL reports for it. */
  ResultColumn described(ResultColumn column, Node written, Expr value, Scope scope) {
    // The query that applies policies selects every column, but only those that are used are read.
    if (!(written instanceof Node.Star && compilation.lookup.isInGuard())) {
      vet(value, scope);
    }
    Expr cast = value instanceof Scalar.Cast each ? each.operand() : value;
    if (isMirror && cast instanceof Expr.Slot slot && slot.type() == value.type()) {
      ResultColumn read = scope.columnOf(slot.index());
      if (read != null && read.source() != null && leavesAsItIs(written, read)) {
        return column.from(read.source());
      }
    }
    // A call such as date(day) may be no operation at all.
    boolean isIdle =
        written instanceof Node.FunctionCall
            && value instanceof Expr.Slot read
            && scope.sourceOf(read.index()) != null;
    // So may a cast of an array to its own type.
    boolean keepsArray =
        cast instanceof Opened array && array.carried().oid() == value.type().oid();
    if (isMirror && (isIdle || keepsArray || mayGainModifier(value, scope))) {
      throw Refusal.because("sites cannot tell the type of its column " + column.name());
    }
    return value.type() == SqlType.ENUM || value.type() == SqlType.OPAQUE
        ? column.from(ColumnSource.computed(sharedType(List.of(value), scope)))
        : column;
  }

  /** How PostgreSQL describes the one column that {@code USING} makes of two depends on both. */
  void requireAlike(List<Expr> sides, Scope one, Scope other) {
    if (isMirror
        && !declaration(sides.getFirst(), one).equals(declaration(sides.getLast(), other))) {
      throw Refusal.because("it has USING on columns of different types");
    }
  }

  private static List<Object> declaration(Expr value, Scope scope) {
    ColumnSource source = value instanceof Expr.Slot slot ? scope.sourceOf(slot.index()) : null;
    boolean isDomain = source != null && source.isDomain();
    return value.type().isInteger() && !isDomain
        ? List.of()
        : List.of(value.type(), new ResultModifiers(scope).of(value), isDomain);
  }

  private boolean mayGainModifier(Expr value, Scope scope) {
    if (value instanceof Expr.Once || value instanceof Remembered) {
      return mayGainModifier(
          value instanceof Remembered kept ? kept.subquery() : value.operands().getFirst(), scope);
    }
    return value instanceof Scalar.Subquery subquery
        ? subquery.use() == Node.Subquery.Use.ARRAY
            && subquery.selection().columns().getFirst().typmod() >= 0
        : folding.mayChangeModifier(value, scope);
  }

  public void requireDescribed(List<ResultColumn> columns) {
    for (ResultColumn column : columns) {
      // An array that is made of a domain's values has a type of its own.
      if (column.source() == null
          && (column.type().standsForMany()
              || (hasDomains && column.type().isArray())
              || modifiedByDomains.containsKey(column.type()))) {
        throw Refusal.because("sites cannot tell the type of its column " + column.name());
      }
    }
  }

  /**
   * Whether a view computes a column from a domain's values, and may then have another modifier
   * than the site has worked out. PostgreSQL keeps the domain's only while it keeps the domain. A
   * modifier that no domain has came from elsewhere, such as a cast.
   */
  boolean mayMistakeModifier(ResultColumn column, ColumnSource inView) {
    SqlType type = column.type();
    Set<TypeModifier> ofDomains = modifiedByDomains.get(type.isArray() ? type.element() : type);
    return (column.source() == null || column.source().table() == 0)
        && ofDomains != null
        && (inView.isDomain() || ofDomains.contains(column.modifier()));
  }

  /** The one enum or carried type of some values. Their strings and parameters are given it. */
  ServerType sharedType(List<Expr> values, Scope scope) {
    Set<ServerType> found = new HashSet<>();
    List<Expr> untyped = new ArrayList<>();
    values.forEach(value -> gather(value, scope, found, untyped));
    if (found.size() != 1) {
      throw Refusal.because("sites cannot tell the type of one of its values");
    }
    ServerType type = found.iterator().next();
    untyped.forEach(value -> assign(value, type));
    return type;
  }

  void assign(Expr untyped, ServerType type) {
    if (untyped instanceof Expr.Argument argument) {
      serverTypedParameters.put(argument.index(), type);
    } else if (untyped instanceof Expr.Constant(Object value, _) && value != null) {
      for (Object label : value instanceof List<?> labels ? labels : List.of(value)) {
        if (label != null) {
          ServerText.Label.position(type, (String) label);
        }
      }
    }
  }

  private void gather(Expr value, Scope scope, Set<ServerType> found, List<Expr> untyped) {
    switch (value) {
      case Inlined call -> gather(call.body(), scope, found, untyped);
      case RangeCall call -> found.add(call.rangeType());
      case ServerText.Label label -> found.add(label.enumType());
      case ServerText.InLabelOrder ordered -> found.add(ordered.enumType());
      case Expr.Slot slot -> found.add(typeOf(scope.sourceOf(slot.index())));
      case Scalar.Subquery subquery ->
          found.add(typeOf(subquery.selection().columns().getFirst().source()));
      case Expr.Argument argument when serverTypedParameters.containsKey(argument.index()) ->
          found.add(serverTypedParameters.get(argument.index()));
      case Expr.Argument _, Expr.Constant _ -> untyped.add(value);
      default -> serverTyped(value).forEach(operand -> gather(operand, scope, found, untyped));
    }
  }

  private void note(Expr value, Scope scope) {
    SqlType scalar = value.type().isArray() ? value.type().element() : value.type();
    types.add(scalar);
    if (value instanceof RangeCall call) {
      types.add(call.element());
    }
    if (scalar == SqlType.NAME) {
      noteOwnCollation(COLLATION_OF_NAMES);
    }
    if (value instanceof Scalar.Cast cast && isTextual(cast.operand().type())) {
      noteLiteral(cast.operand() instanceof Expr.Constant(String text, _) ? text : "", scalar);
    }
    ColumnSource source = value instanceof Expr.Slot slot ? scope.sourceOf(slot.index()) : null;
    if (source != null) {
      if (source.type().form() == ServerType.Form.NONE) {
        throw Refusal.because(
            "it reads a column of type " + source.type().name() + ", which sites do not hold");
      }
      types.add(source.type().printedAs());
      readsMoney |= source.type().innermostForm() == ServerType.Form.MONEY;
      hasDomains |= source.isDomain();
      TypeModifier modifier =
          source.isDomain() ? scope.modifierOf(((Expr.Slot) value).index()) : TypeModifier.NONE;
      if (!modifier.equals(TypeModifier.NONE)) {
        modifiedByDomains.computeIfAbsent(scalar, _ -> new HashSet<>()).add(modifier);
      }
      if (source.collation() != 0 && source.collation() != Definitions.DEFAULT_COLLATION) {
        hasOwnCollations = true;
        if (scalar != SqlType.OPAQUE) {
          noteOwnCollation(source.collation());
        }
      }
    }
  }

  /** PostgreSQL fails wherever two of them meet, in any of many ways. */
  private void noteOwnCollation(long collation) {
    hasOwnCollations = true;
    if (ownCollations.add(collation) && ownCollations.size() > 1) {
      throw Refusal.because("it reads columns of two collations, besides the database's");
    }
  }

  private void check(Expr value, Scope scope) {
    if (value instanceof Scalar.Subquery || value instanceof Inlined) {
      return;
    }
    List<Expr> typed = serverTyped(value);
    if (typed.stream().anyMatch(each -> each.type() == SqlType.OPAQUE) && !onlyPassesOn(value)) {
      throw carried(sharedType(typed, scope));
    }
    if (typed.size() > 1 && (value instanceof Condition || value.type().standsForMany())) {
      boolean isList = value instanceof Scalar.ArrayOf;
      if (!isList
          || !typed.stream()
              .allMatch(each -> each.operands().isEmpty() && !each.depends(Expr.ON_ROW))) {
        sharedType(typed, scope);
      }
    }

    if (value instanceof Condition.Quantified any && any.comparison().isOrdering()) {
      Expr operand = any.operand();
      if (!compilation.collating.ordered(operand, scope).equals(operand)
          || (hasOwnCollations && operand.type().isText())) {
        throw Refusal.because("it compares text or an enum by order with ANY or ALL");
      }
    }
  }

  /** Whether no setting bears on how its values are read, printed or computed on. */
  public static boolean isFreeOfSettings(SqlType type) {
    return switch (type.scalar()) {
      case UNKNOWN,
          BOOLEAN,
          SMALLINT,
          INTEGER,
          BIGINT,
          NUMERIC,
          TEXT,
          VARCHAR,
          UUID,
          ENUM,
          JSON,
          JSONB ->
          true;
      default -> false;
    };
  }

  private static boolean onlyPassesOn(Expr value) {
    return value instanceof Condition.Is
        || value instanceof Opened
        || value instanceof RangeCall
        || (value.type() == SqlType.OPAQUE && !(value instanceof Scalar.NullIf));
  }

  private static List<Expr> serverTyped(Expr value) {
    return value.operands().stream().filter(each -> each.type().standsForMany()).toList();
  }

  private static boolean isTextual(SqlType type) {
    return type.isArray() ? isTextual(type.element()) : type.isText() || type.isParameterText();
  }

  /** A cast to the very type and modifier of a column is no operation to PostgreSQL. */
  private static boolean leavesAsItIs(Node written, ResultColumn column) {
    return switch (written) {
      case Node.Star _, Node.ColumnName _ -> true;
      case Node.Cast(Node operand, DeclaredType type) ->
          type.equals(new DeclaredType(column.type(), column.modifier()))
              && !Objects.requireNonNull(column.source()).isDomain()
              && leavesAsItIs(operand, column);
      case Node.NamedCast cast ->
          !Objects.requireNonNull(column.source()).isDomain()
              && column.typmod() < 0
              && leavesAsItIs(cast.operand(), column);
      default -> false;
    };
  }

  private static ServerType typeOf(@Nullable ColumnSource source) {
    if (source == null) {
      throw Refusal.because("sites cannot tell the type of one of its values");
    }
    return source.type();
  }

  private static SqlException carried(ServerType type) {
    return Refusal.because("it computes on type " + type.name() + ", which sites only carry");
  }
}
