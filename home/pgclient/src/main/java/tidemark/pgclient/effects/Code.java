package tidemark.pgclient.effects;

import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What some SQL does by itself, and the names through which it may do more. Names have no schema,
 * so each stands for every object that has it.
 */
public final class Code {
  /** Stands for a name that is computed. */
  static final String ANY_NAME = "?";

  private static final int MAX_NAMES = 20_000;
  private static final Pattern NO_MEANING =
      Pattern.compile(
          "application_name|client_connection_check_interval|tcp_keepalives_.*|.*_timeout|.*\\..*");

  private static final Pattern OF_TIMEOUTS =
      Pattern.compile("(?i)(lock|statement)_timeout|pg_(show_all_)?settings|reset\\s+all");
  private static final Set<String> OF_SYNTAX =
      Set.of("all", "client_encoding", "standard_conforming_strings");

  /** How a name is used. */
  enum Use {
    READ,
    INSERT,
    /** An update, a delete or a truncation. */
    CHANGE,
    /** An update whose columns are named too, each by a {@link #ASSIGN}. */
    UPDATE,
    /** Of a name from {@link #columnOf}. */
    ASSIGN,
    /** What inserts and changes have in common. */
    WRITE,
    CALL,
    /** After a dot and with no parenthesis, where it is a {@link #CALL} that no site sees. */
    FIELD,

    /** A call of a routine that runs its argument, which has been read. */
    GIVE,
    /** As the type of a routine's variable. */
    DECLARE;

    boolean changesRows() {
      return this == CHANGE || this == UPDATE;
    }
  }

  record Name(Use use, String name) {}

  /** A call of {@code set_config} that is given its setting's name as a parameter. */
  record NameParameter(int number, boolean isLocal) {}

  final Set<Effect> effects = EnumSet.noneOf(Effect.class);
  final Set<Name> names = new HashSet<>();
  final Set<Long> calledIds = new HashSet<>();

  /** The custom settings that it sets beyond its transaction. */
  final Set<String> settings = new HashSet<>();

  /** Those that it sets for a while, which still makes them known to the connection for good. */
  final Set<String> localSettings = new HashSet<>();

  /** Whatever else in it looks like a custom setting's name. */
  final Set<String> possibleSettings = new HashSet<>();

  /** The custom settings that it reads by name. */
  final Set<String> readSettings = new HashSet<>();

  final Set<NameParameter> nameParameters = new HashSet<>();

  /** Of a routine's source alone: the names in its declarations that may be the user's types. */
  final Set<String> typeNames = new HashSet<>();

  /** Whether it has a string that PostgreSQL may turn into the time as it parses. */
  boolean mayFixTime;

  /** Whether it begins with an insert, an update or a delete, and returns no rows. */
  boolean onlyWrites;

  /** False if each of its inserts adds all the rows that it lists, or fails. */
  boolean mayInsertFewer;

  public static Code of(Effect... effects) {
    Code code = new Code();
    Collections.addAll(code.effects, effects);
    return code;
  }

  /** No relation has such a name, as none has a zero in it. */
  static String columnOf(String table, String column) {
    return table + '\0' + column;
  }

  /** Code of which nothing is known. */
  static Code unreadable() {
    Code code = new Code();
    code.addUnreadable();
    return code;
  }

  /** A call by the protocol's FunctionCall. */
  public static Code calling(long routineId) {
    Code code = new Code();
    code.calledIds.add(routineId);
    return code;
  }

  /** Folds a name as PostgreSQL does, for which only ASCII has case. */
  public static String fold(String name) {
    char[] letters = name.toCharArray();
    for (int i = 0; i < letters.length; i++) {
      letters[i] = letters[i] < 128 ? Character.toLowerCase(letters[i]) : letters[i];
    }
    return new String(letters);
  }

  /** Whether what PostgreSQL makes of a statement, as it parses it, can depend on a setting. */
  public static boolean bearsOnMeanings(String setting) {
    return !NO_MEANING.matcher(setting).matches();
  }

  /** Whether a text may read or set one of the timeouts that the pool shortens. */
  public static boolean mayTouchTimeout(String text) {
    return OF_TIMEOUTS.matcher(text).find();
  }

  public Set<String> possibleSettings() {
    return Collections.unmodifiableSet(possibleSettings);
  }

  public Set<String> readSettings() {
    return Collections.unmodifiableSet(readSettings);
  }

  public boolean setsForGood(String setting) {
    return settings.contains(setting);
  }

  public boolean sets(String setting) {
    return settings.contains(setting) || localSettings.contains(setting);
  }

  /** Whether it names a relation itself, and not only through the catalog's code. */
  public boolean reads(String relation) {
    return names.contains(new Name(Use.READ, relation));
  }

  public boolean has(Effect effect) {
    return effects.contains(effect);
  }

  public void add(Code other) {
    effects.addAll(other.effects);
    mayInsertFewer |= other.mayInsertFewer;
    if (size() > MAX_NAMES) {
      addUnreadable();
      return;
    }
    names.addAll(other.names);
    calledIds.addAll(other.calledIds);
    settings.addAll(other.settings);
    localSettings.addAll(other.localSettings);
    readSettings.addAll(other.readSettings);
    possibleSettings.addAll(other.possibleSettings);
  }

  /** Notes that a part of its text cannot be read, and so may set anything. */
  void addUnreadable() {
    Collections.addAll(effects, Effect.RUNS_UNREAD_CODE, Effect.KEEPS_UNREAD_STATE);
  }

  private int size() {
    return names.size()
        + calledIds.size()
        + settings.size()
        + localSettings.size()
        + readSettings.size()
        + possibleSettings.size();
  }

  void use(Use use, String name) {
    if (name.equals(ANY_NAME)) {
      if (use == Use.CALL) {
        addUnreadable();
      } else {
        effects.add(Effect.NAMES_ANY_RELATION);
      }
      if (use == Use.INSERT || use.changesRows()) {
        effects.add(Effect.WRITES_ANYTHING);
      }
    } else {
      names.add(new Name(use, name));
    }
  }

  /** Notes that it sets a setting, whose name is in lower case. */
  void set(String name, boolean isLocal) {
    if (isLocal) {
      effects.add(Effect.SETS_LOCALLY);
    }
    if (name.contains(ANY_NAME)) {
      effects.addAll(
          isLocal
              ? Set.of(Effect.RUNS_UNREAD_CODE, Effect.ADDS_UNREAD_NAMES)
              : Set.of(Effect.HIDES_STATE));
    } else if (name.equals("seed")) {
      effects.add(Effect.HIDES_STATE);
    } else if (name.contains(".")) {
      (isLocal ? localSettings : settings).add(name);
    } else {
      if (!isLocal) {
        effects.add(Effect.CHANGES_SETTINGS);
      }
      if (bearsOnMeanings(name)) {
        effects.add(Effect.CHANGES_MEANINGS);
      }
      if (OF_SYNTAX.contains(name)) {
        effects.add(Effect.CHANGES_SYNTAX);
      }
    }
  }

  /** Notes that it reads a setting. */
  void read(String name) {
    if (name.contains(ANY_NAME)) {
      effects.add(Effect.READS_UNREAD_STATE);
    } else if (name.contains(".")) {
      readSettings.add(fold(name));
    } else if (mayTouchTimeout(name)) {
      effects.add(Effect.NOTICES_TIMEOUT);
    }
  }

  /** Takes the names that it is given as parameters for computed ones. */
  void forgoParameters() {
    nameParameters.forEach(parameter -> set(ANY_NAME, parameter.isLocal));
    nameParameters.clear();
  }
}
