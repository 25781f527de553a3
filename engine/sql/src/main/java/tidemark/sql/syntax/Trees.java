package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.Errors;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.grammar.SqlGrammar.ExpressionContext;
import tidemark.sql.grammar.SqlGrammar.ModifiersContext;
import tidemark.sql.grammar.SqlGrammar.NamesContext;
import tidemark.sql.grammar.SqlGrammar.QualifiedNameContext;
import tidemark.sql.grammar.SqlGrammar.SelectContext;
import tidemark.sql.grammar.SqlGrammar.SubselectContext;
import tidemark.sql.grammar.SqlGrammar.TypeContext;
import tidemark.sql.grammar.SqlGrammar.TypeNameContext;
import tidemark.sql.grammar.SqlGrammar.ValueContext;
import tidemark.sql.grammar.SqlGrammar.ZoneContext;

/** Reads names and types out of the grammar's trees. */
final class Trees {

  private Trees() {}

  static String name(ParserRuleContext word) {
    return Literals.name(word.getText());
  }

  static @Nullable String optionalName(@Nullable ParserRuleContext word) {
    return word == null ? null : name(word);
  }

  static List<String> names(@Nullable NamesContext names) {
    return names == null ? List.of() : names.name().stream().map(Trees::name).toList();
  }

  static List<String> parts(QualifiedNameContext qualified) {
    List<String> parts = new ArrayList<>(List.of(name(qualified.name())));
    qualified.label().forEach(label -> parts.add(name(label)));
    return parts;
  }

  static String tableName(QualifiedNameContext qualified) {
    return tableName(parts(qualified));
  }

  /** There is one schema, {@code public}. */
  static String tableName(List<String> parts) {
    if (parts.size() > 2 || (parts.size() == 2 && !parts.getFirst().equals("public"))) {
      throw Errors.unsupported("a schema other than public (" + String.join(".", parts) + ")");
    }
    return parts.getLast();
  }

  /** A table that a query reads, or that stands before a column. Planning checks its schema. */
  static Command.NamedTable namedTable(List<String> parts) {
    if (parts.size() > 2) {
      throw Errors.unsupported("a database before a schema (" + String.join(".", parts) + ")");
    }
    return new Command.NamedTable(parts.size() == 2 ? parts.getFirst() : null, parts.getLast());
  }

  /** A cast, perhaps to a type that only a mirrored database has. */
  static Node cast(Node operand, TypeContext tree) {
    boolean isPlain =
        tree.modifiers() == null
            && tree.OPEN_BRACKET() == null
            && (tree.zone() == null
                || (tree.zone().WITH() == null && typeName(tree.typeName()).equals("time")));
    if (!isPlain || ownType(typeName(tree.typeName())) != null) {
      return new Node.Cast(operand, type(tree));
    }
    Command.NamedTable type = namedTable(parts(tree.typeName().qualifiedName()));
    return new Node.NamedCast(operand, type.schema(), type.name());
  }

  /** The name of a function or type, without the schema of the built-in ones. */
  static String builtInName(QualifiedNameContext qualified) {
    List<String> parts = parts(qualified);
    boolean builtIn = parts.size() == 2 && parts.getFirst().equals("pg_catalog");
    return builtIn ? parts.getLast() : String.join(".", parts);
  }

  /** The text that a tree was parsed from. */
  static String source(ParserRuleContext tree, String sql) {
    return sql.substring(tree.getStart().getStartIndex(), tree.getStop().getStopIndex() + 1);
  }

  static String typeName(TypeNameContext type) {
    if (type.qualifiedName() != null) {
      return builtInName(type.qualifiedName());
    }
    return type.DOUBLE() != null ? "float8" : "varchar";
  }

  private static @Nullable SqlType ownType(String name) {
    return switch (name) {
      case "boolean", "bool" -> SqlType.BOOLEAN;
      case "smallint", "int2" -> SqlType.SMALLINT;
      case "integer", "int", "int4" -> SqlType.INTEGER;
      case "bigint", "int8" -> SqlType.BIGINT;
      case "float8", "float" -> SqlType.DOUBLE;
      case "numeric", "decimal", "dec" -> SqlType.NUMERIC;
      case "text" -> SqlType.TEXT;
      case "varchar" -> SqlType.VARCHAR;
      case "date" -> SqlType.DATE;
      case "timestamp" -> SqlType.TIMESTAMP;
      case "timestamptz" -> SqlType.TIMESTAMPTZ;
      case "uuid" -> SqlType.UUID;
      case "interval" -> SqlType.INTERVAL;
      case "json" -> SqlType.JSON;
      case "jsonb" -> SqlType.JSONB;
      default -> null;
    };
  }

  private static SqlType baseType(TypeNameContext typeName, @Nullable ZoneContext zone) {
    SqlType type = ownType(typeName(typeName));
    if (type == null) {
      throw Errors.unsupported("type " + typeName(typeName));
    }
    if (zone == null) {
      return type;
    }
    if (type != SqlType.TIMESTAMP) {
      throw Errors.syntaxNear("syntax error", zone.getStart().getText());
    }
    return zone.WITH() != null ? SqlType.TIMESTAMPTZ : type;
  }

  static DeclaredType type(TypeContext tree) {
    return type(tree.typeName(), tree.modifiers(), tree.zone(), tree.OPEN_BRACKET() != null);
  }

  static DeclaredType type(
      TypeNameContext name,
      @Nullable ModifiersContext modifiers,
      @Nullable ZoneContext zone,
      boolean array) {
    SqlType type = baseType(name, zone);
    List<Integer> numbers = new ArrayList<>();
    for (TerminalNode number : modifiers == null ? List.<TerminalNode>of() : modifiers.INTEGER()) {
      numbers.add(
          Literals.number(number.getText()) instanceof Long value
              ? Math.clamp(value, 0, Integer.MAX_VALUE)
              : Integer.MAX_VALUE);
    }
    if (!numbers.isEmpty() && (type == SqlType.INTERVAL || typeName(name).equals("float"))) {
      throw Errors.unsupported("a type modifier on float or interval");
    }
    TypeModifier modifier = TypeModifier.of(type, numbers);
    return new DeclaredType(array ? type.array() : type, modifier);
  }

  /** The value that is all of an expression, or null if it has a condition's operator. */
  static @Nullable ValueContext loneValue(ExpressionContext expression) {
    ParseTree tree = expression;
    while (!(tree instanceof ValueContext) && tree.getChildCount() == 1) {
      tree = tree.getChild(0);
    }
    return tree instanceof ValueContext value ? value : null;
  }

  static SelectContext select(SubselectContext tree) {
    return tree.select() != null ? tree.select() : select(tree.subselect());
  }
}
