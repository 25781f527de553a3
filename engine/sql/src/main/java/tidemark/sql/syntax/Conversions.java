package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tidemark.sql.syntax.Lexer.Kind;
import tidemark.sql.syntax.Mentions.Form;

/**
 * The places where a text makes a value of a named type. PostgreSQL reads its clock when it makes a
 * date of text that says {@code now}, so it matters what the value is made from.
 */
public final class Conversions {
  /** The built-in types whose input can stand for the time, other than {@code timetz}. */
  public static final Set<String> DATED =
      Mentions.words("date time timestamp timestamptz daterange tsrange tstzrange");

  private static final Set<String> GIVE_DATES =
      Mentions.words("date_bin date_trunc make_date make_timestamp timezone to_date to_timestamp");
  private static final Set<String> BEFORE_VALUES =
      Mentions.words("select distinct where and or not on by having when then else between");

  /** PostgreSQL lets no type of a user's have one of these names unquoted. */
  private static final Set<String> BEFORE_STRINGS =
      Mentions.words(
          """
      all and asymmetric between both case default distinct else for from having ilike in leading like
      limit not offset on or placing precision select similar symmetric then to trailing variadic when
      where""");

  private static final Set<String> BEFORE_STATEMENTS = Mentions.words("; begin then else loop >>");

  /** What is converted. */
  public enum Source {
    /** A string or a parameter, whose words are known, or a date. */
    HARMLESS,
    COLUMN,
    /** A call that gives a date, if it is the built-in function. */
    CALL,
    UNKNOWN
  }

  /** The name is the column's or the function's. */
  public record Operand(Source source, String name) {
    static final Operand HARMLESS = new Operand(Source.HARMLESS, "");
    static final Operand UNKNOWN = new Operand(Source.UNKNOWN, "");
  }

  /** Unless it {@code isCertain}, its word may well be no type. */
  public record Cast(String type, Operand operand, boolean isCertain) {}

  public final List<Cast> casts = new ArrayList<>();

  /** Whether it names the type {@code time}, or makes one. */
  public boolean hasTime;

  /** Whether it moves a value to another time zone. */
  public boolean changesZone;

  private final Mentions text;
  private final Form form;
  private boolean isDeclaring;
  private boolean isInTargets;

  Conversions(Mentions text, Form form) {
    this.text = text;
    this.form = form;
  }

  void take(int i) {
    Lexeme token = at(i);
    if (token.is("::")) {
      add(i + 1, operand(startOfValue(i - 1), i - 1));
    } else if (token.is("cast") && at(i + 1).is("(")) {
      int as = find(i + 2, "as");
      add(as + 1, operand(i + 2, as - 1));
    } else if (token.isName()) {
      takeName(i);
    }
    if (form == Form.PROGRAM) {
      takeInProgram(i);
    }
  }

  /** After the bracket of {@code AS x (a date, b text)}. */
  void takeColumnDefinitions(int first) {
    for (int i = first; at(i).isName() && at(i + 1).isName(); i = find(i, ",") + 1) {
      add(i + 1, Operand.UNKNOWN);
      if (!at(find(i, ",")).is(",")) {
        return;
      }
    }
  }

  private void takeName(int i) {
    String name = at(i).text();
    boolean isTime = name.equals("time") && !at(i + 1).is("zone");
    if (name.equals("timetz") || (isTime && at(i + (at(i + 1).is("(") ? 4 : 1)).is("with"))) {
      throw Mentions.because("it has a time with a zone, which may take today's offset");
    }
    hasTime |= isTime || name.equals("make_time");
    changesZone |=
        name.equals("timezone")
            || (at(i).is("at") && (at(i + 1).is("time") || at(i + 1).is("local")));
    if (at(i + 1).kind() == Kind.STRING) {
      casts.add(new Cast(name, Operand.HARMLESS, !isKeywordBeforeString(i)));
    } else if (at(i + 1).is("(")) {
      int end = find(i + 2, ",");
      if (DATED.contains(name) && at(end).is(")") && !name.matches("time|timestamp")) {
        casts.add(new Cast(name, operand(i + 2, end - 1), true));
      }
    } else if (at(i - 1).is(".")
        && (form != Form.STATEMENT
            || !at(i - 2).isName()
            || text.mayBeOfValue(new Mentions.Name(at(i - 2).text(), name)))) {
      // PostgreSQL takes x.date for a cast, if x is no row.
      casts.add(new Cast(name, Operand.UNKNOWN, false));
    }
  }

