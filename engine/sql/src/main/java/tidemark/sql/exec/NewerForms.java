package tidemark.sql.exec;

import java.util.regex.Pattern;
import tidemark.core.SqlType;

/** The texts of values that PostgreSQL reads only from version 16. */
public final class NewerForms {
  public static final String REASON =
      "it has a value in a form that PostgreSQL reads only from version 16";

  private static final Pattern PLUS_INFINITY = Pattern.compile("\\+\\s*[iI]");

  private NewerForms() {}

  /** Such as {@code '0x1F'} for a number, or {@code '+infinity'} for a date. */
  public static boolean mayBeIn(String text, SqlType scalar) {
    return scalar.isNumber()
        ? text.chars().anyMatch(c -> c > '9' && "_xXoObB".indexOf(c) >= 0)
        : scalar.isTemporal() && PLUS_INFINITY.matcher(text).find();
  }
}
