package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.catalog.DeclaredType;

/**
 * Finds the {@link Equality equalities} among the operands of a condition's {@code AND}s. The other
 * operands may be any of PostgreSQL's SQL: outside brackets, only {@code OR} binds less tightly,
 * and only {@code BETWEEN} and {@code CASE} have an {@code AND} of their own.
 */
final class Conjunction {
  private static final int MAX_DEPTH = 8;

  private static final Map<String, SqlType> CASTS =
      Map.of(
          "int2",
          SqlType.SMALLINT,
          "smallint",
          SqlType.SMALLINT,
          "int",
          SqlType.INTEGER,
          "int4",
          SqlType.INTEGER,
          "integer",
          SqlType.INTEGER,
          "int8",
          SqlType.BIGINT,
          "bigint",
          SqlType.BIGINT,
          "text",
          SqlType.TEXT,
          "varchar",
          SqlType.VARCHAR,
          "uuid",
          SqlType.UUID);

  private final Mentions text;
  private final String rowName;
  private final boolean needsQualifier;
  private final List<Equality> found = new ArrayList<>();

  Conjunction(Mentions text, String rowName, boolean needsQualifier) {
    this.text = text;
    this.rowName = rowName;
    this.needsQualifier = needsQualifier;
  }

  List<Equality> equalitiesIn(int start, int end) {
    split(start, end, 0);
    return found;
  }

  private void split(int start, int end, int depth) {
    List<Integer> ends = new ArrayList<>();
    int openCases = 0;
    int openBetweens = 0;
    for (int i = start; i < end; i = text.partnerOf(i) + 1) {
      String word = text.at(i).keyword();
      openCases += word.equals("case") ? 1 : word.equals("end") ? -1 : 0;
      if (word.matches("or|select|values|table|order|limit|offset") || openCases < 0) {
        return;
      } else if (openCases == 0 && word.equals("between")) {
        openBetweens++;
      } else if (openCases == 0 && word.equals("and") && openBetweens > 0) {
        openBetweens--;
      } else if (openCases == 0 && word.equals("and")) {
        ends.add(i);
      }
    }
    ends.add(end);
    int from = start;
    for (int to : ends) {
      if (!text.at(from).is("(")) {
        takeOperand(from, to);
      } else if (text.partnerOf(from) == to - 1 && depth < MAX_DEPTH) {
        split(from + 1, to - 1, depth + 1);
      }
      from = to + 1;
    }
  }

  private void takeOperand(int start, int end) {
    boolean isQualified =
        text.at(start).isName()
            && text.at(start).text().equals(rowName)
            && text.at(start + 1).is(".");
    int at = isQualified ? start + 2 : start;
    Lexeme column = text.at(at);
    if (!column.isName()
        || Lexeme.reservedWords().contains(column.keyword())
        || (needsQualifier && !isQualified)) {
      return;
    }
    boolean isOfArray = text.at(at + 1).is("=") && text.at(at + 2).is("any");
    List<Node> values = List.of();
    if (isOfArray || text.at(at + 1).is("in")) {
      int bracket = isOfArray ? at + 3 : at + 2;
      if (text.at(bracket).is("(") && text.partnerOf(bracket) == end - 1) {
        values = valuesIn(bracket + 1, end - 1);
      }
    } else if (text.at(at + 1).is("=")) {
      values = valuesIn(at + 2, end);
    }
    if (!values.isEmpty()) {
      found.add(new Equality(column.text(), values, isOfArray));
    }
  }

  /** None unless there are only values, with commas between them. */
  private List<Node> valuesIn(int start, int end) {
    List<Node> values = new ArrayList<>();
    for (int i = start; i < end; i += 2) {
      Node value = valueOf(text.at(i));
      SqlType type = text.at(i + 1).is("::") ? CASTS.get(text.at(i + 2).keyword()) : null;
      i += type == null ? 0 : 2;
      if (value == null || (i + 1 != end && !text.at(i + 1).is(","))) {
        return List.of();
      }
      values.add(type == null ? value : new Node.Cast(value, DeclaredType.of(type)));
    }
    return values;
  }

  private static @Nullable Node valueOf(Lexeme token) {
    String word = token.text();
    return switch (token.kind()) {
      case STRING -> new Node.Literal(word);
      case NUMBER -> word.matches("\\d{1,18}") ? new Node.Literal(Long.valueOf(word)) : null;
      case PARAMETER ->
          word.matches("\\$[1-9]\\d{0,4}")
              ? new Node.Parameter(Integer.parseInt(word.substring(1)) - 1)
              : null;
      case WORD ->
          token.keyword().matches("true|false") ? new Node.Literal(token.is("true")) : null;
      case QUOTED_NAME, SYMBOL, END -> null;
    };
  }
}
