package tidemark.session.text;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.Limits;
import tidemark.sql.footprint.SteadyFunctions;
import tidemark.sql.syntax.Lexer;
import tidemark.sql.syntax.TextSummary;
import tidemark.sql.syntax.TextSummary.Deed;

/**
 * What the words of any SQL text suggest that it does. Where PostgreSQL can be asked, these only
 * say whether to ask.
 */
public final class Traits {
  public static final String TOKEN_NAME = "'" + OwnChange.TOKEN + "'";

  private static final Set<String> OPENINGS = words("begin start savepoint release");
  private static final Set<String> TRANSACTIONAL =
      words(
          "begin start commit end rollback abort savepoint release show copy fetch move lock notify"
              + " truncate");

  private static final Set<String> OF_SESSION =
      words(
          "begin start commit end rollback abort savepoint release show set reset discard deallocate"
              + " declare fetch move close listen unlisten");

  /** These run no query, and commit at most what earlier statements have done. */
  private static final Set<String> INERT =
      words(
          "begin start commit end rollback abort savepoint release show set reset discard deallocate close listen unlisten");

  /** Before a parenthesis, these call nothing of the user's. */
  private static final Set<String> NOT_ROUTINES =
      words(
          "all and any array as avg between by case cast coalesce conflict count else exists filter"
              + " from group having in join lateral like limit lower max min not now nullif offset"
              + " on or over returning row select set sum then union upper using values when where");

  /** Their values vary, but they change nothing. */
  private static final Set<String> UNSTEADY_READS =
      words(
          "age clock_timestamp current_setting gen_random_uuid random statement_timestamp transaction_timestamp");

  private static final Set<String> OF_SET_CONFIG =
      words("select pg_catalog set_config true false as text ( ) , . : ::");

  private static final Set<String> OF_USE_TOKEN = words("tidemark use_token");

  private static final Set<String> OF_PING = words("select as true null ,");

  private static final Pattern SESSION_FUNCTIONS =
      Pattern.compile("set_config|pg_(try_)?advisory_(un)?lock(_shared|_all)?");
  private static final Pattern STALENESS = Pattern.compile("(?i)max_staleness");
  private static final Pattern HIGH_ISOLATION = Pattern.compile("(?i)repeatable|serializable");
  private static final Pattern ISOLATION = Pattern.compile("(?i)isolation");
  private static final int MAX_NAMES = 64;

  /** No text that a site answers has room for more. */
  private static final int MAX_LONG_NAMES = 1_024;

  /** Whether every statement is a query or a {@code SHOW}. It may still call what writes. */
  public boolean onlyReads = true;

  /** The same, but it may also set or reset the session's settings. */
  public boolean onlyReadsOrSets = true;

  /** Whether every statement only concerns the session, or its transaction's course. */
  public boolean isInert = true;

  /**
   * Whether every statement begins with {@code INSERT}, {@code UPDATE}, {@code DELETE} or {@code
   * MERGE}.
   */
  public boolean onlyMutates = true;

  /** Whether PostgreSQL may take its transaction's snapshot for it, and whether another's. */
  public boolean takesSnapshot;

  public boolean importsSnapshot;

  /** Whether it has a statement that is there to change the database. */
  public boolean writes;

  /** Whether it is a query or a mutation, whose result keeps its type. */
  public boolean isData;

  /** Whether it has a statement that ends a transaction for good. */
  public boolean commits;

  /** Whether its statements leave names and settings as they were, unless a routine does not. */
  public boolean keepsMeanings = true;

  /** Whether it has a statement that ends a transaction, and whether its first does. */
  public boolean endsTransaction;

  public boolean beginsWithEnd;

  /** Whether it has a {@code BEGIN}. */
  public boolean begins;

  /** Whether it may ask for {@code REPEATABLE READ} or {@code SERIALIZABLE}. */
  public boolean raisesIsolation;

  /** Whether it is sure to ask for one of those, and whether it may ask for any other level. */
  public boolean setsHighIsolation;