  /** Any other word there names a type, though perhaps one that exists only for a moment. */
  private boolean isKeywordBeforeString(int i) {
    String word = at(i).keyword();
    return switch (word) {
      case "zone" -> at(i - 1).is("time");
      case "by" -> at(i - 1).keyword().matches("order|group|partition");
      case "escape" ->
          at(i - 1).is(")")
              || at(i - 2).is("::")
              || at(i - 1).kind() == Kind.STRING
              || at(i - 1).kind() == Kind.PARAMETER;
      case "varying" -> at(i - 1).keyword().matches("bit|char|character");
      default ->
          BEFORE_STRINGS.contains(word)
              || (form == Form.PROGRAM
                  && word.matches("return|next|raise|exception|if|elsif|perform"));
    };
  }

  /** PL/pgSQL converts whatever it assigns, by way of text if need be. */
  private void takeInProgram(int i) {
    Lexeme token = at(i);
    Lexeme previous = at(i - 1);
    isDeclaring = token.is("declare") || (isDeclaring && !token.is("begin"));
    isInTargets =
        token.keyword().matches("into|for|foreach")
            || (isInTargets && !token.keyword().matches("from|in|;"));
    boolean declares =
        isDeclaring && (previous.is("declare") || previous.is(";")) && !token.is("declare");
    // An alias is only another name for a parameter or a variable.
    if (declares && !(at(i + 1).is("alias") && at(i + 2).is("for"))) {
      add(i + (at(i + 1).is("constant") ? 2 : 1), Operand.UNKNOWN);
    }
    boolean assignsField =
        token.is(".")
            && (isInTargets
                || (BEFORE_STATEMENTS.contains(at(i - 2).keyword())
                    && at(i + 2).keyword().matches("[:=\\[.].*")));
    if (assignsField || (token.is("%") && at(i + 1).keyword().matches("type|rowtype"))) {
      throw Mentions.because("it assigns to a variable whose type it does not name");
    }
  }

  private void add(int first, Operand operand) {
    int last = first;
    while (at(last + 1).is(".")) {
      last += 2;
    }
    casts.add(new Cast(at(last).text(), operand, true));
  }

  /** What the tokens from one place to another are, both included. */
  private Operand operand(int first, int last) {
    Lexeme start = at(first);
    if (start.is("(") && find(first + 1, ")") == last) {
      return at(first + 1).is("(") ? Operand.UNKNOWN : operand(first + 1, last - 1);
    }
    if (first == last
        && (start.kind() == Kind.STRING
            || start.is("null")
            || (start.kind() == Kind.PARAMETER && form == Form.STATEMENT))) {
      return Operand.HARMLESS;
    }
    if (GIVE_DATES.contains(start.keyword())
        && at(first + 1).is("(")
        && find(first + 2, ")") == last) {
      return new Operand(Source.CALL, start.text());
    }
    int end = first;
    while (at(end).isName() && at(end + 1).is(".")) {
      end += 2;
    }
    if (!at(end).isName() || at(end).is("end")) {
      return Operand.UNKNOWN;
    }
    if (end == last) {
      return new Operand(Source.COLUMN, at(end).text());
    }
    return end + 4 == last && at(end + 1).is("at") && at(end + 2).is("time")
        ? Operand.HARMLESS
        : Operand.UNKNOWN;
  }

  /** Where the value begins that ends here. It errs early, which makes the value unknown. */
  private int startOfValue(int last) {
    int first = last;
    if (at(last).is(")")) {
      first = text.partnerOf(last);
      first -= followsName(first) ? 1 : 0;
    }
    while (at(first - 1).is(".")) {
      first -= 2;
    }
    return at(first - 1).is("::") || followsName(first) ? first - 1 : first;
  }

  private boolean followsName(int i) {
    return at(i - 1).isName() && !BEFORE_VALUES.contains(at(i - 1).keyword());
  }

  /** The next such keyword within the same brackets, or else the end of those. */
  private int find(int first, String keyword) {
    int i = first;
    while (at(i).kind() != Kind.END && !at(i).is(keyword) && !at(i).is(")") && !at(i).is("]")) {
      i = text.partnerOf(i) + 1;
    }
    return i;
  }

  private Lexeme at(int index) {
    return text.at(index);
  }
}
