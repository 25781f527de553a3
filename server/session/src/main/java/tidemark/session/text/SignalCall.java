package tidemark.session.text;

import java.math.BigInteger;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/**
 * A statement that is one call of {@code pg_cancel_backend} or {@code pg_terminate_backend} and
 * nothing more, so that its one row says whether PostgreSQL has found the process.
 *
 * @param argument the process id or its parameter, as the statement has it
 */
public record SignalCall(boolean terminates, String argument) {
  private static final String CANCEL = "pg_cancel_backend";
  private static final String TERMINATE = "pg_terminate_backend";
  private static final int MAX_LEXEMES = 32;
  private static final String INTEGER = "(?:pg_catalog \\. )?(?:int|int4|integer) ";

  /** It matches the lexemes, each with a space after it. */
  private static final Pattern FORM =
      Pattern.compile(
          "select (?:\\* from )?(?:pg_catalog \\. )?(?<name>%s|%s) \\( (?:cast \\( |\\( )?"
                  .formatted(CANCEL, TERMINATE)
              + "(?<id>\\$\\d{1,4}|\\d+) (?:as %1$s\\) |\\) )?(?::: %1$s)?".formatted(INTEGER)
              + "(?:, \\$?\\d+ )?\\) (?:as [^ ]+ )?(?:; )*");

  /** Null if the text is anything else. */
  public static @Nullable SignalCall of(@Nullable Text text) {
    if (text == null
        || text.traits().lexemeCount > MAX_LEXEMES
        || !(text.traits().routines.contains(CANCEL)
            || text.traits().routines.contains(TERMINATE))) {
      return null;
    }
    try {
      Matcher form =
          FORM.matcher(
              Lexemes.of(text.sql).all().stream()
                  .map(SignalCall::spell)
                  .collect(Collectors.joining(" ", "", " ")));
      return form.matches()
          ? new SignalCall(form.group("name").equals(TERMINATE), form.group("id"))
          : null;
    } catch (SqlException leftToPostgres) {
      return null;
    }
  }

  /** No string or quoted name may pass for several lexemes, or for a parameter. */
  private static String spell(Lexeme lexeme) {
    return switch (lexeme.kind()) {
      case STRING -> lexeme.text().matches("\\d+") ? lexeme.text() : "?";
      case QUOTED_NAME -> lexeme.text().matches("pg_\\w+") ? lexeme.text() : "?";
      case WORD, NUMBER, PARAMETER, SYMBOL, END -> lexeme.text();
    };
  }

  /**
   * The process id that it is given, or 0 if that is no plain integer.
   *
   * @param values a Bind's, each as text or in binary
   */
  public int processId(List<@Nullable Object> values) {
    Object value = argument;
    if (argument.startsWith("$")) {
      int index = Integer.parseInt(argument.substring(1)) - 1;
      value = index >= 0 && index < values.size() ? values.get(index) : null;
    }
    BigInteger id =
        switch (value) {
          case String text when text.matches("\\d{1,10}") -> new BigInteger(text);
          case byte[] binary when binary.length == Integer.BYTES || binary.length == Long.BYTES ->
              new BigInteger(binary);
          case null, default -> BigInteger.ZERO;
        };
    return id.bitLength() < Integer.SIZE ? id.intValue() : 0;
  }
}