  public boolean setsOtherIsolation;

  boolean resets;
  boolean hasMalformedToken;

  /** Whether it may undo settings, as a rollback to a savepoint does too. */
  public boolean rollsBack;

  /** Whether it makes or releases a savepoint, or rolls back to one. */
  public boolean hasSavepoints;

  boolean changesSession;
  public boolean callsSetConfig;

  /** Whether it may set {@code tidemark.max_staleness}. */
  public boolean setsStaleness;

  /** Whether it has no operator, and no word but those of a plain call of {@code set_config}. */
  public boolean isPlainSetConfig = true;

  /** The same, but it may also call {@code tidemark.use_token}. */
  public boolean isPlainHandOver = true;

  /** Whether it is empty or selects only constants, as a client does to try its connection. */
  public boolean isPing = true;

  /** Whether it names one of Tidemark's own settings or functions. */
  public boolean namesOurs;

  /** Whether it may ask for the value of one of those settings. */
  public boolean showsOurs;

  /** Whether it has a query that does more than ask for them. */
  public boolean reads;

  /** The highest in its comments, or 0. */
  public long givenToken;

  public int lexemeCount;

  /** Whether a part of it could not be read as words. */
  boolean isMalformed;

  /** Whether PostgreSQL may find other statements in it than these traits tell of. */
  public boolean mayHideStatements;

  /**
   * Where each statement ends, counted back from the end of the text, so that texts of one
   * statement which differ only in their literals have the same traits. Empty if it defines a
   * routine or rule, which holds statements.
   */
  private final List<Integer> statementEnds = new ArrayList<>(1);

  private final List<Integer> statementStarts = new ArrayList<>(1);

  /** Whether it has words for transactions that a site does not follow. */
  public boolean defers;

  /** Whether it drops all prepared statements, and whether also the token. */
  public boolean deallocatesAll;

  boolean discardsAll;
  public final List<String> deallocated = new ArrayList<>(0);
  public boolean prepares;
  public boolean listsPrepared;

  /** The prepared statements that it may run, explain or clash with. */
  public final List<String> executed = new ArrayList<>(0);

  public final Set<String> routines = new LinkedHashSet<>(0);

  /** The first of the names that PostgreSQL shortens, in the order of the text. */
  public final List<String> longNames = new ArrayList<>(0);

  /** Where each {@code tidemark.use_token} starts. */
  public final List<Integer> tokenCalls = new ArrayList<>(0);

  /** Where each {@link #TOKEN_NAME} starts that is given to {@code current_setting}. */
  public final List<Integer> tokenReads = new ArrayList<>(0);

  private boolean copies;

  /** Whether every statement is inert or a query. */
  public boolean hasNoWrite = true;

  /** Null if it leaves the session inside or outside a transaction as it was. */
  private @Nullable Boolean opensTransaction;

  private Traits() {}

  /**
   * Reads a text of any number of statements.
   *
   * @param sql a byte to a character, as {@link FramedMessage} reads it
   */
  public static Traits of(String sql) {
    Traits traits = new Traits();
    if (sql.length() > Limits.STATEMENT_CHARS) {
      traits.onlyReads = false;
      traits.hasNoWrite = false;
      traits.commits = true;
      traits.changesSession = true;
    }
    new Scan(traits, sql.substring(0, Math.min(sql.length(), Limits.STATEMENT_CHARS))).run();
    // Where a string with a backslash ends depends on a setting.
    traits.isInert &= traits.hasNoWrite && !traits.isMalformed && sql.indexOf('\\') < 0;
    traits.mayHideStatements |=
        sql.length() > Limits.STATEMENT_CHARS
            || ((traits.isMalformed || sql.contains("\\'")) && sql.indexOf(';') >= 0);
    traits.takesSnapshot |= !traits.isInert;
    traits.onlyReadsOrSets &= traits.hasNoWrite;
    traits.onlyMutates &= !traits.mayHideStatements;
    return traits;
  }

