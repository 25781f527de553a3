package tidemark.sql.syntax;

import java.util.LinkedHashMap;
import java.util.Map;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.Errors;
import tidemark.sql.grammar.SqlGrammar.CopyContext;
import tidemark.sql.grammar.SqlGrammar.CopyOptionContext;
import tidemark.sql.grammar.SqlGrammar.OldCopyOptionContext;
import tidemark.sql.grammar.SqlGrammar.SettingValueContext;

/** Reads the options of a {@code COPY}, in the new or the old syntax, and checks them. */
final class CopyOptionsBuilder {
  private final Map<String, String> given = new LinkedHashMap<>();

  private CopyOptionsBuilder() {}

  static Statement.CopyOptions build(CopyContext tree) {
    CopyOptionsBuilder builder = new CopyOptionsBuilder();
    for (CopyOptionContext option : tree.copyOption()) {
      SettingValueContext value = option.settingValue();
      builder.add(Trees.name(option.label()), value == null ? "on" : StatementBuilder.value(value));
    }
    for (OldCopyOptionContext option : tree.oldCopyOption()) {
      if (option.CSV() != null) {
        builder.add("format", "csv");
      } else {
        String value = option.STRING() == null ? "on" : Literals.string(option.STRING().getText());
        builder.add(Literals.name(option.getStart().getText()), value);
      }
    }
    return builder.finish();
  }

  private void add(String name, String value) {
    switch (name) {
      case "format", "header", "delimiter", "null", "quote", "escape", "encoding" -> {}
      default -> throw Errors.unsupported("COPY option " + name);
    }
    if (given.put(name, value) != null) {
      throw Errors.syntax("conflicting or redundant options");
    }
  }

  private Statement.CopyOptions finish() {
    boolean csv = isCsv();
    String encoding = given.getOrDefault("encoding", "utf8");
    if (!Comparisons.lower(encoding).replace("-", "").equals("utf8")) {
      throw Errors.unsupported("COPY encoding " + encoding);
    }
    if (!csv && (given.containsKey("quote") || given.containsKey("escape"))) {
      throw Errors.unsupported("COPY with quote or escape outside CSV mode");
    }
    char delimiter = character("delimiter", csv ? ',' : '\t');
    char quote = character("quote", '"');
    String nullText = given.getOrDefault("null", csv ? "" : "\\N");
    if ((nullText + delimiter).chars().anyMatch(c -> c == '\n' || c == '\r')) {
      throw invalid("COPY delimiter and null representation cannot use newline or carriage return");
    }
    if (csv ? delimiter == quote : String.valueOf(delimiter).matches("[\\\\.a-z0-9]")) {
      throw invalid("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    if (nullText.indexOf(delimiter) >= 0 || (csv && nullText.indexOf(quote) >= 0)) {
      throw Errors.unsupported("a COPY null representation that holds the delimiter or quote");
    }
    return new Statement.CopyOptions(
        csv, hasHeader(), delimiter, nullText, quote, character("escape", quote));
  }

  private boolean isCsv() {
    String format = given.getOrDefault("format", "text");
    return switch (format) {
      case "text" -> false;
      case "csv" -> true;
      case "binary" -> throw Errors.unsupported("COPY format binary");
      default -> throw invalid("COPY format \"" + format + "\" not recognized");
    };
  }

  private boolean hasHeader() {
    return switch (Comparisons.lower(given.getOrDefault("header", "off"))) {
      case "on", "true", "1" -> true;
      case "off", "false", "0" -> false;
      case "match" -> throw Errors.unsupported("COPY with HEADER MATCH");
      default -> throw Errors.syntax("header requires a Boolean value");
    };
  }

  private char character(String option, char otherwise) {
    String value = given.getOrDefault(option, String.valueOf(otherwise));
    if (value.length() != 1 || value.charAt(0) >= 0x80) {
      throw Errors.unsupported("a COPY " + option + " that is not a single one-byte character");
    }
    return value.charAt(0);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
