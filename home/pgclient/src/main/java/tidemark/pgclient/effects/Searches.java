package tidemark.pgclient.effects;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tidemark.postgres.connect.Batch;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/**
 * Finds code that may search text by a dictionary whose file has not been compared between two
 * servers. The WAL does not carry such a file. It errs wide, but only where there is such a
 * dictionary.
 */
final class Searches {
  /** All but those that read no file, or a compared one that PostgreSQL comes with. */
  private static final String UNPROVED =
      """
      WITH unproved AS (SELECT d.oid FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate
        WHERE CASE WHEN NOT ? AND dictinitoption ~* 'stopwords|rules' THEN true
          WHEN tmplname IN ('simple', 'snowball') THEN dictinitoption
            ~* ('stopwords"? = (?!''(danish|dutch|english|finnish|french|german|hungarian|italian'
              || '|nepali|norwegian|portuguese|russian|spanish|swedish|turkish)'')')
          WHEN tmplname = 'unaccent' THEN dictinitoption <> 'rules = ''unaccent'''
          ELSE tmplname <> 'intdict_template' END)
      """;

  /** Each name that a configuration goes by, and whether all that have it are proved. */
  private static final String CONFIGURATIONS =
      UNPROVED
          + """
          SELECT name, bool_and(cfgparser < 16384 AND NOT EXISTS (
            SELECT FROM pg_ts_config_map WHERE mapcfg = c.oid AND mapdict IN (TABLE unproved)))
          FROM pg_ts_config c, unnest(ARRAY[quote_ident(cfgname),
            cfgnamespace::regnamespace || '.' || quote_ident(cfgname)]) AS name GROUP BY name
          """;

  /** Those that take a dictionary, and those that take a configuration or use the default one. */
  private static final String FUNCTIONS =
      UNPROVED
          + """
          SELECT oid, proname, prosrc IN ('ts_lexize', 'unaccent_dict') FROM pg_proc
          WHERE prosrc IN ('ts_lexize', 'unaccent_dict') AND EXISTS (TABLE unproved)
            OR proname = 'ts_debug'
            OR prosrc ~ '^((jsonb?_(string_)?)?to_tsvector|[a-z_]*to_tsquery|ts_headline|ts_match_t[qt])[a-z_]*$'
          """;

  private static final Pattern CALLED_IDS = Pattern.compile("(?<=funcid )\\d+");

  private static final int MAX_OPERAND_WORDS = 200;

  /** None of these binds more tightly than an operator. */
  private static final Set<String> BEFORE_OPERAND =
      Set.of("(", ",", "and", "having", "not", "on", "or", "select", "when", "where");

  private final Set<String> provedConfigurations = new HashSet<>();
  private boolean hasUnprovedConfiguration;

  // The functions that can reach an unproved dictionary.
  private final Set<String> ids = new HashSet<>();
  private final Set<String> byDictionary = new HashSet<>();
  private final Set<String> byConfiguration = new HashSet<>();

  /** It is of use to whatever follows in that batch. */
  Searches(Batch batch, boolean areFilesCompared) {
    batch.each(CONFIGURATIONS, this::addConfiguration, areFilesCompared);
    batch.each(FUNCTIONS, this::addFunction, areFilesCompared);
  }

  private void addConfiguration(ResultSet row) throws SQLException {
    if (row.getBoolean(2)) {
      provedConfigurations.add(row.getString(1));
    } else {
      hasUnprovedConfiguration = true;
    }
  }

  private void addFunction(ResultSet row) throws SQLException {
    if (row.getBoolean(3) || hasUnprovedConfiguration) {
      ids.add(row.getString(1));
      (row.getBoolean(3) ? byDictionary : byConfiguration).add(row.getString(2));
    }
  }

  boolean isProved(String configuration) {
    return provedConfigurations.contains(configuration);
  }

  /** Whether it searches at all, in a database where that matters. */
  boolean areInTree(String tree) {
    return !ids.isEmpty()
        && CALLED_IDS.matcher(tree).results().anyMatch(id -> ids.contains(id.group()));
  }

  /** Likewise. */
  boolean areInText(String sql) {
    return !ids.isEmpty() && Lexemes.of(sql, _ -> {}).all().stream().anyMatch(this::maySearch);
  }

  private boolean maySearch(Lexeme word) {
    return word.isName()
        ? byDictionary.contains(word.text()) || byConfiguration.contains(word.text())
        : hasUnprovedConfiguration && word.keyword().contains("@@");
  }

  /** Whether each search in a query plainly names a proved configuration, or uses the default. */
  boolean nameOnlyProved(Lexemes words) {
    for (int at = 0; at < words.size(); at++) {
      String name = words.at(at).isName() ? words.at(at).text() : "";
      if (byDictionary.contains(name)
          || (byConfiguration.contains(name) && !namesProved(words, at))) {
        return false;
      }
    }
    return true;
  }

  private boolean namesProved(Lexemes words, int call) {
    if (extraArguments(words, call) <= 0) {
      return true;
    }
    Lexemes first = words.argumentsOf(call).getFirst();
    boolean isAlone =
        first.size() == 1
            || (first.size() == 3 && first.at(1).is("::") && first.at(2).is("regconfig"));
    return isAlone && first.at(0).isString() && isProved(first.at(0).text());
  }

  /** Whether a search in a query may go by the session's default configuration. */
  boolean mayUseDefault(Lexemes words) {
    return hasUnprovedConfiguration
        && IntStream.range(0, words.size()).anyMatch(at -> mayUseDefault(words, at));
  }

  private boolean mayUseDefault(Lexemes words, int at) {
    Lexeme word = words.at(at);
    if (!word.isName()) {
      return word.keyword().contains("@@") && !followsVector(words, at);
    }
    // One more argument of a headline may be its options.
    return byConfiguration.contains(word.text())
        && extraArguments(words, at) <= (word.text().equals("ts_headline") ? 1 : 0);
  }

  /** A match parses only text on its left. */
  private static boolean followsVector(Lexemes words, int match) {
    int at = match;
    int depth = 0;
    do {
      at--;
      depth += words.at(at).is(")") ? 1 : words.at(at).is("(") ? -1 : 0;
    } while (depth > 0 && at > Math.max(0, match - MAX_OPERAND_WORDS));
    return depth == 0
        && words.at(at).is("(")
        && words.at(at - 1).is("to_tsvector")
        && BEFORE_OPERAND.contains(words.at(at - 2).keyword());
  }

  /** Those beyond the fewest that the function takes. */
  private static int extraArguments(Lexemes words, int call) {
    int fewest = words.at(call).text().matches("ts_headline|json.*") ? 2 : 1;
    return words.at(call + 1).is("(") ? words.argumentsOf(call).size() - fewest : 0;
  }
}