  /** One of the statements of the text that was read, without its semicolon. */
  public String statement(String sql, int index) {
    int end = endOfStatement(index, sql);
    return sql.substring(statementStarts.get(index), sql.charAt(end - 1) == ';' ? end - 1 : end);
  }

  public boolean copies() {
    return copies;
  }

  /** Whether a transaction is open afterwards, if all goes well. */
  public boolean leavesOpen(boolean isOpen) {
    return opensTransaction == null ? isOpen : opensTransaction;
  }

  /** 0 if it defines a routine or rule, which holds statements. */
  public int statementCount() {
    return statementEnds.size();
  }

  /** Where a statement ends in a text that has these traits. */
  public int endOfStatement(int index, String sql) {
    return Math.min(sql.length(), Limits.STATEMENT_CHARS) - statementEnds.get(index);
  }

  /**
   * Whether it changes nothing, if its names mean what they seem to. {@link WriteGuess} checks
   * that.
   */
  public boolean looksHarmless() {
    return hasNoWrite && routines.stream().allMatch(Traits::isKnownToRead);
  }

  /** Whether it may leave its session something that an error after it would not undo. */
  public boolean mayLeaveState() {
    return commits || changesSession || !routines.stream().allMatch(Traits::isKnownToRead);
  }

  /**
   * Whether a string or a quoted name that starts here makes a text one that {@link #namesOurs}.
   */
  public static boolean beginsWithOwnSchema(String text, int start) {
    return text.regionMatches(true, start, "tidemark.", 0, 9);
  }

  static boolean isKnownToRead(String builtIn) {
    return SteadyFunctions.NAMES.contains(builtIn) || UNSTEADY_READS.contains(builtIn);
  }

  private static Set<String> words(String list) {
    return Set.of(list.split(" "));
  }

  private static final class Scan {
    private static final int LEADING_WORDS = 5;

    private final Traits traits;
    private final String sql;
    private final Lexer lexer;
    private final List<String> leading = new ArrayList<>(LEADING_WORDS);

    // The last three tokens, the newest first. One that is no name or symbol is empty.
    private String last = "";
    private String second = "";
    private String third = "";

    private int ownSchemaStart;
    private int statementStart;

    /** Inside {@code BEGIN ATOMIC}, whose {@code END} ends no transaction. */
    private boolean isInRoutine;

    private boolean mutates;
    private boolean makesTable;
    private boolean setsConfig;
    private boolean namesOurs;
    private boolean asksForSetting;
    private boolean hasFrom;
    private boolean callsOthers;
    private boolean nestsStatements;

    Scan(Traits traits, String sql) {
      this.traits = traits;
      this.sql = sql;
      lexer = new Lexer(sql);
    }

    void run() {
      while (lexer.end() < sql.length()) {
        Lexer.Kind kind;
        try {
          kind = lexer.next();
        } catch (SqlException error) {
          traits.hasMalformedToken |= error.is(SqlState.INVALID_PARAMETER_VALUE);
          // The lexer has moved on, and PostgreSQL is the judge of what it passed.
          traits.isMalformed = true;
          continue;
        }
        if (lexer.isSymbol(';')) {
          endStatement(lexer.end());
        } else if (kind != Lexer.Kind.END) {
          take(kind);
        }
      }
      endStatement(sql.length());
      traits.givenToken = lexer.takeToken();
      if (nestsStatements) {
        traits.statementEnds.clear();
        traits.mayHideStatements = true;
      }
    }

