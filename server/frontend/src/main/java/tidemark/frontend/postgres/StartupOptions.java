package tidemark.frontend.postgres;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.session.Identity;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.session.state.State;
import tidemark.session.wire.Fields;

/** Reads a start-up message's parameters. */
final class StartupOptions {
  private static final String EXTENSION = "_pq_.";

  /** In home's start-up message, these would not be settings. */
  private static final Set<String> OF_LOGIN = Set.of("user", "database", "options");

  final String user;

  /** Empty if it names none. */
  final String database;

  /** The settings that it asks for, in the order in which they take effect. */
  final SequencedMap<String, String> settings = new LinkedHashMap<>();

  /** The switches that give the values which a later {@code DateStyle} has replaced. */
  private final StringBuilder earlierDateStyles = new StringBuilder();

  /** Protocol extensions that it asks for. Tidemark knows none. */
  final List<String> extensions = new ArrayList<>();

  private @Nullable String dateStyle;

  StartupOptions(Fields fields) {
    SequencedMap<String, String> given = new LinkedHashMap<>();
    for (String name = fields.string(); !name.isEmpty(); name = fields.string()) {
      given.putLast(name, fields.string());
    }
    fields.end();
    user = Objects.requireNonNullElse(given.remove("user"), "");
    if (user.isEmpty()) {
      throw new SqlException("28000", "no user name in the start-up message");
    }
    database = Objects.requireNonNullElse(given.remove("database"), "");
    readSwitches(words(Objects.requireNonNullElse(given.remove("options"), "")));
    given.forEach(
        (name, value) -> {
          if (name.startsWith(EXTENSION)) {
            extensions.add(name);
          } else {
            set(name, value);
          }
        });
  }

  boolean asksForBuiltInDatabase() {
    return database.isEmpty() || database.equals(Identity.DATABASE);
  }

  /** A {@code DateStyle} keeps the half that it leaves out, so PostgreSQL has to get each one. */
  Map<String, String> forPostgres() {
    Map<String, String> parameters = new LinkedHashMap<>(settings);
    if (!earlierDateStyles.isEmpty()) {
      parameters.put("options", earlierDateStyles.toString());
    }
    return parameters;
  }

  private void set(String name, String value) {
    String folded = Comparisons.lower(name);
    if (OF_LOGIN.contains(folded) || folded.startsWith(EXTENSION)) {
      throw State.unrecognized(name);
    }
    if (folded.equals("datestyle")) {
      if (dateStyle != null) {
        earlierDateStyles.append(" --datestyle=" + dateStyle.replaceAll("[\\s\\\\]", "\\\\$0"));
      }
      dateStyle = value;
    }
    settings.putLast(name, value);
  }

  private void readSwitches(List<String> words) {
    for (Iterator<String> rest = words.iterator(); rest.hasNext(); ) {
      String word = rest.next();
      String setting = word.startsWith("-c") || word.startsWith("--") ? word.substring(2) : "";
      if (word.equals("-c") && rest.hasNext()) {
        setting = rest.next();
      }
      int equals = setting.indexOf('=');
      if (equals < 1) {
        throw new SqlException(
            "42601", "invalid start-up option \"" + word + "\": expected -c name=value");
      }
      set(setting.substring(0, equals).replace('-', '_'), setting.substring(equals + 1));
    }
  }

  /** Splits at spaces. A backslash makes the next character ordinary. */
  private static List<String> words(String options) {
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (int i = 0; i <= options.length(); i++) {
      char next = i < options.length() ? options.charAt(i) : ' ';
      if (!Character.isWhitespace(next)) {
        word.append(next == '\\' && i + 1 < options.length() ? options.charAt(++i) : next);
      } else if (!word.isEmpty()) {
        words.add(word.toString());
        word.setLength(0);
      }
    }
    return words;
  }
}