    private void take(Lexer.Kind kind) {
      traits.lexemeCount++;
      String token =
          switch (kind) {
            case WORD -> Comparisons.lower(lexer.source());
            case SYMBOL -> lexer.source();
            case QUOTED_NAME ->
                sql.substring(lexer.start() + 1, lexer.end() - 1).replace("\"\"", "\"");
            case STRING, NUMBER, PARAMETER, END -> "";
          };
      if (kind != Lexer.Kind.SYMBOL
          && token.length() > Limits.NAME_BYTES
          && traits.longNames.size() < MAX_LONG_NAMES) {
        traits.longNames.add(token);
      }
      if (leading.size() < LEADING_WORDS) {
        leading.add(token);
      }
      boolean isOfSetConfig = token.isEmpty() || OF_SET_CONFIG.contains(token) || last.equals("as");
      traits.isPlainSetConfig &= isOfSetConfig;
      traits.isPlainHandOver &= isOfSetConfig || OF_USE_TOKEN.contains(token);
      traits.isPing =
          traits.isPing
              && (token.isEmpty() || OF_PING.contains(token) || last.equals("as"))
              && kind != Lexer.Kind.PARAMETER;
      if (kind == Lexer.Kind.STRING || kind == Lexer.Kind.QUOTED_NAME) {
        namesOurs |= beginsWithOwnSchema(sql, lexer.start() + 1);
        if (second.equals("current_setting") && lexer.source().equalsIgnoreCase(TOKEN_NAME)) {
          traits.tokenReads.add(lexer.start());
        }
      } else if (kind == Lexer.Kind.WORD) {
        Deed deed = TextSummary.deedOf(last, token);
        makesTable |= deed == Deed.SELECTS_INTO;
        mutates |= deed != Deed.NONE && deed != Deed.LOCKS_FOR_SHARE;
        traits.changesSession |=
            last.equals("into") && token.matches("temp|temporary|local|pg_temp");
        traits.defers |= token.equals("deferrable") || token.equals("chain");
        isInRoutine |= token.equals("atomic") && last.equals("begin");
        nestsStatements |= isInRoutine || (token.equals("rule") && word(0).equals("create"));
        hasFrom |= token.equals("from");
        ownSchemaStart = token.equals("tidemark") ? lexer.start() : ownSchemaStart;
      } else if (kind == Lexer.Kind.PARAMETER) {
        traits.showsOurs |= last.equals("(") && second.equals("current_setting");
      } else if (token.equals(".")) {
        namesOurs |= last.equals("tidemark");
      } else if (token.equals("(")) {
        takeCall();
      }
      traits.listsPrepared |= token.equals("pg_prepared_statements");
      if (last.equals("execute") && traits.executed.size() < MAX_NAMES) {
        traits.executed.add(token);
      }
      third = second;
      second = last;
      last = token;
    }

    private void takeCall() {
      if (last.isEmpty()
          || !(Character.isLetter(last.charAt(0)) || last.charAt(0) == '_' || last.charAt(0) > 127)
          || NOT_ROUTINES.contains(last)
          || second.equals("into")) {
        return;
      }
      asksForSetting |= last.equals("current_setting");
      callsOthers |= !last.equals("current_setting");
      if (last.equals("use_token") && second.equals(".") && third.equals("tidemark")) {
        traits.tokenCalls.add(ownSchemaStart);
      } else if (SESSION_FUNCTIONS.matcher(last).matches() || traits.routines.size() == MAX_NAMES) {
        traits.changesSession = true;
        setsConfig |= last.equals("set_config");
      } else {
        traits.routines.add(FramedMessage.toText(last));
      }
    }

    private void endStatement(int end) {
      if (isInRoutine) {
        isInRoutine = !word(0).equals("end");
        traits.onlyReads = false;
        traits.hasNoWrite = false;
        traits.keepsMeanings = false;
        traits.writes = true;
        traits.changesSession = true;
      } else if (!leading.isEmpty()) {
        classify(leading.getFirst());
        boolean shows = namesOurs && (asksForSetting || word(0).equals("show"));
        traits.showsOurs |= shows;
        traits.reads |=
            TextSummary.beginsQuery(word(0)) && !mutates && (!shows || hasFrom || callsOthers);
        traits.statementStarts.add(statementStart);
        traits.statementEnds.add(sql.length() - end);
        if (setsConfig || Set.of("begin", "start", "set").contains(leading.getFirst())) {
          traits.raisesIsolation |= HIGH_ISOLATION.matcher(sql).region(statementStart, end).find();
        }
        if (!traits.isData) {
          boolean isHigh =
              (word(0).matches("begin|start")
                      || (word(0).equals("set") && word(1).equals("transaction")))
                  && (leading.contains("repeatable") || leading.contains("serializable"))
                  // After a query it fails, unless that was of another transaction.
                  && traits.isInert;
          traits.setsHighIsolation |= isHigh;
          traits.setsOtherIsolation |=
              !isHigh && ISOLATION.matcher(sql).region(statementStart, end).find();
        }
        if (setsConfig || Set.of("set", "reset", "do").contains(leading.getFirst())) {
          traits.setsStaleness |= STALENESS.matcher(sql).region(statementStart, end).find();
        }
      }
      traits.callsSetConfig |= setsConfig;
      traits.namesOurs |= namesOurs;
      namesOurs = false;
      asksForSetting = false;
      hasFrom = false;
      callsOthers = false;
      statementStart = end;
      leading.clear();
      mutates = false;
      setsConfig = false;
    }

    private void classify(String verb) {
      traits.isData = TextSummary.beginsQuery(verb) || TextSummary.beginsMutation(verb);
      boolean isRead = (TextSummary.beginsQuery(verb) && !mutates) || verb.equals("show");
      traits.onlyReads &= isRead;
      boolean isInert = INERT.contains(verb) && !word(1).equals("prepared");
      traits.isInert &= isInert;
      traits.onlyMutates &= TextSummary.beginsMutation(verb);
      traits.takesSnapshot |=
          verb.equals("discard") || verb.equals("deallocate") || verb.equals("close");
      traits.importsSnapshot |=
          verb.equals("set") && leading.contains("transaction") && leading.contains("snapshot");
      traits.hasNoWrite &= isRead || isInert;
      traits.rollsBack |= verb.equals("rollback") || verb.equals("abort");
      traits.hasSavepoints |=
          verb.equals("savepoint")
              || verb.equals("release")
              || (verb.equals("rollback") && leading.contains("to"));
      traits.writes |= TextSummary.beginsQuery(verb) ? mutates : !OF_SESSION.contains(verb);
      boolean isOfTransaction =
          verb.equals("set") && Set.of("local", "transaction", "constraints").contains(word(1));
      traits.onlyReadsOrSets &=
          isRead || verb.equals("reset") || (verb.equals("set") && !isOfTransaction);
      traits.changesSession |= !traits.isData && !TRANSACTIONAL.contains(verb) && !isOfTransaction;
      traits.keepsMeanings &=
          !traits.changesSession && (traits.isData || OPENINGS.contains(verb)) && !makesTable;
      traits.commits |= verb.equals("commit") || verb.equals("end") || verb.equals("prepare");
      switch (verb) {
        case "begin", "start" -> {
          traits.opensTransaction = true;
          traits.begins = true;
        }
        case "commit", "end", "rollback", "abort" -> {
          boolean ends = !leading.contains("to") && !word(1).equals("prepared");
          traits.opensTransaction =
              leading.contains("to") || (leading.contains("chain") && !leading.contains("no"));
          traits.endsTransaction |= ends;
          traits.beginsWithEnd |= ends && traits.statementEnds.isEmpty();
        }
        case "reset" -> traits.resets = true;
        case "prepare" -> {
          if (word(1).equals("transaction")) {
            traits.opensTransaction = false;
          } else {
            traits.prepares = true;
            traits.executed.add(word(1));
          }
        }
        case "copy" -> traits.copies = true;
        case "discard" -> {
          traits.discardsAll |= word(1).equals("all");
          traits.deallocatesAll |= traits.discardsAll;
        }
        case "deallocate" -> {
          if (leading.getLast().equals("all")) {
            traits.deallocatesAll = true;
          } else {
            traits.deallocated.add(leading.getLast());
          }
        }
        default -> {}
      }
    }

    private String word(int index) {
      return index < leading.size() ? leading.get(index) : "";
    }
  }
}
